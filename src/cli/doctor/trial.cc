#include "cli/doctor/trial.h"

#include <sys/mman.h>
#include <sys/random.h>

#include <thread>

#include "base/poll.h"
#include "protocol/wire/ingress.h"
#include "protocol/wire/udp.h"

namespace abreast::doctor {
namespace {

constexpr uint16_t kClientPort = 30000;  // below those that Linux gives a real client
constexpr size_t kMostPeersShown = 8;
constexpr off_t kOutputBytesShown = 2000;

const launch::GuestProcess::Options& writing_to(const Descriptor& output,
                                                launch::GuestProcess::Options& options) {
  options.log_fd = output.get();
  return options;
}

}  // namespace

Trial::Trial(launch::GuestProcess::Options options, Duration patience)
    : patience_(patience),
      service_(options.service),
      output_(or_throw(memfd_create("output", MFD_CLOEXEC), "create a memfd")),
      process_(writing_to(output_, options)) {
  read_until(wire::RecordKind::kParked);
  launch::Secret secret;
  or_throw(getrandom(secret.data(), secret.size(), 0), "draw a secret");
  process_.set_secret(secret);
}

int64_t Trial::stamp_ns() const { return (wall_clock() + skipped_).count(); }

template <typename Done>
void Trial::run_until(Time end, Done done) {
  while (alive() && !done() && Clock::now() < end) {
    if (stamp_ns() >= next_timer_ns_) run_batch();
    std::this_thread::sleep_for(1ms);
  }
}

void Trial::run_until_listening() {
  run_until(Clock::now() + patience_, [&] { return listening_; });
}

void Trial::run_until_accepted() {
  run_until(Clock::now() + patience_, [&] { return process_.has_accepted(); });
}

void Trial::run_for(Duration duration) {
  run_until(Clock::now() + duration, [] { return false; });
}

void Trial::connect() {
  send(wire::kSyn);
  send(wire::kAck);
}

void Trial::hang_up() { send(wire::kFin | wire::kAck); }

void Trial::serve(Client& client) {
  const std::vector<wire::Destination> everybody{{{{0}, 0}}};
  wire::Ingress ingress(service_, {}, &everybody);
  client_ = &client;
  for (Time end = Clock::now() + patience_; alive() && Clock::now() < end;) {
    const bool has_ended = client.exit_status().has_value();
    const Bytes bytes = client.read();
    if (bytes.empty() && has_ended) break;
    if (const auto packet = ingress.take(bytes, true, Clock::now())) {
      run_batch(0, packet->bytes);
      continue;
    }
    if (stamp_ns() >= next_timer_ns_) run_batch();
    pollfd tunnel{client.fd(), POLLIN};
    poll_until({&tunnel, 1}, Clock::now() + 1ms);
  }
  client_ = nullptr;
}

void Trial::skip(Duration duration) {
  const Duration end = skipped_ + duration;
  for (Duration step = 1s; skipped_ < end; step = std::min(2 * step, end - skipped_)) {
    skipped_ += step;
    run_batch();
    run_for(10ms);
  }
}

void Trial::send(uint8_t flags, std::string_view text) {
  const Buffer payload(text.begin(), text.end());
  Buffer packet;
  wire::append_packet(packet, {.source = kClientAddress,
                               .destination = service_,
                               .source_port = kClientPort,
                               .destination_port = process_.listening_port(),
                               .sequence = client_next_,
                               .ack = server_next_,
                               .flags = flags,
                               .window = UINT16_MAX,
                               .payload = payload});
  client_next_ = client_next_ + (flags != wire::kAck ? 1 : payload.size());
  run_batch(0, packet);
}

void Trial::run_batch(uint8_t flags, Bytes packet) {
  if (!alive()) return;
  if (std::exchange(parked_, false)) process_.resume();
  wire::Batch batch{.flags = flags,
                    .packet_count = packet.empty() ? 0U : 1U,
                    .number = ++batch_,
                    .stamp_ns = stamp_ns()};
  wire::InPacket header{.next_hop = {2}, .incarnation = incarnation_for(packet)};
  process_.input().write({bytes_of(batch)});
  if (!packet.empty()) process_.input().write({bytes_of(header), packet});
  process_.publish();
  bool was_listening = listening_;
  Time began = Clock::now();
  parked_ = (flags & wire::Batch::kCut) != 0;
  read_until(parked_ ? wire::RecordKind::kParked : wire::RecordKind::kConsumed);
  if (was_listening) longest_batch_ = std::max<Duration>(longest_batch_, Clock::now() - began);
}

void Trial::read_until(wire::RecordKind last) {
  for (Time deadline = Clock::now() + patience_; alive(); stuck_ = Clock::now() > deadline) {
    while (auto record = process_.output().read(record_)) {
      if (record->empty()) continue;
      take(*record);
      if (record->front() == static_cast<uint8_t>(last)) return;
    }
    process_.await_output(deadline);
  }
}

void Trial::take(Bytes record) {
  Reader reader(record);
  auto kind = static_cast<wire::RecordKind>(record.front());
  if (kind == wire::RecordKind::kConsumed) {
    wire::Consumed consumed = reader.take<wire::Consumed>().value_or(wire::Consumed{});
    listening_ = consumed.not_listening == 0;
    next_timer_ns_ = consumed.next_timer_ns;
  } else if (kind == wire::RecordKind::kOutPacket) {
    auto header = reader.take<wire::OutPacket>();
    auto packet = wire::parse_packet(reader.rest());
    if (header && packet) take_packet(*header, packet->segment);
  } else if (kind == wire::RecordKind::kClosed) {
    const wire::Closed closed = reader.take<wire::Closed>().value_or(wire::Closed{});
    const auto found = connections_.find(closed.tuple);
    if (found != connections_.end() && found->second == closed.incarnation)
      connections_.erase(found);
  }
}

// With no twin, the guest's own sequence numbers will do. A batch has one packet, so its number
// can name a new connection.
wire::Incarnation Trial::incarnation_for(Bytes packet) {
  const wire::Segment segment = wire::parse_packet(packet).value_or(wire::Packet{}).segment;
  if (segment.dials()) return batch_;
  const auto found =
      connections_.find({segment.source, segment.source_port, segment.destination_port});
  return found == connections_.end() ? 0 : found->second;
}

void Trial::take_packet(const wire::OutPacket& header, wire::Segment segment) {
  const wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  const bool is_made_up = tuple.client == kClientAddress && tuple.client_port == kClientPort;
  if (segment.has(wire::kSyn)) {
    connections_[tuple] = header.incarnation;
    if (is_made_up) server_next_ = segment.sequence + 1;
  }
  if ((segment.dials() || segment.is_datagram()) && peers_.size() < kMostPeersShown)
    peers_.insert({tuple.client, tuple.client_port});
  if (client_ == nullptr || is_made_up || (header.flags & wire::OutPacket::kQuiet) != 0) return;
  if (header.window_shift != 0 && !segment.has(wire::kSyn))
    segment.window = std::min<uint32_t>(header.window_bytes >> header.window_shift, UINT16_MAX);
  Buffer packet;
  segment.is_datagram() ? void(packet = wire::make_udp_packet(segment))
                        : wire::append_packet(packet, segment);
  client_->write(packet);
}

std::string Trial::end_of_output() const {
  off_t start = std::max<off_t>(lseek(output_.get(), 0, SEEK_END) - kOutputBytesShown, 0);
  std::string text(kOutputBytesShown, 0);
  text.resize(std::max<ssize_t>(pread(output_.get(), text.data(), text.size(), start), 0));
  return start == 0 ? text : text.substr(text.find('\n') + 1);
}

}  // namespace abreast::doctor
