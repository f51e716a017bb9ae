// One machine: its clock, its guest, and the process that drives a real replica::Node.
//
// host.cc is the process's life and its loop. host_calls.cc is what the node can ask of it.
#pragma once

#include "protocol/roles/node.h"
#include "protocol/seats/oath.h"
#include "sim/copier.h"
#include "sim/disk.h"
#include "sim/feeder.h"
#include "sim/keeping.h"

namespace abreast::sim {

class Host final : public replica::Environment {
 public:
  Host(World& world, size_t index);

  size_t index() const { return index_; }
  const std::string& name() const { return settings_.name; }
  const wire::MacAddress& mac() const { return settings_.mac; }
  bool running() const { return process_ && !process_->dead; }
  const replica::Record* record() const { return running() ? process_->node->record() : nullptr; }
  replica::Status status() const {
    return running() ? process_->node->status() : replica::Status{};
  }
  // It has last sent a backup's messages, rather than a primary's.
  // What it is sending may have been made before segments that have left already.
  bool sends_late() const { return process_->forwarding || process_->reads_frame; }
  bool follows() const { return process_->follows_in.has_value(); }
  const Host& peer() const { return *world_.hosts.at(process_->link->peer_of(index_)); }
  bool is_taken_for_dead() const { return follows() && process_->link->closed_on_primary; }
  bool follows_in(uint64_t epoch) const { return process_->follows_in == epoch; }
  bool tracks_writes() const {
    return (process_->copier && !process_->is_fed) ||
           (process_->tracker && process_->tracker->leftovers());
  }
  // It is paused, or its guest hangs.
  bool is_stopped() const {
    return world_.now() < process_->paused_until ||
           (process_->guest && world_.now() < process_->guest->hung_until());
  }
  bool is_awake() const { return running() && process_->paused_until <= world_.now(); }
  Time paused_until() const { return process_->paused_until; }
  std::optional<replica::Word> last_word() const { return replica::decode_word(last_word_); }
  // As far as its disk had come when it last spoke.
  store::Position synced_floor() const {
    return synced_oath_ ? synced_oath_->floor : store::Position{};
  }
  bool has_seat(const replica::Seat& seat) const {
    return synced_oath_ && synced_oath_->seat_id == seat.id;
  }
  // What it has synced as a keeper.
  const GuestMemory* kept_image() const { return keeping_.image().get(); }
  const store::Holding& kept_holding() const { return keeping_.holding(); }
  const Keeping& keeping() const { return keeping_; }
  Keeping& keeping() { return keeping_; }
  const store::Journals* journals() const {
    return process_->journals ? &*process_->journals : nullptr;
  }
  Disk& disk() { return disk_; }
  const Disk& disk() const { return disk_; }
  uint64_t incarnation() const { return process_->incarnation; }
  // It would answer a question of the other's at once.
  bool answers(const Host& other) const;
  bool has_connection(wire::Incarnation incarnation) const;
  // Whether this is that life of the replica.
  bool is(const replica::Member& member) const;
  bool is_in(const replica::Record& record) const;
  bool guest_has_hung() const { return process_->guest && process_->guest->hung_until() != Time{}; }
  // The service's state as this replica would serve it, if it has any.
  const GuestMemory* state() const;
  // Until it hears that its guest was killed, a backup still takes checkpoints into its shadow.
  const GuestMemory* believed_state() const;
  // Its guest has had that state, though it may have died since.
  bool has_caught_up() const { return process_->has_state; }
  bool is_unchecked() const { return process_->is_unchecked; }
  // Even if its guest has just been killed.
  const Books& books() const { return memory().books; }
  uint64_t server() const { return memory().server; }
  // Its guest is from before such a fault, and no operator has revived it.
  bool is_reverted() const { return running() && process_->is_reverted; }

