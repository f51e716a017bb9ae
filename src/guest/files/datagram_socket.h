// Sockets that keep messages apart, of whatever family, and how calls wait for them.
#pragma once

#include "guest/core/buffer_pool.h"
#include "guest/files/socket.h"

namespace abreast::guest {

class DatagramSocket : public Socket {
 public:
  static constexpr int kUsualBufferBytes = 212992;  // Linux's

  // Null unless `file` is one.
  static DatagramSocket* from(File* file) {
    return file != nullptr && file->has_datagrams ? static_cast<DatagramSocket*>(file) : nullptr;
  }

  DatagramSocket() { has_datagrams = true; }
  ~DatagramSocket() override { discard_unread(); }

  // As sendmsg() and recvmsg(). These two may wait.
  [[nodiscard]] long send_message(const msghdr& message, int flags);
  [[nodiscard]] long receive_message(msghdr& message, int flags);

  int type() const override { return SOCK_DGRAM; }
  [[nodiscard]] long listen() final { return -EOPNOTSUPP; }
  [[nodiscard]] long read(Buffers& buffers, int flags) final;
  [[nodiscard]] long write(Buffers& buffers) final { return send(buffers, {}, {}); }
  uint32_t readiness() override;
  size_t unread_bytes() const final { return unread_.empty() ? 0 : first().bytes; }

  void discard_unread();

 protected:
  // All of `buffers` or nothing. `peer` has no length if the server named none. It never waits.
  [[nodiscard]] virtual long send(Buffers& buffers, const SocketAddress& peer, Bytes control) = 0;
  // Drops it if `most_unread_bytes` are waiting, or fewer while the pool is short.
  void deliver(const SocketAddress& source, Bytes payload, size_t most_unread_bytes);

  int error_ = 0;  // reported once
  bool reading_is_shut_ = false;

 private:
  using Pool = BufferPool<Limit::kReceiveBuffers>;

  // Precedes each payload in `unread_`.
  struct Header {
    uint32_t bytes = 0;
    socklen_t source_length = 0;
    std::array<uint8_t, sizeof(sockaddr_in6)> source{};
  };

  uint32_t& inode_number() final { return inode_number_; }
  Header first() const;
  [[nodiscard]] long take_first(Buffers& buffers, int flags, Header& header);

  ChunkQueue unread_;
  Pool::Loan loan_;
  uint32_t inode_number_ = 0;
};

}  // namespace abreast::guest
