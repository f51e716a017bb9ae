#include "sim/guest.h"

#include "sim/host.h"
#include "sim/network.h"
#include "sim/oracle.h"
#include "sim/overload.h"

namespace abreast::sim {

Guest::Guest(World& world, Host& host)
    : world_(world),
      host_(host),
      name_(host.name()),
      random_(world.random.next()),
      habits_{.random = random_,
              .emit =
                  [this](const wire::Segment& segment) {
                    current_->reported_end = current_->tcp.written_end();
                    current_->reported_awaits_room = current_->awaits_room;
                    emit(*current_, segment, 0);
                  },
              // The real one's follows the round trip too. Only an overload depends on that.
              .timeout = 200ms + (world.scenario.strain ? 2 * world.scenario.client_delay : 0ms),
              .ack_delay = random_.up_to(40ms),
              .timer_phase = random_.up_to(70ms),
              .cuts_at_random = true},
      step_at_(world.now() + random_.between(1ms, 40ms)) {}

// A batch that is too big for the ring is let in when the ring is empty.
bool Guest::has_room(size_t records) const {
  return input_.empty() || input_.size() + records <= world_.scenario.ring_records;
}

void Guest::write(std::initializer_list<Bytes> record) {
  Buffer& buffer = input_.emplace_back();
  for (Bytes part : record) append(buffer, part);
}

void Guest::publish() {
  published_ = input_.size();
  plan_step();
}

void Guest::resume() {
  world_.require(parked_, "contract: {} resumed a guest that was running", name_);
  parked_ = false;
  if (std::exchange(was_failing_, false) && memory_->exits_at == Time{})
    world_.twin_mended_at.at(host_.index()) = world_.now();
  if (memory_->setbacks != 0) dirty(memory_->setbacks) = 0;
  plan_step();
}

void Guest::plan_step() {
  if (step_at_ != kNever || parked_ || (published_ == 0 && !parking_)) return;
  step_at_ = world_.now() + random_.up_to(world_.scenario.batch_time);
  if (parking_) return;
  auto batch = Reader(input_.front()).take<wire::Batch>().value_or(wire::Batch{});
  world_.overload->on_batch(host_);
  step_at_ += world_.overload->time_for(host_, batch.packet_count);
}

static bool lags(const World& world, const Host& host, Time now) {
  return world.scenario.writers == Writers::kLag && world.oracle->primary() == &host &&
         now.time_since_epoch() / 20ms % 2 == 0;
}

Time Guest::next_step() const { return std::max(step_at_, hung_until_); }

void Guest::step() {
  step_at_ = kNever;
  if (std::exchange(parking_, false)) {
    has_started_ = parked_ = true;
    was_failing_ = memory_->setbacks != 0;
    return tell(wire::Parked{});
  }
  Reader record(input_.front());
  auto batch = record.take<wire::Batch>().value_or(wire::Batch{});
  if (auto time = (batch.flags & wire::Batch::kSetsTime) != 0 ? record.take<wire::TimeOfDay>()
                                                              : std::nullopt) {
    dirty(memory_->day_offset) = Duration(time->unix_ns - batch.stamp_ns);
  }
  draws_.clear();
  drawn_ = 0;
  while (const auto order = record.take<wire::Order>()) {
    if (order->kind == wire::Order::kEndServer) dirty(memory_->phase) = wire::ServerPhase::kEnding;
    if (order->kind == wire::Order::kSignal) dirty(memory_->last_signal) = order->value;
    if (order->kind == wire::Order::kDraw) draws_.push_back(order->value);
  }
  // As when it reads one of the machine's files.
  is_unrepeatable_ = world_.scenario.settings.logs_input && random_.percent(2);
  input_.pop_front();
  published_ -= 1 + batch.packet_count;
  world_.require(memory_->release == host_.guest_release().id,
                 "deploy: {}'s guest ran on the image of another release", name_);
  if (fate == Fate::kNewExits && !is_on_trial() && (batch.flags & wire::Batch::kCut) == 0)
    return host_.kill_guest();
  if (is_on_trial() && !change_phase()) return host_.kill_guest();
  fate == Fate::kSound ? run_batch(batch) : do_harm(batch);
  parking_ = (batch.flags & wire::Batch::kCut) != 0;
  plan_step();
}

void Guest::run_batch(const wire::Batch& batch) {
  GuestMemory& memory = *memory_;
  habits_.now = Time(Duration(batch.stamp_ns));
  habits_.in_backlog = (batch.flags & wire::Batch::kBacklog) != 0;
  world_.require(habits_.now >= memory.now, "contract: the clock of {}'s guest went back", name_);
  dirty(memory.now) = habits_.now;
  world_.oracle->on_stamp(name_, habits_.now);
  dirty(memory.finished_batch) = batch.number;
  scribble(batch.number);

  for (Connection& connection : memory.connections) {
    if (connection.incarnation == 0 || (batch.flags & wire::Batch::kRevived) == 0) continue;
    turn_to(connection);
    if (connection.tcp.state == Tcp::State::kEstablished) connection.tcp.abort(habits_);
    forget(connection);
  }
  for (Connection& connection : memory.connections) {
    if (connection.incarnation == 0 || (batch.flags & wire::Batch::kResend) == 0) continue;
    turn_to(connection);
    if (connection.tcp.state == Tcp::State::kSynSent) {
      world_.count("dials that a takeover caught in their handshake");
    } else if ((batch.flags & wire::Batch::kTableIsKnown) == 0 ||
               connection.tcp.acked != connection.tcp.written_end()) {
      emit(connection, connection.tcp.plain_ack(), wire::OutPacket::kQuiet);
    }
    connection.tcp.resend_everything();
    connection.tcp.advance(habits_);
  }
  for (uint32_t i = 0; i < batch.packet_count; ++i) {
    take_packet(input_.front());
    input_.pop_front();
  }
  Time next_timer = lags(world_, host_, habits_.now) ? habits_.now + 5ms : kNever;
  for (Connection& connection : memory.connections) {
    if (connection.incarnation != 0) finish_batch_for(connection);
  }
  send_advices();
  if (world_.scenario.datagrams) send_datagrams();
  for (Connection& connection : memory.connections) {
    if (connection.incarnation != 0)
      next_timer = std::min(next_timer, connection.tcp.next_timer(habits_));
  }
  if (memory.exits_at != Time{}) {
    if (habits_.now >= memory.exits_at) return host_.kill_guest(replica::Death::kCrash);
    next_timer = std::min(next_timer, memory.exits_at);
  }
  tell(wire::Consumed{.has_inner_waits = world_.scenario.writers.has_value(),
                      .setbacks = memory.setbacks,
                      .batch = batch.number,
                      .next_timer_ns = next_timer.time_since_epoch().count(),
                      .handles_fault = handles_fault(),
                      .phase = memory.phase,
                      .repeats = is_unrepeatable_                ? wire::Repeats::kNever
                                 : world_.scenario.reports_draws ? wire::Repeats::kExactly
                                                                 : wire::Repeats::kAsFarAsSeen});
  draws_.resize(drawn_);
  append(output_.back(), bytes_of_all(draws_));
}

uint64_t Guest::draw(uint64_t fresh) {
  is_unrepeatable_ |= drawn_ == wire::kMaxDraws;
  if (drawn_ < draws_.size()) return draws_[drawn_++];
  if (!world_.scenario.reports_draws || is_unrepeatable_) return fresh;
  ++drawn_;
  return draws_.emplace_back(fresh);
}

// A real guest draws these anew for each timer.
void Guest::change_habits() {
  habits_.ack_delay = random_.up_to(40ms);
  habits_.timer_phase = random_.up_to(70ms);
}

// A page that is rewritten whole goes as a hash, which the backup misses unless it did the same.
void Guest::scribble(uint64_t batch) {
  auto& scratch = memory_->scratch;
  if (random_.percent(3)) ++dirty(scratch[random_.below(scratch.size())]);
  const bool by_both = scramble(batch) % 50 == 0;
  if (!by_both && !random_.percent(1)) return;
  uint8_t& page = dirty(scratch[batch % 2 * checkpoint::kPageBytes]);
  std::memset(&page, static_cast<uint8_t>(by_both ? batch : random_.next()),
              checkpoint::kPageBytes);
}

void Guest::take_packet(Bytes record) {
  Reader reader(record);
  auto header = reader.take<wire::InPacket>().value_or(wire::InPacket{});
  wire::Segment segment = wire::parse_packet(reader.rest()).value_or(wire::Packet{}).segment;
  wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
  auto& connections = memory_->connections;
  Connection* found = std::ranges::find_if(connections, [&](const Connection& connection) {
    return connection.incarnation != 0 && connection.tuple == tuple;
  });
  bool known = found != connections.end();

  if (segment.is_datagram()) return take_datagram(segment.payload);
  if (segment.flags == wire::kTooBigFlags) {
    if (known && found->incarnation == header.incarnation) dirty(*found).tcp.take_too_big(segment);
    return;
  }
  if (segment.dials()) {
    if (known && found->tcp.state == Tcp::State::kTimeWait) forget(*found);
    if (!known || found->incarnation == 0) return accept(header, tuple, segment);
  } else if (!known || found->incarnation != header.incarnation) {
    is_unrepeatable_ |= known;
    auto reset = reset_for(segment);
    if (reset && !known && header.incarnation == 0) {
      emit({.next_hop = header.next_hop}, tuple, *reset);
    }
    return;
  }
  turn_to(*found);
  bool dialling = found->tcp.state == Tcp::State::kSynSent;
  const std::pair before(found->tcp.received, found->tcp.acked);
  found->tcp.receive(segment, habits_);
  if (std::pair(found->tcp.received, found->tcp.acked) != before) found->next_hop = header.next_hop;
  if (dialling && found->tcp.state == Tcp::State::kEstablished) found->tcp.advance(habits_);
  // Those that are put off race with the others for the accounts.
  if (!world_.scenario.nondeterministic || draw(random_.percent(20)) == 0) serve(*found);
  if (found->tcp.state == Tcp::State::kClosed) forget(*found);
}

Guest::Connection* Guest::vacate_slot() {
  // Twins that may differ do so here too, so that each forgets connections that the other has.
  bool newest = world_.scenario.nondeterministic && draw(random_.percent(50)) != 0;
  // By name, since timers differ even between twins that must agree.
  auto worth = [&](const Connection& connection) -> uint64_t {
    if (connection.incarnation == 0) return 0;
    if (connection.tcp.state != Tcp::State::kTimeWait) return UINT64_MAX;
    return newest ? ~connection.incarnation : connection.incarnation;
  };
  Connection& connection = *std::ranges::min_element(memory_->connections, {}, worth);
  if (worth(connection) == UINT64_MAX) return nullptr;
  if (connection.incarnation != 0) {
    if (newest) world_.count("evictions from TIME_WAIT of the newest");
    if (world_.oracle->is_protected() &&
        world_.evicted_by_one_guest.erase(connection.incarnation) == 0)
      world_.evicted_by_one_guest.insert(connection.incarnation);
    forget(connection);
  }
  turn_to(connection);
  return &connection;
}

Tcp::Opening Guest::opening() {
  const Scenario& scenario = world_.scenario;
  // Rounding up needs room in the buffer.
  const bool scales = 2 * scenario.guest_window_bytes < Tcp::kBufferBytes;
  return {initial_sequence(random_, scenario.wrap_percent),
          scenario.guest_window_bytes,
          {.mss = 300, .window_shift = scales},
          true};
}

void Guest::accept(const wire::InPacket& header, const wire::Tuple& tuple,
                   const wire::Segment& syn) {
  Connection* connection = vacate_slot();
  if (connection == nullptr) return world_.count("SYNs refused by a full guest");
  *connection = {header.incarnation, tuple, header.next_hop};
  connection->tcp.accept(opening(), syn);
  world_.oracle->on_accept(header.incarnation, tuple, syn.sequence, memory_->server);
  connection->tcp.advance(habits_);
}

void Guest::serve(Connection& connection) {
  if (wire::is_dialled(connection.incarnation)) {
    while (connection.tcp.readable() > 0) connection.tcp.read();
    connection.tcp.fin_written |= habits_.now >= connection.close_at;
    return;
  }
  if (world_.failed_disks.at(host_.index()) > 0 && connection.tcp.readable() > 0 &&
      connection.tcp.state == Tcp::State::kEstablished)
    return fail_request(connection);
  if (handles_fault() || connection.has_hung ||
      (connection.awaits_room && !wake_writer(connection)))
    return;
  if (lags(world_, host_, habits_.now)) return;
  Books& books = memory_->books;
  uint32_t entries = books.entries;
  connection.conversation.serve(connection.tcp, books, habits_,
                                [this] { return draw(random_.next()); });
  if (books.entries != entries) dirty(books);
  if (connection.conversation.has_crashed()) {
    const bool is_slow = connection.conversation.request.id % 2 == 0;
    dirty(memory_->exits_at) = habits_.now + (is_slow ? world_.scenario.crash_takes.value() : 0ms);
  }
  // A third in one sender's turn would pass for a want of memory.
  if (world_.scenario.kills_in_trials && books.entries != entries && world_.kills_in_trials < 2 &&
      host_.status().note.starts_with("The server has died")) {
    ++world_.kills_in_trials;
    world_.count("guests killed from outside in a trial's turn");
    host_.kill_guest();
  }
  connection.awaits_room = world_.scenario.writers && connection.tcp.writable() == 0;
}

bool Guest::handles_fault() const {
  return world_.scenario.crash_takes && memory_->exits_at != Time{};
}

bool Guest::wake_writer(Connection& connection) {
  constexpr uint32_t kThird = Tcp::kBufferBytes / 3;
  const Tcp& tcp = connection.tcp;
  const bool races = world_.scenario.writers == Writers::kRace;
  if (tcp.writable() < kThird + (races ? draw(random_.below(2 * kThird)) : 0)) return false;
  connection.awaits_room = false;
  // Any other hang may be copied: see docs/guests.md.
  const Conversation& conversation = connection.conversation;
  const bool twin_answers = conversation.answered_bytes < conversation.outcome.head.answer_bytes &&
                            tcp.highest == tcp.written_end() && tcp.highest < tcp.peer_window_end;
  if (world_.scenario.writers < Writers::kOneHangs || !twin_answers ||
      world_.oracle->primary() != &host_ || !world_.oracle->is_protected() ||
      std::exchange(world_.some_writer_has_hung, true)) {
    return true;
  }
  world_.count("writers that hung");
  world_.trace("{} guest: the writer for port {} hangs", name_, connection.tuple.client_port);
  connection.has_hung = true;
  if (world_.scenario.writers == Writers::kOneHangsWithoutArbiter) {
    for (int& cuts : world_.arbiter_cuts) {
      ++cuts;
      world_.scheduler.after(850ms, [&cuts] { --cuts; });
    }
  }
  return false;
}

// As a server does that can't read a file: it drops the client, and gives the others a moment.
void Guest::fail_request(Connection& connection) {
  world_.count("requests that a disk failed");
  connection.tcp.abort(habits_);
  if (memory_->exits_at != Time{}) return;
  dirty(memory_->setbacks) = random_.percent(50) ? 1 : wire::Consumed::kGivenUp;
  dirty(memory_->exits_at) = habits_.now + random_.between(1ms, 2s);
}

void Guest::finish_batch_for(Connection& connection) {
  Tcp& tcp = connection.tcp;
  turn_to(connection);
  serve(connection);
  if (tcp.holds_back_repeat(habits_)) world_.reached(Rung::kRepeatHeldBack);
  tcp.advance(habits_);
  // It never gives up on a client that exists, so no reset can be put down to a long outage.
  if (connection.tuple.client == kAbsentAddress && tcp.backoff == 2)
    tcp.state = Tcp::State::kClosed;
  if (tcp.state == Tcp::State::kClosed) return forget(connection);
  if (tcp.state == Tcp::State::kSynSent) return;
  if (std::exchange(connection.reported_end, tcp.written_end()) != tcp.written_end() ||
      connection.reported_awaits_room != connection.awaits_room) {
    connection.reported_awaits_room = connection.awaits_room;
    emit(connection, tcp.plain_ack(), wire::OutPacket::kQuiet);
  }
}

void Guest::forget(Connection& connection) {
  memory_->ends.add(
      {connection.incarnation, connection.tcp.written_end(), connection.tcp.received,
       connection.tcp.peer_initial, connection.conversation.outcome.resets},
      world_.oracle->older_ends(), [&](auto& field) -> auto& { return dirty(field); });
  world_.trace("{} guest: forgets {:x}", name_, connection.incarnation);
  if (world_.oracle->primary() == &host_) world_.oracle->holds().on_closed(connection.incarnation);
  tell(wire::Closed{.incarnation = connection.incarnation, .tuple = connection.tuple});
  dirty(connection.incarnation) = 0;
}

void Guest::turn_to(Connection& connection) { current_ = &dirty(connection); }

void Guest::emit(const Connection& connection, const wire::Segment& segment, uint8_t flags) {
  const Tcp& tcp = connection.tcp;
  if (tcp.received != 0)
    world_.oracle->note_window_shift(connection.incarnation, tcp.window_shift());
  if (tcp.state == Tcp::State::kSynSent && segment.has(wire::kRst)) {
    world_.count("resets of a dialled tuple's earlier life");
    flags = wire::OutPacket::kStray;
  }
  if (!segment.payload.empty() && world_.oracle->primary() == &host_) {
    world_.oracle->holds().on_sent(
        connection.incarnation,
        segment.sequence.distance_from(tcp.initial) + segment.payload.size());
  }
  if (segment.payload.empty() && segment.sequence == tcp.initial + (tcp.highest - 1) &&
      segment.flags == wire::kAck) {
    world_.oracle->on_keepalive(connection.incarnation);
  }
  if (world_.tracing) {
    world_.trace("{} guest: {:x} port {} {}{}", name_, connection.incarnation,
                 connection.tuple.client_port, describe(segment, tcp.initial, tcp.peer_initial),
                 flags != 0 ? " quietly" : "");
  }
  if (connection.awaits_room) flags |= wire::OutPacket::kAwaitsRoom;
  emit({.flags = flags,
        .next_hop = connection.next_hop,
        .incarnation = connection.incarnation,
        .written_end = (tcp.initial + tcp.written_end()).value,
        .client_mss = tcp.peer_options.mss,
        .has_timestamps = static_cast<uint8_t>(tcp.has_timestamps),
        .permits_sack = tcp.peer_options.permits_sack,
        .echo = tcp.echo,
        .sack = tcp.held_beyond_gap(),
        .window_bytes = uint32_t{segment.window}
                        << (segment.has(wire::kSyn) ? 0 : tcp.window_shift()),
        .window_shift = tcp.window_shift()},
       connection.tuple, segment);
}

void Guest::emit(const wire::OutPacket& header, const wire::Tuple& tuple, wire::Segment segment) {
  segment.source = kServiceAddress;
  segment.source_port = tuple.service_port;
  segment.destination = tuple.client;
  segment.destination_port = tuple.client_port;
  segment.ip_id = static_cast<uint16_t>(random_.next());
  tell(header);
  wire::append_packet(output_.back(), segment);
}

std::vector<checkpoint::PageNumber> Guest::take_dirty() {
  std::vector<checkpoint::PageNumber> pages;
  for (; dirty_ != 0; dirty_ &= dirty_ - 1) pages.push_back(std::countr_zero(dirty_));
  return pages;
}

}  // namespace abreast::sim
