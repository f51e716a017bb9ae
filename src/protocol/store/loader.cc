#include "base/tr.h"
#include "protocol/store/loader.h"

#include <algorithm>

#include "protocol/checkpoint/restorer.h"

namespace abreast::store {

using checkpoint::kPageBytes;
using checkpoint::PageList;
using checkpoint::PageNumber;

constexpr size_t kPagesInStep = 2048;

Loader::Loader(Setup setup, Store& store, Journal& journal)
    : ImageEndpoint(std::move(setup)), store_(store), journal_(journal) {}

Loader::Wait Loader::step(Time /*now*/) {
  // A failure of this says nothing of the disk.
  if (state_ == State::kRewinding) undo_writes();
  try {
    switch (state_) {
      case State::kStarting:
        start();
        return kNoWait;
      case State::kReading:
        log_.is_done() ? begin_install() : log_.read_frames();
        progress_.done_bytes = log_.done_bytes();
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
  if (log_.is_done()) throw Error("The disk has no checkpoint.");
  tracker_.prepare_for_resync({}, false);
  progress_.total_bytes = log_.total_bytes();
tr('L'); state_ = State::kReading;
}

// The pages that the guest has as it starts must become the checkpoint's too, if only as zeros.
void Loader::begin_install() {
  append_pages(tracker_.restart(setup_.interruption_point), to_install_);
  log_.append_pages_not_zeros(to_install_);
  std::ranges::sort(to_install_);
  to_install_.erase(std::unique(to_install_.begin(), to_install_.end()), to_install_.end());
  for (PageNumber page : to_install_) append_page(page, extents_);
  tracker_.prepare_for_resync(extents_, true);
  tracker_.shadow_log().begin(0, extents_);
tr('L'); state_ = State::kInstalling;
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
  store_.keep_loaded_connections(log_.connections());
  journal_.resume(extents_, log_.total_bytes(), log_.connections());
  progress_ = {};
tr('L'); state_ = State::kInstalled;
  tell(checkpoint::ImageEvent::kInstalled);
}

void Loader::undo_writes() {
  checkpoint::Restorer restorer(image_, setup_.pool);
  PageList pages;
  tracker_.take_all(pages);
  restorer.review({pages});
  restorer.install();
  tracker_.take_missed(pages);
  restorer.review({pages});
  restorer.install();
  state_ = State::kInstalled;
  tell(checkpoint::ImageEvent::kInstalled);
}

}  // namespace abreast::store
