#include "protocol/deploy/rehearsal.h"

#include <utility>

namespace abreast::replica {
namespace {

using wire::ServerPhase;

// By the server's clock, which is never behind the real one.
constexpr Duration kExactStep = 5ms;
constexpr Duration kIsExactFor = 1s;
constexpr Duration kClientStaysFor = 100ms;
constexpr Duration kLasts = 2min;
constexpr int kLaterStepIsOneIn = 8;  // parts of the time so far

// No real client has this address (RFC 5737), and the proxy never gives this name.
constexpr wire::Ipv4Address kClient{0xc0000201};
constexpr uint16_t kClientsPort = 9;
constexpr wire::Incarnation kClientsName = wire::kDialled - 1;

}  // namespace

std::optional<Rehearsal::Input> Rehearsal::next(const wire::Consumed& consumed, int64_t stamp_ns,
                                                uint16_t port, bool must_end) {
  const bool is_first = !first_stamp_ns_;
  if (is_first) first_stamp_ns_ = stamp_ns;
  const Duration lasted(stamp_ns - first_stamp_ns_.value());
  has_crashed_ = consumed.handles_fault != 0;
  if (consumed.phase == ServerPhase::kEnded || has_crashed_) {
    ended_after_ = lasted;
    return std::nullopt;
  }
  alive_after_ = lasted;
  is_deaf_ = consumed.not_listening != 0;
  const bool is_exact = lasted < kIsExactFor;
  const bool computes = consumed.runaway_threads != 0;
  has_outlived_signal_ |= !is_exact && !computes;
  still_computes_ = computes && !has_outlived_signal_;
  // The server doesn't take the signal, or its runtime is of 0.1.0 and takes only a real one. Its
  // end would then cost a failover, so it is given no other reason to end.
  const bool is_for_real = consumed.phase == ServerPhase::kServing;
  if (must_end || (is_for_real ? has_outlived_signal_ : lasted >= kLasts)) return std::nullopt;

  Input input{.stamp_ns = stamp_ns};
  if (is_for_real && is_first)
    input.order = wire::Order{.kind = wire::Order::kSignal, .signal = signal_, .value = id_};
  // A thread that computes needs its real time.
  if (still_computes_) return input;
  if (!is_exact && !has_had_requests_) {
    has_had_requests_ = input.brings_requests = visit_ == Visit::kOver;
    input.packets = visit(lasted, port);
    input.stamp_ns += kExactStep.count();
    return input;
  }
  const Duration step = is_exact ? kExactStep : lasted / kLaterStepIsOneIn;
  const int64_t last_ns = first_stamp_ns_.value() + (is_exact ? kIsExactFor : kLasts).count();
  input.stamp_ns = std::max(stamp_ns + step.count(), std::min(consumed.next_timer_ns, last_ns));
  return input;
}

std::vector<Buffer> Rehearsal::visit(Duration lasted, uint16_t port) {
  if (visit_ == Visit::kDue && port != 0) {
    visit_ = Visit::kDialled;
    dialled_after_ = lasted;
    port_ = port;
    return {clients_record(wire::kSyn)};
  }
  if (visit_ == Visit::kAnswered) {
    visit_ = Visit::kConnected;
    return {clients_record(wire::kAck)};
  }
  if (visit_ != Visit::kDue && lasted < dialled_after_ + kClientStaysFor) return {};
  if (std::exchange(visit_, Visit::kOver) != Visit::kConnected) return {};
  return {clients_record(wire::kFin | wire::kAck)};
}

Buffer Rehearsal::clients_record(uint8_t flags) const {
  const wire::InPacket header{.next_hop = {2}, .incarnation = kClientsName};
  Buffer record(sizeof header);
  copy_bytes(bytes_of(header), record.data());
  wire::append_packet(record, {.source = kClient,
                               .destination = service_,
                               .source_port = kClientsPort,
                               .destination_port = port_,
                               .sequence = {flags == wire::kSyn ? 0U : 1U},
                               .ack = servers_next_,
                               .flags = flags,
                               .window = UINT16_MAX});
  return record;
}

void Rehearsal::on_output(const wire::Segment& segment) {
  if (visit_ == Visit::kDue || visit_ == Visit::kOver || segment.destination != kClient ||
      segment.destination_port != kClientsPort)
    return;
  // A server may hang up once it has had its say.
  has_greeted_client_ |= !segment.payload.empty();
  has_dropped_client_ |= !has_greeted_client_ && segment.has(wire::kFin | wire::kRst);
  if (visit_ != Visit::kDialled || !segment.has(wire::kSyn)) return;
  visit_ = Visit::kAnswered;
  servers_next_ = segment.sequence + 1;
}

std::string Rehearsal::harm_beyond(const Rehearsal* control) const {
  if (still_computes_ && !ended_after_)
    return "The server was still computing after 1 s, and may yet end: see `--unrehearsed`.";
  const bool ends_anyway = ended_after_ && control != nullptr && control->ended_after_ &&
                           !control->has_outlived(*this) && control->exit_status_ == exit_status_ &&
                           control->has_crashed_ == has_crashed_;
  if (ended_after_ && !ends_anyway)
    return has_crashed_ ? "The signal would crash the server." : "The signal would end the server.";
  if (is_deaf_ && (control == nullptr || !control->is_deaf_))
    return "The signal would leave the server without a listener.";
  if (has_dropped_client_ && (control == nullptr || !control->has_dropped_client_))
    return "The signal would make the server drop new clients, as it did one at 192.0.2.1. If that "
           "is meant, see `--unrehearsed`.";
  return "";
}

}  // namespace abreast::replica
