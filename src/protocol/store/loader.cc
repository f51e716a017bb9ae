#include "base/tr.h"
#include "protocol/store/loader.h"

#include <algorithm>

namespace abreast::store {

using checkpoint::Extents;
using checkpoint::kPageBytes;
using checkpoint::PageList;
using checkpoint::PageNumber;

constexpr size_t kPagesInStep = 2048;

// Workers that faulted in pages of one page table would wait for its lock.
static size_t worker_of(PageNumber page) {
  constexpr PageNumber kPagesInTable = 512;
  return page / kPagesInTable % checkpoint::WorkerPool::kMaxWorkers;
}

Loader::Loader(Setup setup, Store& store, Journal& journal)
    : ImageEndpoint(std::move(setup)), store_(store), journal_(journal) {}

Loader::Wait Loader::step(Time /*now*/) {
  try {
    switch (state_) {
      case State::kStarting:
        start();
        return kNoWait;
      case State::kReading:
        link_index_ < chain_.size() ? read_frames() : begin_install();
        return kNoWait;
      case State::kInstalling:
        install_part();
        return kNoWait;
      default:
        return kUntilOrdered;
    }
  } catch (const Error& error) {
    const auto* unusable = dynamic_cast<const Unusable*>(&error);
    store_.condemn(unusable != nullptr ? *unusable : Unusable(Condition::kDamaged, error.what()));
    state_ = State::kFailed;
    tell_failure(error.what());
    return kUntilOrdered;
  }
}

void Loader::hand_over() {
  if (state_ == State::kInstalled) tracker_.leftovers().emplace();
}

void Loader::start() {
  if (chain_.empty()) throw Error("The disk has no checkpoint.");
  tracker_.prepare_for_resync({}, false);
  for (const Place& place : chain_) progress_.total_bytes += place.offset;
tr('L',1);
  state_ = State::kReading;
}

void Loader::read_frames() {
  const Place& end = chain_[link_index_];
  if (!segment_) {
    segment_.emplace(store_.read_segment(end.segment));
    offset_ = kBlockBytes;
  }
  if (offset_ >= end.offset) {
    log_bytes_ += end.offset;
    segment_.reset();
    ++link_index_;
    return;
  }
  for (const SegmentReader::Frame& frame : segment_->read_some(offset_, end.offset, setup_.pool)) {
    for (Reader body(frame.body); !body.done();) apply(take_entry(body));
    offset_ = frame.end;
  }
  apply_changes();
  progress_.done_bytes = log_bytes_ + offset_;
}

void Loader::apply(const Entry& entry) {
  switch (entry.tag) {
    case Tag::kLines:
    case Tag::kPage:
    case Tag::kWords:
      changes_.push_back(lines_in(entry));
      return;
    case Tag::kKeepOnly:
      apply_changes();
      return keep_only(all_in<checkpoint::Extent>(entry));
    case Tag::kClearTable:
      connections_ = {};
      return;
    case Tag::kResets:
      for (const Reset& reset : all_in<Reset>(entry)) connections_.add(reset);
      return;
    case Tag::kRows:
      for (const Row& row : all_in<Row>(entry)) apply_row(row, connections_.table);
      return;
    default:
      return;
  }
}

void Loader::apply_changes() {
  setup_.pool.run(changes_.size(), [&](checkpoint::Share share) {
    for (const PageLines& change : changes_) {
      if (share.has(worker_of(change.page))) apply_lines(change);
    }
  });
  changes_.clear();
}

void Loader::apply_lines(const PageLines& change) {
  if (change.page >= image_.pages()) throw Error("The stored image is larger than this guest's.");
  uint8_t* page = image_.shadow_page(change.page);
  PageSet& written = written_[worker_of(change.page)];
  if (change.tag == Tag::kPage && written.contains(change.page)) std::memset(page, 0, kPageBytes);
  if (change.lines != 0) written.insert(change.page);
  change.write_to(page);
}

void Loader::keep_only(const Extents& extents) {
  auto clear_if_outside = [&](PageNumber page) {
    const auto next = std::ranges::upper_bound(extents, page, {}, &checkpoint::Extent::end);
    const bool is_kept = next != extents.end() && next->first <= page;
    if (!is_kept) std::memset(image_.shadow_page(page), 0, kPageBytes);
    return !is_kept;
  };
  for (PageSet& written : written_) erase_if(written, clear_if_outside);
}

// The pages that the guest has as it starts must become the checkpoint's too, if only as zeros.
void Loader::begin_install() { tr('L',2);
  append_pages(tracker_.restart(setup_.interruption_point), to_install_);
  setup_.pool.run(written_.front().size(), [&](checkpoint::Share share) {
    for (size_t worker = share.worker; worker < written_.size(); worker += share.workers) {
      erase_if(written_[worker],
               [&](PageNumber page) { return checkpoint::is_zeros(image_.shadow_page(page)); });
    }
  });
  for (const PageSet& written : written_)
    to_install_.insert(to_install_.end(), written.begin(), written.end());
  written_ = {};
  std::ranges::sort(to_install_);
  to_install_.erase(std::unique(to_install_.begin(), to_install_.end()), to_install_.end());
  for (PageNumber page : to_install_) append_page(page, extents_);
  tracker_.prepare_for_resync(extents_, true);
  tracker_.shadow_log().begin(0, extents_);
tr('L',3);
  state_ = State::kInstalling;
}

void Loader::install_part() {
  const checkpoint::Pages part =
      checkpoint::Pages(to_install_)
          .subspan(installed_)
          .first(std::min(kPagesInStep, to_install_.size() - installed_));
  setup_.pool.run(part.size(), [&](checkpoint::Share share) {
    const size_t end = part.size() * (share.worker + 1) / share.workers;
    for (size_t index = part.size() * share.worker / share.workers; index < end; ++index)
      std::memcpy(image_.live_page(part[index]), image_.shadow_page(part[index]), kPageBytes);
  });
  installed_ += part.size();
  if (installed_ < to_install_.size()) return;
  tracker_.end_resync();
  store_.keep_loaded_connections(connections_);
  journal_.resume(extents_, log_bytes_, std::move(connections_));
  progress_ = {};
tr('L',4);
  state_ = State::kInstalled;
  tell(checkpoint::ImageEvent::kInstalled);
}

}  // namespace abreast::store
