#include "protocol/datapath/installer.h"

#include "base/check.h"
#include "protocol/flow/tuning.h"

namespace abreast::replica {

bool Installer::expects(uint64_t checkpoint) const {
  const size_t most_in_flight = next_may_overlap_ ? tuning::kMostCheckpointsInFlight : 1;
  return checkpoint == last_cut() + 1 && checkpoint <= confirmed_ + most_in_flight;
}

bool Installer::add(const Offsets& part) {
  // A joiner has no state to keep whole, and clients would wait for all of this at its first cut.
  if (confirmed_ == 0) {
    guest_.rewriter().restore(part.offsets);
    return guest_.rewriter().size() <= 2 * guest_.max_connections();
  }
  offsets_.insert(offsets_.end(), part.offsets.begin(), part.offsets.end());
  // Every connection of the last checkpoint may have ended, and as many begun.
  return offsets_.size() <= 2 * guest_.max_connections();
}

void Installer::on_cut(const Cut& cut) {
  ahead_.push_back({cut, std::exchange(offsets_, {})});
  next_may_overlap_ = (cut.may_stay_aside != 0 || cut.twin_rests != 0) && confirmed_ > 0;
}

bool Installer::on_arrived(uint64_t checkpoint) {
  if (checkpoint != confirmed_ + 1) return false;
  arrived_ = checkpoint;
  return true;
}

std::optional<Cut> Installer::reached() const {
  if (ahead_.empty() || !guest_.parked() || installing()) return std::nullopt;
  return ahead_.front().cut;
}

bool Installer::is_true(Reason reason, const Cut& cut) const {
  switch (reason) {
    case Reason::kJoins:
      return confirmed_ == 0;
    case Reason::kPrimaryFaresNoWorse:
      return guard_.has_cleared(cut.batch);
    case Reason::kDeploy:
      return cut.release != release_;
  }
  return false;
}

void Installer::install(Reason reason, const std::function<void()>& with_offsets) {
  ABREAST_CHECK(is_whole());
  const auto& [cut, offsets] = ahead_.front();
  ABREAST_CHECK(is_true(reason, cut));
  release_ = cut.release;
  std::vector<lockstep::Offset> changes;
  for (const auto& [tuple, offset] : std::exchange(offsets_aside_, guest_.rewriter().empty_table()))
    changes.push_back(offset);
  changes.insert(changes.end(), offsets.begin(), offsets.end());
  guest_.restore(cut.batch, changes);
  if (std::exchange(guest_rests_, cut.twin_rests) != cut.twin_rests)
    image_.set_twin_rests(guest_rests_ != 0);
  ahead_.pop_front();
  confirmed_ = ++passed_;
  guest_state_ = GuestState::kBeingOverwritten;
  with_offsets();
  image_.install_image();
}

std::vector<lockstep::Offset> Installer::pass() {
  ABREAST_CHECK(reached());
  std::vector<lockstep::Offset> changes = std::move(ahead_.front().offsets);
  ahead_.pop_front();
  ++passed_;
  guest_.rewriter().add_up(changes, offsets_aside_);
  return changes;
}

void Installer::keep_aside() {
  ABREAST_CHECK(has_one_aside());
  ++confirmed_;
  store_.keep_image_aside();
}

}  // namespace abreast::replica
