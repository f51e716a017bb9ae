// The replica that clients send to. It numbers their input, and streams that and its guest's output
// to the backup, which compares and releases. While it has no backup it releases what a keeper
// holds. It finds itself a backup, and drops one that fails.
#pragma once

#include "protocol/datapath/answer_waits.h"
#include "protocol/datapath/checkpointer.h"
#include "protocol/datapath/hold_timer.h"
#include "protocol/datapath/replication_stream.h"
#include "protocol/durable/durability.h"
#include "protocol/egress/rto_recovery.h"
#include "protocol/flow/joiners_turn.h"
#include "protocol/guards/runaway_guard.h"
#include "protocol/guards/suspicion.h"
#include "protocol/health/dial_back.h"
#include "protocol/health/parting.h"
#include "protocol/health/way_changes.h"
#include "protocol/roles/partner_stage.h"
#include "protocol/roles/role.h"

namespace abreast::replica {

class Primary : public Role {
 public:
  // The session's record names this replica, or is at epoch 0 and the guest is about to start
  // empty.
  explicit Primary(Replica& replica);
  ~Primary() override;

  Time advance() override;
  bool wants_packets() override;
  bool awaits_probes() const override;
  void on_packet(const wire::MacAddress& next_hop, const wire::Packet& packet,
                 Duration waited) override;
  void on_guest_output(const Output& output) override;
  void on_guest_consumed(const wire::Consumed& consumed) override;
  void on_guest_parked() override;
  void on_guest_question(const wire::FileQuestion& question) override;
  void on_guest_lost(const std::string& how) override;
  bool accepts_link() const override;
  void on_link_up() override;
  void on_link_down(const std::string& reason) override;
  bool on_message(const Message& message) override;
  void on_image(ImageEvent event, uint64_t checkpoint) override;
  void on_testimony(const Testimony& testimony) override;
  void testify(Testimony& own) const override { own.is_deaf = !is_listening_; }
  void stand(Standing& standing) const override;
  bool prepare_to_revive() override;
  bool request_checkpoint(Overwrite overwrite) override;
  bool give(const wire::Order& order) override;
  std::optional<std::string> request_deploy(const DeployOrder& order) override;
  bool may_end() const override;
  Obstacle obstacle() const override;
  std::optional<Cause> cause_of_trial() const override { return controller_.backup_is_on_trial(); }
  void describe(Status& status) const override;

 private:
  enum class SaveStep { kIdle, kParking, kCapturing };  // of a checkpoint that no backup gets
  enum class Tenure {
    kWelcome,
    kEnding,  // its lease is being taken back, so that it can be dropped
  };

  // Why a primary without a backup answers nobody, though another machine might.
  enum class Stall { kNone, kGuest, kDisk, kArbiter, kClients };

  void enter(PartnerStage stage);
  void check_stage() const;
  bool has_cut() const { return stage_ >= PartnerStage::kCutting; }
  bool partner_releases() const { return stage_ >= PartnerStage::kReleasing; }
  bool paused() const { return stage_ >= PartnerStage::kPaused; }
  bool is_demoted() const { return stage_ == PartnerStage::kDemoted; }

  // The data path, in primary.cc.

  // Input, heartbeats and checkpoints. Those that give a time say when to call again at the latest.
  bool is_pushed_back() const;
  bool takes_input() const;
  Time next_tick() const;
  void issue_input(bool may_cut);
  void issue_batch(uint8_t flags, Batcher::Brings brings = Batcher::Brings::kAll);
  Time send_heartbeat();
  void start_checkpointer(Checkpointer::Start start);
  Time keep_checkpoints();
  bool wants_cut() const;
  void cut();
  void run_on_if_suspected();
  bool twin_may_rest() const;
  bool twin_rests() const { return checkpointer_ && checkpointer_->twin_rests(); }

  // Output: releasing it, or following the backup as that does.
  bool is_resending() const { return owed_batch_ || guest_.consumed() < resend_batch_; }
  Time release();
  void copy_table_ahead();
  void stop_releasing();
  void repeat_resets();
  void resume_releasing();
  void note_released();
  bool output_flows() const;
  size_t held_bytes() const;
  void on_ack(const HeartbeatAck& ack);
  bool on_progress(const Progress& progress);
  bool on_detour(const Detour& detour);
  void note_miscompares(const Divergences& found);

