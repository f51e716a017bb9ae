#include "guest/tcp/early_syn.h"

#include "guest/core/machine.h"

namespace abreast::guest::tcp {
namespace {

constexpr size_t kMaxEarlySyns = size_t{1} << kEarlySynPlaceBits;

std::array<EarlySyn, kMaxEarlySyns> early_syns;
uint16_t latest_place = 0;

}  // namespace

void keep_early_syn(Connection& challenger, const wire::InPacket& record, Bytes headers) {
  noted(challenger).early_syn_place = latest_place = (latest_place + 1) % kMaxEarlySyns;
  EarlySyn& syn = early_syns[latest_place];
  syn = {.record = record, .challenger = challenger.incarnation(), .arrived_at_ns = now_ns()};
  std::ranges::copy(headers, syn.headers.begin());
}

const EarlySyn* find_early_syn(const Connection& challenger) {
  const EarlySyn& syn = early_syns[challenger.early_syn_place];
  bool fresh = now_ns() - syn.arrived_at_ns < kSecond;
  return syn.challenger == challenger.incarnation() && fresh ? &syn : nullptr;
}

}  // namespace abreast::guest::tcp
