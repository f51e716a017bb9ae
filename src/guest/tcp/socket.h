// What listeners and connections have in common.
#pragma once

#include <netinet/in.h>

#include <utility>

#include "guest/files/socket.h"
#include "guest/state_records.h"
#include "protocol/wire/address.h"

namespace abreast::guest::tcp {

class Stack;
struct Download;

// Unless the server sets another. Only a Download has more in flight, whatever it sets.
inline constexpr size_t kSendBufferBytes = 256 << 10;

// Options that are on or off, and that nothing but is_on() needs to know of. They pass to other
// builds by their numbers.
enum class Switch : uint8_t {
  kReuseAddress,
  kReusePort,
  kUrgentInline,
  kBindWithoutPort,
  // These change nothing that the server can see.
  kFreeBind,
  kNoDelay,
  kCork,
  kQuickAck,
};

struct SocketOptions {
  static constexpr uint8_t bit_of(Switch which) { return 1 << static_cast<int>(which); }
  bool is_on(Switch which) const { return (switches & bit_of(which)) != 0; }

  uint8_t family = AF_INET;
  bool keepalive = false;
  bool reset_on_close = false;  // SO_LINGER with no time
  bool ipv6_only = false;
  uint8_t switches = bit_of(Switch::kQuickAck);
  uint16_t linger_s = 0;
  uint16_t keepalive_idle_s = 7200;  // Linux's defaults
  uint16_t keepalive_interval_s = 75;
  uint16_t keepalive_count = 9;
};

// Options that few servers set, as getsockopt() gives them. Apart, so that a connection stays
// small.
struct Tuning : heap::Allocated {
  int send_buffer_bytes = kSendBufferBytes;
  int receive_buffer_bytes = 128 << 10;
  int most_unsent_bytes = 0;  // 0: any number
  int user_timeout_ms = 0;    // 0: none
  int syn_repeats = 5;
  int defer_accept_s = 0;
  // These change nothing that the server can see.
  int priority = 0;
  int busy_poll_us = 0;
  int type_of_service = 0;
  int traffic_class = 0;
  int time_to_live = 64;
  int fast_open_queue = 0;
  uint32_t inode_number = 0;     // no option, but as seldom used
  Download* download = nullptr;  // likewise. Its connection owns it, until close_block()
};

class TcpSocket : public Socket {
 public:
  long set_option(int level, int name, Bytes value) override;
  [[nodiscard]] long get_option(int level, int name, OptionRoom room) final;

  // The one that it belongs to for life.
  Stack& stack() const;

  // A connection starts with those of its listener, or of the socket that it replaces.
  void inherit_options(const TcpSocket& other);

  bool can_be_handed_over() const override { return true; }
  // Writes its records for the next build, and those of the connections in its queue.
  virtual void hand_over(state::Writer& writer, const state::Holder& holder,
                         std::string_view name) = 0;
  // For a restart, which no connection outlasts.
  virtual void hand_over_port(state::Writer&, const state::Holder&, std::string_view /*name*/) {}
  void restore_options(const state::Record& record);

  const Tuning& tuning() const { return tuning_ != nullptr ? *tuning_ : kUsualTuning; }

  SocketOptions options;
  uint8_t error = 0;  // reported once

 protected:
  // Each socket must call this in the end.
  void forget_tuning() { delete std::exchange(tuning_, nullptr); }
  Tuning& own_tuning();
  virtual int segment_bytes() const;
  void write_options(state::Writer& writer) const;
  // In the socket's own family.
  SocketAddress make_address(wire::Ipv4Address address, uint16_t port) const;

 private:
  static constexpr Tuning kUsualTuning{};

  uint32_t& inode_number() final { return own_tuning().inode_number; }

  Tuning* tuning_ = nullptr;
};

// Gives a descriptor. The arguments are those of socket().
[[nodiscard]] long open_socket(int family, int type, int protocol);

}  // namespace abreast::guest::tcp
