#include "guest/tcp/connection.h"

#include <utility>

#include "guest/files/waiting.h"
#include "guest/tcp/sender.h"
#include "guest/tcp/table.h"
#include "guest/tcp/timers.h"

namespace abreast::guest::tcp {
namespace {

static_assert(TCP_WND <= UINT16_MAX, "tcp_recved() is told of a whole read at once");

size_t total_buffered = 0;

size_t send_limit() {
  return under_memory_pressure() ? kBufferBytesUnderPressure : kSendBufferBytes;
}

}  // namespace

size_t total_buffered_bytes() { return total_buffered; }

long Connection::read(Buffers& buffers, int flags) {
  choose_stream(noted(*this).entropy);
  if (unread.empty()) {
    if (client_finished) return 0;
    if (error != 0) return -std::exchange(error, 0);
    return reading_shut || !has_pcb ? 0 : -EAGAIN;
  }
  size_t count =
      (flags & MSG_TRUNC) != 0 ? buffers.take(unread.size()).size() : buffers.fill_from(unread);
  if ((flags & MSG_PEEK) != 0) return count;
  unread.drop(count);
  Focus focus(*this);
  if (has_pcb && !client_finished) tcp_recved(&pcb, count);
  return count;
}

long Connection::write(Buffers& buffers) {
  noted(*this);
  if (error != 0) return -std::exchange(error, 0);
  if (!has_pcb || server_finished) return -EPIPE;
  if (dialling()) return -EAGAIN;
  if (buffers.remaining() == 0) return 0;
  // The client's time to answer starts now, however long it has been idle.
  if (outstanding() == 0) note_sign_of_life(*this);
  size_t count = buffers.drain_to(unsent, send_room());
  awaits_room |= buffers.remaining() > 0;
  if (count == 0) return -EAGAIN;
  written_end += count;
  count_buffered_bytes();
  flush_later(*this);
  return count;
}

size_t Connection::send_room() const {
  return send_limit() - std::min<size_t>(send_limit(), outstanding());
}

bool Connection::writable() const { return send_room() >= send_limit() / 3; }

uint32_t Connection::readiness() {
  uint32_t events = error != 0 ? uint32_t{EPOLLERR} : 0;
  if (!has_pcb) return events | EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLHUP;
  if (dialling()) return events;
  bool input_ended = client_finished || reading_shut;
  if (!unread.empty()) events |= EPOLLIN;
  if (input_ended) events |= EPOLLIN | EPOLLRDHUP;
  if (input_ended && server_finished) events |= EPOLLHUP;
  if (server_finished || writable()) return events | EPOLLOUT;
  if (!awaits_room) noted(*this).awaits_room = true;  // looking must not dirty the page
  return events;
}

void Connection::finish_writing() {
  if (server_finished) return;
  server_finished = true;
  server_finished_first = !client_finished;
  ++written_end;
  flush_later(*this);
}

long Connection::shutdown(int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return -EINVAL;
  if (!has_pcb) return -ENOTCONN;
  if (dialling()) {
    Focus focus(*this);
    abort(ECONNRESET, false);
    return 0;
  }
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
  if (has_pcb) schedule_lifetime_check(*this);  // keepalive may now be due sooner
  return result;
}

// As in Linux, even if the socket doesn't block. Once the time is up, TCP carries on by itself.
void Connection::linger() {
  if (!has_pcb || dialling() || !unread.empty() || options.reset_on_close) return;
  finish_writing();
  status_flags &= ~O_NONBLOCK;
  send_timeout_ms = options.linger_s * 1000U;
  descriptor_count = 1;  // or the wait would take it for closed, and release it again
  retry_while_blocked(*this, true, 0, [&]() -> long {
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

void Connection::take_data(Bytes data) {
  unread.append(data);
  peer_awaits_ack = pcb.rcv_wnd < TCP_WND / 2;
  notify(EPOLLIN);
}

void Connection::take_fin() {
  client_finished = true;
  notify(EPOLLIN | EPOLLRDHUP | (server_finished ? uint32_t{EPOLLHUP} : 0));
}

void Connection::take_acknowledgement() {
  if (!awaits_room || !writable()) return;
  awaits_room = false;
  notify(EPOLLOUT);
}

void Connection::abort(int reason, bool tell_client) {
  error = reason;
  tcp_clear_flags(&pcb, TF_ACK_DELAY);
  tcp_abandon(&pcb, tell_client ? 1 : 0);
}

uint32_t Connection::out_of_order_bytes() const {
  // What a segment counts for beyond its payload. It also keeps lwIP's list short.
  constexpr uint32_t kOverheadBytes = 256;
  uint32_t bytes = 0;
  for (const tcp_seg* kept = pcb.ooseq; kept != nullptr; kept = kept->next) {
    bytes += allocated_bytes(*kept) + kOverheadBytes;
  }
  return bytes;
}

void Connection::count_buffered_bytes() {
  total_buffered -= buffered_bytes;
  buffered_bytes = unread.size() + (has_pcb ? outstanding() + out_of_order_bytes() : 0);
  total_buffered += buffered_bytes;
}

void Connection::settle() {
  if (!has_pcb && !held) unread.clear();
  count_buffered_bytes();
  if (has_pcb) return schedule_lifetime_check(*this);
  if (in_table) {
    unsent.clear();
    flush_link.unlink();
    table::remove(*this);
    notify(EPOLLHUP);
  }
  if (!held) table::recycle(*this);
}

}  // namespace abreast::guest::tcp
