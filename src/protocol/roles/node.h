// One replica, in whichever role it has. This is the whole protocol, without any I/O: events and
// time come in here, and what they lead to goes out through an Environment.
//
// A driver goes round and round: set_time(), any events, advance(). For one thread.
#pragma once

#include <memory>

#include "protocol/health/parting.h"
#include "protocol/membership/arbiter_trouble.h"
#include "protocol/roles/role.h"
#include "protocol/wire/ingress.h"

namespace abreast::replica {

class Node {
 public:
  // Starts as a spare, or as a keeper. `environment` must outlive it.
  Node(Environment& environment, Settings settings, Time now);

  // The driver has `worked` for that much of the time since the last call. It need say so only of
  // a round that was long.
  void set_time(Time now, Duration worked = {});
  // Acts on the events so far, and says when to come round again at the latest.
  Time advance();

  // While this is false, frames should be left unread: that is how input is pushed back. Those
  // that the port has no room for may be given all the same, and wait in the InputQueue. A client
  // whose repeat is lost in an outage would wait as long again.
  bool wants_frames() { return role_->wants_packets() && replica_.input_queue.empty(); }
  // Or else they should all be read, so that a backlog merges, or to get at the gateway's answers
  // among them.
  bool reads_frames() {
    return wants_frames() || ((has_backlog_ || role_->awaits_probes()) && has_room_for_frames());
  }
  bool has_room_for_frames() const { return replica_.input_queue.has_room(); }
  // `waited` is how long ago it reached this machine.
  void on_frame(Bytes frame, bool checksum_trusted, Duration waited = {});
  // From an authenticated machine's mount: see wire/mount_address.h.
  void on_mount_packet(const wire::Packet& packet);

  void on_guest_record(Bytes record);
  // `how` completes "The guest ...".
  void on_guest_lost(const std::string& how, Death death = Death::kUnexplained);
  // The guest couldn't do all that its twin can. A backup then has itself dropped, and fails. A
  // primary carries on.
  void on_guest_unlike_twin(const std::string& why) { role_->on_guest_unlike_twin(why); }
  // A primary passes the first to its backup's guest, and a backup the second to its primary's.
  void on_guest_question(const wire::FileQuestion& question) { role_->on_guest_question(question); }
  void on_guest_answer(wire::FileAnswer answer) { role_->on_guest_answer(answer); }

  // Whether a link that another machine has dialled may be given to on_link_up() now.
  bool accepts_link() const { return role_->accepts_link(); }
  void on_link_up();
  // Likewise, as a spare's: see FeedPort.
  bool accepts_feed() const { return role_->accepts_feed(); }
  void on_feed_up() { role_->on_feed_up(); }
  // Also for a dial that failed. Until hang_up(), an install that has begun must still finish.
  void on_link_down(const std::string& reason);
  void on_message(Bytes message);
  void on_image(ImageEvent event, uint64_t checkpoint);

  // See SeatPort. It names its sender, and may be anything.
  void on_seat_message(Bytes message) { replica_.seats.on_message(message); }

  void on_arbiter_reply(const ArbiterReply& reply);
  // For any machine that asks, and what one that was asked has said, if anything.
  std::string testimony() const { return encode_testimony(testify()); }
  void on_testimony(uint64_t id, const std::optional<std::string>& text);

  // From now on a spare dials no primary but this epoch's. A fleet shares out its places so.
  void join_only_in(uint64_t epoch) {
    replica_.join_epoch = epoch;
    replica_.only_keeps_copy = false;
  }
  // Until the next of those it is fed, but takes no place and starts no service. A fleet's spare
  // runs several such, and no other replica of a fleet's is fed.
  void only_keep_copy() {
    replica_.join_epoch = 0;
    replica_.only_keeps_copy = true;
  }

  // An operator wants the record written over the arbiter's. Ask until it is done.
  // A state that is not provably the latest is revived if `confirmed`: see wire::Batch::kRevived.
  Restoration restore_record(bool confirmed);
  // An operator lets this replica answer with no second seat, until one is back. Says why not, if
  // it can't or need not.
  std::optional<std::string> serve_alone();
  // An operator wants a checkpoint. False unless this is a primary that has a peer to send it to.
  bool request_checkpoint(Overwrite overwrite = Overwrite::kAlways) {
    return role_->request_checkpoint(overwrite);
  }
  // An operator wants a limit of the guests' changed. False unless this is a primary.
  bool give(const wire::Order& order) { return role_->give(order); }
  // An operator wants primary and backup to exchange roles. Says why not, if they can't now.
  // To go over to a backup whose settings differ must be `confirmed`.
  std::optional<std::string> request_switchover(bool confirmed = false);
  const Switchover& switchover() const { return replica_.switchover; }
  // An operator wants the server replaced. Says why not, if that can't begin now.
  std::optional<std::string> request_deploy(const DeployOrder& order) {
    return role_->request_deploy(order);
  }
  const DeployReport& deploy() const { return replica_.deploy; }
  // An operator wants this process to end. A primary switches over, once it has a backup to switch
  // to. A backup has itself dropped. Until may_end(), the replica does all that it would have done.
  void leave();
  // The whole service is about to stop or restart, so its disks should have all that clients know.
  void set_stopping(bool is_stopping) { replica_.is_stopping = is_stopping; }
  // What the arbiter now has of that kind.
  void on_restart_order(const std::optional<RestartOrder>& order);
  // False if the machine has no shadow, and to fill one would run it out of memory. A primary then
  // makes no commits and takes no joiner, since Linux would kill the only copy.
  void set_room_for_shadow(bool has_room) { replica_.has_room_for_shadow = has_room; }
  bool guest_is_busy() const { return replica_.guest && replica_.guest->is_busy(); }
  Duration guest_busy_time() const { return replica_.clocks.guest_busy; }
  // The record as this replica knows it, unless it is a spare.
  const Record* record() const { return replica_.session ? &replica_.session->record() : nullptr; }
  bool may_end() const { return replica_.leaving && is_dispensable(); }
  bool is_dispensable() const;

  Status status() const;
  const std::string& arbiter_trouble() const { return arbiter_trouble_.sentence(); }  // or empty
  Standing standing() const;
  const Seats& seats() const { return replica_.seats; }
  const History& history() const { return replica_.history; }
  const Miscompares& miscompares() const { return replica_.miscompares; }

 private:
  Time advance_role();
  void take_record(Bytes record);
  Testimony testify() const;
  void keep_seat();
  bool lacks_second_seat() const;
  std::string note_on_lost_record() const;
  void change_role();
  void note_history();
  Obstacle obstacle() const;
  std::string note_on(Obstacle obstacle) const;
  void log_obstacle();
  void take_queued_input();
  void keep_switchover();

  Replica replica_;
  std::unique_ptr<Role> role_;
  bool follows_ = false;               // that is a Backup
  std::unique_ptr<Role> before_join_;  // see Role::may_resume()
  const Terms terms_ = terms_of(replica_.settings);
  Time due_ = Time::max();  // the next round
  Obstacle logged_obstacle_ = Obstacle::kNone;
  ArbiterTrouble arbiter_trouble_;
  Parting primarys_parting_{replica_.settings.guest_timeout};
  wire::Ingress ingress_{replica_.settings.service_address, replica_.settings.local_subnets,
                         &replica_.settings.destinations};
  bool has_backlog_ = false;  // of input, until the InputQueue is empty again
  uint64_t malformed_frames_ = 0;
};

}  // namespace abreast::replica
