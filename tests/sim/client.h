// A client machine with an ARP cache, which makes one connection after another.
#pragma once

#include "sim/history.h"
#include "wire/ethernet.h"

namespace abreast::sim {

class Client {
 public:
  Client(World& world, size_t index);

  void deliver(Bytes frame);
  // It has no connection, and wants none.
  bool finished() const { return world_.winding_down && session_ == nullptr && !inquiry_due_; }
  // Makes one more connection, and asks for the ledger.
  void inquire();
  // For how long it has had an established connection that owes it something and gives it nothing.
  Duration stalled_for() const { return world_.now() - std::min(world_.now(), waiting_since_); }

 private:
  static constexpr size_t kMaxUnanswered = 8;

  bool is_still_asking() const;
  void go_round();
  void connect();
  void act();
  void add_request();
  void read();
  void write();
  void notice_ending();
  void abandon();
  void end(Session::Ending ending);
  void send(wire::Segment segment, uint16_t port);
  uint32_t timestamp() const;
  void check_timestamps(const wire::Segment& segment) const;
  void take_arp(const wire::Arp& arp);

  World& world_;
  Random& random_;
  Scheduler::Alarm& alarm_;
  const wire::Ipv4Address address_;
  const wire::MacAddress mac_;
  std::optional<wire::MacAddress> service_mac_;
  TcpHabits habits_;
  Tcp tcp_{};
  uint16_t port_;
  const Duration longest_thought_;
  bool inquiry_due_ = false;
  const bool has_timestamps_;
  Time act_at_;

  // Of the present connection.
  Session* session_ = nullptr;
  size_t requests_left_ = 0;
  std::deque<uint8_t> unsent_;
  std::deque<uint16_t> unanswered_;
  size_t parsed_bytes_ = 0;
  bool closing_ = false;
  bool may_be_reset_ = false;
  bool reads_slowly_ = false;
  Time read_at_{};
  Time waiting_since_ = kNever;
  Time linger_until_ = kNever;
};

}  // namespace abreast::sim