  // Faults. They may strike in the middle of any call from the node.
  void start();
  void crash(bool closes_connections);  // if not, it has lost power
  void wipe_disk();                     // of a machine that is off
  void put_disk_back();                 // likewise
  void pause(Duration length, bool with_guest);
  void kill_guest(replica::Death death = replica::Death::kUnexplained);
  void hang_guest_until(Time time);
  void reset_link();
  // As the others see a machine that is put back with its memory: they have heard later words than
  // it remembers, and its link is reset. Its memory itself can't be copied, and so stays as it is.
  void revert();
  // By so little that no echo shows it.
  void revert_briefly();
  void set_wall_clock();
  void restore_record(bool confirmed);
  void ask_for_switchover();
  // As a request at the admin socket is handled.
  void operate(const std::function<void(replica::Node&)>& request) {
    mailbox()([this, request] { request(*process_->node); });
  }
  void ask_for_deploy(const replica::DeployOrder& order) {
    operate([order](replica::Node& node) { node.request_deploy(order); });
  }
  // SIGTERM. It starts again soon after it has ended.
  void stop();
  bool runs_guest() const { return settings_.runs_guest; }
  bool is_spare() const { return running() && !process_->is_replica; }
  bool stopping() const { return running() && process_->stopping; }
  bool paused_for_switchover() const {
    return running() && process_->node->switchover().state() == replica::Switchover::State::kPaused;
  }

  void wake_by(Time time) { alarm_.ring_by(time); }
  void deliver(Buffer frame);
  // Gives a way to hand the node an event, which does nothing once the process has ended.
  std::function<void(Scheduler::Action)> mailbox();

  void start_guest() override;
  bool start_guest_on_files() override;
  replica::Fingerprint guest_fingerprint() override { return fingerprint_of(guest_release()); }
  void seed_guest() override;
  void resume_guest() override;
  // Its guest has no threads.
  void guard_cut(uint64_t /*batch*/, uint8_t /*runaway_threads*/, uint8_t /*deadlocks*/) override {}
  std::optional<Duration> guest_processor_time() override;
  bool guest_has_room(size_t records, size_t bytes) override;
  void write_to_guest(std::initializer_list<Bytes> record) override;
  void publish_to_guest() override;
  void speak_until(Time deadline) override;
  void pace_frames(double per_second) override;
  bool has_room_for_frames() override;
  void send_frame(Bytes frame, uint32_t flow) override;
  bool frames_have_left() override { return !world_.random.percent(20); }
  void send_probe(Bytes frame) override;
  void hear_shared_mac(bool hears) override {
    process_->hears_shared_mac = process_->is_replica = hears;
    process_->changed_role = true;
  }
  void dial(const std::string& address) override;
  void ask_machine(uint64_t id, const std::string& address) override;
  void send_to_seat(const std::string& address, Bytes message) override;
  void hang_up() override;
  void send(replica::Channel channel, std::initializer_list<Bytes> message) override;
  uint64_t control_acknowledged() override;
  bool control_has_ended() const override;
  void start_sending_image(uint64_t epoch) override;
  void throttle_resync(checkpoint::Throttle throttle) override;
  void prepare_cut() override;
  void capture_image(uint64_t checkpoint) override;
  uint64_t resynced_bytes() override { return 0; }
  uint64_t delivered_image_bytes() override;
  checkpoint::Effort image_effort() override;
  bool copier_has_work() override;
  Duration copier_processor_time() override;
  uint64_t guest_faults() override;
  void start_receiving_image(uint64_t epoch) override;
  void start_receiving_beside_guest(uint64_t epoch) override;
  void review_image() override { process_->copier->review(); }
  void set_twin_rests(bool rests) override;
  void install_image() override;
  void keep_image_aside() override;
  size_t stale_image_bytes() override;
  void discard_shadow() override;
  void expect_warm_joiner(bool /*expects*/) override {}
  void reverse_image(uint64_t epoch) override;
  void start_feeding(uint64_t epoch) override;
  void pace_feed(checkpoint::FeedPace pace) override;
  replica::Warmth fed_spare() override;
  std::optional<Buffer> take_spares_message() override;
  void open_store(uint64_t lineage, const std::vector<uint64_t>& ended) override {
    disk_.open(lineage, ended);
  }
  const store::Status& store_status() override { return disk_.status(); }
  void describe_checkpoint(const store::Manifest& manifest) override;
  void insist_on_store(bool insists) override { disk_.store().insist(insists); }
  store::Connections take_loaded_connections() override {
    return keeping_.real().take_loaded_connections();
  }
  void keep_saving_image() override;
  void save_image() override;
  void load_image() override { start_loading(std::nullopt); }
  void rewind_image() override { process_->copier->rewind(); }
  bool log_input(const store::Stretch& stretch, Bytes entries,
                 const store::Position& checkpoint) override {
    return disk_.log().ring().append(stretch, entries, checkpoint);
  }
  store::RingStatus ring_status() override { return disk_.log().status(); }
  std::optional<store::LoggedInput> take_logged_input(const store::Position& checkpoint) override {
    return disk_.log().take_found(checkpoint);
  }
  void write_promise(const store::Promise& promise) override {
    keeping_.real().write_promise(promise);
  }
  const store::KeeperStatus& keeper_status() override { return keeping_.status(); }
  void discard_held(const store::Position& commit) override {
    keeping_.real().discard_held(commit);
  }
  void pin_cleared(const store::Position& commit) override { keeping_.real().pin_cleared(commit); }
  void pin_anchor(const store::Position& commit) override { keeping_.real().pin_anchor(commit); }
  void start_keeping(const std::string& address, const store::Term& term) override {
    keeping_.real().start_keeping(address, term);
  }
  void stop_keeping() override { keeping_.real().stop_keeping(); }
  void grow_tail(bool grows) override { keeping_.real().grow_tail(grows); }
  store::KeptStatus kept_status() override { return keeping_.real().kept_status(); }
  bool shadow_fits(const store::Holding& tail) override {
    return keeping_.real().shadow_fits(tail);
  }
  void survey_keeper(const std::string& address, const store::Holding& holding) override {
    keeping_.real().survey_keeper(address, holding);
  }
  std::optional<store::Found> keeper_found() override { return keeping_.real().keeper_found(); }
  void load_image_with(const store::LoadPlan& plan) override { start_loading(plan); }
  const replica::Release& guest_release() const override { return process_->release; }
  bool forget_release() override { return std::exchange(process_->release, {}).id != 0; }
  const std::string& guest_files() const override;
  void give_files(const std::string& address, const std::vector<std::string>& sets) override;
  replica::Work giving() override { return process_->giving; }
  void prepare_next_guest(const replica::NextGuest& next) override;
  replica::Work preparation() override { return process_->preparation; }
  void discard_next_guest() override { ++process_->deploy_jobs; }
  replica::Fingerprint next_fingerprint() override {
    return fingerprint_of(process_->other_release);
  }
  void take_up_next_guest() override;
  void freeze_shadow() override;
  replica::Legacy legacy() override;
  void pass_to_heir() override;
  bool heir_took_store() override { return true; }
  void roll_back() override;
  replica::Work trial_work() override { return process_->trial_work; }
  void thaw_shadow() override;
  void ask_arbiter(const replica::ArbiterRequest& request) override;
  bool may_start_empty(uint64_t /*lineage*/) override { return may_start_empty_; }
  void started_empty() override { may_start_empty_ = false; }
  void keep_record(const std::string& text) override { disk_.kept_record() = text; }
  std::string kept_record() override { return disk_.kept_record(); }
  void random_bytes(MutableBytes out) override;
  uint32_t keyed_hash(const replica::Secret& secret, uint64_t value) override;
  int64_t wall_clock_ns() override;
  replica::WallClock read_wall_clock() override { return wall_; }
  void log(const std::string& sentence) override;
  void report_own_bug(const std::string& sentence) override;
  void fail(const std::string& sentence) override;

