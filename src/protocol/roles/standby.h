// The loser: a replica that has been put out. The verdict may have been wrong, so it keeps its
// guest and its shadow until the record has a backup again, and tries to be that backup itself.
//
// A joiner that has caught up and then lost its link stands by too. The record may yet name it, and
// the loser then gives up its guest.
//
// If the winner dies first, it claims the service. Whether its guest still has all that clients
// were told is for the seats' votes to say, and for no timer here.
#pragma once

#include "protocol/roles/role.h"

namespace abreast::replica {

class Standby : public Role {
 public:
  // Of a replica that is not the primary, and has no link to that.
  static bool has_place(const Replica& replica);
  // No install may be under way.
  explicit Standby(Replica& replica);

  Time advance() override;
  // Clients' frames wait in the InputQueue, in case it claims.
  bool wants_packets() override { return false; }
  bool awaits_probes() const override { return true; }
  void on_guest_output(const Output& output) override;
  void on_guest_lost(const std::string& how) override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  bool prepare_to_revive() override { return true; }
  bool may_end() const override { return two_others_are_whole() && !session_.swapping(); }
  void describe(Status& status) const override;

 private:
  bool winner_is_silent() const;
  bool is_enrolled() const { return session_.record().backup == replica_.self; }
  void claim();
  void catch_up();
  bool may_rejoin() const;
  void rejoin();
  bool guest_is_at_rest() const {
    return guest_.parked() && guest_.consumed() == guest_.last_fed();
  }
  void bring_guest_to_rest();
  bool guest_is_stuck() const;  // on its way there
  bool two_others_are_whole() const;
  bool guest_is_needed() const { return !replica_.settings.stores && !two_others_are_whole(); }
  bool on_welcome(const Welcome& welcome);
  void hang_up();

  Guest& guest_;
  ArbiterSession& session_;
  bool is_calling_ = false;
  Time dialled_at_ = Time::min();
  Time unenrolled_at_ = replica_.clocks.awake;  // when it last was
  std::optional<Time> parking_since_;           // by the awake clock
};

}  // namespace abreast::replica
