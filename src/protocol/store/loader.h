// Fills a guest that has never run with the checkpoint that its store has found.
//
// It tells of kInstalled, or of a failure, after which the guest is of no use. Its steps wait for
// the disk.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "protocol/checkpoint/image_endpoint.h"
#include "protocol/store/entries.h"
#include "protocol/store/journal.h"

namespace abreast::store {

class Loader final : public checkpoint::ImageEndpoint {
 public:
  // `journal` must be new, and the tracker's. It and `store` must outlive the loader.
  Loader(Setup setup, Store& store, Journal& journal);

  Wait step(Time now) override;
  void hand_over() override;

 private:
  enum class State { kStarting, kReading, kInstalling, kInstalled, kFailed };

  using PageSet = boost::unordered_flat_set<checkpoint::PageNumber>;

  void start();
  void read_frames();
  void apply(const Entry& entry);
  void apply_changes();
  void apply_lines(const PageLines& change);
  void keep_only(const checkpoint::Extents& extents);
  void begin_install();
  void install_part();

  Store& store_;
  Journal& journal_;
  const checkpoint::Image image_ = tracker_.image();
  const std::vector<Place> chain_ = store_.chain();
  State state_ = State::kStarting;
  size_t link_index_ = 0;  // in `chain_`
  std::optional<SegmentReader> segment_;
  uint64_t offset_ = 0;
  uint64_t log_bytes_ = 0;
  // Those that have been read, and whether each replaces its page.
  std::vector<PageLines> changes_;
  std::array<PageSet, checkpoint::WorkerPool::kMaxWorkers> written_;  // in the shadow, by worker
  Connections connections_;
  checkpoint::Extents extents_;
  checkpoint::PageList to_install_;
  size_t installed_ = 0;
};

}  // namespace abreast::store