  // Storage, in primary_storage.cc.
  void keep_disks();
  bool storage_is_turned_off() const;
  void update_clearance();
  void meet_partners_disk(bool is_in_step);
  void send_clearance();
  bool may_replace_for_disk() const;
  Time next_save() const;
  Time keep_saving();
  bool makes_commits() const;
  bool saves_alone() const { return !has_cut() && makes_commits(); }
  bool wants_cut_alone() const;
  void cut_alone();
  bool save_alone();
  void end_save();
  void restart_saving();
  void watch_for_death(const wire::Consumed& consumed);
  void log_batch(const wire::Consumed& consumed);
  bool output_leaves_by_log() const;
  void try_next_suspect();
  void tell_of_convictions();
  void hand_on(const CrashTrial& trial);
  void foresee_crash(bool handles_fault);
  Obstacle disks_obstacle() const;
  std::string note_on_wait() const;
  void describe_disks(Status& status) const;

  // A deploy, in primary_deploy.cc.
  bool files_are_held() const;
  const OtherSeat* taker_of_files() const;
  void supply_files();
  Time keep_deploy();
  void await_taker();
  std::optional<std::string> hindrance_to_deploy() const;
  void offer_release();
  void on_release_answer(const ReleaseAnswer& answer);
  void prepare_deploy();
  void cut_for_deploy();
  void note_cut_for_deploy();
  void begin_trial();
  Time keep_trial();
  void accept_release();
  void give_up_deploy(const std::string& sentence);
  void let_guest_go();

  // Authority, in primary_authority.cc: the record, and leases.
  void keep_authority();
  void keep_session();
  void claim_first_epoch();
  void keep_joiner();
  bool joiner_is_in_way() const;
  bool joiner_can_wait() const;
  void keep_backup();
  void drop_peer();
  bool backup_may_leave() const;
  std::optional<std::string> peer_fault() const;
  Time arbiter_allows_until() const;
  Time lease_until() const;
  Time grant_until() const;
  // No answer can leave until a joiner is in the record.
  bool awaits_backup() const {
    return replica_.settings.pause_when_alone && !session_.record().backup &&
           !session_.record().serves_alone;
  }
  // Nor while no keeper is at work.
  bool clients_await_joiner() const {
    return awaits_backup() || (!session_.record().backup && !durability_.keeper().stands_in() &&
                               !durability_.is_alone());
  }
  void note_spare(const HeartbeatAck& ack);
  bool lets_joiner_cut() const;
  Duration touch_interval() const;
  checkpoint::Throttle resync_throttle() const {
    return clients_await_joiner() ? checkpoint::Throttle::kNone : controller_.resync_throttle();
  }
  bool started() const { return guest_.consumed() >= first_batch_; }
  // A server that was started anew may yet fail to, and the disks have the old one until a
  // checkpoint replaces that. One that dials, or takes very long, may be waiting for its output to
  // leave.
  bool keeps_way_back() const {
    return !has_listened_ && !has_dialled_ && first_epoch_ != 0 &&
           replica_.clocks.awake < way_back_ends_at_;
  }
  bool serving() const { return replica_.egress.has_lease() && started() && has_listened_; }

  // Health, in primary_health.cc.
  void bear_pauses();
  void examine();
  Stall find_stall() const;
  void make_way_if_stalled();
  static const char* note_on(Stall stall);
  Time probe_paths();
  Time probe_gateway();
  void hear_backups_health(const HeartbeatAck& ack);
  void watch_packet(const wire::Segment& segment);
  void read_processor_time();
  Readings readings() const;
  Time probe_delivery();
  DeliveryProbe::Situation delivery_situation() const;
  std::optional<Triage::Symptoms> symptoms() const;
  Health health() const { return triage_.primarys_health(); }
  bool is_in_step() const override;
  Time lagged_at() const override { return controller_.lagged_at(); }
  Obstacle own_obstacle() const;
  void vouch_for_itself();  // see CrossCheck
  bool is_not_the_one_to_lose_ip() const;
  // Where clients are told to send.
  void announce();
  Hearing hearing() const;

  // A switchover, in primary_authority.cc too: see switchover.h.
  void inherit(const InheritedLink& link);
  bool wants_switchover() const;
  bool may_switch_over() const;
  void demote_if_still();
  bool on_promoted(const Promoted& promoted, uint64_t epoch);
  void step_down();

