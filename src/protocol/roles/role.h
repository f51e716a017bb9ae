// What the roles have in common.
#pragma once

#include "protocol/datapath/guest.h"
#include "protocol/datapath/input_queue.h"
#include "protocol/datapath/service_clock.h"
#include "protocol/deploy/deploy.h"
#include "protocol/deploy/file_copies.h"
#include "protocol/durable/crash_trial.h"
#include "protocol/durable/own_disk.h"
#include "protocol/egress/egress.h"
#include "protocol/egress/outflow.h"
#include "protocol/egress/recent_resets.h"
#include "protocol/flow/controller.h"
#include "protocol/flow/pacer.h"
#include "protocol/guards/answer_guard.h"
#include "protocol/health/monitor.h"
#include "protocol/link/messages.h"
#include "protocol/link/miscompares.h"
#include "protocol/link/status.h"
#include "protocol/link/switchover.h"
#include "protocol/lockstep/comparator.h"
#include "protocol/membership/testimony.h"
#include "protocol/seats/arbiter_session.h"

namespace abreast::replica {

// What a role leaves to the next in a switchover.
struct InheritedLink {
  bool lost = false;
  Demoted demoted;
  Time demoted_at{};  // when this machine sent that, or got it
  Cut cut{};          // the last, for the new primary
};
inline constexpr const char* kLostInSwitchover = "that was during a switchover";

// All that outlives a change of role.
struct Replica {
  Replica(Environment& on, Settings with) : environment(on), settings(std::move(with)) {}

  void meet_partner(const Terms& terms) {
    partners_terms = terms;
    has_unlike_partner = terms != terms_of(settings);
  }

  // What the backup says of the spare that it feeds. One that has been warm counts for as long as
  // its feed lives, so a sick machine gains nothing by starving that.
  void note_spare(Warmth spare) {
    if (spare == Warmth::kWarm || (spare == Warmth::kWarming && has_warm_spare))
      other_spare_fed_at = spare_counted_at = clocks.now;
    has_warm_spare = clocks.now < spare_counted_at + tuning::kSpareCountsFor;
  }
  // Some machine has nearly all of the image, and is about to be fed.
  void count_on_spare() {
    has_warm_spare = true;
    spare_counted_at = clocks.now;
  }
  void forget_spare() {
    has_warm_spare = false;
    spare_counted_at = Time::min();
  }
  // The record in which this replica has put its partner out, to stand by.
  Record eviction(const std::string& reason) const;

  Environment& environment;
  const Settings settings;
  // The same, but a backup releases what its primary's guest has dialled, and so routes as that
  // does.
  Settings routing = settings;
  Terms partners_terms;
  bool has_unlike_partner = false;
  Clocks clocks;
  Egress egress{environment, routing, clocks};
  HealthMonitor health{environment, environment, settings, clocks};
  AnswerGuard answer_guard{clocks};
  Outflow outflow{health.path_probe};
  Pacer pacer{settings.drains_fast ? tuning::kFastPaceOverLoad : tuning::kPaceOverLoad};
  Seats seats{environment, settings, clocks};
  uint64_t last_request_id = 0;
  Time primary_heard_at{};             // before the last takeover; in a switchover, its cut
  std::optional<uint64_t> join_epoch;  // see Node::join_only_in()
  bool only_keeps_copy = false;        // see Node::only_keep_copy()
  History history;
  Miscompares miscompares;
  Switchover switchover;
  Deploy deploy;
  ReleaseFollower follower{environment};
  FileCopies file_copies{environment, clocks};
  std::optional<InheritedLink> inherited_link;  // only while one role is replaced by the next
  bool hands_on_table = false;                  // likewise: `comparator` is of use to the next
  bool took_over_from_stuck_guest = false;      // likewise
  bool guest_is_at_rest = false;                // likewise, of a standby that is stale
  bool guest_has_never_run = false;             // likewise, of a joiner whose guest is sound
  InputQueue input_queue;
  uint64_t replayed_segments = 0;
  RecentResets recent_resets;
  // When the pair was last known to be feeding another spare, which should get the next place.
  Time other_spare_fed_at = Time::min();
  Time spare_counted_at = Time::min();
  bool has_warm_spare = false;  // when the partner was last heard
  Time join_failed_at = Time::min();
  store::Term was_replica_in;                 // the last in which it gave that place up
  std::optional<RestartOrder> restart_order;  // the latest, which may be void
  bool leaving = false;                       // see Node::leave()
  bool is_stopping = false;                   // the whole service
  bool has_room_for_shadow = true;            // see Node::set_room_for_shadow()

  // These are all made afresh on becoming a spare. A spare has no session, and at first no guest.
  Member self;
  Secret secret{};
  ServiceClock service_clock;
  std::optional<Guest> guest;
  // While a standby joins, until its first install: the same process, with the state that it has.
  std::optional<Guest> kept_guest;
  std::optional<lockstep::Comparator> comparator;  // it may last through a change of role
  std::optional<ArbiterSession> session;

