// Finds the writes of a guest whose server may fork. Each of its processes runs in a vessel, which
// has page tables of its own: see guest/core/vessels.h.
//
// Only a vessel that has held the baton since its last scan is scanned, so a process that has not
// run costs nothing. A page counts as written if the vessel has it mapped and unprotected. So a
// vessel may run before anybody has heard of it, and protecting pages only saves comparing them.
// journal/scanning-the-vessels-that-ran.md
#pragma once

#include <memory>

#include "io/dirty/existing_extents.h"
#include "io/dirty/note_reader.h"
#include "io/dirty/thread_pool.h"
#include "io/launch/guest_process.h"

namespace abreast::dirty {

// For one thread at a time.
class VesselScan {
 public:
  // The guest must have parked once, and must outlive this.
  explicit VesselScan(const launch::GuestProcess& guest);
  VesselScan(const VesselScan&) = delete;
  VesselScan& operator=(const VesselScan&) = delete;
  ~VesselScan();

  // Appends at least the pages that were written since the last call, but for the noted ones. The
  // guest may be running. Returns false if any page may have been written. Throws GuestGone.
  [[nodiscard]] bool take_all(PageList& pages) { return take(pages, Scope::kAll); }
  // The same for one vessel at most. What it can't tell is left to take_all().
  void take_some(PageList& pages) { has_missed_some_ = !take(pages, Scope::kStalest); }
  // As NoteReader::take().
  void take_noted(PageList& pages, checkpoint::LineMasks& lines) { notes_.take(pages, lines); }

 private:
  class Tables;
  enum class Scope { kAll, kStalest };

  [[nodiscard]] bool take(PageList& pages, Scope scope);
  std::vector<size_t> slots_to_scan(Scope scope);
  // Several threads may call it at once, for different slots.
  void scan(size_t slot, PageList& pages);
  [[nodiscard]] bool scan_those_that_ran(PageList& pages, Scope scope);
  [[nodiscard]] bool take_declared(PageList& pages);

  const launch::GuestProcess& guest_;
  NoteReader notes_;
  std::vector<std::unique_ptr<Tables>> tables_;  // by slot. Null until its vessel has run
  uint64_t declared_taken_;
  ThreadPool pool_{/*spin=*/1us};
  bool has_missed_some_ = false;
  bool has_failed_ = false;
};

}  // namespace abreast::dirty
