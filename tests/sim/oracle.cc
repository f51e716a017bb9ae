#include "sim/oracle.h"

#include "sim/host.h"
#include "sim/network.h"

namespace abreast::sim {

constexpr Duration kArbiterVoteLasts = 750ms;
constexpr uint32_t kLongestStreamBytes = 1 << 19;
constexpr int kBitsBelowEpoch = 40;  // of an incarnation

void Oracle::on_accept(wire::Incarnation incarnation, const wire::Tuple& tuple,
                       wire::Sequence initial) {
  auto [entry, fresh] =
      streams_.try_emplace(incarnation, Stream{tuple, {}, initial, incarnation >> kBitsBelowEpoch});
  Stream& stream = entry->second;
  world_.require(stream.tuple == tuple && stream.client_initial == initial,
                 "contract: incarnation {:x} names two connections", incarnation);
  if (!fresh) return;
  // Two lives of a tuple with nearly the same numbers would confuse any TCP.
  uint32_t wrap_percent = incarnations_.contains(tuple) ? 0 : world_.scenario.wrap_percent;
  stream.initial = initial_sequence(world_.random, wrap_percent);
  incarnations_.emplace(tuple, incarnation);
}

// Until something has been released under the name, it may yet be given to another tuple.
void Oracle::on_dial(wire::Incarnation incarnation, const wire::Tuple& tuple) {
  auto [entry, fresh] = streams_.try_emplace(incarnation, Stream{tuple, {}, {}, record_.epoch});
  uint32_t wrap_percent = incarnation == wire::kDialled ? world_.scenario.wrap_percent : 0;
  if (fresh) entry->second.initial = initial_sequence(world_.random, wrap_percent);
  if (entry->second.tuple != tuple) world_.count("names that twins gave to different dials");
  incarnations_.emplace(tuple, incarnation);
}

wire::Sequence Oracle::wire_initial(const replica::Secret& secret,
                                    wire::Incarnation incarnation) const {
  auto found = streams_.find(incarnation);
  bool known = secret == secret_ && found != streams_.end();
  return known ? found->second.initial : initial_sequence(world_.random, 0);
}

Host* Oracle::holder(const replica::Member& member) const {
  for (const auto& host : world_.hosts) {
    if (host->is(member) && host->state() != nullptr) return host.get();
  }
  return nullptr;
}

bool Oracle::is_protected() const {
  auto says_so = [](const Host* host) { return host != nullptr && host->status().is_protected; };
  return says_so(primary()) && says_so(backup());
}

void Oracle::on_arbiter_write(const Host& host, bool of_latest_record) {
  wrote_at_.at(host.index()) = world_.now();
  backup_knows_its_place_ |= of_latest_record && backup() == &host;
}

void Oracle::on_new_record(const replica::Record& record, bool restores) {
  bool follows = record.epoch >= record_.epoch &&
                 (record_.epoch == 0 || record.primary == record_.primary ||
                  (record.primary == record_.backup && record.epoch > record_.epoch));
  // An operator may restore the record of an old primary that never heard of its switchover. Then
  // it never voted for its successor, which can't have spoken. If it was trying to go alone, the
  // record that it restores has the switchover's epoch. If it never heard of an earlier restoration
  // either, it uses that one's number again.
  bool unheard_exchange = was_exchanged_ && last_epoch_heard_ < record_.epoch &&
                          primary() == nullptr && restores &&
                          record.restoration >= record_.restoration &&
                          record.epoch + 1 >= record_.epoch && record.primary == record_.backup;
  world_.require(follows || unheard_exchange,
                 "P5: {} won epoch {} without being in the pair of epoch {}", record.primary.name,
                 record.epoch, record_.epoch);
  if (!follows) world_.count("switchovers that an operator undid");
  bool exchanged = record.backup == record_.primary;
  was_exchanged_ = exchanged;
  if (record.primary != record_.primary && !exchanged) primary_since_epoch_ = record.epoch;
  switchovers_ += exchanged ? 1 : 0;
  record_ = record;
  backup_knows_its_place_ = exchanged;
  backup_forgotten_ = false;
  for (const auto& host : world_.hosts) {
    bool named = host->is(record.primary) || (record.backup && host->is(*record.backup));
    world_.require(!named || host->has_caught_up(), "P6: the record names {}, which has no state",
                   host->name());
  }
}

void Oracle::before_discarding_state(const Host& host) {
  // A joiner may have asked in vain just before a primary's last request put it in the record.
  bool is_last = (primary() == &host && backup() == nullptr) ||
                 (backup() == &host && primary() == nullptr && backup_knows_its_place_);
  world_.require(!is_last, "P6: {} threw away the only state there was", host.name());
}

void Oracle::on_frame(const Host& sender, Bytes bytes) {
  check_vote(sender);
  if (sender.is(record_.primary)) last_epoch_heard_ = record_.epoch;
  if (sender.is(record_.primary) || last_epoch_heard_ < record_.epoch) {
    const Books& books = sender.books();
    last_ledger_.assign(books.ledger.begin(),
                        books.ledger.begin() + std::min<size_t>(books.entries, kMaxRequests));
  }
  wire::Frame frame = wire::parse_frame(bytes).value_or(wire::Frame{});
  if (frame.type == wire::kEtherTypeArp) return;
  auto packet = wire::parse_packet(frame.payload);
  bool sound =
      packet && wire::ip_checksum_is_right(*packet) && wire::tcp_checksum_is_right(*packet);
  world_.require(sound, "contract: {} sent a malformed frame", sender.name());
  if (sound) check_segment(sender, packet->segment);
}

void Oracle::on_frame_fenced() {
  for (auto& [incarnation, stream] : streams_) stream.lost_frames = true;
}

void Oracle::check_vote(const Host& sender) {
  const replica::Settings& settings = world_.scenario.settings;
  auto within = [&](const std::optional<Time>& since, Duration length) {
    return since && world_.now() <= *since + length * 100 / (100 - kMaxDriftPercent);
  };
  bool by_backup = within(echoed_at_.at(sender.index()), settings.peer_timeout);
  bool by_arbiter = within(wrote_at_.at(sender.index()), kArbiterVoteLasts);
  bool alone = sender.is(record_.primary) && !record_.backup;
  bool has_vote = alone ? by_arbiter && !settings.pause_when_alone
                        : by_backup && (by_arbiter || !settings.pause_without_arbiter);
  world_.require(has_vote, "P5: {} spoke without a second vote", sender.name());
  // What is left of its last vote lets it repeat what its successor has too, and nothing else.
  if (!sender.is(record_.primary) && last_epoch_heard_ == record_.epoch) {
    world_.count("frames from a primary whose successor had already spoken");
  }
}

// The one whose numbers lie closest. A RST with no ACK number must name a place that has been sent.
wire::Incarnation Oracle::identify(const wire::Segment& segment, bool heeds_dialled_ack) const {
  wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  wire::Incarnation closest = 0;
  uint32_t least = kLongestStreamBytes;
  for (auto [entry, end] = incarnations_.equal_range(tuple); entry != end; ++entry) {
    const Stream& stream = streams_.at(entry->second);
    uint32_t place = segment.sequence.distance_from(stream.initial);
    // Two lives of a dialled tuple may by chance start a few bytes apart, but not at both ends.
    wire::Sequence first_ack = stream.client_initial;
    if (wire::is_dialled(entry->second)) {
      first_ack = heeds_dialled_ack ? stream.first_ack.value_or(segment.ack) : segment.ack;
    }
    bool ack_fits = segment.ack.distance_from(first_ack) < kLongestStreamBytes;
    bool fits = segment.has(wire::kAck) ? ack_fits : place <= stream.bytes.size();
    if (!fits || place >= least) continue;
    closest = entry->second;
    least = place;
  }
  return closest;
}

void Oracle::check_segment(const Host& sender, const wire::Segment& segment) {
  wire::Incarnation incarnation = identify(segment, true);
  // A peer obeys a RST whatever its ACK, so a wrong one must not make it pass for a stray.
  if (incarnation == 0 && segment.has(wire::kRst)) incarnation = identify(segment, false);
  if (incarnation == 0) {
    world_.trace("{} releases: port {} stray", sender.name(), segment.destination_port);
    return world_.require(segment.has(wire::kRst), "P2: {} sent port {} a segment of no stream",
                          sender.name(), segment.destination_port);
  }
  Stream& stream = streams_.at(incarnation);
  wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  if (stream.bytes.empty()) stream.tuple = tuple;
  if (segment.has(wire::kAck) && !stream.first_ack) stream.first_ack = segment.ack;
  world_.require(stream.tuple == tuple, "contract: {:x} was released on two tuples", incarnation);
  if (world_.tracing) {
    world_.trace("{} releases: {:x} port {} {}", sender.name(), incarnation,
                 segment.destination_port,
                 describe(segment, stream.initial, stream.client_initial));
  }
  // Only a takeover or the fence keeps bytes that a guest has sent from leaving.
  bool inherited = stream.epoch < primary_since_epoch_;
  world_.require(inherited || stream.lost_frames ||
                     segment.sequence.distance_from(stream.initial) <= stream.bytes.size(),
                 "P2: {} left a gap before port {}'s bytes", sender.name(),
                 segment.destination_port);
  check_same_as_before(stream, segment);
  for (const Host* host : {primary(), backup()}) {
    if (host != nullptr) check_contained(*host, incarnation, stream, segment);
  }
}

void Oracle::check_same_as_before(Stream& stream, const wire::Segment& segment) {
  size_t place = segment.sequence.distance_from(stream.initial);
  stream.bytes.resize(std::max(stream.bytes.size(), place + segment.payload.size() + 1));
  for (uint8_t byte : segment.payload) {
    world_.require(std::exchange(stream.bytes[place], byte).value_or(byte) == byte,
                   "P2: byte {} to port {} was sent twice, differently", place,
                   stream.tuple.client_port);
    ++place;
  }
}

void Oracle::check_contained(const Host& host, wire::Incarnation incarnation, const Stream& stream,
                             const wire::Segment& segment) {
  auto require = [&](bool holds, const char* what) {
    world_.require(holds, "P1: port {} was sent {} that {} does not have", stream.tuple.client_port,
                   what, host.name());
  };
  const GuestMemory& memory = *host.state();
  uint32_t start = segment.sequence.distance_from(stream.initial);
  auto end = static_cast<uint32_t>(start + segment.payload.size());
  auto ack_from = [&](wire::Sequence peer_initial) {
    return segment.has(wire::kAck) ? segment.ack.distance_from(peer_initial) : 0;
  };

  const auto* live =
      std::ranges::find(memory.connections, incarnation, &GuestMemory::Connection::incarnation);
  if (live == memory.connections.end()) {
    if (segment.flags == wire::kRst) return;  // a RST for what is indeed no connection
    const auto* ended =
        std::ranges::find(memory.ended, incarnation, &GuestMemory::Ended::incarnation);
    return require(ended != memory.ended.end() && end <= ended->written_end &&
                       ack_from(ended->peer_initial) <= ended->received,
                   "part of a connection");
  }
  const Tcp& tcp = live->tcp;
  uint32_t ack = ack_from(tcp.peer_initial);
  require(live->tuple == stream.tuple, "part of a connection");
  // In TIME_WAIT both streams are over, and twins forget them at different moments.
  require(!segment.has(wire::kRst) || tcp.state == Tcp::State::kTimeWait, "a RST");
  require(ack <= tcp.received, "an ACK");
  bool scaled =
      !segment.has(wire::kSyn) && tcp.options.window_shift != wire::SynOptions::kNoScaling;
  uint32_t window = uint32_t{segment.window} << (scaled ? tcp.options.window_shift : 0);
  require(window == 0 || ack + window <= tcp.window_end(), "a window");
  require(!segment.has(wire::kFin) || (tcp.fin_written && end == tcp.written + 1), "a FIN");
  require(end <= tcp.highest, "bytes");
  // Those that the client has acknowledged were checked when they first left.
  for (uint32_t place = std::max(start, tcp.acked); place < end; ++place) {
    require(tcp.outgoing[place % Tcp::kBufferBytes] == segment.payload[place - start], "bytes");
  }
}

}  // namespace abreast::sim