  OwnDisk disk{environment, settings, clocks, secret, history, recent_resets};
  CrashTrial crash_trial{environment, clocks};
  struct ReplayTries {  // see RollForward
    store::Position towards;
    uint64_t count = 0;
    size_t outlived = 0;       // entries, in the latest
    bool has_crashed = false;  // likewise
  } replay_tries;
  // The epoch in which this machine began to start the server anew, until that has loaded.
  std::optional<uint64_t> restart_tried_in;
  std::optional<uint64_t> roll_called_in;  // once, or a state that can't answer would bar a restart
  Time replaced_for_disk_at = Time::min();
};

enum class RoleName { kSpare, kStandby, kBackup, kPrimary };

class Role {
 public:
  explicit Role(Replica& replica) : replica_(replica) {}
  virtual ~Role() = default;

  // Does whatever has become due, and says when to call again at the latest.
  virtual Time advance() = 0;

  virtual bool wants_packets() { return true; }
  // It needs the gateway's answers, even if those are behind packets that it doesn't want yet.
  virtual bool awaits_probes() const { return false; }
  virtual void on_packet(const wire::MacAddress& /*next_hop*/, const wire::Packet& /*packet*/,
                         Duration /*waited*/) {}
  // It was sent to the shared MAC address, so the other replica has probably heard it too.
  virtual void on_shared_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                                Duration waited) {
    on_packet(next_hop, packet, waited);
  }

  virtual void on_guest_output(const Output& /*output*/) {}
  virtual void on_guest_consumed(const wire::Consumed& /*consumed*/) {}
  virtual void on_guest_parked() {}
  virtual void on_guest_lost(const std::string& how) = 0;
  virtual void on_guest_unlike_twin(const std::string& /*why*/) {}
  virtual void on_guest_question(const wire::FileQuestion& /*question*/) {}
  virtual void on_guest_answer(wire::FileAnswer /*answer*/) {}

  virtual bool accepts_link() const { return false; }
  virtual void on_link_up() {}
  virtual bool accepts_feed() const { return false; }
  virtual void on_feed_up() {}
  // The link is only for a feed, which this replica can do without.
  virtual bool is_being_fed() const { return false; }
  virtual void on_link_down(const std::string& reason) = 0;
  // Returns false if the message makes no sense now, which ends the link.
  virtual bool on_message(const Message& message) = 0;
  virtual void on_image(ImageEvent /*event*/, uint64_t /*checkpoint*/) {}

  virtual void on_arbiter_reply(const ArbiterReply& reply) { replica_.session->on_reply(reply); }

  virtual void on_testimony(const Testimony& /*testimony*/) {}

  virtual void testify(Testimony& /*own*/) const {}
  virtual void stand(Standing& /*standing*/) const {}

  // Its state is about to be revived. False if it has none.
  virtual bool prepare_to_revive() { return false; }
  virtual bool request_checkpoint(Overwrite /*overwrite*/) { return false; }
  // Says why not, if it can't begin.
  virtual std::optional<std::string> request_deploy(const DeployOrder& /*order*/) {
    return "Only the primary can deploy. `abreast status` names it.";
  }
  virtual bool give(const wire::Order& /*order*/) { return false; }
  // Whether the process could end now, and take nothing that the service needs.
  virtual bool may_end() const { return false; }
  // It is a replica of a whole pair, and has no doubt of the other.
  virtual bool is_in_step() const { return false; }
  virtual Time lagged_at() const { return {}; }  // see Controller
  // Only of a pair that is otherwise protected.
  virtual Obstacle obstacle() const { return Obstacle::kNone; }
  // Of Obstacle::kBackupOnTrial. Only a primary knows it.
  virtual std::optional<Cause> cause_of_trial() const { return std::nullopt; }
  virtual void describe(Status& status) const = 0;

  // A warm spare is kept while it joins. If that fails before any install, resume() has it go on
  // with its guest and its copy, or returns false if the copy has grown old.
  virtual bool may_resume() const { return false; }
  virtual bool resume() { return false; }

  // The role that this one has asked to be replaced by. It then gets no more events.
  std::optional<RoleName> successor() const { return successor_; }

  void end_for_restart() { become(RoleName::kSpare, "An operator restarts the server."); }
  void end_as_stale() { become(RoleName::kSpare, "This replica's state is stale."); }

 protected:
  void become(RoleName role, const std::string& why) {
    replica_.environment.log(why);
    successor_ = role;
  }
  void stay() { successor_.reset(); }

  Replica& replica_;

 private:
  std::optional<RoleName> successor_;
};

}  // namespace abreast::replica
