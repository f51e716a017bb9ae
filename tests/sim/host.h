// One machine: its clock, its guest, and the process that drives a real replica::Node.
//
// host.cc is the process's life and its loop. host_calls.cc is what the node can ask of it.
#pragma once

#include "replica/node.h"
#include "sim/copier.h"

namespace abreast::sim {

class Host final : public replica::Machine {
 public:
  Host(World& world, size_t index);

  size_t index() const { return index_; }
  const std::string& name() const { return settings_.name; }
  const wire::MacAddress& mac() const { return settings_.mac; }
  bool running() const { return process_ && !process_->dead; }
  replica::Status status() const {
    return running() ? process_->node->status() : replica::Status{};
  }
  // Whether this is that life of the replica.
  bool is(const replica::Member& member) const;
  // The service's state as this replica would serve it, if it has any.
  const GuestMemory* state() const;
  // Its guest has had that state, though it may have died since.
  bool has_caught_up() const { return process_->has_state; }
  const Books& books() const { return process_->guest->memory().books; }

  // Faults. They may strike in the middle of any call from the node.
  void start();
  void crash(bool closes_connections);
  void pause(Duration length, bool with_guest);
  void kill_guest();
  void hang_guest_until(Time time);
  void reset_link();
  void restore_record();
  void ask_for_switchover();
  // SIGTERM. It starts again soon after it has ended.
  void stop();
  bool stopping() const { return running() && process_->stopping; }
  bool paused_for_switchover() const {
    return running() && process_->node->switchover().state() == replica::Switchover::State::kPaused;
  }

  void wake_by(Time time) { alarm_.ring_by(time); }
  void deliver(Buffer frame);

  void start_guest() override;
  replica::Fingerprint guest_fingerprint() override { return {.hashes = {{"programs", 1}}}; }
  void seed_guest() override;
  void resume_guest() override;
  void guard_cut(uint64_t /*batch*/, uint8_t /*troubles*/) override {}  // its guest has none
  bool guest_has_room(size_t records, size_t bytes) override;
  void write_to_guest(std::initializer_list<Bytes> record) override;
  void publish_to_guest() override;
  void speak_until(Time deadline) override { process_->speaks_until = deadline; }
  bool has_room_for_frames() override { return !world_.random.percent(3); }
  void send_frame(Bytes frame, uint32_t flow) override;
  bool frames_have_left() override { return !world_.random.percent(20); }
  void send_probe(Bytes frame) override;
  void dial(const std::string& address) override;
  void hang_up() override;
  void send(replica::Channel channel, std::initializer_list<Bytes> message) override;
  void start_sending_image(uint64_t epoch) override;
  void prepare_cut() override;
  void capture_image(uint64_t checkpoint) override;
  uint64_t guest_faults() override { return 0; }
  void start_receiving_image(uint64_t epoch) override;
  void review_image() override { process_->copier->review(); }
  void install_image() override;
  size_t stale_image_bytes() override;
  void turn_image(uint64_t epoch) override;
  void ask_arbiter(const replica::ArbiterRequest& request) override;
  bool may_start_empty(uint64_t /*lineage*/) override { return may_start_empty_; }
  void started_empty() override { may_start_empty_ = false; }
  void random_bytes(MutableBytes out) override;
  uint32_t keyed_hash(const replica::Secret& secret, uint64_t value) override;
  int64_t wall_clock_ns() override;
  void log(const std::string& sentence) override;
  void fail(const std::string& sentence) override;

 private:
  // All that dies with the process.
  struct Process {
    std::optional<replica::Node> node;
    std::optional<Guest> guest;
    std::optional<Copier> copier;
    uint64_t incarnation = 0;
    uint64_t last_batch = 0;
    bool has_state = false;
    bool guest_killed = false;
    bool stopping = false;
    bool dead = false;

    std::shared_ptr<Link> link;
    bool link_down = false;
    uint64_t hang_ups = 0;
    Time speaks_until = Time::min();
    std::deque<Buffer> frames;
    std::deque<Scheduler::Action> news;  // from its other threads

    Time paused_until{};
    std::vector<Scheduler::Action> put_off;  // what it was about to do when it was paused
  };

  Time clock() const;
  Time when_clock_shows(Time time) const;
  void go_round();
  void read_guest();
  void read_link();
  void run_copier();
  void report(const std::optional<Copier::Event>& event);
  Time next_due(Lane lane) const;
  Time next_work() const;
  void step_guest();
  void watch_guest() { guest_alarm_.ring_by(process_->guest->next_step()); }

  // Does something that the world can see: at once, after a pause, or never if the process is dead.
  void act(Scheduler::Action action);
  void send_parcel(Lane lane, Parcel parcel);
  // Gives a way to hand the node an event, which does nothing once the process has ended.
  std::function<void(Scheduler::Action)> mailbox();
  void connect_to(Host& other, uint64_t hang_ups);
  void take_call(const std::shared_ptr<Link>& link);

  World& world_;
  const size_t index_;
  replica::Settings settings_;
  Scheduler::Alarm& alarm_;
  Scheduler::Alarm& guest_alarm_;
  Duration clock_offset_{};
  double clock_rate_ = 1;
  bool may_start_empty_;
  replica::Secret last_secret_{};
  uint64_t last_random_ = 0;
  Time guest_paused_until_{};
  std::shared_ptr<Process> process_;
};

}  // namespace abreast::sim
