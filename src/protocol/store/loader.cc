#include "protocol/store/loader.h"

#include <algorithm>

namespace abreast::store {

using checkpoint::Extents;
using checkpoint::kPageBytes;
using checkpoint::PageList;
using checkpoint::PageNumber;

constexpr size_t kPagesInStep = 2048;

Loader::Loader(Setup setup, Store& store, Journal& journal)
    : ImageEndpoint(std::move(setup)), store_(store), journal_(journal) {}

Loader::Wait Loader::step(Time /*now*/) {
  try {
    switch (state_) {
      case State::kStarting:
        start();
        return kNoWait;
      case State::kReading:
        link_index_ < chain_.size() ? read_frame() : begin_install();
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
  state_ = State::kReading;
}

void Loader::read_frame() {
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
  const std::optional<SegmentReader::Frame> frame = segment_->read(offset_);
  if (!frame) throw segment_->damage_at(offset_);
  for (Reader body(frame->body); !body.done();) apply(take_entry(body));
  offset_ = frame->end;
  progress_.done_bytes = log_bytes_ + offset_;
}

void Loader::apply(const Entry& entry) {
  switch (entry.tag) {
    case Tag::kLines:
    case Tag::kPage:
      return apply_lines(lines_in(entry), entry.tag == Tag::kPage);
    case Tag::kKeepOnly:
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

void Loader::apply_lines(const PageLines& change, bool replaces) {
  if (change.page >= image_.pages()) throw Error("The stored image is larger than this guest's.");
  uint8_t* page = image_.shadow_page(change.page);
  if (replaces && written_.contains(change.page)) std::memset(page, 0, kPageBytes);
  if (change.lines != 0) written_.insert(change.page);
  const uint8_t* line = change.bytes.data();
  checkpoint::for_each_line(change.lines, [&](size_t offset) {
    std::memcpy(page + offset, std::exchange(line, line + kLineBytes), kLineBytes);
  });
}

void Loader::keep_only(const Extents& extents) {
  erase_if(written_, [&](PageNumber page) {
    const auto next = std::ranges::upper_bound(extents, page, {}, &checkpoint::Extent::end);
    const bool is_kept = next != extents.end() && next->first <= page;
    if (!is_kept) std::memset(image_.shadow_page(page), 0, kPageBytes);
    return !is_kept;
  });
}

// The pages that the guest has as it starts must become the checkpoint's too, if only as zeros.
void Loader::begin_install() {
  PageList own;
  append_pages(tracker_.restart(setup_.interruption_point), own);
  written_.insert(own.begin(), own.end());
  std::ranges::sort(own);
  for (PageNumber page : std::exchange(written_, {})) {
    if (std::ranges::binary_search(own, page) || !checkpoint::is_zeros(image_.shadow_page(page)))
      to_install_.push_back(page);
  }
  std::ranges::sort(to_install_);
  for (PageNumber page : to_install_) append_page(page, extents_);
  tracker_.prepare_for_resync(extents_, true);
  tracker_.shadow_log().begin(0, extents_);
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
  state_ = State::kInstalled;
  tell(checkpoint::ImageEvent::kInstalled);
}

}  // namespace abreast::store
