// Brings a service back from what is stored, once no replica has its state in memory.
//
// Two seats hold each commit that was cleared, so the later of any two seats' has all that clients
// were told: see seats/voting.h. It is this machine's own log, a keeper's whole log, or either with
// a keeper's tail. The machine that can offer the latest loads it, and then claims the service as
// any replica does. One that can't serve offers nothing, and so keeps nobody waiting.
// journal/coming-back-from-a-disk.md, journal/three-seats.md
#pragma once

#include "protocol/membership/latest_state.h"
#include "protocol/roles/roll_forward.h"

namespace abreast::replica {

class Recovery {
 public:
  enum class Step {
    kWatching,
    kReady,  // this machine can load the state, and nobody has a better claim
    kLoading,
    kReplaying,
    kCallingRoll,  // the loaded guest reports its connections, which a restart must reset
    kRestarting,   // another guest is starting, to be given the loaded one's files
    kClaiming,
    kWon,     // the replica has a session, and its guest is parked
    kFailed,  // and the guest is of no use
  };

  // It `is_urgent` if this replica has just found its primary lost.
  Recovery(Replica& replica, bool is_urgent) : replica_(replica), is_urgent_(is_urgent) {}

  bool is_urgent() const { return is_urgent_; }
  Step step() const { return step_; }
  bool is_under_way() const { return step_ > Step::kReady; }
  // Something may be stored, and no replica is known to be well.
  bool service_is_down() const;
  // What it waits for, or why it has failed.
  const std::string& note() const { return note_; }
  const ServiceDescription& service() const { return source_.value().service.value(); }  // kReady
  // The latest state that this machine could load is its own shadow's, with a keeper's tail.
  bool needs_shadow() const;

  // Takes each of the arbiter's answers, after the seats have.
  void on_reply(const ArbiterReply& reply);
  void stand(Standing& standing) const;
  void testify(Testimony& testimony) const;
  void advance();

  // At kReady: one of these two. The guest must never have run nor been fed, and the link be down.
  void load();
  void refuse(const std::string& sentence);
  // The guest that the checkpoint needs could not be had this time.
  void on_guest_unavailable();
  void on_loaded();
  // Null unless it is replaying.
  RollForward* replay() { return step_ == Step::kReplaying ? &*replay_ : nullptr; }
  void on_guest_output(const Output& output);
  void fail(const std::string& sentence);

 private:
  // The latest state that this machine could load.
  struct Source {
    store::Position position;
    std::optional<store::LoadPlan> plan;  // unless it is its own log, as that is
    // These two once a keeper has been surveyed.
    store::Mark mark;
    std::optional<ServiceDescription> service;
  };

  bool seats_have_lost_primary() const;
  bool record_is_abandoned() const;
  void follow_record();
  void watch();
  void look_at_disk();
  bool knows_floor() const;
  bool needs_operators_word() const;
  bool is_looking_at_disk() const;
  bool has_checkpoint() const;
  store::Position logs_end() const;
  store::Position sure_through() const;
  bool log_may_be_forked() const { return has_checkpoint() && sure_through() != logs_end(); }
  std::vector<const Word*> keepers() const;
  std::optional<store::LoadPlan> plan_for(const Word& keeper) const;
  void choose_source();
  void survey_source();
  StoredState stored_state() const;
  bool is_revival() const { return replica::is_revival(stored_state(), record_.value()); }
  void watch_load();
  bool claim_stands_still() const;
  std::string note_on_claim() const;
  bool cannot_load() const;
  bool arbiter_is_silent() const;
  bool cannot_claim() const;
  store::Position offer() const;
  std::string note_on(const std::string& flaw) const;
  std::string why_no_checkpoint() const;
  std::optional<std::string> own_flaw() const;
  std::optional<std::string> reason_to_wait() const;
  std::optional<std::string> silent_holder() const;
  std::string advice_on_new_name(const std::string& name) const;
  std::optional<std::string> lack_of_second() const;
  Record claimed() const;
  bool is_restart_ordered() const;
  // Its memory must not serve, unless an operator has said so.
  bool is_outrun() const { return service().may_be_outrun && !is_revival(); }
  void claim();
  void pursue_claim();
  void claim_or_restart();
  void call_roll();
  void watch_roll_call();
  void restart();
  void take_up_checkpoint();
  void win();

  Replica& replica_;
  const bool is_urgent_;
  Seats& seats_ = replica_.seats;
  const Clocks& clocks_ = replica_.clocks;
  Step step_ = Step::kWatching;
  std::string note_;

  std::optional<Record> record_;      // the seats', which the arbiter may lack
  std::optional<std::string> shown_;  // by the arbiter
  int64_t version_ = -1;
  Time written_at_{};  // when those two were first seen
  Time read_at_{};     // and last
  Time arbiter_heard_at_ = clocks_.awake;
  Time arbiter_back_at_ = Time::min();  // after a silence
  // When the record was new, or the seats last could not agree that its primary is lost.
  Time primary_known_at_ = clocks_.awake;

  Time opened_at_{};  // by the awake clock
  std::optional<store::Found> found_;
  std::optional<ServiceDescription> own_service_;
  std::optional<RollForward> replay_;  // with a whole checkpoint, and of the source once loading
  uint64_t logged_batch_ = 0;          // the last in its own input log
  std::optional<Source> source_;
  std::optional<std::string> keepers_flaw_;
  std::optional<std::string> refusal_;
  uint64_t loaded_bytes_ = 0;
  Time load_moved_at_ = clocks_.awake;  // when those last changed, or nothing was to be loaded
  std::optional<Record> won_;           // it has the promises for this one
  Time asked_at_ = Time::min();
  Time claimed_at_{};  // these two by the awake clock
  Time roll_called_at_{};
  std::vector<lockstep::Report> last_servers_resets_;
  bool is_restart_ = false;
  bool gives_up_restart_ = false;  // which uses up the order all the same
};

}  // namespace abreast::replica
