// The host's part in patched stores (guest/core/patching.h), for one core of a guest: it takes
// their notes, patches the stores that fault often, and removes the patches that don't pay.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "io/dirty/fault_log.h"
#include "io/dirty/patch_ledger.h"
#include "io/dirty/store_rewriter.h"
#include "io/launch/guest_process.h"

namespace abreast::dirty {

enum class Patching { kNone, kFrequentStores, kAllStores };

class StorePatcher {
 public:
  // The guest must outlive it.
  StorePatcher(const launch::GuestProcess& guest, size_t core);

  void forget_the_past();
  // Appends each page that was noted, once, and puts its lines at the same index of `lines`.
  // Returns how many notes there were.
  size_t take(checkpoint::PageList& pages, checkpoint::LineMasks& lines);
  // Nothing is patched unless this is called.
  void learn_from(std::span<const Fault> faults, Patching patching, Time now);

 private:
  struct Site {
    std::optional<uint16_t> slot;
    Grain grain = Grain::kStore;
    Time left_alone_until = Time::max();
    Duration next_rest = 10s;  // doubled by each removal
  };

  void patch(uintptr_t address, Time now);
  void remove_wasteful(Time now);
  bool can_order() const { return shared_.ordered - shared_.obeyed < shared_.orders.size(); }
  void order(const guest::StorePatches::Order& order);

  const pid_t pid_;
  guest::StorePatches& shared_;
  const launch::Region memory_;  // the server's
  Time counting_since_{};
  boost::unordered_flat_map<uintptr_t, uint32_t> fault_counts_;
  boost::unordered_flat_map<uintptr_t, Site> sites_;
  size_t slots_used_;
  PatchLedger ledger_;
  boost::unordered_flat_map<checkpoint::PageNumber, uint32_t> indices_;  // during take()
};

}  // namespace abreast::dirty
