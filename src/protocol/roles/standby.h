// A replica that has been put out, and not yet overtaken. Two machines can't tell which of them is
// at fault, so a verdict only gives the winner the first turn at pairing with the spare.
//
//   evict      one swap makes the winner the primary, and the loser its standby
//   pair       the primary holds the address and all output, and resyncs the spare
//   enrol      one swap makes the spare the backup, and so overtakes the standby. Output flows
//   claim      or the standby exchanges the two places, and has its own turn
//   go alone   or the window ends, and the primary strikes the standby out
//
// Invariant: nothing is released while the record names a standby, so its guest has all that
// clients were told. It keeps that guest until the record names it no more.
//
// It claims when a spare summons it (see Summoner), or the primary has stopped writing the record,
// or has outstayed its overtime. It joins the primary itself once the spare has had its turn and
// the primary's link is free, or after the window where nobody may go alone.
//
// Rule 25: while the standby writes the record, the primary waits beyond its window, for as long as
// P3 allows. That is its *overtime*. A standby that hears no other machine can pair with none, and
// says so by not writing. So etcd, which both reach, carries the decision, and no two timers race.
#pragma once

#include "protocol/roles/role.h"

namespace abreast::replica {

class Standby : public Role {
 public:
  // The session's record names this replica as the standby, and no install is under way.
  explicit Standby(Replica& replica);

  Time advance() override;
  // Clients' frames wait in the InputQueue, in case it claims.
  bool wants_packets() override { return false; }
  bool awaits_probes() const override { return true; }
  void on_guest_output(const Output& output) override;
  void on_guest_lost(const std::string& how) override;
  bool accepts_link() const override { return call_ == Call::kNone && would_claim(); }
  void on_link_up() override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void on_testimony(const Testimony& testimony) override;
  void testify(Testimony& own) const override { own.would_claim = would_claim(); }
  bool prepare_to_revive() override { return true; }
  bool may_end() const override;
  void describe(Status& status) const override;

 private:
  enum class Call { kNone, kAccepted, kDialled };

  bool would_claim() const;
  std::optional<std::string> reason_to_claim() const;
  void claim(const std::string& reason);
  bool needs_repair() const;
  bool primary_pauses() const;
  bool gives_way() const;
  bool seeks_turn(Duration within = {}) const;  // as the primary's joiner
  bool link_is_free() const;
  Duration patience() const;  // with its call
  void rejoin();
  bool guest_is_at_rest() const {
    return guest_.parked() && guest_.consumed() == guest_.last_fed();
  }
  void bring_guest_to_rest();
  bool guest_is_stuck() const;  // on its way there
  bool disk_counts() const { return session_.record().disk_of(replica_.settings.name) != nullptr; }
  void ask_after_joiner();
  bool on_welcome(const Welcome& welcome);
  void hang_up();

  Guest& guest_;
  ArbiterSession& session_;
  // Its server may be on its way out, and would take the spare with it. So it claims only from a
  // primary that is silent.
  const bool guest_fared_worse_;
  // The record calls it sick, so that no spare summons it. But it is a better backup than none.
  const bool is_on_trial_;
  Call call_ = Call::kNone;
  Time called_at_ = Time::min();
  Time dialled_at_ = Time::min();
  uint64_t summoned_in_epoch_ = 0;
  Time wrote_at_ = Time::min();
  Time wrote_before_at_ = Time::min();
  Time next_question_{};
  Time primary_answered_at_ = Time::min();
  std::optional<Time> link_free_since_;  // the primary's, by its answers
  // These two are by the awake clock.
  Time may_have_had_joiner_at_ = replica_.clocks.awake;
  std::optional<Time> parking_since_;
};

}  // namespace abreast::replica
