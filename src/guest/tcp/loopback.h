// Connections from the server to itself. No packet is made for one: its two ends are joined as a
// pipe's are. So the host knows nothing of it, and twins can't differ in its segments.
#pragma once

#include "guest/files/pipe_end.h"
#include "guest/network/endpoint.h"
#include "guest/tcp/socket.h"

namespace abreast::guest::tcp {

class Listener;

class LoopbackEnd final : public TcpSocket {
 public:
  LoopbackEnd(const TcpSocket& model, const Endpoint& own, const Endpoint& peer);
  ~LoopbackEnd() override;

  void join(LoopbackEnd& other);

  long read(Buffers& buffers, int flags) override;
  long write(Buffers& buffers) override;
  uint32_t readiness() override;
  size_t unread_bytes() const override { return end_.unread_bytes(); }

  long connect(int, const SocketAddress&) override { return -EISCONN; }
  bool connected() const override;
  long shutdown(int how) override;
  SocketAddress own_address() const override { return own_.in_family(options.family); }
  SocketAddress peer_address() const override { return peer_.in_family(options.family); }
  bool can_be_handed_over() const override { return false; }
  void hand_over(state::Writer&, const state::Holder&, std::string_view) override {}

  ListLink queue_link;

 private:
  void take_fin();
  void take_reset();
  bool is_shut_both_ways() const { return reading_is_shut_ && writing_is_shut_; }

  PipeEnd end_{*this};  // for the bytes alone
  LoopbackEnd* other_ = nullptr;
  const Endpoint own_;
  const Endpoint peer_;
  bool reading_is_shut_ = false;
  bool writing_is_shut_ = false;
  bool has_fin_ = false;
  bool was_reset_ = false;
};

// The part of a Listener that the server itself can reach, whatever address it is bound to.
class LoopbackPort {
 public:
  explicit LoopbackPort(Listener& listener);
  ~LoopbackPort() { reset_callers(); }

  // Of all the server's, whether or not clients can reach them.
  template <typename Predicate>
  static Listener* find_listener(Predicate wanted) {
    LoopbackPort* found =
        all().find([&](const LoopbackPort& each) { return wanted(each.listener_); });
    return found == nullptr ? nullptr : &found->listener_;
  }
  // As connect() for `socket`, which is bound to `own`. If it succeeds, `socket` may be gone.
  [[nodiscard]] static long dial(const TcpSocket& socket, int fd, Endpoint own,
                                 const Endpoint& peer);

  bool has_callers() const { return !queue_.empty(); }
  LoopbackEnd* accept();
  void reset_callers();

 private:
  ListLink link_;
  static List<LoopbackPort, &LoopbackPort::link_>& all();

  Listener& listener_;
  List<LoopbackEnd, &LoopbackEnd::queue_link> queue_;
  size_t queued_ = 0;
};

}  // namespace abreast::guest::tcp
