#include "guest/tcp/hand_over.h"

#include "base/check.h"
#include "guest/core/machine.h"
#include "guest/tcp/transmit.h"
#include "protocol/wire/mount_address.h"

namespace abreast::guest::tcp {
namespace {

using Form = state::Connection;
using state::Holder;
using state::Tag;

// In the order of the record's tail, where the inode's number comes before them.
constexpr std::array kTuned{
    &Tuning::send_buffer_bytes, &Tuning::receive_buffer_bytes, &Tuning::most_unsent_bytes,
    &Tuning::user_timeout_ms,   &Tuning::syn_repeats,          &Tuning::defer_accept_s,
    &Tuning::priority,          &Tuning::busy_poll_us,         &Tuning::type_of_service,
    &Tuning::traffic_class,     &Tuning::time_to_live,         &Tuning::fast_open_queue};

template <typename Body>
void write_bytes(const ChunkQueue& queue, state::Writer& writer) {
  for (size_t done = 0; done < queue.size(); done += state::kMaxTailBytes) {
    const MutableBytes part(machine().file_block.data(),
                            std::min(queue.size() - done, state::kMaxTailBytes));
    queue.peek(part, done);
    writer.add(Body{}, part);
  }
}

constexpr uint32_t kUsPerMean = kTickNs / 1000 / 8;
constexpr uint32_t kUsPerDeviation = kTickNs / 1000 / 4;

uint8_t offered_window_shift(const Form& form) {
  constexpr uint8_t kUnrecordedShift = 3;
  static_assert(ReceiveWindow::kShift != 0);
  return form.offered_window_shift != 0 ? form.offered_window_shift : kUnrecordedShift;
}

void describe_block(const ControlBlock& block, Form& form) {
  form.state = block.state;
  form.set(Form::kScalesWindow, block.scales_window);
  form.set(Form::kHasQueuedFin, block.has_queued_fin());
  form.set(Form::kDelaysAck, block.delays_ack());
  form.acknowledged_end = block.acknowledged_end;
  form.sent_end = block.sent_end;
  form.segments_end = block.segments_end;
  form.peer_window = block.peer_window;
  form.widest_peer_window = block.widest_peer_window;
  form.window_sequence = block.window_sequence;
  form.window_acknowledgement = block.window_acknowledgement;
  block.congestion.describe(form);
  form.received_end = block.received_end;
  form.receive_window = block.receive_window;
  form.offered_window = block.offered_window;
  form.offered_end = block.offered_end;
  form.round_trip_us = block.round_trip.eight_means * kUsPerMean;
  form.round_trip_deviation_us = block.round_trip.four_deviations * kUsPerDeviation;
  form.mss = block.mss;
  form.peer_window_shift = block.peer_window_shift;
  form.offered_window_shift = block.offered_window_shift;
}

ControlBlock restored_block(const Form& form) {
  ABREAST_CHECK(form.state <= Form::kTimeWait);
  ControlBlock block{
      .state = static_cast<State>(form.state),
      .acknowledged_end = form.acknowledged_end,
      .sent_end = form.sent_end,
      .segments_end = form.segments_end,
      .peer_window = form.peer_window,
      .widest_peer_window = form.widest_peer_window,
      .window_sequence = form.window_sequence,
      .window_acknowledgement = form.window_acknowledgement,
      .recovery_end = form.acknowledged_end,
      .mss = form.mss,
      .round_trip = {static_cast<uint16_t>(form.round_trip_us / kUsPerMean),
                     static_cast<uint16_t>(form.round_trip_deviation_us / kUsPerDeviation)},
      .received_end = form.received_end,
      .offered_end = form.offered_end,
      .receive_window = form.receive_window,
      .offered_window = form.offered_window,
      .peer_window_shift = form.peer_window_shift,
      .offered_window_shift = offered_window_shift(form),
      .scales_window = form.has(Form::kScalesWindow)};
  if (form.has(Form::kDelaysAck)) block.owed_ack = ControlBlock::OwedAck::kDelayed;
  block.congestion.restore(form);
  return block;
}

void write_segments(const ControlBlock& block, state::Writer& writer) {
  state::Segment::Queue queue = state::Segment::kInFlight;
  for (KeptSegment* kept = block.unacknowledged.oldest(); kept != nullptr; kept = kept->next) {
    if (kept == block.unacknowledged.due_tail()) queue = state::Segment::kToRepeat;
    writer.add(state::Segment{kept->sequence, queue, kept->flags}, kept->payload());
  }
  block.out_of_order.for_each([&](KeptSegment& kept) {
    writer.add(state::Segment{kept.sequence, state::Segment::kOutOfOrder}, kept.payload());
  });
}

void restore_segment(Connection& connection, const state::Segment& form, Bytes payload) {
  ControlBlock& block = connection.block;
  if (form.queue == state::Segment::kOutOfOrder)
    return block.out_of_order.keep(form.sequence, payload);
  block.segments_end = form.sequence;
  copy_bytes(payload, add_segment(connection, payload.size(), form.tcp_flags).payload().data());
  if (form.queue == state::Segment::kInFlight) block.unacknowledged.mark_sent();
}

Connection& restore(Stack& stack, const Form& form) {
  Connection& connection = stack.table.add_regardless(
      {{form.peer_address}, form.peer_port, form.own_port}, form.incarnation);
  connection.entropy.blocks_drawn = form.entropy_blocks_drawn;
  connection.reported_end = form.written_end;
  connection.retransmit_at_ns = form.retransmit_at_ns;
  connection.acknowledge_at_ns = form.acknowledge_at_ns;
  connection.quiet_since_ns = form.quiet_since_ns;
  connection.written_end = form.written_end;
  connection.echo = form.echo;
  connection.next_hop = form.next_hop;
  connection.error = form.error;
  connection.retransmissions = form.retransmissions;
  connection.backoff = form.backoff;
  connection.unearned_repeats = form.unearned_repeats;
  connection.unanswered_checks = form.unanswered_checks;
  connection.deferred = form.has(Form::kDeferred);
  connection.answered = form.has(Form::kAnswered);
  connection.owes_success = form.has(Form::kOwesSuccess);
  connection.port_was_named = form.has(Form::kPortWasNamed);
  connection.client_finished = form.has(Form::kClientFinished);
  connection.server_finished = form.has(Form::kServerFinished);
  connection.server_finished_first = form.has(Form::kServerFinishedFirst);
  connection.reading_shut = form.has(Form::kReadingShut);
  connection.peer_awaits_ack = form.has(Form::kPeerAwaitsAck);
  connection.has_timestamps = form.has(Form::kHasTimestamps);
  connection.permits_sack = form.has(Form::kPermitsSack);
  connection.has_reopened = form.has(Form::kHasReopened);
  connection.has_met_false_syn = form.has(Form::kHasMetFalseSyn);
  connection.has_round_trip = form.has(Form::kHasRoundTrip);
  connection.unread.restore(form);
  connection.paws.restore(form);
  if (form.state != Form::kSynReceived) Table::leave_half_open(connection);
  if (form.state == Form::kClosed) {
    stack.table.take_out(connection);
    return connection;
  }
  if (wire::is_dialled(form.incarnation)) stack.dialler.take_port(connection);
  Focus focus(connection);
  connection.has_pcb = true;
  connection.block = restored_block(form);
  // The host may have been told that of the old server, and must hear that it is over.
  connection.reported_awaits_room = connection.outstanding() > kLeastSendBufferBytes / 2;
  return connection;
}

}  // namespace

void TcpSocket::write_options(state::Writer& writer) const {
  std::array<uint32_t, kTuned.size() + 1> tuned{tuning().inode_number};
  for (size_t index = 0; index < kTuned.size(); ++index) tuned[index + 1] = tuning().*kTuned[index];
  writer.add(state::Options{.receive_timeout_ms = receive_timeout_ms,
                            .send_timeout_ms = send_timeout_ms,
                            .linger_s = options.linger_s,
                            .keepalive_idle_s = options.keepalive_idle_s,
                            .keepalive_interval_s = options.keepalive_interval_s,
                            .keepalive_count = options.keepalive_count,
                            .switches = options.switches,
                            .family = options.family,
                            .keepalive = options.keepalive,
                            .reset_on_close = options.reset_on_close,
                            .ipv6_only = options.ipv6_only},
             tuning_ != nullptr ? bytes_of(tuned) : Bytes{});
}

void TcpSocket::restore_options(const state::Record& record) {
  const auto form = record.as<state::Options>();
  receive_timeout_ms = form.receive_timeout_ms;
  send_timeout_ms = form.send_timeout_ms;
  options = {.family = form.family,
             .keepalive = form.keepalive != 0,
             .reset_on_close = form.reset_on_close != 0,
             .ipv6_only = form.ipv6_only != 0,
             .switches = static_cast<uint8_t>(form.switches),
             .linger_s = form.linger_s,
             .keepalive_idle_s = form.keepalive_idle_s,
             .keepalive_interval_s = form.keepalive_interval_s,
             .keepalive_count = form.keepalive_count};
  if (record.tail.empty()) return;
  Reader tuned(record.tail);
  Tuning& own = own_tuning();
  own.inode_number = tuned.take<uint32_t>().value_or(0);
  for (auto value : kTuned) own.*value = tuned.take<int>().value_or(own.*value);
}

void Connection::hand_over(state::Writer& writer, const Holder& holder, std::string_view name) {
  Form form{.incarnation = incarnation(),
            .entropy_blocks_drawn = entropy.blocks_drawn,
            .peer_address = tuple.client.value,
            .peer_port = tuple.client_port,
            .own_port = tuple.service_port};
  form.retransmit_at_ns = retransmit_at_ns;
  form.acknowledge_at_ns = acknowledge_at_ns;
  form.quiet_since_ns = quiet_since_ns;
  form.written_end = written_end;
  form.echo = echo;
  form.next_hop = next_hop;
  form.error = error;
  form.retransmissions = retransmissions;
  form.backoff = backoff;
  form.unearned_repeats = unearned_repeats;
  form.unanswered_checks = unanswered_checks;
  form.set(Form::kDeferred, deferred);
  form.set(Form::kAnswered, answered);
  form.set(Form::kOwesSuccess, owes_success);
  form.set(Form::kPortWasNamed, port_was_named);
  form.set(Form::kClientFinished, client_finished);
  form.set(Form::kServerFinished, server_finished);
  form.set(Form::kServerFinishedFirst, server_finished_first);
  form.set(Form::kReadingShut, reading_shut);
  form.set(Form::kPeerAwaitsAck, peer_awaits_ack);
  form.set(Form::kHasTimestamps, has_timestamps);
  form.set(Form::kPermitsSack, permits_sack);
  form.set(Form::kMssCountsTimestamps, has_timestamps);
  form.set(Form::kHasReopened, has_reopened);
  form.set(Form::kHasMetFalseSyn, has_met_false_syn);
  form.set(Form::kHasRoundTrip, has_round_trip);
  unread.describe(form);
  paws.describe(form);
  if (has_pcb) describe_block(block, form);
  writer.add(form);
  write_options(writer);
  write_bytes<state::Unread>(unread.bytes(), writer);
  write_bytes<state::Unsent>(unsent, writer);
  if (has_pcb) write_segments(block, writer);
  writer.add_named(holder, name);
}

void Listener::hand_over_port(state::Writer& writer, const Holder& holder, std::string_view name) {
  state::Listener form{.address = address_.value, .port = port_};
  if (listening_) form.flags |= state::Listener::kListening;
  if (bound_link.is_linked()) form.flags |= state::Listener::kReachable;
  if (chose_port_) form.flags |= state::Listener::kChosePort;
  writer.add(form);
  write_options(writer);
  writer.add_named(holder, name);
}

void Listener::hand_over(state::Writer& writer, const Holder& holder, std::string_view name) {
  hand_over_port(writer, holder, name);
  queue_.visit_while([&](Connection& connection) {
    connection.hand_over(writer, {.who = Holder::kLastListener}, {});
    return true;
  });
}

Listener::Listener(const state::Listener& form)
    : address_{form.address},
      port_(form.port),
      chose_port_((form.flags & state::Listener::kChosePort) != 0),
      listening_((form.flags & state::Listener::kListening) != 0) {
  if ((form.flags & state::Listener::kReachable) == 0) return;
  stack().ports.bound.push_back(*this);
  if (listening_) control().listening_port = port_;
}

void hand_over_unstored(Stack& stack, state::Writer& writer) {
  writer.add(state::Names{stack.ports.chosen_count, last_inode_number}, stack.dialler.counts());
  stack.ports.bound.visit_while([&](Listener& listener) {
    if (!listener.is_stored && listener.listening())
      listener.hand_over(writer, {.who = Holder::kEndedServer}, {});
    return true;
  });
  stack.table.for_each([&](Connection& connection) {
    const bool is_queued = connection.held && connection.queue_link.is_linked() &&
                           !wire::is_mount(connection.tuple.client);
    if (connection.is_stored || is_queued) return;
    connection.hand_over(writer, {.who = connection.held ? Holder::kEndedServer : Holder::kNobody},
                         {});
  });
}

uint32_t count_left_open(const Stack& stack) {
  uint32_t count = 0;
  stack.table.for_each([&](const Connection& connection) {
    if (connection.descriptor_count > 0 && !connection.is_stored) ++count;
  });
  return count;
}

uint32_t count_unfinished(const Stack& stack) {
  uint32_t count = 0;
  stack.table.for_each([&](const Connection& connection) {
    const bool is_open =
        connection.connected() && !connection.client_finished && !connection.server_finished;
    if (is_open && !wire::is_mount(connection.tuple.client)) ++count;
  });
  return count;
}

bool Heir::take(const state::Record& record) {
  switch (record.tag) {
    case Tag::kNames:
      stack_.ports.chosen_count = record.as<state::Names>().chosen_ports;
      last_inode_number = record.as<state::Names>().last_inode_number;
      stack_.dialler.restore_counts(record.tail);
      return true;
    case Tag::kListener:
      socket_ = listener_ = new Listener(record.as<state::Listener>());
      return true;
    case Tag::kConnection:
      socket_ = connection_ = &restore(stack_, record.as<Form>());
      return true;
    case Tag::kOptions:
      socket_->restore_options(record);
      return true;
    case Tag::kUnread:
      connection_->unread.append(record.tail);
      return true;
    case Tag::kUnsent:
      connection_->unsent.append(record.tail);
      return true;
    case Tag::kSegment: {
      Focus focus(*connection_);
      restore_segment(*connection_, record.as<state::Segment>(), record.tail);
      return true;
    }
    default:
      return false;
  }
}

TcpSocket* Heir::finish(const Holder& holder) {
  if (socket_ == listener_) {
    listener_->is_stand_in = holder.who != Holder::kStore;
  } else {
    connection_->held = holder.who != Holder::kNobody;
    if (holder.who == Holder::kLastListener) listener_->enqueue(*connection_);
    if (holder.who == Holder::kEndedServer) stack_.left_open.push_back(*connection_);
    Focus focus(*connection_);
    if (connection_->has_pcb) {
      connection_->consider_download(connection_->outstanding());
      stack_.timers.arm_for_transmission(*connection_);
    }
  }
  return holder.who == Holder::kStore ? socket_ : nullptr;
}

}  // namespace abreast::guest::tcp
