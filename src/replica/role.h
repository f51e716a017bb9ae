// What the three roles have in common.
#pragma once

#include "lockstep/comparator.h"
#include "replica/client_side.h"
#include "replica/guest.h"
#include "replica/miscompares.h"
#include "replica/recent_resets.h"
#include "replica/relayed_packets.h"
#include "replica/seat.h"
#include "replica/status.h"
#include "replica/switchover.h"

namespace abreast::replica {

// What a role leaves to the next in a switchover.
struct Turn {
  std::optional<std::string> link_lost;
  std::optional<lockstep::Comparator> comparator;  // for a primary to use, or a backup to free
};

// All that outlives a change of role.
struct Replica {
  Replica(Machine& on, Settings with) : machine(on), settings(std::move(with)) {}

  Machine& machine;
  const Settings settings;
  Clocks clocks;
  ClientSide client_side{machine, settings, clocks};
  uint64_t last_request_id = 0;
  Time primary_heard_at{};             // before the last takeover; in a switchover, its cut
  std::optional<uint64_t> join_epoch;  // see Node::join_only_in()
  History history;
  Miscompares miscompares;
  Switchover switchover;
  std::optional<Turn> turn;  // only while one role is replaced by the next
  RelayedPackets relayed;
  RecentResets recent_resets;
  bool leaving = false;  // see Node::leave()

  // These are all made afresh on becoming a spare. A spare has no seat, and at first no guest.
  Member self;
  Secret secret{};
  ServiceClock service_clock;
  std::optional<Guest> guest;
  std::optional<Seat> seat;
};

enum class RoleName { kSpare, kBackup, kPrimary };

class Role {
 public:
  explicit Role(Replica& replica) : replica_(replica) {}
  virtual ~Role() = default;

  // Does whatever has become due, and says when to call again at the latest.
  virtual Time advance() = 0;

  virtual bool wants_packets() { return true; }
  virtual void on_packet(const wire::MacAddress& /*next_hop*/, const wire::Packet& /*packet*/,
                         Duration /*waited*/) {}

  virtual void on_guest_output(const Output& /*output*/) {}
  virtual void on_guest_consumed(const wire::Consumed& /*consumed*/) {}
  virtual void on_guest_parked() {}
  virtual void on_guest_lost(const std::string& how) = 0;
  virtual void on_guest_unlike_twin(const std::string& /*why*/) {}

  virtual bool accepts_link() const { return false; }
  virtual void on_link_up() {}
  virtual void on_link_down(const std::string& reason) = 0;
  // Returns false if the message makes no sense now, which ends the link.
  virtual bool on_message(const Message& message) = 0;
  virtual void on_image(ImageEvent /*event*/, uint64_t /*checkpoint*/) {}

  virtual void on_arbiter_reply(const ArbiterReply& reply) { replica_.seat->on_reply(reply); }

  virtual bool request_checkpoint() { return false; }
  // Whether the process could end now, and take nothing that the service needs.
  virtual bool may_end() const { return false; }
  virtual void describe(Status& status) const = 0;

  // The role that this one has asked to be replaced by. It then gets no more events.
  std::optional<RoleName> successor() const { return successor_; }

 protected:
  void become(RoleName role, const std::string& why) {
    replica_.machine.log(why);
    successor_ = role;
  }

  Replica& replica_;

 private:
  std::optional<RoleName> successor_;
};

}  // namespace abreast::replica
