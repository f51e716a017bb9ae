#include "io/dirty/stage.h"

namespace abreast::dirty {

Stage::Stage(const launch::GuestProcess& guest, size_t core)
    : guest_(guest), core_(core), shared_(guest.stage(core)), regions_(guest.layout()) {
  std::ranges::reverse(regions_);  // nearly everything is in the last
}

void Stage::add(size_t index, checkpoint::PageNumber page, checkpoint::LineMask lines) {
  const uint64_t offset = page * checkpoint::kPageBytes;
  const auto region = std::ranges::find_if(
      regions_, [&](const auto& each) { return offset - each.image_offset < each.bytes; });
  if (indices_.size() == guest::Stage::kSlots || region == regions_.end()) return;
  shared_.orders[indices_.size()] = {offset - region->image_offset + region->guest_address, lines};
  indices_.push_back(index);
}

void Stage::ask() {
  if (indices_.empty()) return;
  shared_.count = indices_.size();
  shared_.asked = ++asked_;
  guest_.wake_core(core_);
}

// A guest that lies here spoils only its own checkpoints.
void Stage::collect(std::span<const uint8_t*> copies) {
  const bool is_done = is_free();
  for (size_t slot = 0; is_done && slot < indices_.size(); ++slot) {
    if (shared_.orders[slot].lines != 0) copies[indices_[slot]] = shared_.slots[slot].data();
  }
  indices_.clear();
}

}  // namespace abreast::dirty
