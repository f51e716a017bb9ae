// The backup's half of a checkpoint.
//
// Deltas go into the shadow while the backup's own guest runs on, untouched. Meanwhile the restorer
// keeps a list of the lines in which guest and shadow differ, whichever of them was changed. Most
// of what the primary wrote the backup has written too, so the list is short, and installing a
// checkpoint is only a matter of copying those lines.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <utility>
#include <vector>

#include "protocol/checkpoint/delta.h"
#include "protocol/checkpoint/shadow_log.h"
#include "protocol/checkpoint/sink.h"

namespace abreast::checkpoint {

class Restorer {
 public:
  // Until review() says otherwise, guest and shadow are taken to be equal.
  // It notes each change to the shadow in `log` and in `sink`, if it has them.
  explicit Restorer(const Image& image, WorkerPool& pool = WorkerPool::alone(),
                    ShadowLog* log = nullptr, Sink* sink = nullptr);

  // Each part is a run of deltas. Returns false, and changes nothing, if one is malformed.
  [[nodiscard]] bool apply(const std::vector<Bytes>& parts);

  // Puts each hashed page into the shadow, if the guest or the shadow has it. Gives those that
  // neither has, which must be replaced before the next install(); or nothing if it is malformed.
  std::optional<PageList> judge_hashes(Bytes hashes, const PageHashKey& key);

  // The backup's own guest has made `writes`. It may be running, provided that writes from now
  // on are tracked and will be reviewed.
  void review(Writes writes);

  // Makes the guest equal to the shadow. It must be parked, with all its writes reviewed.
  void install();

  // From now on, each page of the shadow that is changed is appended to `pages`.
  void list_changes_in(PageList& pages) { changed_ = &pages; }
  void stop_listing_changes() { changed_ = nullptr; }

  // What install() would copy now.
  size_t stale_bytes() const { return stale_lines_ * kLineBytes; }
  PageList stale_pages() const;

 private:
  // What each of the workers, or one alone, has added to a message or sent in parallel.
  static constexpr size_t kMaxDeltasAtOnce = 2 * WorkerPool::kMaxWorkers;

  bool read(const std::vector<Bytes>& parts);
  // Gives those of its lines that now differ, or of the whole page if it replaces it.
  LineMask apply_change(const PageChange& change, OldLines* old) const;
  OldLines* old_lines() const { return sink_ != nullptr ? sink_->old_lines() : nullptr; }
  void prepare_to_note(const PageChange& change) const;
  // A page whose hash has come is logged whole, though it may have stayed as it was.
  void note_change(PageNumber page, LineMask lines, bool was_replaced);
  // Those of `kept` that were stale stay so too.
  void set_stale(PageNumber page, LineMask lines, LineMask kept = 0);

  Image image_;
  WorkerPool& pool_;
  ShadowLog* log_;
  Sink* sink_;
  PageList* changed_ = nullptr;
  // Only the pages that have any. A table of all pages takes milliseconds to make and to free, for
  // which a switchover's clients would wait.
  boost::unordered_flat_map<PageNumber, LineMask> stale_;
  std::vector<std::pair<PageNumber, LineMask>> installing_;
  std::array<DeltaReader, kMaxDeltasAtOnce> readers_;
  WordMasks words_;
  std::vector<PageChange> changes_;
  Findings<LineMask> differing_;
  size_t stale_lines_ = 0;
};

}  // namespace abreast::checkpoint
