#include "io/dirty/patch_ledger.h"

#include <utility>

namespace abreast::dirty {
namespace {

// However often a page is written, it faults about once in this time.
constexpr Duration kSpell = 2ms;
constexpr Duration kSettleEvery = 10ms;
constexpr Duration kRunTakes = 2ns;
constexpr Duration kNoteTakes = 40ns;
// It takes about twice that, but several stores may each be credited with the same fault.
constexpr Duration kFaultTakes = 1500ns;
// Runs are counted before their notes come, so every busy patch is in debt at times.
constexpr Duration kMostDebt = 2ms;
constexpr Duration kMostCredit = 50ms;
// For what is still to come in from a patch that was found wasteful.
constexpr Duration kCreditOfSuccessor = 10ms;
// While all patches together take less of the time than one part in this, none runs into debt. One
// that saves few faults still spares each pause from comparing its pages whole.
constexpr int kPartsOfTime = 20;

}  // namespace

void PatchLedger::set_time(Time now) { spell_ = now.time_since_epoch() / kSpell; }

void PatchLedger::count_note(uint16_t slot, checkpoint::PageNumber page) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const uint64_t hash = (uint64_t{page} * guest::kMaxPatches + slot + 1) * kGoldenRatio;
  const uint32_t tag = (hash >> 20) + spell_;
  const bool saves_fault = std::exchange(seen_[hash >> 52], tag) != tag;
  accounts_[slot].debt += saves_fault ? kNoteTakes - kFaultTakes : kNoteTakes;
  cost_ += kNoteTakes;
}

std::vector<uint16_t> PatchLedger::take_wasteful(std::span<const uint32_t> runs, Time now) {
  std::vector<uint16_t> wasteful;
  if (now < opened_at_ + kSettleEvery) return wasteful;
  const Duration run_takes = std::exchange(forgives_runs_, false) ? Duration{} : kRunTakes;
  for (size_t slot = 0; slot < runs.size(); ++slot) {
    Account& account = accounts_[slot];
    const uint32_t before = std::exchange(account.runs_before, runs[slot]);
    const Duration cost = (account.runs_before - before) * run_takes;
    account.debt += cost;
    cost_ += cost;
  }
  const bool are_cheap =
      std::exchange(cost_, {}) * kPartsOfTime < now - std::exchange(opened_at_, now);
  for (size_t slot = 0; slot < runs.size(); ++slot) {
    Account& account = accounts_[slot];
    if (are_cheap) account.debt = std::min(account.debt, Duration{});
    account.debt = std::max(account.debt, -kMostCredit);
    if (account.debt <= kMostDebt) continue;
    account.debt = -kCreditOfSuccessor;
    wasteful.push_back(slot);
  }
  return wasteful;
}

}  // namespace abreast::dirty
