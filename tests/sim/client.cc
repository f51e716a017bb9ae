#include "sim/client.h"

#include "sim/network.h"
#include "sim/oracle.h"
#include "sim/replays.h"
#include "support/routers.h"

namespace abreast::sim {
namespace {

using Kind = Request::Kind;

constexpr Duration kLeastTimeout = 200ms;
constexpr Duration kLongestLinger = 700ms;
constexpr Duration kTimesOutAfter = 10s;
constexpr Duration kLatestDuplicateSyn = 1500ms;
// Numbers of two lives of a tuple lie further apart than any stream here is long.
constexpr uint32_t kLeastInitialDistance = 1 << 20;
constexpr size_t kMostBesideFiller = sizeof(Outcome::Head) + 64 + sizeof(Outcome::Tail);
// In an open window, and in a packet on any path.
constexpr size_t kLeastRoomBytes = 190;

}  // namespace

Client::Client(World& world, size_t index)
    : world_(world),
      random_(world.random),
      alarm_(world.scheduler.add_alarm([this] { go_round(); })),
      address_{kServiceAddress.value + 1 + static_cast<uint32_t>(index)},
      mac_{2, 0, 0, 0, 1, static_cast<uint8_t>(index)},
      habits_{.random = random_,
              .emit = [this](const wire::Segment& segment) { send(segment, port_); },
              .timeout = kLeastTimeout + 2 * world.scenario.client_delay,
              .ack_delay = random_.up_to(40ms),
              // Only a full network's crowd depends on it. Elsewhere more segments test more.
              .has_loss_window = world.scenario.strain == Strain::kFullNetwork},
      port_(static_cast<uint16_t>(1000 * (index + 1))),
      longest_thought_(random_.one_of<Duration>({40ms, 150ms, 400ms})),
      has_timestamps_(index % 3 != 2),
      act_at_(world.now() + random_.between(50ms, 300ms)) {
  alarm_.ring_by(act_at_);
}

void Client::inquire() {
  inquiry_due_ = true;
  act_at_ = world_.now();
  alarm_.ring_by(act_at_);
}

void Client::give_up() {
  if (session_ == nullptr) return;
  const std::vector<uint16_t>& ids = session_->request_ids;
  const bool inquires = !ids.empty() && world_.history->request(ids.front()).kind == Kind::kInquire;
  abandon();
  if (!inquires) return;
  world_.count("inquiries that a revival cut short");
  inquire();
}

void Client::on_given_up(const wire::Segment& segment) {
  if (session_ == nullptr || segment.destination != address_ || segment.destination_port != port_)
    return;
  session_->may_be_given_up = true;
  expect_reset();
}

void Client::expect_reset() {
  if (session_ == nullptr) return;
  may_be_reset_ = session_->meets_restart = true;
  may_miss_reset_ = world_.scenario.weather != Weather::kCalm;
}

void Client::deliver(Bytes bytes) {
  wire::Frame frame = wire::parse_frame(bytes).value_or(wire::Frame{});
  auto former = former_macs_.find(frame.destination);
  bool on_its_way = former != former_macs_.end() && world_.now() <= former->second;
  if (frame.destination != mac_ && frame.destination != wire::kBroadcastMac && !on_its_way) return;
  if (frame.type == wire::kEtherTypeArp) {
    return take_arp(wire::parse_arp(frame.payload).value_or(wire::Arp{}));
  }
  wire::Segment segment = wire::parse_packet(frame.payload).value_or(wire::Packet{}).segment;
  if (segment.destination != address_) return;
  bool dont_fragment = (wire::load16(&frame.payload[6]) & wire::kDontFragment) != 0;
  if (frame.payload.size() > world_.scenario.path_mtu && dont_fragment) {
    world_.count("packets too big for the path");
    Buffer icmp = support::too_big(frame.payload, world_.scenario.path_mtu);
    return world_.network->from_client(make_frame(service_mac_.value_or(frame.source), mac_, icmp));
  }
  if (segment.destination_port != port_ || tcp_.state == Tcp::State::kClosed) {
    if (auto reset = reset_for(segment)) send(*reset, segment.destination_port);
    return;
  }
  habits_.now = world_.now();
  // If the server's RST was lost and an old SYN has taken the tuple, only a timeout would end it.
  bool supplanted = segment.has(wire::kSyn) && tcp_.state == Tcp::State::kEstablished &&
                    segment.sequence != tcp_.peer_initial;
  if (supplanted && may_be_reset_) return abandon();
  check_timestamps(segment);
  check_answer_is_whole(segment);
  uint32_t acked = tcp_.acked;
  tcp_.receive(segment, habits_);
  // A long request takes many round trips through a small window, and that is no stall.
  if (tcp_.acked != acked && is_still_asking()) waiting_since_ = kNever;
  alarm_.ring_by(world_.now());
}

uint32_t Client::timestamp() const { return 1 + world_.now().time_since_epoch() / 1ms; }

// Some stacks drop a segment that has lost its timestamps, and some firewalls an invented echo.
void Client::check_timestamps(const wire::Segment& segment) const {
  if (segment.has(wire::kRst)) return;
  bool sound = segment.timestamps ? has_timestamps_ && segment.timestamps->echo <= timestamp()
                                  : !has_timestamps_;
  world_.require(sound, "contract: port {} got wrong timestamps", port_);
}

// Many clients take one read for one message. An answer is one write, and if nothing is queued with
// it and it fits the segment and the window, Linux sends it whole. A guest's repeats are its own.
void Client::check_answer_is_whole(const wire::Segment& segment) const {
  Time repeats_until = std::max(world_.network->failed_at(), world_.oracle->disturbed_at());
  if (session_ == nullptr || asked_alone_at_.value_or(Time{}) <= repeats_until) return;
  bool begins_answer = !unanswered_.empty() && !segment.payload.empty() && tcp_.readable() == 0 &&
                       parsed_bytes_ == session_->received.size() &&
                       segment.sequence == tcp_.peer_initial + tcp_.received;
  if (!begins_answer) return;
  size_t longest = world_.history->request(unanswered_.front()).filler_bytes + kMostBesideFiller;
  if (longest > std::min<size_t>(tcp_.options.mss, kLeastRoomBytes)) return;
  world_.count("small answers that had to come whole");
  auto head = Reader(segment.payload).take<Outcome::Head>();
  world_.require(head && head->answer_bytes <= segment.payload.size(),
                 "split: port {} got part of a small write", port_);
}

// The server has yet to acknowledge all of the first request that it must answer.
bool Client::is_still_asking() const {
  size_t later_bytes = 0;
  bool owed = false;
  for (uint16_t id : unanswered_) {
    const Request& request = world_.history->request(id);
    if (owed) later_bytes += sizeof request + request.padding_bytes;
    owed |= request.kind != Kind::kMaybeAnswer;
  }
  return tcp_.acked + later_bytes < tcp_.written_end() + unsent_.size();
}

// As in Linux, an announcement changes an entry but doesn't make one.
void Client::take_arp(const wire::Arp& arp) {
  if (!arp.is_reply && arp.target == address_) {
    wire::Arp reply{true, mac_, address_, arp.sender_mac, arp.sender};
    world_.network->from_client(make_frame(arp.sender_mac, mac_, reply));
  }
  if (arp.sender != kServiceAddress || !(service_mac_ || arp.is_reply)) return;
  if (!service_mac_) tcp_.resend_everything();
  service_mac_ = arp.sender_mac;
  alarm_.ring_by(world_.now());
}

// As when its router is replaced. What is sent to the old address is lost, unless it left before
// the news could arrive: Linux would lose that too, and P3 is for a network that loses nothing.
void Client::change_mac() {
  former_macs_[mac_] = world_.now() + 2 * world_.scenario.client_delay;
  ++mac_[3];
  world_.count("MAC addresses that changed");
  world_.trace("client: {} changes its MAC address", address_.text());
  world_.network->from_client(
      make_frame(wire::kBroadcastMac, mac_, wire::Arp{false, mac_, address_, {}, address_}));
}

void Client::send(wire::Segment segment, uint16_t port) {
  Network& network = *world_.network;
  if (!service_mac_) {
    wire::Arp request{false, mac_, address_, {}, kServiceAddress};
    return network.from_client(make_frame(wire::kBroadcastMac, mac_, request));
  }
  segment.source = address_;
  segment.ip_id = ++ip_id_;
  segment.source_port = port;
  segment.destination = kServiceAddress;
  segment.destination_port = kServicePort;
  if (has_timestamps_) segment.timestamps = {.value = timestamp()};
  if (world_.tracing) {
    world_.trace("client: port {} {}", port, describe(segment, tcp_.initial, tcp_.peer_initial));
  }
  Buffer frame = make_frame(*service_mac_, mac_, segment);
  world_.replays->on_sent(frame);
  bool in_fragments =
      world_.scenario.fragment_percent != 0 && random_.percent(world_.scenario.fragment_percent);
  in_fragments ? send_in_fragments(frame) : network.from_client(frame);
  if (!world_.scenario.hostile || world_.winding_down) return;
  if (random_.percent(3)) network.attack({*service_mac_, mac_}, segment);
  if (segment.has(wire::kSyn) && random_.percent(40)) {
    world_.count("late duplicate SYNs");
    world_.scheduler.after(random_.up_to(kLatestDuplicateSyn),
                           [&network, frame] { network.from_client(frame); });
  }
}

void Client::send_in_fragments(const Buffer& frame) {
  wire::Frame whole = wire::parse_frame(frame).value_or(wire::Frame{});
  size_t end = wire::load16(&whole.payload[2]) - wire::kIpHeaderBytes;
  size_t middle = 8 * (1 + random_.below((end - 1) / 8));
  std::array pieces = {support::fragment_of(whole.payload, 0, middle),
                       support::fragment_of(whole.payload, middle, end)};
  if (random_.percent(50)) std::swap(pieces[0], pieces[1]);
  world_.count("packets in fragments");
  for (const Buffer& piece : pieces) {
    world_.network->from_client(make_frame(whole.destination, mac_, piece));
  }
}

void Client::go_round() {
  Time now = habits_.now = world_.now();
  if (session_ != nullptr) read();
  if (session_ != nullptr) notice_ending();
  // The other history may have another connection of the same tuple, which only ever challenges it.
  if (session_ != nullptr && session_->may_be_given_up && now > connected_at_ + kTimesOutAfter)
    abandon();
  if (now >= act_at_) {
    const Duration period = world_.scenario.asks_every;
    act_at_ = now + (period != 0s ? random_.between(period / 2, period * 3 / 2)
                                  : random_.up_to(longest_thought_));
    act();
  }
  if (session_ != nullptr) write();
  // As on Linux by default, it waits for the server's RST for ever, unless the network lost it.
  habits_.keeps_alive =
      !may_be_reset_ || may_miss_reset_ || world_.network->failed_at() >= connected_at_;
  tcp_.advance(habits_);

  bool owed = closing_ || std::ranges::any_of(unanswered_, [&](uint16_t id) {
                return world_.history->request(id).kind != Kind::kMaybeAnswer;
              });
  bool waiting = owed && session_ != nullptr && tcp_.state == Tcp::State::kEstablished &&
                 tcp_.readable() == 0 && !tcp_.fin_received;
  waiting_since_ = waiting ? std::min(waiting_since_, now) : kNever;
  if (!finished()) alarm_.ring_by(act_at_);
  if (session_ != nullptr && tcp_.readable() > 0) alarm_.ring_by(read_at_);
  alarm_.ring_by(tcp_.next_timer(habits_));
}

void Client::act() {
  if (world_.scenario.macs_change && !world_.winding_down && random_.percent(3)) change_mac();
  if (session_ == nullptr) {
    if (inquiry_due_ || (!world_.winding_down && world_.history->has_room())) connect();
    return;
  }
  if (tcp_.state != Tcp::State::kEstablished || closing_) return;
  if (requests_left_ > 0 && !world_.winding_down && world_.history->has_room()) {
    for (int burst = steady() ? 1 : random_.one_of({1, 1, 2, 5}); burst > 0; --burst) add_request();
  } else if (!world_.winding_down && random_.percent(25)) {
    abandon();
  } else {
    closing_ = true;
  }
}

void Client::connect() {
  wire::Sequence initial = initial_sequence(random_, world_.scenario.wrap_percent);
  if (tcp_.highest != 0 && random_.percent(60)) {
    uint32_t distance = kLeastInitialDistance + random_.below(1 << 30);
    bool lower = random_.percent(50);
    initial = lower ? tcp_.initial - distance : tcp_.initial + distance;
    world_.count(lower ? "tuples reused, with a lower number"
                       : "tuples reused, with a higher number");
  } else {
    ++port_;
  }
  wire::SynOptions options{.mss = random_.one_of<uint16_t>({100, 536, 1460}),
                           .window_shift = random_.one_of<uint8_t>({0, 3, 0xff}),
                           .permits_sack = random_.percent(70)};
  uint32_t window_bytes = inquiry_due_ ? Tcp::kBufferBytes : random_.one_of({200, 1024, 1024});
  tcp_.connect({initial, window_bytes, options});
  session_ = &world_.history->begin_session();
  world_.trace("client: session {} is on port {}", session_->number, port_);
  requests_left_ = steady() ? kMaxRequests : random_.one_of({0, 1, 4, 15, 1000});
  unsent_.clear();
  unanswered_.clear();
  parsed_bytes_ = 0;
  may_be_reset_ = may_miss_reset_ = false;
  connected_at_ = world_.now();
  asked_alone_at_.reset();
  linger_until_ = kNever;
  closing_ = std::exchange(inquiry_due_, false);
  reads_slowly_ = !closing_ && !steady() && random_.percent(20);
  if (closing_) {
    Request inquiry = world_.history->add(*session_, {.kind = Kind::kInquire});
    std::ranges::copy(bytes_of(inquiry), std::back_inserter(unsent_));
  }
}

void Client::add_request() {
  if (requests_left_ == 0 || unanswered_.size() >= kMaxUnanswered || !world_.history->has_room()) {
    return;
  }
  bool chancy = world_.scenario.nondeterministic;
  Request request{.account = static_cast<uint8_t>(random_.below(kAccounts))};
  if (!steady() && random_.percent(15))
    request.filler_bytes = random_.below(random_.one_of({100, 2500}));
  if (!steady() && random_.percent(10))
    request.padding_bytes = random_.below(random_.one_of({100, 1200}));
  if (chancy && random_.percent(25)) {
    request.kind =
        random_.one_of({Kind::kPayAnyAmount, Kind::kAnswerAnyLength, Kind::kMaybeAnswer});
  }
  if (world_.scenario.dialling_ports != 0 && random_.percent(30)) {
    request.kind = chancy && random_.percent(40) ? Kind::kMaybeAdvise : Kind::kAdvise;
  }
  if (--requests_left_ == 0 && random_.percent(60)) {
    request.kind = chancy && random_.percent(60)
                       ? random_.one_of({Kind::kMaybeClose, Kind::kMaybeReset})
                       : random_.one_of({Kind::kClose, Kind::kReset});
    // A twin's reset is no answer, and so shows no hang.
    if (world_.scenario.writers >= Writers::kOneHangs) request.kind = Kind::kClose;
    may_be_reset_ |= request.kind == Kind::kReset || request.kind == Kind::kMaybeReset;
  }
  // It repeats the first on its next connection. A third would have its address barred.
  if (world_.scenario.crash_takes && crashes_sent_ < 2 &&
      (crashes_sent_ == 1 || random_.percent(10))) {
    ++crashes_sent_;
    requests_left_ = 0;
    request.kind = Kind::kCrash;
    may_be_reset_ = session_->crashes_server = true;
    world_.replays->on_crashing_request({address_, port_, kServicePort});
    world_.count("requests that crash the server");
  }
  request = world_.history->add(*session_, request);
  asked_alone_at_ = unanswered_.empty() ? std::optional(world_.now()) : std::nullopt;
  unanswered_.push_back(request.id);
  if (steady()) asked_at_[request.id] = world_.now();
  std::ranges::copy(bytes_of(request), std::back_inserter(unsent_));
  unsent_.resize(unsent_.size() + request.padding_bytes);
}

void Client::write() {
  if (tcp_.state != Tcp::State::kEstablished || tcp_.fin_written) return;
  for (; !unsent_.empty() && tcp_.writable() > 0; unsent_.pop_front()) tcp_.write(unsent_.front());
  tcp_.fin_written = (closing_ && unsent_.empty()) || tcp_.at_end();
}

void Client::read() {
  if (tcp_.readable() == 0 || (world_.now() < read_at_ && !tcp_.was_reset)) return;
  if (reads_slowly_ && !world_.winding_down) {
    read_at_ = world_.now() + random_.up_to(random_.one_of<Duration>({30ms, 600ms}));
  }
  waiting_since_ = kNever;
  Buffer& received = session_->received;
  while (tcp_.readable() > 0) received.push_back(tcp_.read());
  while (auto head = Reader(Bytes(received).subspan(parsed_bytes_)).take<Outcome::Head>()) {
    world_.require(head->answer_bytes != 0, "P2: session {} got nonsense", session_->number);
    if (head->answer_bytes == 0 || parsed_bytes_ + head->answer_bytes > received.size()) return;
    parsed_bytes_ += head->answer_bytes;
    // One long round trip is enough for Linux to lengthen its timer.
    if (auto asked = asked_at_.extract(head->request_id))
      habits_.timeout = kLeastTimeout + std::min<Duration>(world_.now() - asked.mapped(), 1s);
    std::erase_if(unanswered_, [&](uint16_t id) { return id <= head->request_id; });
  }
}

void Client::notice_ending() {
  if (tcp_.at_end()) {
    closing_ = true;
    linger_until_ = std::min(linger_until_, world_.now() + kLongestLinger);
    if (world_.now() >= linger_until_) tcp_.state = Tcp::State::kClosed;
    if (tcp_.state != Tcp::State::kEstablished) end(Session::Ending::kEndOfStream);
  } else if (tcp_.was_reset) {
    world_.require(may_be_reset_, "P3: session {} was reset", session_->number);
    end(Session::Ending::kResetByServer);
  }
}

void Client::abandon() {
  tcp_.abort(habits_);
  end(Session::Ending::kAbandoned);
}

void Client::end(Session::Ending ending) {
  std::exchange(session_, nullptr)->ending = ending;
  waiting_since_ = kNever;
  if (random_.percent(50)) act_at_ = world_.now();
}

}  // namespace abreast::sim
