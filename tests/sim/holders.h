// P8 and P7: which machines hold what leaves, by their guests, disks and tails themselves.
//
// Nothing excuses a segment. A machine that a fault has robbed counts with what it had then, until
// the pair is protected again: with those images, and as the base of a tail that fits one of them.
#pragma once

#include <functional>

#include "protocol/store/holding.h"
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
  void before_putting_back(const Host& host);
  void on_protected() { pasts_.clear(); }

  // These are since the service was last protected. With one machine, P8 holds the state to be
  // safe.
  size_t machines_robbed() const { return pasts_.size(); }
  bool is_put_back(size_t machine) const;
  // One disk has been put back and a second machine robbed, and now no machine that the claimant
  // could ask has a later commit than `state`, or knows of one.
  bool nothing_is_beyond(const Host& claimant, const store::Position& state) const;

 private:
  struct Past {
    std::vector<GuestMemory> wholes;
    std::vector<std::pair<GuestMemory, store::Holding>> tails;
    std::vector<std::function<bool(const store::Holding&)>> bases;
    bool is_put_back = false;
  };

  const Past& past_of(const Host& host) const;
  std::vector<const GuestMemory*> wholes_of(const Host& host) const;
  bool holds_whole(const Host& host, const HasSegment& has_segment) const;
  std::vector<const store::Holding*> tails_of(const Host& host,
                                              const HasSegment& has_segment) const;
  bool has_base(const Host& host, const store::Holding& tail) const;

  World& world_;
  std::map<size_t, Past> pasts_;  // by machine
};

}  // namespace abreast::sim
