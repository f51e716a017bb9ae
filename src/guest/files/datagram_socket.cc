#include "guest/files/datagram_socket.h"

#include <climits>

#include "guest/core/refusals.h"
#include "guest/files/waiting.h"

namespace abreast::guest {
namespace {

// What a socket may hold without borrowing.
constexpr size_t kOwnBytes = 4096;

}  // namespace

long DatagramSocket::send_message(const msghdr& message, int flags) {
  if (message.msg_iovlen > IOV_MAX) return -EMSGSIZE;
  if ((flags & MSG_OOB) != 0) return -EOPNOTSUPP;
  if ((flags & MSG_MORE) != 0)
    return refuse("send", "a datagram can't be put together with MSG_MORE", EOPNOTSUPP);
  const auto* name = static_cast<const uint8_t*>(message.msg_name);
  const SocketAddress peer =
      SocketAddress::copy_of(name, name == nullptr ? 0 : message.msg_namelen);
  const Bytes control(static_cast<const uint8_t*>(message.msg_control), message.msg_controllen);
  return retry_while_blocked(*this, true, flags, [&] {
    Buffers buffers(message.msg_iov, message.msg_iovlen);
    return send(buffers, peer, control);
  });
}

long DatagramSocket::receive_message(msghdr& message, int flags) {
  if (message.msg_iovlen > IOV_MAX) return -EMSGSIZE;
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  Header header;
  const long count = retry_while_blocked(*this, false, flags, [&] {
    Buffers buffers(message.msg_iov, message.msg_iovlen);
    return take_first(buffers, flags, header);
  });
  if (count < 0) return count;
  if (message.msg_name != nullptr) {
    copy_bytes(Bytes(header.source).first(std::min(header.source_length, message.msg_namelen)),
               message.msg_name);
    message.msg_namelen = header.source_length;
  }
  message.msg_controllen = 0;
  message.msg_flags = count < header.bytes ? MSG_TRUNC : 0;
  return (flags & MSG_TRUNC) != 0 ? header.bytes : count;
}

long DatagramSocket::read(Buffers& buffers, int flags) {
  Header header;
  return take_first(buffers, flags, header);
}

uint32_t DatagramSocket::readiness() {
  return EPOLLOUT | (unread_.empty() ? 0 : uint32_t{EPOLLIN}) |
         (reading_is_shut_ ? uint32_t{EPOLLIN | EPOLLRDHUP} : 0) |
         (error_ != 0 ? uint32_t{EPOLLERR} : 0);
}

void DatagramSocket::discard_unread() {
  unread_.clear();
  loan_.set(0);
}

void DatagramSocket::deliver(const SocketAddress& source, Bytes payload, size_t most_unread_bytes) {
  if (unread_.size() >= most_unread_bytes) return;
  if (unread_.size() >= kOwnBytes + Pool::share(most_unread_bytes, 0)) return Pool::count_refusal();
  Header header{static_cast<uint32_t>(payload.size()), source.length};
  std::copy_n(source.bytes.begin(), header.source.size(), header.source.begin());
  unread_.append(bytes_of(header));
  unread_.append(payload);
  loan_.set(beyond(kOwnBytes, unread_.size()));
  notify(EPOLLIN);
}

DatagramSocket::Header DatagramSocket::first() const {
  Header header;
  unread_.peek({reinterpret_cast<uint8_t*>(&header), sizeof header});
  return header;
}

long DatagramSocket::take_first(Buffers& buffers, int flags, Header& header) {
  if (error_ != 0) return -std::exchange(error_, 0);
  if (unread_.empty())
    return reading_is_shut_ && blocking() && (flags & MSG_DONTWAIT) == 0 ? 0 : -EAGAIN;
  header = first();
  const size_t count = buffers.fill_from(unread_, sizeof header, header.bytes);
  if ((flags & MSG_PEEK) == 0) unread_.drop(sizeof header + header.bytes);
  loan_.set(beyond(kOwnBytes, unread_.size()));
  return count;
}

}  // namespace abreast::guest
