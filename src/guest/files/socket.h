// The server's sockets, of whatever family, and the calls that work on them.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <array>

#include "guest/core/clock.h"
#include "guest/files/file.h"

namespace abreast::guest {

// Zeros follow its `length` bytes, so a path always ends.
struct SocketAddress {
  static SocketAddress copy_of(const uint8_t* address, socklen_t length);
  sa_family_t family() const { return local.sun_family; }

  union {
    std::array<uint8_t, sizeof(sockaddr_un) + 1> bytes{};
    sockaddr_in ipv4;
    sockaddr_in6 ipv6;
    sockaddr_un local;
  };
  socklen_t length = 0;
};

// Where the server wants the value of an option.
struct OptionRoom {
  template <typename Value>
  [[nodiscard]] long give(const Value& value) const {
    *length = std::min<size_t>(*length, sizeof value);
    std::memcpy(start, &value, *length);
    return 0;
  }

  void* start;
  socklen_t* length;
};

// The defaults are for a socket that is in no state for the call.
class Socket : public File {
 public:
  static constexpr Kind kKind = Kind::kSocket;

  Socket() : File(kKind) {}

  virtual int type() const { return SOCK_STREAM; }
  virtual bool passes_files() const { return false; }
  // Whether the next build can be given it.
  virtual bool can_be_handed_over() const { return false; }
  [[nodiscard]] virtual long bind(const SocketAddress&) { return -EINVAL; }
  [[nodiscard]] virtual long listen() { return -EINVAL; }
  virtual bool listening() const { return false; }
  // The connection that has waited longest, or null. The caller must install it.
  virtual Socket* accept() { return nullptr; }
  // If not, a listener still gives what it has queued, but nobody waits for more.
  virtual bool expects_connections() const { return true; }
  // This one may wait, and may put another socket in its own place under `fd`.
  [[nodiscard]] virtual long connect(int fd, const SocketAddress& peer) = 0;
  virtual bool connected() const { return false; }
  [[nodiscard]] virtual long shutdown(int /*how*/) { return -ENOTCONN; }

  virtual SocketAddress own_address() const = 0;
  virtual SocketAddress peer_address() const { return {}; }

  // For all but the options that every socket has.
  [[nodiscard]] virtual long set_option(int level, int name, Bytes value) = 0;
  [[nodiscard]] virtual long get_option(int level, int name, OptionRoom room);

  int64_t timeout_ns(bool writing) const final {
    return (writing ? send_timeout_ms : receive_timeout_ms) * kMillisecond;
  }

  long describe(struct stat& status) final;

  uint32_t receive_timeout_ms = 0;
  uint32_t send_timeout_ms = 0;

 protected:
  // Where it keeps its inode number, which is 0 until the server asks for it.
  virtual uint32_t& inode_number() = 0;
};

long sys_bind(int fd, const uint8_t* address, socklen_t length);
long sys_listen(int fd);
long sys_connect(int fd, const uint8_t* address, socklen_t length);
long sys_accept(int fd, uint8_t* address, socklen_t* length);
long sys_accept4(int fd, uint8_t* address, socklen_t* length, int flags);
long sys_shutdown(int fd, int how);
long sys_getsockname(int fd, uint8_t* address, socklen_t* length);
long sys_getpeername(int fd, uint8_t* address, socklen_t* length);
long sys_setsockopt(int fd, int level, int name, const uint8_t* value, socklen_t length);
long sys_getsockopt(int fd, int level, int name, void* value, socklen_t* length);

}  // namespace abreast::guest