  Guest& guest_;
  ArbiterSession& session_;
  Deploy& deploy_ = replica_.deploy;
  Triage& triage_ = replica_.health.triage;
  Batcher batcher_;
  Controller controller_{replica_.settings};
  // While the backup releases, this follows the primary's own streams, ready to take that back.
  lockstep::Comparator& comparator_;
  RtoRecovery rto_recovery_{comparator_, replica_.primary_heard_at};
  DeliveryProbe delivery_probe_{random_number(replica_.environment)};
  WayChanges way_changes_;
  JoinersTurn joiners_turn_;  // since the last backup
  Parting backups_parting_{replica_.settings.guest_timeout};
  PartnerStage stage_ = PartnerStage::kNone;
  std::optional<Peer> peer_;                  // from kGreeting on
  std::optional<Checkpointer> checkpointer_;  // from kCopying on
  std::optional<ReplicationStream> stream_;   // likewise
  std::optional<DialBack> dial_back_;         // likewise
  Checkpointer::Counts counts_;
  Histogram backup_lag_;
  HoldTimer hold_timer_;
  AnswerWaits answer_waits_;
  std::optional<TakeoverWatch> takeover_;
  uint64_t answers_ = 0;  // see Readings
  wire::Tuple answered_;
  RunawayGuard runaway_guard_{replica_.environment, replica_.clocks, session_.record(),
                              replica_.settings};

  std::optional<Clearance> sent_clearance_;
  InputLog input_log_{replica_.environment, replica_.disk, replica_.settings.logs_input};
  Durability durability_{replica_.environment, replica_.settings, replica_.clocks, replica_.disk,
                         input_log_};
  MiscompareRate miscompare_rate_;
  wire::Repeats sent_repeats_ = wire::Repeats::kNever;
  uint64_t last_orders_batch_ = 0;
  SaveStep save_step_ = SaveStep::kIdle;
  bool save_is_requested_ = false;
  bool is_replacing_backup_ = false;
  std::string logged_keeper_;
  bool is_listening_ = false;
  bool handles_fault_ = false;
  bool has_handed_on_trial_ = false;
  uint64_t told_convictions_ = 0;
  Time listened_at_ = Time::min();  // by the awake clock
  Time may_save_at_ = Time::min();
  Cut last_cut_;  // of either kind
  Time last_cut_at_ = Time::min();

  const uint64_t first_epoch_ = session_.record().epoch;
  const uint64_t first_batch_;
  bool founding_;
  bool has_listened_;
  bool server_has_ended_ = false;  // and its guest has outlasted it
  bool backups_server_has_ended_ = false;
  bool has_dialled_ = false;  // or sent a datagram, before it listened
  static constexpr Duration kServerListensWithin = 20s;
  Time way_back_ends_at_ = replica_.clocks.awake + kServerListensWithin;
  bool knows_table_;  // or the guest has been asked to report every connection
  wire::FileAnswer file_answer_;
  bool has_new_answer_ = false;  // which no batch has had yet
  // The flags of a batch that must go ahead of any more input, once there is a lease.
  std::optional<uint8_t> owed_batch_ = wire::Batch::kResend;
  uint64_t resend_batch_ = 0;
  Time next_table_copy_{};
  std::optional<Duration> guest_ran_;
  Duration copier_ran_{};
  Time guest_ran_read_at_ = Time::min();
  Time guest_consumed_at_{};  // by the awake clock
  Time took_input_at_ = replica_.clocks.now;
  Time released_at_ = replica_.primary_heard_at;  // when output was last known to be leaving
  uint64_t backups_held_bytes_ = 0;
  bool backup_was_silent_ = false;
  bool is_proven_well_ = false;
  Stall stall_ = Stall::kNone;
  Suspicion suspicion_;
  int pauses_called_off_ = 0;
  uint64_t miscompares_ = 0;
  Tenure backups_tenure_ = Tenure::kWelcome;
  // Until the last frame that this machine released has left it, a joiner gets no lease.
  bool is_releasing_ = true;
  Time unshared_at_{};  // when it last announced its own MAC address
  Hearing logged_hearing_ = Hearing::kAll;
  Demoted demoted_;
  std::string note_;
};

}  // namespace abreast::replica
