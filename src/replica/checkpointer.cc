#include "replica/checkpointer.h"

namespace abreast::replica {
namespace {

using lockstep::Comparator;
using lockstep::kPrimary;

// Guests drift apart without any mismatch, and it all has to be put back in one pause some day.
constexpr uint64_t kMaxStaleBytes = 48 << 20;

// An entry of the output that follows a cut: a report and its payload, or the end of a batch.
struct Kept {
  uint64_t consumed = 0;  // 0 for a report
  uint64_t payload_bytes = 0;
  int64_t made_at_ns = 0;
};

}  // namespace

Checkpointer::Checkpointer(Replica& replica, Batcher& batcher, Comparator& comparator, Peer& peer,
                           Counts& counts, Start start)
    : replica_(replica),
      batcher_(batcher),
      comparator_(comparator),
      peer_(peer),
      counts_(counts),
      policy_(replica.settings.checkpoint_spacing) {
  if (start == Start::kCopying) {
    replica.machine.start_sending_image(peer.epoch());
    replica.machine.prepare_cut();
    return;
  }
  replica.machine.turn_image(peer.epoch());
  last_cut_ = last_confirmed_ = 1;
  if (replica.settings.mode == Mode::kLockstep) batcher.start_mirroring();
  comparator.consumed(kPrimary, replica.guest->consumed());
  commit(batcher.mirroring() ? Comparator::Mode::kCompare : Comparator::Mode::kHold);
}

Time Checkpointer::advance() {
  const Clocks& clocks = replica_.clocks;
  crowds_out_input_ |= batcher_.is_crowded_out();
  bool needed = comparator_.needs_checkpoint();
  if (needed && !holding_since_) holding_since_ = clocks.awake;
  // An echo from before the last install tells of drift that is gone.
  bool drifted = peer_.last_echo().stale_bytes > kMaxStaleBytes &&
                 Time(Duration(peer_.last_echo().heartbeat_sent_ns)) > policy_.earliest();
  if (step_ != Step::kIdle || capturing_ || !(needed || drifted || requested_)) return Time::max();
  // In periodic mode all output waits for the checkpoint, so putting it off helps nobody.
  Time earliest = batcher_.mirroring()
                      ? policy_.earliest_with(batcher_.oldest_input_age() - peer_.round_trip())
                      : policy_.earliest();
  if (clocks.now < earliest) return earliest;
  step_ = Step::kPreparing;
  began_at_ = clocks.now;
  forced_ = replica_.settings.mode == Mode::kLockstep;
  replica_.machine.prepare_cut();
  return Time::max();
}

void Checkpointer::cut(const wire::Batch& batch, bool last) {
  step_ = Step::kParking;
  requested_ = false;
  cut_ = {batch.number, batch.stamp_ns, last};
  cut_at_ = replica_.clocks.now;
  cut_awake_ = replica_.clocks.awake;
  if (!holding_since_) holding_since_ = replica_.clocks.awake;
  if (++last_cut_ > 1) return;
  first_cut_at_ = cut_at_;
  comparator_.commit(Comparator::Mode::kHold);  // a new backup: stop releasing alone
  if (replica_.settings.mode == Mode::kLockstep) batcher_.start_mirroring();
}

void Checkpointer::on_guest_output(const Output& output) {
  Time now = replica_.clocks.now;
  if (step_ != Step::kConfirming) {
    return comparator_.take(kPrimary, output.report, output.payload, now);
  }
  append(after_cut_, bytes_of(Kept{0, output.payload.size(), now.time_since_epoch().count()}));
  append(after_cut_, bytes_of(output.report));
  append(after_cut_, output.payload);
}

void Checkpointer::on_guest_consumed(uint64_t batch) {
  consumed_at_ = replica_.clocks.awake;
  if (step_ != Step::kConfirming) return comparator_.consumed(kPrimary, batch);
  append(after_cut_, bytes_of(Kept{.consumed = batch}));
}

bool Checkpointer::on_guest_parked() {
  if (step_ != Step::kParking || replica_.guest->consumed() != cut_.batch) return false;
  step_ = Step::kConfirming;
  capturing_ = true;
  // The backup isn't charged for the time that our own guest took to get here.
  holding_since_ = *holding_since_ + (replica_.clocks.awake - cut_awake_);
  replica_.machine.capture_image(last_cut_);

  lockstep::Rewriter& rewriter = replica_.guest->rewriter();
  auto offsets = last_cut_ == 1 ? rewriter.take_everything() : rewriter.take_changes();
  for (std::span rest(offsets); !rest.empty();) {
    auto part = rest.first(std::min(rest.size(), kMaxOffsetsInMessage));
    peer_.send(last_cut_, Offsets{{part.begin(), part.end()}});
    rest = rest.subspan(part.size());
  }
  peer_.send(last_cut_, cut_);
  return true;
}

void Checkpointer::on_image(ImageEvent event) {
  if (event == ImageEvent::kReadyToCut) step_ = Step::kReady;
  if (event == ImageEvent::kOutrun) outrun_ = true;
  if (event == ImageEvent::kCaptured) on_captured();
}

bool Checkpointer::on_confirm(uint64_t checkpoint) {
  if (step_ != Step::kConfirming || checkpoint != last_cut_) return false;
  last_confirmed_ = checkpoint;
  batcher_.backup_restored(cut_.batch);
  ++counts_.committed;
  counts_.waited.add(replica_.clocks.now - cut_at_);
  counts_.forced += forced_ ? 1 : 0;
  policy_.committed(began_at_, cut_at_, replica_.clocks.now);
  commit(batcher_.mirroring() ? Comparator::Mode::kCompare : Comparator::Mode::kHold);
  return true;
}

void Checkpointer::abandon() {
  batcher_.stop_mirroring();
  commit(Comparator::Mode::kAlone);
  if (replica_.guest->parked()) resume_guest();
}

void Checkpointer::commit(Comparator::Mode mode) {
  step_ = Step::kIdle;
  holding_since_.reset();
  comparator_.commit(mode);
  Reader reader(after_cut_);
  while (auto kept = reader.take<Kept>()) {
    if (kept->consumed != 0) {
      comparator_.consumed(kPrimary, kept->consumed);
      continue;
    }
    auto report = reader.take<lockstep::Report>();
    comparator_.take(kPrimary, *report, *reader.take_bytes(kept->payload_bytes),
                     Time(Duration(kept->made_at_ns)));
  }
  after_cut_.clear();
}

void Checkpointer::on_captured() {
  capturing_ = false;
  if (cut_.last == 0) resume_guest();
}

void Checkpointer::resume_guest() {
  counts_.paused.add(replica_.clocks.now - cut_at_);
  batcher_.guest_resumed();
  replica_.guest->resume();
}

Duration Checkpointer::parking_for() const {
  bool at_cut = step_ == Step::kParking && replica_.guest->consumed() == cut_.batch;
  return at_cut ? replica_.clocks.awake - consumed_at_ : Duration{};
}

Duration Checkpointer::outrun_for() const {
  if (step_ != Step::kPreparing || !holding_since_) return {};
  return std::min<Duration>(replica_.clocks.awake - *holding_since_,
                            replica_.clocks.now - began_at_);
}

std::optional<std::string> Checkpointer::fault() const {
  const Settings& settings = replica_.settings;
  if (crowds_out_input_)
    return "the guest changes its memory too fast to be tracked and still serve";
  if (step_ == Step::kParking || !holding_since_) return std::nullopt;
  if (replica_.clocks.awake < *holding_since_ + settings.checkpoint_spacing + settings.hold_limit) {
    return std::nullopt;
  }
  return step_ == Step::kConfirming ? "a checkpoint took too long" : kOutrun;
}

}  // namespace abreast::replica
