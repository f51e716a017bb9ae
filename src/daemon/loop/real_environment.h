// replica::Environment, on real sockets and a real process. The loop that drives it is in loop.h.
#pragma once

#include "daemon/loop/guests.h"
#include "daemon/loop/kept_record.h"
#include "daemon/loop/link.h"
#include "daemon/loop/memory_watch.h"
#include "daemon/loop/preloader.h"
#include "daemon/loop/restart_order.h"
#include "daemon/loop/seat_environment.h"
#include "io/disk/ring_thread.h"
#include "io/launch/guest_process.h"
#include "io/packet/interface_watch.h"
#include "io/packet/packet_port.h"
#include "protocol/store/journals.h"

namespace abreast::daemon {

class RealEnvironment final : public SeatEnvironment {
 public:
  // Throws Error if anything that the configuration names can't be had. `config` must outlive it.
  explicit RealEnvironment(const config::Config& config)
      : RealEnvironment(config, config.needs_key() ? config::load_storage_key(config.storage)
                                                   : config::StorageKey{}) {}
  ~RealEnvironment() override { guests_.end_deploy(); }

  const std::string& key_digest() const { return key_digest_; }
  io::PacketPort& port() { return port_; }
  Link& link() { return link_; }
  RestartWatch& restart_watch() { return restart_watch_; }
  // A fleet's warm copy would share the file with a replica, until it has become that itself.
  void begin_keeping_records() { keeps_records_ = true; }
  // A server that ends comes back from a disk, if any counts. Otherwise its guest has the only
  // files, and is kept for a restart to take them from.
  void note_record(const replica::Record* record) {
    keeps_ended_server_ = record != nullptr && record->disks.empty() && !config_.storage.is_on();
  }
  launch::GuestProcess& guest() { return guests_.present(); }
  Guests& guests() { return guests_; }
  GuestOrigin& origin() { return guests_.origin(); }
  MemoryWatch& memory() { return memory_; }
  uint64_t patched_writes() const { return image_ ? image_->patched_writes() : 0; }
  dirty::Scrubber::Counts scrub_counts() const {
    return image_ ? image_->scrub_counts() : dirty::Scrubber::Counts{};
  }
  dirty::StraySearch::Report stray_report() const {
    return image_ ? image_->stray_report() : dirty::StraySearch::Report{};
  }
  bool uses_shadow() const { return uses_shadow_; }
  // Only for a primary without a backup, whose answers need no commit.
  void give_up_shadow();

  void start_guest() override;
  bool choose_guest_files(const std::string& twins) override { return origin().choose(twins); }
  bool keeps_other_guest_files(const std::string& twins) override {
    return origin().keeps_other(twins);
  }
  bool fall_back_on_kept_files() override {
    return origin().fall_back() || fall_back_on_placeholder();
  }
  replica::Fingerprint guest_fingerprint() override { return guests_.fingerprint(); }
  void seed_guest() override;
  void resume_guest() override { guest().resume(); }
  wire::Digests guest_digests() override { return guest().digests(); }
  void guard_cut(uint64_t batch, uint8_t runaway_threads, uint8_t deadlocks) override {
    guest().guard_cut(batch, runaway_threads, deadlocks);
  }
  void ask_guest(const wire::FileQuestion& question) override { guest().ask(question); }
  std::optional<Duration> guest_processor_time() override {
    return guest().processor_time_of_all_cores();
  }
  bool guest_has_room(size_t records, size_t bytes) override;
  void write_to_guest(std::initializer_list<Bytes> record) override;
  void publish_to_guest() override {
    guest().outlast_server(keeps_ended_server_ && !guests_.is_frozen());
    guest().publish();
  }

  void speak_until(Time deadline) override { port_.allow_until(deadline); }
  void pace_frames(double per_second) override { port_.set_pace(per_second); }
  bool has_room_for_frames() override;
  void send_frame_ahead(Bytes frame) override { port_.send_ahead(frame); }
  void send_frame(Bytes frame, uint32_t flow) override { port_.send(frame, flow); }
  void send_to_mount(const wire::Segment& segment) override { link_.mounts().send(segment); }
  bool frames_have_left() override { return port_.is_drained(); }
  void send_probe(Bytes frame) override { port_.send_unfenced(frame); }
  void hear_shared_mac(bool hears) override { port_.hear_shared_mac(hears); }

