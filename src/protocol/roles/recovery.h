// Brings a service back from a spare's disk, once no replica has its state in memory.
//
// Nothing has left that a disk in the record's list lacks, and the swap that claims the service
// fails if the list has changed. So the claim is safe at any time, provided that the disk has lost
// nothing and the arbiter forgotten nothing. All the asking and waiting here is for those two, and
// to leave the service to a replica that lives. Any machine of the record may know better, so each
// must be heard, however late. So may one member of the arbiter. In return a machine that can't
// serve says so, whatever its disk does, and keeps nobody waiting.
// journal/coming-back-from-a-disk.md
#pragma once

#include <deque>
#include <map>

#include "protocol/membership/latest_state.h"
#include "protocol/membership/member_poll.h"
#include "protocol/roles/roll_forward.h"

namespace abreast::replica {

class Recovery {
 public:
  enum class Step {
    kWatching,
    kReady,  // the disk has the state, and nobody has a better claim
    kLoading,
    kReplaying,
    kCallingRoll,  // the loaded guest reports its connections, which a restart must reset
    kRestarting,   // another guest is starting, to be given the loaded one's files
    kClaiming,
    kWon,     // the replica has a session, and its guest is parked
    kFailed,  // and the guest is of no use
  };

  explicit Recovery(Replica& replica) : replica_(replica) {}

  Step step() const { return step_; }
  bool is_under_way() const { return step_ > Step::kReady || keeps_loaded_guest_; }
  // The record lists disks, and nobody is writing to it.
  bool service_is_down() const;
  // What it waits for, or why it has failed.
  const std::string& note() const { return note_; }
  const ServiceDescription& service() const { return service_.value(); }  // from kReady on

  // Takes each answer to a read of the record, which should ask for the notices if this says so.
  bool wants_notices() const { return replica_.settings.stores && service_is_down(); }
  void on_record(const Record& record, const ArbiterReply& reply, bool has_notices);
  void on_testimony(const Testimony& testimony);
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
  // Says whether the reply was to the claim, or from a single member.
  bool on_reply(const ArbiterReply& reply);

 private:
  struct Witness {
    Time heard_at = Time::min();
    Testimony testimony;
  };

  // One that has left its address beside the record.
  struct IntroducedSpare {
    std::string name;
    bool stood_by_lately = false;  // when the record was last written
    bool has_answered = false;
    Time answers_by = Time::max();
  };

  void open_store(const Record& record);
  bool knows_later_record() const { return latest_ && latest_->knows_later_record(); }
  void watch();
  void look_at_disk();
  bool is_looking_at_disk() const;
  bool has_checkpoint() const;
  StoredState stored_state() const;
  void watch_load();
  bool cannot_load() const;
  void ask_witnesses();
  std::map<std::string, std::string> others() const;  // their addresses, by their names
  std::string note_on(const std::string& flaw) const;
  bool disk_is_ahead() const;
  bool arbiter_is_behind() const;
  bool is_revival() const;
  bool has_waited_enough() const;
  std::optional<std::string> own_flaw() const;
  std::optional<std::string> reason_to_wait() const;
  bool arbiter_lacks_last_moments() const;
  bool pair_had_spare() const;
  std::optional<std::string> reason_to_wait_for_bystanders() const;
  Record claimed() const;
  bool is_restart_ordered() const;
  void claim();
  void ask_anew();
  bool lets_guest_be_kept(const Record& record) const;
  void claim_or_restart();
  void call_roll();
  void watch_roll_call();
  void restart();
  void take_up_checkpoint();
  void win(int64_t version);

  Replica& replica_;
  const Clocks& clocks_ = replica_.clocks;
  Step step_ = Step::kWatching;
  std::string note_;

  std::optional<Record> record_;
  int64_t version_ = 0;
  Time written_at_{};                  // when that version was first seen
  Time read_at_{};                     // and last
  bool has_notices_ = false;           // since then
  std::optional<LatestState> latest_;  // with all the evidence since then
  Time later_since_{};
  std::map<std::string, Witness> witnesses_;
  std::map<std::string, std::string> new_names_;  // of those that answer at others' addresses
  MemberPoll members_;
  Time asked_at_ = Time::min();
  std::map<std::string, IntroducedSpare> spares_;  // by their addresses
  bool a_spare_remembers_ = false;                 // no later record, and has not lost its disk

  std::optional<uint64_t> opened_lineage_;
  Time opened_at_{};  // by the awake clock
  std::optional<store::Found> found_;
  std::optional<ServiceDescription> service_;
  std::optional<RollForward> replay_;  // with a whole checkpoint
  uint64_t logged_batch_ = 0;          // likewise: see StoredState
  std::optional<std::string> refusal_;
  uint64_t loaded_bytes_ = 0;
  Time load_moved_at_ = clocks_.awake;  // when those last changed, or nothing was to be loaded
  std::deque<uint64_t> claims_;         // the IDs of those requests
  Time roll_called_at_{};               // by the awake clock
  std::vector<lockstep::Report> last_servers_resets_;
  bool keeps_loaded_guest_ = false;  // since the arbiter forgot a claim
  bool is_restart_ = false;
  bool gives_up_restart_ = false;  // which uses up the order all the same
};

}  // namespace abreast::replica
