// Has each core of a parked guest copy aside the pages that it has written: see guest::Stage.
//
// They are in that core's cache, and the cores work at once. So the pause no longer grows with the
// number of cores, and the comparing is left until the guest runs again.
#pragma once

#include "io/launch/guest_process.h"
#include "protocol/checkpoint/page.h"

namespace abreast::dirty {

class Stage {
 public:
  // The guest must outlive it.
  Stage(const launch::GuestProcess& guest, size_t core);

  // Whether the core has finished with the last order, and so can take another.
  bool is_free() const { return shared_.done == asked_; }
  // For the page at that index of the cut's writes. One that finds no room is left out.
  void add(size_t index, checkpoint::PageNumber page, checkpoint::LineMask lines);
  void ask();
  // Fills in the copies that the core has made. If it has not finished, it gives none.
  // They last until the next add().
  void collect(std::span<const uint8_t*> copies);

 private:
  const launch::GuestProcess& guest_;
  const size_t core_;
  guest::Stage& shared_;
  std::vector<launch::Region> regions_;
  uint64_t asked_ = shared_.asked;
  std::vector<size_t> indices_;  // by slot
};

}  // namespace abreast::dirty
