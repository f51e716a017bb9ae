// A client machine with an ARP cache, which makes one connection after another.
#pragma once

#include "protocol/wire/ethernet.h"
#include "sim/history.h"

namespace abreast::sim {

class Client {
 public:
  Client(World& world, size_t index);

  wire::Ipv4Address address() const { return address_; }
  const wire::MacAddress& mac() const { return mac_; }
  void deliver(Bytes frame);
  // It has no connection, and wants none.
  bool finished() const { return world_.winding_down && session_ == nullptr && !inquiry_due_; }
  // Makes one more connection, and asks for the ledger.
  void inquire();
  // An inquiry is made again.
  void give_up();
  // A history that has been given up sends it, perhaps to this client.
  void on_given_up(const wire::Segment& segment);
  // The server has been started anew.
  void expect_reset();
  // Its timer has doubled, and may take seconds to send again what an outage has lost.
  bool has_backed_off() const { return session_ != nullptr && tcp_.backoff > 0; }
  // For how long it has had an established connection that owes it something and gives it nothing.
  Duration stalled_for() const { return world_.now() - std::min(world_.now(), waiting_since_); }

 private:
  static constexpr size_t kMaxUnanswered = 8;

  // It keeps one connection, and its requests are all alike.
  bool steady() const { return world_.scenario.asks_every != 0s; }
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
  void check_answer_is_whole(const wire::Segment& segment) const;
  void send_in_fragments(const Buffer& frame);
  void change_mac();
  void take_arp(const wire::Arp& arp);

  World& world_;
  Random& random_;
  Scheduler::Alarm& alarm_;
  const wire::Ipv4Address address_;
  wire::MacAddress mac_;
  std::map<wire::MacAddress, Time> former_macs_;  // and until when each still works
  std::optional<wire::MacAddress> service_mac_;
  TcpHabits habits_;
  Tcp tcp_{};
  uint16_t port_;
  uint16_t ip_id_ = 0;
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
  int crashes_sent_ = 0;
  bool may_be_reset_ = false;
  bool may_miss_reset_ = false;  // since the machine that owes it may fail
  bool reads_slowly_ = false;
  Time connected_at_{};
  std::optional<Time> asked_alone_at_;  // the latest request, if all before it had been answered
  std::map<uint16_t, Time> asked_at_;   // by id, on a steady connection
  Time read_at_{};
  Time waiting_since_ = kNever;
  Time linger_until_ = kNever;
};

}  // namespace abreast::sim
