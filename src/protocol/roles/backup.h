// The replica that follows: it runs the primary's inputs, compares and releases output, takes
// checkpoints, and takes over. Until the record names it, it is only joining, and can't be
// promoted.
#pragma once

#include "protocol/datapath/installer.h"
#include "protocol/datapath/releaser.h"
#include "protocol/datapath/replay_log.h"
#include "protocol/durable/durability.h"
#include "protocol/flow/copier_watch.h"
#include "protocol/flow/input_codec.h"
#include "protocol/roles/role.h"

namespace abreast::replica {

class Backup : public Role, private lockstep::Outlet {
 public:
  // The link is up, the primary has sent its Welcome, and the guest is in its first park. Or this
  // replica has just switched over, and its guest is parked at the last cut.
  explicit Backup(Replica& replica);
  ~Backup() override;

  Time advance() override;
  bool wants_packets() override { return !primary_is_demoted(); }
  void on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                 Duration waited) override;
  void on_shared_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                        Duration waited) override;
  void on_guest_output(const Output& output) override;
  void on_guest_consumed(const wire::Consumed& consumed) override;
  void on_guest_parked() override;
  void on_guest_lost(const std::string& how) override;
  void on_guest_unlike_twin(const std::string& why) override { unlike_twin_ = why; }
  void on_guest_answer(wire::FileAnswer answer) override { send(answer); }
  bool accepts_feed() const override;
  void on_feed_up() override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void stand(Standing& standing) const override;
  void on_image(ImageEvent event, uint64_t checkpoint) override;
  bool prepare_to_revive() override;
  Obstacle obstacle() const override;
  void describe(Status& status) const override;

 private:
  enum class Stance {
    kAgreeing,
    kWithdrawn,  // nothing more goes to the primary, and nothing more is taken from it
    kPromoted,   // and the table is ready for this replica's time as the primary
  };
  enum class SwitchoverPhase {
    kNone,
    kPaused,   // the primary has made a switchover's last cut
    kDemoted,  // and has fallen silent
  };

  bool agreeing() const { return stance_ == Stance::kAgreeing; }
  bool paused() const { return switchover_phase_ != SwitchoverPhase::kNone; }
  bool primary_is_demoted() const { return switchover_phase_ == SwitchoverPhase::kDemoted; }
  void send(Body body);
  void withdraw();
  void exchange_places();
  void on_heartbeat(const Heartbeat& heartbeat);
  void advance_checkpoints();
  void meet_cut(const Cut& cut);
  bool holds_checkpoint(const Cut& cut, bool overwrites);
  bool may_keep_aside(const Cut& cut) const;
  bool undoes_drift(const Cut& cut) const;
  // In times its bound.
  bool has_drifted(uint64_t times = 1) const {
    return replica_.environment.stale_image_bytes() > (times * heartbeat_.most_drift_mib << 20);
  }
  void pass(const Cut& cut);
  void keep_aside();
  void start_from(uint64_t batch);
  // From the last checkpoint that was installed.
  bool guest_runs() const { return releaser_.mode() == Mode::kLockstep; }
  bool on_input(const Input& input);
  void go_on_comparing();
  bool on_stream(const Message& message);
  void end_pause();
  bool on_checkpoint_part(const Message& message);
  Time report_progress();
  Time release_output();
  void keep_disk();
  void seal_log();

  // The way to the clients: a detour by way of the primary, for as long as this machine can't reach
  // them.
  void release(const wire::MacAddress& next_hop, const wire::Segment& segment) override {
    detours_ ? detour(next_hop, segment, false) : replica_.egress.release(next_hop, segment);
  }
  void repeat(const wire::MacAddress& next_hop, const wire::Segment& segment) override;
  bool has_room() const override { return detours_ || replica_.egress.has_room(); }
  void send_waiting_repeats();
  void detour(const wire::MacAddress& next_hop, const wire::Segment& segment, bool repeat);
  bool detour_is_emptying() const;

  // Hearing the clients, to replay what the primary takes with it.
  void note_streamed(Bytes batch);

  // Health, in backup_health.cc.
  void hear_primarys_health(const Heartbeat& heartbeat, Duration deaf_for);
  void probe_paths();
  Time probe_gateway();
  bool watch_copier();
  void choose_way();
  void ask_clients();
  void listen_for_primarys_machine();
  Hearing hearing() const;
  Obstacle own_obstacle() const;

  // Authority, in backup_authority.cc: the lease, the record, and a switchover.
  void keep_authority();
  void take_lease(const Heartbeat& heartbeat);
  void keep_session();
  void step_aside(const std::string& why);
  bool enrolled() const { return replica_.session->record().backup == replica_.self; }
  Duration patience_left() const;  // with the primary's silence
  bool primary_is_overdue() const;
  std::optional<std::string> doubt() const;
  bool is_in_step() const override { return enrolled() && agreeing() && !doubt(); }
  bool defers_to_primary();
  void promote_table();
  size_t replay_heard_input();
  void take_over();

  void carry_on(InheritedLink& link);
  void prepare_for_switchover();
  void note_switchover_is_over() {
    if (!paused()) replica_.switchover.finish(replica_.clocks.now);
  }
  bool switchover_is_wanted() const;
  bool ready_for_switchover() const;
  bool wants_to_leave() const { return replica_.leaving || guest_was_stopped_ || unlike_twin_; }
  Leaving reason_to_leave() const;
  bool stays_for_spare() const;
  checkpoint::FeedPace feed_pace() const;

  // A deploy, in backup_deploy.cc.
  void on_release_offer(const ReleaseOffer& offer);
  void answer_release_offer();
  Work prepare_spare(const ReleaseOffer& offer);
  bool take_up_release(uint64_t release);

  Guest& guest_;
  const uint64_t epoch_;
  const store::Term term_;
  const Member primary_;

  lockstep::Comparator& comparator_;
  InputDecoder input_decoder_;
  Installer installer_;
  InputLog input_log_{replica_.environment, replica_.disk, replica_.settings.logs_input};
  Durability durability_{replica_.environment, replica_.settings, replica_.clocks, replica_.disk,
                         input_log_};
  Releaser releaser_{comparator_, replica_.recent_resets, replica_.clocks, replica_.settings.mode,
                     input_log_.is_on() ? &input_log_ : nullptr};
  // What follows the cut that will wake the guest, with how long it had waited. The guest must not
  // have that without the checkpoint, in case it takes over.
  std::vector<std::pair<int64_t, Buffer>> early_input_;  // bounded like all input in flight
  std::optional<ReplayLog> replay_log_;                  // if both replicas are to hear
  HearingCheck hearing_check_;
  struct WaitingRepeat {
    Time made_at;
    wire::MacAddress next_hop;
    wire::Segment segment;  // but for its payload
    Buffer payload;
  };
  std::vector<WaitingRepeat> waiting_repeats_;  // for a lease
  Buffer detoured_;
  bool detours_ = false;
  uint32_t detoured_frames_ = 0;
  Time detour_ended_at_ = Time::min();
  Time asked_at_ = Time::min();
  CopierWatch copier_;

  Time heard_at_;
  OutputMark reported_to_it_;
  OutputMark may_have_released_;  // that, when it last had a lease
  Time bears_silence_until_ =
      heard_at_ + replica_.settings.joiner_timeout();  // both by the awake clock
  Duration forbearance_{};                             // see Triage
  Time knocked_at_ = Time::min();
  Time cut_off_at_ = Time::min();  // when it last heard neither the primary nor the arbiter
  Heartbeat heartbeat_;
  std::optional<std::string> link_lost_;
  Time last_words_by_ = Time::min();  // by the awake clock
  std::optional<std::string> unlike_twin_;
  std::optional<wire::FileQuestion> file_question_;  // it waits until the image is whole
  bool guest_was_stopped_ = false;
  bool keeps_drift_ = false;  // the last checkpoint stayed aside, though the twins had drifted far
  std::optional<ReleaseOffer> release_offer_;  // until that has been answered
  int offers_to_spare_ = 0;
  bool feed_has_offer_ = false;
  bool forgoes_checkpoints_ = false;
  std::optional<Record> exchange_asked_of_;  // what a switchover's swap expects
  Stance stance_ = Stance::kAgreeing;
  uint64_t joined_at_ = 0;  // the batch of its first cut

  std::deque<uint64_t> passed_;  // the batches of the cuts whose checkpoints are yet to come
  bool has_clearance_ = false;
  std::optional<Saved> reported_saved_;

  wire::Consumed consumed_;  // the guest's latest
  Progress reported_;
  Time reported_at_ = Time::min();
  uint64_t miscompares_reported_ = comparator_.miscompares();

  Time switchover_wanted_since_ = Time::max();
  SwitchoverPhase switchover_phase_ = SwitchoverPhase::kNone;
  Cut last_cut_;
  Demoted demoted_;
  Time demoted_at_{};
  // Clients' packets may come here for a while after this replica has switched over.
  Time switched_over_at_ = Time::min();
  Time relayed_at_ = Time::min();
};

}  // namespace abreast::replica