  void dial(const std::string& address) override { link_.dial(address); }
  void hang_up() override;
  Duration distance() const override { return link_.distance(); }
  void send(replica::Channel channel, std::initializer_list<Bytes> message) override {
    link_.send(channel, message);
  }
  uint64_t control_acknowledged() override { return link_.control_acknowledged(); }
  bool control_has_ended() const override { return link_.has_ended(replica::Channel::kControl); }

  void start_sending_image(uint64_t epoch) override { start_image(Role::kSender, epoch); }
  void throttle_resync(checkpoint::Throttle throttle) override { link_.throttle_resync(throttle); }
  void prepare_cut() override { link_.command_image({Order::kPrepare}); }
  void capture_image(uint64_t number) override { link_.command_image({Order::kCapture, number}); }
  uint64_t resynced_bytes() override { return link_.resync_progress().done_bytes; }
  uint64_t delivered_image_bytes() override { return link_.delivered_image_bytes(); }
  checkpoint::Effort image_effort() override { return link_.image_effort(); }
  bool copier_has_work() override { return link_.copier_has_work(); }
  Duration copier_processor_time() override { return link_.copier_processor_time(); }
  uint64_t guest_faults() override { return image_ ? image_->faults() : 0; }
  void start_receiving_image(uint64_t epoch) override { start_image(Role::kReceiver, epoch); }
  void start_receiving_beside_guest(uint64_t epoch) override {
    image_.value().guest_has_state() = true;
    start_receiving_image(epoch);
  }
  void review_image() override { link_.command_image({Order::kReview}); }
  void set_twin_rests(bool rests) override {
    link_.command_image({rests ? Order::kRest : Order::kWake});
  }
  void install_image() override { link_.command_image({Order::kInstall}); }
  size_t stale_image_bytes() override { return link_.stale_bytes(); }
  void discard_shadow() override;
  void expect_warm_joiner(bool /*expects*/) override {}  // writes stay tracked anyway
  void reverse_image(uint64_t epoch) override { link_.turn(epoch); }

  void start_feeding(uint64_t epoch) override { link_.start_feeding(image(), epoch); }
  void pace_feed(checkpoint::FeedPace pace) override { link_.pace_feed(pace); }
  replica::Warmth fed_spare() override { return link_.fed_spare(); }
  std::optional<Buffer> take_spares_message() override { return link_.take_spares_message(); }

  void open_store(uint64_t lineage, const std::vector<uint64_t>& ended) override {
    store().open(lineage, ended);
    ring().open(lineage, ended);
  }
  const store::Status& store_status() override;
  void describe_checkpoint(const store::Manifest& manifest) override {
    keeping().describe_checkpoint(manifest);
  }
  void insist_on_store(bool insists) override { store().insist(insists); }
  store::Connections take_loaded_connections() override {
    return keeping().take_loaded_connections();
  }
  void keep_saving_image() override { start_image_alone(Role::kSender); }
  void save_image() override { link_.command_image({Order::kSave}); }
  void keep_image_aside() override { link_.command_image({Order::kKeepAside}); }
  void load_image() override { load({}); }
  bool start_guest_on_files() override;
  void preload_shadow() override;
  void rewind_image() override { link_.command_image({Order::kRewind}); }
  bool log_input(const store::Stretch& stretch, Bytes entries,
                 const store::Position& checkpoint) override {
    return ring().append(stretch, entries, checkpoint);
  }
  store::RingStatus ring_status() override { return ring().status(); }
  std::optional<store::LoggedInput> take_logged_input(const store::Position& checkpoint) override {
    return ring().take_found(checkpoint);
  }

