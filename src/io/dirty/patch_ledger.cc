#include "io/dirty/patch_ledger.h"

#include <utility>

namespace abreast::dirty {
namespace {

// However often a page is written, it faults about once in this time.
constexpr Duration kSpell = 2ms;
constexpr Duration kSettleEvery = 10ms;
// A fault costs as much as some hundreds of runs, but several stores share the one that they save.
constexpr uint64_t kRunsWorthAFault = 32;
// The latest runs are counted before their notes come.
constexpr uint64_t kFewestRunsJudged = 1024;
// While all patches together run less often, they take a hundredth of the core. Even one that saves
// few faults is then kept, since its pages need not be compared whole in each pause.
constexpr Duration kTimeForEachFreeRun = 500ns;

}  // namespace

void PatchLedger::set_time(Time now) { spell_ = now.time_since_epoch() / kSpell; }

void PatchLedger::count_note(uint16_t slot, checkpoint::PageNumber page) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  const uint64_t hash = (uint64_t{page} * guest::kMaxPatches + slot + 1) * kGoldenRatio;
  const uint32_t tag = (hash >> 20) + spell_;
  accounts_[slot].saved_faults += std::exchange(seen_[hash >> 52], tag) != tag ? 1 : 0;
}

std::vector<uint16_t> PatchLedger::take_wasteful(std::span<const uint32_t> runs, Time now) {
  std::vector<uint16_t> wasteful;
  if (now < opened_at_ + kSettleEvery) return wasteful;
  int64_t all_runs = 0;
  for (size_t slot = 0; slot < runs.size(); ++slot) {
    const Account closed = std::exchange(accounts_[slot], {.runs_before = runs[slot]});
    const uint32_t own_runs = accounts_[slot].runs_before - closed.runs_before;
    all_runs += own_runs;
    if (own_runs > kFewestRunsJudged + kRunsWorthAFault * closed.saved_faults)
      wasteful.push_back(slot);
  }
  if (all_runs * kTimeForEachFreeRun < now - std::exchange(opened_at_, now)) wasteful.clear();
  return wasteful;
}

}  // namespace abreast::dirty
