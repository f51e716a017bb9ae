// A machine for one production Node, on which nothing happens by chance: all that the node asks for
// is done at the next step, unless the test has set a switch that holds it up.
#pragma once

#include <random>
#include <set>

#include "protocol/roles/node.h"
#include "support/echo_guest.h"
#include "support/scripted_arbiter.h"

namespace abreast::support {

class ScriptedEnvironment : public replica::Environment {
 public:
  // `name` is one letter. `arbiter` must outlive the machine.
  ScriptedEnvironment(replica::Settings settings, uint32_t seed, ScriptedArbiter& arbiter, Time now,
                      std::string kept_record = "");
  // The peer hears nothing of it, as when power is lost.
  ~ScriptedEnvironment() override;

  // One round of a driver. `other` is the machine that a dial would reach, if any.
  void step(Time now, ScriptedEnvironment* other);

  void move_to(ScriptedArbiter& arbiter) { arbiter_ = &arbiter; }

  replica::Node& node() { return *node_; }
  replica::Status status() const { return node_->status(); }
  EchoGuest& guest() { return *guest_; }

  // What is held up arrives once the switch is off again.
  bool frozen = false;
  bool kernel_runs = false;   // even while it is frozen
  bool is_only_busy = false;  // its main loop works while it seems frozen
  bool guest_hung = false;
  bool guest_ring_full = false;
  bool room_for_one_batch = false;  // although it is full
  bool control_held = false;        // these three are the link's channels towards this machine
  bool stream_held = false;
  bool image_held = false;
  bool reports_held = false;    // only the primary's output, which may be far larger than its input
  bool copy_held = false;       // this machine's own work on the image
  bool copier_starved = false;  // or else that work is only long
  Duration link_distance{};     // only as far as the node can tell
  uint64_t resynced = 0;
  bool install_held = false;
  bool frames_held = false;  // only as far as the node can tell
  bool frames_lost = false;
  Duration sending_takes{};                  // only as far as the lease's end goes
  unsigned probes_lost_percent = 100;        // of the gateway, if the settings name one
  std::optional<wire::Ipv4Address> gateway;  // the one neighbour that answers probes
  bool gateway_forwards = false;             // packets for the service's address, as a router does
  unsigned pings_lost_percent = 100;
  bool is_neighbour = false;  // its frames for the other machine's MAC address arrive there
  unsigned neighbours_ip_lost_percent = 0;  // of those that come to this machine
  unsigned large_probes_lost_percent = 0;
  Duration card_takes_per_byte{};  // of a probe
  Duration card_takes_per_frame{};
  bool arbiter_cut = false;
  bool keeper_cut = false;    // both ways, between this machine and the keeper
  bool promise_held = false;  // on its way to the disk
  bool tail_held = false;     // on its way to the keeper
  Duration control_delay{};   // towards this machine
  bool tail_grows = true;     // into a whole log, when asked to
  std::optional<Duration> guest_ran;
  std::optional<ScriptedArbiter> stray_arbiter;    // it answers in place of the pair's
  std::optional<uint64_t> forged_checkpoint;       // goes on the reports that this machine sends
  replica::Warmth spare = replica::Warmth::kNone;  // as far as the node can tell: there is none
  checkpoint::FeedPace feed_pace = checkpoint::FeedPace::kUsual;
  uint64_t faults = 0;
  replica::Fingerprint fingerprint{.hashes = {{"programs", {1}}}};
  replica::WallClock wall{.lead = 1'700'000'000s};

  std::deque<Buffer> frames_in;
  std::vector<wire::Segment> to_mounts;  // without their payloads
  std::vector<Buffer> frames_out;        // never shorten it: the pair keeps its place in it
  std::vector<replica::ArbiterRequest> requests;          // asked, and not yet passed on
  std::vector<std::pair<std::string, Buffer>> words_out;  // likewise, with their addresses
  std::deque<Buffer> words_in;
  ScriptedEnvironment* keeper =
      nullptr;  // the one that start_keeping() has named, if it is reached
  std::string keeper_address;
  std::vector<Time> captures;
  std::optional<std::set<uint64_t>> permits;  // the lineages that it may start: by default, any
  int guests_started = 0;
  int shadows_discarded = 0;
  std::string logged;
  size_t stale_bytes = 0;  // until the next install
  bool installing = false;
  std::optional<std::string> failure;  // the process has ended

  void start_guest() override;
  replica::Fingerprint guest_fingerprint() override { return fingerprint; }
  void seed_guest() override {}
  void resume_guest() override { guest_->parked = false; }
  void ask_guest(const wire::FileQuestion& question) override {
    guest_->questions.push_back(question.number);
  }
  wire::Digests guest_digests() override {
    return {guest_->may_hang_unseen, guest_->paths, guest_->files};
  }
  void guard_cut(uint64_t batch, uint8_t runaway_threads, uint8_t deadlocks) override {
    guest_->cut_guard = {
        .runaway_threads = runaway_threads, .deadlocks = deadlocks, .batch = batch};
  }
  std::optional<Duration> guest_processor_time() override { return guest_ran; }
  bool guest_has_room(size_t /*records*/, size_t /*bytes*/) override {
    return !guest_ring_full || std::exchange(room_for_one_batch, false);
  }
  void write_to_guest(std::initializer_list<Bytes> record) override;
  void publish_to_guest() override {}
  void speak_until(Time deadline) override { speak_until_ = deadline; }
  void pace_frames(double /*per_second*/) override {}
  bool has_room_for_frames() override { return true; }
  void send_frame(Bytes frame, uint32_t flow) override;
  void send_to_mount(const wire::Segment& segment) override {
    to_mounts.emplace_back(segment).payload = {};
  }
  const std::deque<Buffer>& held_stream() const { return stream_; }
  bool frames_have_left() override { return !frames_held && now_ >= frames_leave_at_; }
  void send_probe(Bytes frame) override;
  void hear_shared_mac(bool /*hears*/) override {}
  void dial(const std::string& /*address*/) override { dialling_ = true; }
  void ask_machine(uint64_t id, const std::string& /*address*/) override {
    questions_.push_back(id);
  }
  void hang_up() override;
  Duration distance() const override { return link_distance; }
  void send(replica::Channel channel, std::initializer_list<Bytes> message) override;
  uint64_t control_acknowledged() override { return acknowledged_; }
  void start_sending_image(uint64_t /*epoch*/) override { image_events_.clear(); }
  void throttle_resync(checkpoint::Throttle /*throttle*/) override {}
  void prepare_cut() override { image_events_.push_back(replica::ImageEvent::kReadyToCut); }
  void capture_image(uint64_t checkpoint) override;
  uint64_t resynced_bytes() override { return resynced; }
  uint64_t delivered_image_bytes() override { return 0; }
  bool copier_has_work() override { return copy_held && !image_events_.empty(); }
  Duration copier_processor_time() override {
    return copier_starved ? Duration{} : now_.time_since_epoch();
  }
  uint64_t guest_faults() override { return faults; }
  void start_receiving_image(uint64_t /*epoch*/) override {}
  void start_receiving_beside_guest(uint64_t epoch) override { start_receiving_image(epoch); }
  void review_image() override {}
  void set_twin_rests(bool /*rests*/) override {}
  void install_image() override {
    installing = true;
    stale_bytes = 0;
  }
  void keep_image_aside() override { shadow_.reset(); }
  size_t stale_image_bytes() override { return stale_bytes; }
  void discard_shadow() override { ++shadows_discarded; }
  void expect_warm_joiner(bool /*expects*/) override {}
  void reverse_image(uint64_t /*epoch*/) override {}
  void start_feeding(uint64_t /*epoch*/) override {}
  void pace_feed(checkpoint::FeedPace pace) override { feed_pace = pace; }
  replica::Warmth fed_spare() override { return spare; }
  void send_to_seat(const std::string& address, Bytes message) override {
    words_out.emplace_back(address, Buffer(message.begin(), message.end()));
  }
  void write_promise(const store::Promise& promise) override { promise_ = promise; }
  const store::KeeperStatus& keeper_status() override { return keeping_; }
  void discard_held(const store::Position& commit) override {
    if (keeping_.holding.last() <= commit) keeping_.holding = {};
  }
  void pin_anchor(const store::Position& commit) override { anchor_ = commit; }
  void start_keeping(const std::string& address, const store::Term& term) override;
  void stop_keeping() override { start_keeping("", {}); }
  void grow_tail(bool grows) override { grows_tail_ = grows; }
  store::KeptStatus kept_status() override;
  void describe_checkpoint(const store::Manifest& manifest) override {
    described_ = manifest.mark.position;
  }
  void save_image() override;
  void ask_arbiter(const replica::ArbiterRequest& request) override { requests.push_back(request); }
  bool may_start_empty(uint64_t lineage) override { return !permits || permits->contains(lineage); }
  std::optional<uint64_t> permit() override {
    return permits && !permits->empty() ? std::optional(*permits->begin()) : std::nullopt;
  }
  void started_empty() override {
    if (permits) permits->clear();
  }
  void keep_record(const std::string& text) override { kept_record_ = text; }
  std::string kept_record() override { return kept_record_; }
  void random_bytes(MutableBytes out) override;
  uint32_t keyed_hash(const replica::Secret& secret, uint64_t value) override;
  int64_t wall_clock_ns() override { return 1'700'000'000'000'000'000; }
  replica::WallClock read_wall_clock() override { return wall; }
  void log(const std::string& sentence) override { logged += sentence + "\n"; }
  void fail(const std::string& sentence) override { failure = sentence; }

 private:
  void step_link(ScriptedEnvironment* other);
  void step_seat();
  void step_image();
  void step_guest();
  void play_gateway(const wire::Frame& sent);
  void pass_to_neighbour(Bytes frame);

  char name_;
  std::minstd_rand random_;
  ScriptedArbiter* arbiter_;
  std::string kept_record_;
  Time now_;
  Time frames_leave_at_ = Time::min();
  Time speak_until_ = Time::min();
  std::optional<EchoGuest> guest_;
  std::deque<std::pair<Time, Buffer>> slow_answers_;  // and when each arrives
  Duration ballast_takes_{};                          // before the next of those

  std::optional<store::Promise> promise_;
  store::KeeperStatus keeping_{.is_open = true};
  store::KeptStatus kept_;
  store::Position anchor_;
  bool grows_tail_ = false;
  store::Position described_;
  std::optional<store::Position> unkept_;  // the last that was captured

  ScriptedEnvironment* peer_ = nullptr;
  uint64_t acknowledged_ = 0;
  bool dialling_ = false;
  std::vector<uint64_t> questions_;
  bool peer_hung_up_ = false;
  std::deque<std::pair<Time, Buffer>> control_;  // with when each is due
  std::deque<Buffer> stream_;
  std::deque<Buffer> reports_;  // that are held
  std::deque<std::pair<uint64_t, EchoGuest::Image>> images_;
  std::optional<EchoGuest::Image> shadow_;  // has arrived, and is not yet installed
  std::deque<replica::ImageEvent> image_events_;
  std::optional<replica::Node> node_;
};

}  // namespace abreast::support
