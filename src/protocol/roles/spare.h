// A replica with no state. It watches the record for a place: as the backup of a primary that has
// none or, once in a service's life and only on an operator's word, as its first primary.
//
// While the pair is whole, it has the backup feed it a trailing copy of the image. That copy is no
// state: the record doesn't name a spare, and it joins as any other does, only sooner.
#pragma once

#include "protocol/roles/recovery.h"

namespace abreast::replica {

// Ends the process of a machine that can be no replica, or else returns false: its seat keeps
// commits, which need no twin, and may be the only copy (rule 16). It then joins no pair for a
// while.
bool end_unless_keeping(Replica& replica, const std::string& sentence);

class Spare : public Role {
 public:
  // Throws away whatever the replica had, and starts a new guest. But a stale standby whose guest
  // is at rest keeps all until it can load a later state, and stands by again if its primary is
  // back.
  explicit Spare(Replica& replica);

  Time advance() override;
  // It drops those that it wants. A client whose repeat is dropped waits as long again.
  bool wants_packets() override {
    return !(replica_.crash_trial.expects_return() || recovery_.is_urgent()) ||
           !replica_.input_queue.has_room();
  }
  bool awaits_probes() const override { return true; }
  void on_guest_output(const Output& output) override { recovery_.on_guest_output(output); }
  void on_guest_parked() override {
    if (RollForward* replay = recovery_.replay()) replay->on_guest_parked();
  }
  void on_guest_lost(const std::string& how) override;
  void on_link_up() override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void on_image(ImageEvent event, uint64_t checkpoint) override;
  bool is_being_fed() const override { return call_ && call_->source; }
  void on_arbiter_reply(const ArbiterReply& reply) override;
  void on_testimony(const Testimony& testimony) override;
  void testify(Testimony& own) const override { recovery_.testify(own); }
  void stand(Standing& standing) const override { recovery_.stand(standing); }
  bool may_resume() const override;
  bool resume() override;
  bool may_end() const override;
  void describe(Status& status) const override;

 private:
  // The one link, from when it is dialled.
  struct Call {
    enum class Stage { kDialling, kConnected, kFed };

    std::optional<Member> source;  // the backup that was dialled for a feed, or else nothing
    Time heard_at;
    Stage stage = Stage::kDialling;
    uint64_t epoch = 0;
    uint64_t offered_release = 0;  // until that has been answered
  };

  Duration read_every() const;
  void read_record();
  bool shadow_is_base() const;
  bool is_fed_without_arbiter() const;
  void forget_void_permit(const Record& record);
  bool hears_other_history(const Record& record) const;
  void look_for_place(const Record& record, int64_t version);
  void look_for_feed(const Record& record);
  std::string note_on_loss(const Record& record) const;
  bool defers_to_warm_spare() const;
  void dial(const std::string& address, std::optional<Member> source);
  void hang_up();
  bool on_welcome(const Welcome& welcome, uint64_t epoch);
  bool on_feed_offer(const FeedOffer& offer, uint64_t epoch);
  std::optional<std::string> obstacle_to_twin(const Fingerprint& theirs, Mode mode) const;
  bool takes_up_release(const Fingerprint& theirs, const std::string& source);
  bool takes_up_files(const Fingerprint& theirs, const std::string& source);
  bool awaits_release();
  void on_release_offer(const ReleaseOffer& offer);
  void answer_release_offer();
  bool starts_guest_like(const Fingerprint& theirs, Mode mode);
  Warmth warmth() const;
  void start_empty(const Record& record, int64_t version);
  void recover();
  void load();
  void show_note();
  void set_note(const std::string& note);

  bool is_standby_;
  const bool came_with_state_ = is_standby_;
  Recovery recovery_{replica_, is_standby_};
  std::optional<Record> record_;
  int64_t version_ = 0;
  Time written_at_{};  // when the version was first seen
  std::string note_;
  std::string note_on_loss_;  // it hides that one
  std::string shown_note_;
  std::optional<std::string> unlike_pair_;
  uint64_t first_request_id_;
  Time read_at_ = Time::min();
  Time arbiter_heard_at_ = replica_.clocks.awake;
  Time next_question_{};
  std::optional<uint64_t> permit_;
  uint64_t first_read_with_permit_ = 0;  // an earlier one may be older than the permit's record
  std::optional<Call> call_;
  Time next_feed_dial_{};
  std::optional<Time> place_open_since_;
  Time defers_to_disk_until_ = Time::min();
  uint64_t release_wanted_in_ = 0;  // an epoch
  Time release_failed_at_ = Time::min();
  bool guest_is_overwritten_ = false;  // by a feed, so it can never start empty
  bool shadow_is_discarded_ = false;
  Time copy_advanced_at_ = Time::min();
};

}  // namespace abreast::replica