 private:
  // Longer than anything waits that the node has not chosen to put off.
  static constexpr Duration kClearlyPutOff = 15ms;

  // All that dies with the process.
  struct Process {
    std::optional<replica::Node> node;
    std::optional<Guest> guest;
    std::optional<Tracker> tracker;  // made when first needed, and lasts as long as the guest
    std::optional<store::Journals> journals;  // likewise
    std::optional<store::LoadPlan> plan;      // of the last load, and what it should give
    std::shared_ptr<const GuestMemory> planned_image;
    std::unique_ptr<GuestMemory> left_shadow;
    std::optional<Copier> copier;
    std::optional<Feeder> feeder;
    std::shared_ptr<Link> feed_link;
    bool is_fed = false;  // by way of `link`
    uint64_t incarnation = 0;
    uint64_t last_batch = 0;
    bool has_state = false;
    bool is_unchecked = false;  // its first install has begun, and not ended
    bool guest_killed = false;
    bool stopping = false;
    bool hears_shared_mac = false;
    bool is_overhearing = false;  // as a backup, and so it has something to replay
    bool changed_role = false;
    bool is_replica = false;
    uint64_t replayed = 0;
    bool is_reverted = false;
    uint64_t reverted_life = 0;  // whose words seem to come from a later round
    bool dead = false;
    bool owes_word_of_switchover = false;  // to its guest

