#include "guest/tcp/connection.h"

#include <utility>

#include "guest/files/waiting.h"
#include "guest/tcp/arrival.h"
#include "guest/tcp/round_trip.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/transmit.h"
#include "protocol/wire/mount_address.h"

namespace abreast::guest::tcp {
namespace {

// What a segment that is kept out of order counts for, whatever its payload.
constexpr size_t kKeptSegmentBytes = 2 << 10;
constexpr size_t kMostGaps = 256;

}  // namespace

long Connection::read(Buffers& buffers, int flags) {
  noted(*this);
  if (!wire::is_mount(tuple.client)) choose_stream(entropy);  // no thread reads a mount's
  if (!unread.empty()) {
    size_t count = unread.read(buffers, flags, urgent_inline());
    if ((flags & MSG_PEEK) == 0) reopen_window();
    if (count > 0) return count;
  }
  if (client_finished) return 0;
  if (error != 0) return -std::exchange(error, 0);
  return reading_shut || !has_pcb ? 0 : -EAGAIN;
}

// Only a wider window can bring what the peek is waiting for.
bool Connection::keeps_peek_waiting(size_t bytes) {
  if (unread_bytes() >= bytes || urgent_mark() || (readiness() & EPOLLRDHUP) != 0) return false;
  if (!unread.empty()) reopen_window();
  return true;
}

void Connection::reopen_window() {
  Focus focus(*this);
  if (!has_pcb || client_finished) return;
  const size_t growth = window_growth(true);
  // The silence begins with the ACK that tells of it.
  if (growth > 0 && peer_awaits_ack && outstanding() == 0 && unanswered_checks == 0) {
    note_sign_of_life(*this);
    stack().sender.note_reopened_window();
  }
  offer_window(*this, growth);
}

long Connection::read_urgent(Buffers& buffers, int flags) {
  choose_stream(noted(*this).entropy);
  if (urgent_inline() || !unread.expects_urgent()) return -EINVAL;
  if (unread.has_urgent()) return unread.read_urgent(buffers, flags);
  return client_finished || reading_shut || !has_pcb ? 0 : -EAGAIN;
}

size_t Connection::unread_bytes() const {
  return urgent_inline() ? unread.size()
                         : std::min(unread.size(), unread.mark().value_or(SIZE_MAX));
}

long Connection::write(Buffers& buffers) {
  noted(*this);
  if (error != 0) return -std::exchange(error, 0);
  if (!has_pcb || server_finished) return -EPIPE;
  if (dialling()) return -EAGAIN;
  if (buffers.remaining() == 0) return 0;
  // The client's time to answer starts now, however long it has been idle.
  if (outstanding() == 0) note_sign_of_life(*this);
  size_t count = buffers.drain_to(unsent, beyond(outstanding(), send_limit()));
  if (buffers.remaining() > 0) {
    await_room();
    if (SendPool::under_pressure()) SendPool::count_refusal();
  }
  if (count == 0) return -EAGAIN;
  consider_download(outstanding() + count);
  if (has_download) download()->buffer.on_write(block.acknowledged_end, written_end);
  written_end += count;
  update_loans();
  flush_later();
  return count;
}

void Connection::consider_download(size_t outstanding_bytes) {
  if (outstanding_bytes <= Download::kLeastBytes || !permits_sack || has_download) return;
  own_tuning().download = new Download;
  has_download = true;
  block.congestion.prolong_slow_start(Download::kMostBytes);
}

void Connection::end_download() {
  if (has_download) delete std::exchange(own_tuning().download, nullptr);
  has_download = false;
}

// What is inside the client's window will drain. What is beyond it waits for the client to read, so
// under pressure a client that doesn't read is left with the floor, and the others are not.
size_t Connection::send_limit() const {
  size_t wanted = tuning().send_buffer_bytes;
  if (has_download && wanted == kSendBufferBytes) {
    const size_t useful = std::min(
        {download()->buffer.wanted_bytes(), 2 * size_t{block.peer_window}, Download::kMostBytes});
    wanted = std::max(wanted, SendPool::share_for_long_path(useful));
  }
  if (size_t unsent_bytes = tuning().most_unsent_bytes) {
    // Twins differ in what is unsent, but not in what is beyond the window.
    wanted = std::min(wanted, block.peer_window + unsent_bytes);
  }
  return kLeastSendBufferBytes +
         SendPool::share(beyond(kLeastSendBufferBytes, wanted), block.peer_window);
}

bool Connection::writable() const { return outstanding() <= send_limit() / 3 * 2; }

void Connection::await_room() {
  if (awaits_room) return;  // looking must not dirty the page
  noted(*this).awaits_room = true;
  flush_later();
}

uint32_t Connection::readiness() {
  uint32_t events = error != 0 ? uint32_t{EPOLLERR} : 0;
  if (!has_pcb) return events | EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP;
  if (dialling()) return events;
  bool input_ended = client_finished || reading_shut;
  if (unread.readable(urgent_inline())) events |= EPOLLIN;
  if (unread.has_urgent()) events |= EPOLLPRI;
  if (input_ended) events |= EPOLLIN | EPOLLRDHUP;
  if (input_ended && server_finished) events |= EPOLLHUP;
  if (server_finished || writable()) return events | EPOLLOUT;
  await_room();
  return events;
}

void Connection::flush_later() { stack().sender.flush_later(*this); }

void Connection::finish_writing() {
  if (server_finished) return;
  if (outstanding() == 0) note_sign_of_life(*this);  // as in write()
  server_finished = true;
  server_finished_first = !client_finished;
  ++written_end;
  flush_later();
}

long Connection::shutdown(int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  if (dialling()) {
    Focus focus(*this);
    abort(ECONNRESET, false);
    return 0;
  }
  if (!connected()) return -ENOTCONN;
  if (how != SHUT_WR) reading_shut = true;
  if (how != SHUT_RD) finish_writing();
  notify(readiness());
  return 0;
}

SocketAddress Connection::own_address() const {
  return make_address({control().service_address}, tuple.service_port);
}

SocketAddress Connection::peer_address() const {
  return make_address(tuple.client, tuple.client_port);
}

long Connection::set_option(int level, int name, Bytes value) {
  long result = TcpSocket::set_option(level, name, value);
  if (has_pcb) stack().timers.schedule_lifetime_check(*this);  // keepalive may now be due sooner
  return result;
}

// As in Linux, even if the socket doesn't block. Once the time is up, TCP carries on by itself.
void Connection::linger() {
  if (!has_pcb || dialling() || !unread.empty() || options.reset_on_close) return;
  finish_writing();
  status_flags &= ~O_NONBLOCK;
  send_timeout_ms = options.linger_s * 1000U;
  descriptor_count = 1;  // or the wait would take it for closed, and release it again
  (void)retry_while_blocked(*this, true, 0, [&]() -> long {
    noted(*this).awaits_room = true;
    return has_pcb && outstanding() > 0 ? -EAGAIN : 0;
  });
  descriptor_count = 0;
}

void Connection::release() {
  if (options.linger_s != 0) linger();
  retire_stream(entropy);
  Focus focus(*this);
  held = false;
  bool reset = !unread.empty() || options.reset_on_close;
  unread.clear();
  if (!has_pcb) return;
  if (dialling()) return abort(0, false);
  note_sign_of_life(*this);
  if (!reset) return finish_writing();
  transmit(*this);
  abort(ECONNABORTED, true);
}

size_t Connection::window_growth(bool reading) const {
  const int buffer_bytes = tuning().receive_buffer_bytes;
  const uint8_t shift = window_shift();
  const bool may_be_wide = shift != 0 && buffer_bytes >= Tuning{}.receive_buffer_bytes;
  const size_t capacity =
      window.capacity(unread.size(), buffer_bytes, reading) +
      (may_be_wide ? window.capacity_for_upload(round_trip::least_ns(*this)) : 0);
  const size_t widest = std::min(beyond(unread.size(), capacity), size_t{UINT16_MAX} << shift);
  return beyond(block.receive_window, widest) >> shift << shift;
}

void Connection::expect_data(size_t bytes) {
  if (bytes == 0 || client_finished) return;
  window.count_arrival(bytes, round_trip::least_ns(*this));
  block.receive_window += window_growth(false);
}

void Connection::take_urgent_pointer(uint32_t sequence) {
  if (client_finished || precedes(sequence, block.received_end)) return;
  unread.mark_urgent(sequence - block.received_end, urgent_inline());
}

void Connection::take_data(Bytes data) {
  unread.append(data);
  if (ReceiveWindow::may_round_up(data.size(), unread.size()))
    block.round_windows_up(window_shift());
  peer_awaits_ack = block.receive_window < unread.size();
  notify(unread.has_urgent() ? EPOLLIN | EPOLLPRI : EPOLLIN);
}

void Connection::take_fin() {
  client_finished = true;
  block.round_windows_up(window_shift());
  notify(EPOLLIN | EPOLLRDHUP | (server_finished ? uint32_t{EPOLLHUP} : 0));
}

void Connection::take_acknowledgement() {
  if (!awaits_room || !writable()) return;
  awaits_room = false;
  notify(EPOLLOUT);
}

void Connection::abort(int reason, bool tell_client) {
  error = reason;
  if (tell_client && !block.in_time_wait())
    stack().output.send_empty_segment(*this, EmptySegment::kReset);
  close_block(*this);
}

size_t Connection::out_of_order_bytes() const {
  return block.out_of_order.size() * kKeptSegmentBytes;
}

bool Connection::has_room_out_of_order() const {
  size_t wanted = out_of_order_bytes() + kKeptSegmentBytes;
  const size_t most_segments = std::max<size_t>(kMostGaps, block.receive_window / 1024);
  return block.out_of_order.gaps() < kMostGaps &&
         wanted <= ReceivePool::share(most_segments * kKeptSegmentBytes, wanted);
}

void Connection::update_loans() {
  size_t promised = has_pcb && !client_finished && !orphaned() ? block.receive_window : 0;
  receive_loan.set(beyond(ReceiveWindow::kLeastBytes, unread.size() + promised) +
                   (has_pcb ? out_of_order_bytes() : 0));
  send_loan.set(has_pcb ? beyond(kLeastSendBufferBytes, outstanding()) : 0);
}

void Connection::settle() {
  if (!has_pcb && !held) unread.clear();
  update_loans();
  if (has_pcb) return stack().timers.schedule_lifetime_check(*this);
  if (in_table) {
    unsent.clear();
    flush_link.unlink();
    if (wire::is_dialled(incarnation())) stack().dialler.free_port(*this);
    // First, so that the host has an offset for the tuple all the time.
    Connection* other = stack().table.find_beside(*this);
    if (other != nullptr && other->block.is_syn_received()) stack().output.claim_tuple(*other);
    stack().table.remove(*this);
    notify(EPOLLHUP);
  }
  if (held) return;
  forget_tuning();
  stack().table.recycle(*this);
}

}  // namespace abreast::guest::tcp