  void pin_cleared(const store::Position& commit) override { keeping().pin_cleared(commit); }
  void pin_anchor(const store::Position& commit) override { keeping().pin_anchor(commit); }
  void start_keeping(const std::string& address, const store::Term& term) override {
    keeping().start_keeping(address, term);
  }
  void stop_keeping() override { keeping().stop_keeping(); }
  void grow_tail(bool grows) override { keeping().grow_tail(grows); }
  store::KeptStatus kept_status() override { return keeping().kept_status(); }
  bool shadow_fits(const store::Holding& tail) override { return keeping().shadow_fits(tail); }
  void survey_keeper(const std::string& address, const store::Holding& holding) override {
    keeping().survey_keeper(address, holding);
  }
  std::optional<store::Found> keeper_found() override { return keeping().keeper_found(); }
  void load_image_with(const store::LoadPlan& plan) override { load(plan); }

  const replica::Release& guest_release() const override { return guests_.release(); }
  bool forget_release() override { return guests_.forget_release(); }
  const std::string& guest_files() const override { return guests_.origin().folder(); }
  void give_files(const std::string& address, const std::vector<std::string>& sets) override {
    courier().give(seat_lines().address_to_call(address), sets, upkeep().credentials());
  }
  replica::Work giving() override { return courier().giving(); }
  void prepare_next_guest(const replica::NextGuest& next) override;
  replica::Work preparation() override { return guests_.preparation(); }
  void discard_next_guest() override { guests_.discard_next(); }
  replica::Fingerprint next_fingerprint() override { return guests_.next_fingerprint(); }
  void take_up_next_guest() override;
  void freeze_shadow() override { guests_.freeze(image_.value()); }
  uint16_t listening_port() override { return guest().listening_port(); }
  replica::Legacy legacy() override { return guests_.legacy(); }
  void pass_to_heir() override;
  bool heir_took_store() override { return guests_.heir_took_store(); }
  void roll_back() override { guests_.roll_back(); }
  replica::Work trial_work() override { return guests_.trial_work(); }
  void thaw_shadow() override { guests_.thaw(); }

  bool may_start_empty(uint64_t lineage) override;
  std::optional<uint64_t> permit() override;
  void started_empty() override;
  void keep_record(const std::string& text) override;
  std::string kept_record() override { return kept_record_.read(); }

 private:
  using Order = dirty::ImageThread::Order;
  using Role = dirty::ImageThread::Role;

  RealEnvironment(const config::Config& config, const config::StorageKey& key);

  bool holds_back(uint64_t id, const io::EtcdRequest& request) override {
    return restart_watch_.holds_back(id, request);
  }
  void keep_interface() const;
  bool fall_back_on_placeholder();
  dirty::TrackedImage& image();
  dirty::TrackedImage& joiners_image();
  void start_image(Role role, uint64_t epoch);
  void start_image_alone(Role role, const std::optional<store::LoadPlan>& plan = {});
  void load(const std::optional<store::LoadPlan>& plan);
  void drop_image();
  store::Store& store() { return *own_store(); }
  store::InputRing& ring() { return ring_thread_.value().ring(); }

  const config::Config& config_;
  const std::string key_digest_;
  io::PacketPort port_;
  io::InterfaceWatch interface_watch_{[this] { keep_interface(); }};
  bool keeps_ended_server_ = false;
  RestartWatch restart_watch_{config_, etcd()};
  KeptRecord kept_record_{kept_record_file(config_)};
  bool keeps_records_ = config_.fleet.copy_socket.empty();
  MemoryWatch memory_;
  Guests guests_{config_, doorbell()};
  // Outlives any one guest, so a replica that rejoins is sent only what has changed since.
  // It is mapped at once, so a machine that refuses the addresses does so before it holds a state.
  dirty::Mapping shadow_{guest::kImageBytes};
  std::optional<disk::RingThread> ring_thread_;  // with storage, since its mode may have changed
  store::Status store_status_;
  uint64_t store_changes_ = 0;
  std::optional<store::Journals> journals_;   // made anew with each `image_`
  std::optional<dirty::TrackedImage> image_;  // made when first needed
  bool uses_shadow_ = false;
  bool has_fallen_back_ = false;          // on the placeholder, so the service had started
  std::unique_ptr<Preloader> preloader_;  // only while there is no image
  Link link_;                             // after the image, which its thread uses
};

}  // namespace abreast::daemon
