// The host's part in patched stores (guest/core/patching.h), for one core of a guest: it takes
// their notes, patches the stores that fault often, and removes the patches that don't pay.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "io/dirty/fault_log.h"
#include "io/launch/guest_process.h"

namespace abreast::dirty {

enum class Patching { kNone, kFrequentStores, kAllStores };

class StorePatcher {
 public:
  // The guest must outlive it.
  StorePatcher(const launch::GuestProcess& guest, size_t core);

  void forget_the_past() { shared_.taken = shared_.published.load(); }
  // Appends each page that was noted, once, and puts its lines at the same index of `lines`.
  // Returns how many notes there were.
  size_t take(checkpoint::PageList& pages, checkpoint::LineMasks& lines);
  // Nothing is patched unless this is called.
  void learn_from(std::span<const Fault> faults, Patching patching, Time now);

 private:
  struct Site {
    std::optional<uint16_t> slot;
    Time left_alone_until = Time::max();
  };
  struct Use {
    uintptr_t site = 0;
    uint32_t notes = 0;
    uint32_t pages = 0;  // how often it has moved to another
    checkpoint::PageNumber last_page = 0;
  };

  void patch(uintptr_t address, Time now);
  void count_use(uint16_t slot, checkpoint::PageNumber page);
  bool can_order() const { return shared_.ordered - shared_.obeyed < shared_.orders.size(); }
  void order(const guest::StorePatches::Order& order);

  const pid_t pid_;
  guest::StorePatches& shared_;
  const launch::Region memory_;  // the server's
  Time counting_since_{};
  boost::unordered_flat_map<uintptr_t, uint32_t> fault_counts_;
  boost::unordered_flat_map<uintptr_t, Site> sites_;
  std::vector<Use> uses_{guest::kMaxPatches};
  boost::unordered_flat_map<checkpoint::PageNumber, uint32_t> indices_;  // during take()
};

}  // namespace abreast::dirty
