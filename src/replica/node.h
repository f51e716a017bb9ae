// One replica, in whichever role it has. This is the whole protocol, without any I/O: events and
// time come in here, and what they lead to goes out through a Machine.
//
// A driver goes round and round: set_time(), any events, advance(). For one thread.
#pragma once

#include <memory>

#include "replica/role.h"

namespace abreast::replica {

class Node {
 public:
  // Starts as a spare. `machine` must outlive it.
  Node(Machine& machine, Settings settings, Time now);

  void set_time(Time now);
  // Acts on the events so far, and says when to come round again at the latest.
  Time advance();

  // While this is false, frames should be left unread: that is how input is pushed back.
  bool wants_frames() { return role_->wants_packets() && replica_.relayed.empty(); }
  // `waited` is how long ago it reached this machine.
  void on_frame(Bytes frame, bool checksum_trusted, Duration waited = {});
  // While this is true, a first copy of the image should leave the network to clients.
  bool clients_are_crowded() const { return replica_.client_side.path_is_crowded(); }

  void on_guest_record(Bytes record);
  // `how` completes "The guest ...".
  void on_guest_lost(const std::string& how);
  // The guest couldn't do all that its twin can. A backup then fails. A primary carries on.
  void on_guest_unlike_twin(const std::string& why) { role_->on_guest_unlike_twin(why); }

  // Whether a link that another machine has dialled may be given to on_link_up() now.
  bool accepts_link() const { return role_->accepts_link(); }
  void on_link_up();
  // Also for a dial that failed. Until hang_up(), an install that has begun must still finish.
  void on_link_down(const std::string& reason);
  void on_message(Bytes message);
  void on_image(ImageEvent event, uint64_t checkpoint);

  void on_arbiter_reply(const ArbiterReply& reply);

  // From now on a spare dials no primary but this epoch's. A fleet shares out its places so.
  void join_only_in(uint64_t epoch) { replica_.join_epoch = epoch; }

  // An operator vouches that this replica's record is the latest. False if there is nothing to do.
  bool restore_record();
  // An operator wants a checkpoint. False unless this is a primary that has a peer to send it to.
  bool request_checkpoint() { return role_->request_checkpoint(); }
  // An operator wants primary and backup to exchange roles. Says why not, if they can't now.
  std::optional<std::string> request_switchover();
  const Switchover& switchover() const { return replica_.switchover; }
  // An operator wants this process to end. A primary hands over, once it has a backup to hand over
  // to. A backup has itself dropped. Until may_end(), the replica does all that it would have done.
  void leave();
  bool may_end() const { return replica_.leaving && role_->may_end(); }

  Status status() const;
  const History& history() const { return replica_.history; }
  const Miscompares& miscompares() const { return replica_.miscompares; }

 private:
  void change_role();
  void note_history();
  void take_relayed();
  void keep_switchover();

  Replica replica_;
  std::unique_ptr<Role> role_;
  uint64_t malformed_packets_ = 0;
};

}  // namespace abreast::replica
