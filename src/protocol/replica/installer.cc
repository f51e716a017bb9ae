#include "protocol/replica/installer.h"

#include "base/check.h"

namespace abreast::replica {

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

bool Installer::on_arrived(uint64_t checkpoint) {
  if (checkpoint != confirmed_ + 1) return false;
  arrived_ = checkpoint;
  return true;
}

std::optional<Cut> Installer::whole() const {
  return arrived_ != confirmed_ && guest_.parked() ? cut_ : std::nullopt;
}

void Installer::install(const std::function<void()>& with_offsets) {
  const uint64_t batch = whole().value().batch;
  std::vector<lockstep::Offset> changes;
  for (const auto& [tuple, offset] : std::exchange(offsets_aside_, guest_.rewriter().empty_table()))
    changes.push_back(offset);
  changes.insert(changes.end(), offsets_.begin(), offsets_.end());
  confirm();
  guest_.restore(batch, changes);
  with_offsets();
  image_.install_image();
}

void Installer::keep_aside(
    const std::function<void(const std::vector<lockstep::Offset>&)>& with_changes) {
  with_changes(offsets_);
  guest_.rewriter().add_up(offsets_, offsets_aside_);
  confirm();
  store_.keep_image_aside();
}

void Installer::confirm() {
  ABREAST_CHECK(whole() && !installing());
  offsets_ = {};
  guest_state_ = GuestState::kBeingOverwritten;
  ++confirmed_;
  cut_.reset();
}

}  // namespace abreast::replica
