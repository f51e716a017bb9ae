// P8 and P7: which machines hold what leaves, by their guests, disks and tails themselves.
//
// Nothing excuses a segment. A machine that a fault has robbed since it took a commit counts with
// what it had then, which is of no help to any later segment.
#pragma once

#include <functional>

#include "sim/guest.h"

namespace abreast::sim {

class Holders {
 public:
  using HasSegment = std::function<bool(const GuestMemory&)>;

  explicit Holders(World& world) : world_(world) {}

  // A segment leaves for that port.
  void check(uint16_t port, const HasSegment& has_segment);
  // Just before a fault takes its disk, or without storage its guest or its process.
  void before_loss(const Host& host);
  // Nothing can show that a disk has been put back once the other holder has lost its state too.
  // So such a fault befalls no second machine. If it returns true, the disk must be spoilt.
  bool may_spoil_disk(const Host& host, bool puts_back);
  void on_protected() {
    robbed_.clear();
    one_is_put_back_ = false;
  }
  // Since the service was last protected. With one, P8 holds the state to be safe.
  size_t machines_robbed() const { return robbed_.size(); }

 private:
  struct Past {
    std::vector<GuestMemory> wholes;
    std::vector<GuestMemory> tails;
    uint64_t robbed_in_epoch = 0;
  };
  enum class Hold { kNothing, kTailWithoutBase, kTail, kWhole };

  std::vector<const GuestMemory*> wholes_of(const Host& host) const;
  Hold hold_of(const Host& host, const HasSegment& has_segment) const;
  bool has_base(const Host& keeper) const;

  World& world_;
  std::array<Past, kMaxMachines> pasts_;
  std::set<size_t> robbed_;
  bool one_is_put_back_ = false;
};

}  // namespace abreast::sim