    replica::Release release;        // of its guest
    replica::Release other_release;  // of the one that is prepared, or kept during its heir's trial
    replica::Work preparation;
    replica::Work trial_work;
    replica::Work giving;
    uint64_t gifts = 0;  // only the last of these counts
    std::string files;   // see guest_files()
    Time deploy_asked_at{};
    uint64_t deploy_jobs = 0;  // only the last of these counts
    uint64_t accepted_release = 0;
    bool has_heir = false;
    std::unique_ptr<GuestMemory> before_trial;

    std::array<Time, kMaxMachines> last_word_due{};
    std::shared_ptr<Link> link;
    bool link_down = false;
    bool control_has_ended = false;
    uint64_t acknowledged = 0;
    std::optional<uint64_t> follows_in;  // an epoch
    Term term = kNoTerm;                 // in which it releases as a primary
    Time lease_regained_at{};
    bool reads_frame = false;
    bool forwarding = false;  // what it sends now was released earlier, or by the other
    uint64_t hang_ups = 0;
    Time full_at = kNever;  // when there was last no room for a frame
    Time speaks_until = Time::min();
    std::deque<std::pair<Buffer, Time>> frames;  // and when each arrived
    Time cut_at{};
    bool cut_told_of_backup = false;
    Duration last_checkpoint_took{};
    Time checkpoint_asked_at = kNever;
    std::deque<Scheduler::Action> news;  // from its other threads

    Duration guest_ran{};
    Time guest_ran_until{};
    Duration copier_ran{};
    Time copier_ran_until{};

    Time paused_until{};
    Time kernel_paused_until{};
    std::vector<Scheduler::Action> put_off;  // what it was about to do when it was paused
  };

  const GuestMemory& memory() const;  // as it will be after any install
  Time clock() const;
  Time when_clock_shows(Time time) const;
  bool copier_is_starved() const;
  void go_round();
  void take_word(Bytes bytes);
  void read_frames();
  void notice_takeover();
  void read_guest();
  void read_link();
  void run_copier();
  void run_feeder();
  void end_feed();
  void send_to_spare(Lane lane, Parcel parcel);
  void report(const checkpoint::ImageNews& news);
  Tracker& tracker();
  // These are in host_deploys.cc.
  static replica::Fingerprint fingerprint_of(const replica::Release& release);
  void work_later(replica::Work& work, Duration takes, std::function<replica::Work()> job);
  void note_trial();
  void watch_deploy();
  void replace_guest();
  void watch_oath();  // in host_seats.cc
  void start_loading(const std::optional<store::LoadPlan>& plan);
  void on_loaded();
  void end_copier();
  void start_copier(Copier::Role role, uint64_t epoch);
  Time next_due(Lane lane) const;
  Time next_work() const;
  void step_guest();
  void watch_guest() { guest_alarm_.ring_by(process_->guest->next_step()); }

  // Does something that the world can see: at once, after a pause, or never if the process is dead.
  void act(Scheduler::Action action);
  void note_sent(const replica::Message& message);
  Term term() const { return follows() ? process_->link->backups_term : process_->term; }
  void send_parcel(Lane lane, Parcel parcel);
  void connect_to(Host& other, uint64_t hang_ups);
  void take_call(const std::shared_ptr<Link>& link);

  World& world_;
  const size_t index_;
  replica::Settings settings_;
  Scheduler::Alarm& alarm_;
  Scheduler::Alarm& guest_alarm_;
  Disk disk_{world_, *this};
  Keeping keeping_{world_, *this};
  Duration clock_offset_{};
  double clock_rate_ = 1;
  replica::WallClock wall_;
  bool may_start_empty_;
  Buffer last_word_;
  std::optional<replica::Oath> synced_oath_;
  std::string synced_oath_text_;
  std::set<uint64_t> kept_releases_;  // whose files it has
  replica::Secret last_secret_{};
  bool has_just_drawn_secret_ = false;
  uint64_t last_random_ = 0;
  Time guest_paused_until_{};
  std::shared_ptr<Process> process_;
};

}  // namespace abreast::sim
