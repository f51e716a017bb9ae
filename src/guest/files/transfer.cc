#include "guest/files/transfer.h"

#include <unistd.h>

#include <climits>

#include "guest/core/refusals.h"
#include "guest/files/datagram_socket.h"
#include "guest/files/descriptors.h"
#include "guest/files/file_parcel.h"
#include "guest/files/socket.h"
#include "guest/files/waiting.h"
#include "guest/signals/signals.h"
#include "guest/threads/inner_waits.h"
#include "guest/threads/leases.h"
#include "guest/threads/overload.h"

namespace abreast::guest {
namespace {

// An error is reported only once, so a call that has moved some bytes leaves it for the next.
bool has_failed(File& file) { return (file.readiness() & EPOLLERR) != 0; }

void note_transfer(const File& file, Errand errand) {
  if (file.kind != File::Kind::kSocket) return;
  inner_waits::note_transfer(*running_thread, errand);
  if (errand == Errand::kBegun && overload::is_behind(*running_thread) && file.unread_bytes() > 0)
    overload::tell_host();
}

File* find_file_to_read(int fd) {
  File* file = find_file(fd);
  if (!cores::are_several()) return file;
  const bool has_requests =
      file != nullptr && file->kind == File::Kind::kSocket && file->unread_bytes() > 0;
  if (has_requests && give_way()) file = find_file(fd);  // another thread may have closed it
  leases::note_read(fd);
  return file;
}

// However the wait ends, the bytes that have come so far are the result.
long peek_at_all(File& file, Buffers& buffers, int flags) {
  const long result = retry_while_blocked(file, false, flags, [&] {
    return file.keeps_peek_waiting(buffers.remaining()) ? -EAGAIN : file.read(buffers, flags);
  });
  return result < 0 && file.unread_bytes() > 0 ? file.read(buffers, flags) : result;
}

long receive(File* file, const iovec* vectors, size_t vector_count, int flags,
             ParcelInCall* files = nullptr) {
  if (file == nullptr || !file->may_read()) return -EBADF;
  if (vector_count > IOV_MAX) return -EINVAL;
  if ((flags & MSG_ERRQUEUE) != 0) return -EAGAIN;
  Buffers buffers(vectors, vector_count);
  buffers.files = files;
  if ((flags & MSG_OOB) != 0) return file->read_urgent(buffers, flags);
  note_transfer(*file, Errand::kBegun);
  bool wait_for_all = (flags & MSG_WAITALL) != 0;
  if (wait_for_all && (flags & MSG_PEEK) != 0 && buffers.remaining() > 0)
    return peek_at_all(*file, buffers, flags);
  long total = 0;
  std::optional<int64_t> deadline_ns;
  // Even then a folder gives EISDIR.
  if (buffers.remaining() == 0 && file->kind == File::Kind::kStored)
    return file->read(buffers, flags);
  while (buffers.remaining() > 0) {
    long count = retry_while_blocked(*file, false, flags, deadline_ns, [&]() -> long {
      if (total > 0 &&
          (file->urgent_mark() == 0 || (file->unread_bytes() == 0 && has_failed(*file))))
        return 0;
      return file->read(buffers, flags);
    });
    if (count <= 0) return total > 0 ? total : count;
    total += count;
    if (!wait_for_all || (buffers.files != nullptr && buffers.files->parcel != nullptr)) break;
  }
  return total;
}

long send(File* file, const iovec* vectors, size_t vector_count, int flags,
          ParcelInCall* files = nullptr) {
  if (file == nullptr || !file->may_write()) return -EBADF;
  if (vector_count > IOV_MAX) return -EINVAL;
  if ((flags & MSG_OOB) != 0) return refuse("send", "urgent data is not supported", EOPNOTSUPP);
  if ((flags & MSG_FASTOPEN) != 0) return refuse("send", "Fast Open is not supported", EOPNOTSUPP);
  note_transfer(*file, Errand::kDone);
  Buffers buffers(vectors, vector_count);
  buffers.files = files;
  long total = 0;
  std::optional<int64_t> deadline_ns;
  do {
    long count = retry_while_blocked(*file, true, flags, deadline_ns, [&] {
      return total > 0 && has_failed(*file) ? -EPIPE : file->write(buffers);
    });
    if (count < 0 && total > 0) break;
    if (count == -EPIPE && (flags & MSG_NOSIGNAL) == 0) raise_signal(SIGPIPE);
    if (count < 0) return count;
    total += count;
    if (deadline_ns && file->renews_write_timeout()) deadline_ns.reset();
  } while (buffers.remaining() > 0);
  return total;
}

bool is_no_socket(const File* file) { return file != nullptr && file->kind != File::Kind::kSocket; }

bool passes_files(File* socket) {
  return socket != nullptr && static_cast<Socket*>(socket)->passes_files();
}

long receive_datagram(DatagramSocket& socket, iovec vector, int flags, sockaddr* address,
                      socklen_t* address_length) {
  msghdr message{address, address != nullptr ? *address_length : 0, &vector, 1};
  const long count = socket.receive_message(message, flags);
  if (address != nullptr) *address_length = message.msg_namelen;
  return count;
}

}  // namespace

long write_to(File& file, Bytes bytes) {
  iovec vector{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  return send(&file, &vector, 1, 0);
}

long sys_read(int fd, void* buffer, size_t count) {
  iovec vector{buffer, count};
  return sys_readv(fd, &vector, 1);
}

long sys_readv(int fd, const iovec* vectors, int count) {
  return receive(find_file_to_read(fd), vectors, count, 0);
}

long sys_recvfrom(int fd, void* buffer, size_t count, int flags, sockaddr* address,
                  socklen_t* address_length) {
  iovec vector{buffer, count};
  File* file = find_file_to_read(fd);
  if (auto* socket = DatagramSocket::from(file)) [[unlikely]]
    return receive_datagram(*socket, vector, flags, address, address_length);
  if (address != nullptr && address_length != nullptr) *address_length = 0;
  return is_no_socket(file) ? -ENOTSOCK : receive(file, &vector, 1, flags);
}

long sys_recvmsg(int fd, msghdr* message, int flags) {
  File* file = find_file(fd);
  if (is_no_socket(file)) return -ENOTSOCK;
  if (auto* socket = DatagramSocket::from(file)) return socket->receive_message(*message, flags);
  message->msg_namelen = 0;
  const size_t room = std::exchange(message->msg_controllen, 0);
  ParcelInCall* files = passes_files(file) ? &ParcelInCall::make() : nullptr;
  long count = receive(file, message->msg_iov, message->msg_iovlen, flags, files);
  message->msg_flags = count > 0 ? flags & MSG_OOB : 0;
  if (count < 0) message->msg_controllen = room;  // the call may be made again
  if (files != nullptr) files->unpack(*message, room, flags);
  return count;
}

long sys_write(int fd, const void* buffer, size_t count) {
  iovec vector{const_cast<void*>(buffer), count};
  return sys_writev(fd, &vector, 1);
}

long sys_writev(int fd, const iovec* vectors, int count) {
  return send(find_file(fd), vectors, count, 0);
}

long sys_sendto(int fd, const void* buffer, size_t count, int flags, const sockaddr* address,
                socklen_t address_length) {
  iovec vector{const_cast<void*>(buffer), count};
  File* file = find_file(fd);
  if (auto* socket = DatagramSocket::from(file)) [[unlikely]]
    return socket->send_message({const_cast<sockaddr*>(address), address_length, &vector, 1},
                                flags);
  return is_no_socket(file) ? -ENOTSOCK : send(file, &vector, 1, flags);
}

long sys_sendmsg(int fd, const msghdr* message, int flags) {
  File* file = find_file(fd);
  if (is_no_socket(file)) return -ENOTSOCK;
  if (auto* socket = DatagramSocket::from(file)) return socket->send_message(*message, flags);
  ParcelInCall* files = nullptr;
  if (message->msg_controllen != 0) {
    if (!passes_files(file))
      return refuse("sendmsg", "control messages are not supported", EOPNOTSUPP);
    files = &ParcelInCall::make();
    if (long failure = files->pack(*message)) return failure;
  }
  return send(file, message->msg_iov, message->msg_iovlen, flags, files);
}

}  // namespace abreast::guest
