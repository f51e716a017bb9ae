#include "protocol/store/loader.h"

#include <algorithm>

#include "base/check.h"
#include "protocol/checkpoint/restorer.h"

namespace abreast::store {

using checkpoint::kPageBytes;
using checkpoint::LinesOfPage;
using checkpoint::PageList;
using checkpoint::PageNumber;
using Base = LoadPlan::Base;

constexpr size_t kPagesInStep = 2048;
constexpr Duration kLookForAnswerEvery = 200us;
constexpr Duration kKeeperAnswersWithin = 10s;

Loader::Loader(Setup setup, Journals& journals, std::optional<LoadPlan> plan)
    : ImageEndpoint(std::move(setup)),
      store_(journals.keeping().store()),
      journal_(journals.own()),
      journals_(journals),
      plan_(std::move(plan)) {
  // A whole log has no entries for its zeros, so it can follow no other.
  if (plan_ && plan_->holding.is_whole && plan_->tail_keeper)
    plan_ = LoadPlan{Base::kKeeper, *plan_->tail_keeper, std::nullopt, plan_->holding};
}

Loader::Wait Loader::step(Time now) {
  // A failure of this says nothing of the disk.
  if (state_ == State::kRewinding) undo_writes();
  if (state_ > State::kInstalling) return kUntilOrdered;
  try {
    if (advance(now)) {
      moved_at_ = now;
      return kNoWait;
    }
    if (state_ != State::kSearching && now > moved_at_ + kKeeperAnswersWithin)
      throw Error("The keeper does not answer.");
    return {now + kLookForAnswerEvery};
  } catch (const Error& error) {
    const auto* unusable = dynamic_cast<const Unusable*>(&error);
    if (!plan_ && store_ != nullptr)
      store_->condemn(unusable != nullptr ? *unusable
                                          : Unusable(Condition::kDamaged, error.what()));
    state_ = State::kFailed;
    tell_failure(error.what());
    return kUntilOrdered;
  }
}

bool Loader::advance(Time now) {
  switch (state_) {
    case State::kStarting:
      start();
      return true;
    case State::kSearching:
      return take_search();
    case State::kReading:
      log_.is_done() ? end_part() : log_.read_frames();
      progress_.done_bytes = log_.done_bytes();
      return true;
    case State::kAsking:
      return take_commit(now);
    case State::kFetching:
      return fetch(now);
    default:
      install_part();
      return true;
  }
}

void Loader::hand_over() {
  if (state_ == State::kInstalled) tracker_.leftovers().emplace();
}

void Loader::start() {
  if (base_is(Base::kOwnDisk) && store_ == nullptr) throw Error("This machine has no storage.");
  if (!plan_) {
    log_.open(*store_, store_->chain());
    if (log_.is_done()) throw Error("The disk has no checkpoint.");
    progress_.total_bytes = log_.total_bytes();
    state_ = State::kReading;
  } else if (!plan_->tail_keeper && !base_is(Base::kKeeper)) {
    throw Error("No keeper has been named.");
  } else if (base_is(Base::kOwnShadow)) {
    return go_back_in_shadow(plan_->own_bases());
  } else if (base_is(Base::kOwnDisk)) {
    store_->search(plan_->own_bases());
    state_ = State::kSearching;
  } else {
    keeper_ = &journals_.keeping().begin_reading(plan_->base_keeper, {true, plan_->holding.reach});
    state_ = State::kAsking;
  }
  journals_.forget_shadow();
  tracker_.leftovers().reset();
  tracker_.warm_copy().reset();
  tracker_.prepare_for_resync({}, false);
}

void Loader::go_back_in_shadow(const Reach& reach) {
  const std::optional<Trail::Return> back = journals_.go_back(reach);
  if (!back)
    throw Error("This machine's memory has no checkpoint that the keeper's changes lead on from.");
  checkpoint::ShadowLog& log = tracker_.shadow_log();
  log.begin(0, log.extents());  // no other copy has a version of what the shadow now becomes
  note_changes(back->changes);
  base_ = back->commit;
  end_part();
}

bool Loader::take_search() {
  const std::optional<Survey> found = store_->take_search();
  if (!found) return false;
  if (found->chain.empty()) throw Error(found->found.detail);
  if (!found->is_vouched_for) doubtful_base_ = found->found.mark;
  log_.open(*store_, found->chain);
  progress_.total_bytes = log_.total_bytes();
  state_ = State::kReading;
  return true;
}

// The shadow is the base now, or the tail's last commit.
void Loader::end_part() {
  if (!reads_tail_ && !base_is(Base::kOwnShadow)) base_ = log_.last_commit();
  if (!plan_ || !plan_->tail_keeper || std::exchange(reads_tail_, true)) return begin_install();
  if (doubtful_base_) log_.look_for(*doubtful_base_);
  keeper_ = &journals_.keeping().begin_reading(*plan_->tail_keeper,
                                               {.reach = Reach::only(plan_->holding.last())});
  state_ = State::kAsking;
}

bool Loader::take_commit(Time now) {
  const std::optional<KeeperReader::Commit> commit = keeper_->poll_commit(now);
  if (!commit) return false;
  kept_ = *commit;
  const bool is_as_planned =
      reads_tail_
          ? !kept_.holding.is_whole && kept_.holding.reach.has(base_)
          : kept_.holding.is_whole &&
                (plan_.value().tail_keeper || kept_.holding.last() == plan_.value().holding.last());
  if (!is_as_planned) throw Error("The keeper no longer holds what it said.");
  state_ = State::kFetching;
  return true;
}

bool Loader::fetch(Time now) {
  const std::optional<Bytes> entries = keeper_->poll_entries(now);
  if (!entries) return false;
  if (reads_tail_) {
    const std::vector<LinesOfPage> changes = log_.apply_tail(*entries, old_lines());
    if (base_is(Base::kOwnShadow)) note_changes(changes);
    for (const auto [page, lines] : changes) tails_lines_[page] |= lines;
  } else {
    log_.apply_entries(*entries);
  }
  progress_ = {keeper_->cursor().done_bytes, keeper_->cursor().total_bytes};
  if (!keeper_->is_done()) return true;
  if (log_.last_commit() != kept_.holding.last()) throw Error("The keeper's log is cut short.");
  if (log_.misses_commit()) {
    store_->note_unfit_tail(kept_.holding.last());
    throw Error("Nothing shows that the keeper's changes lead on from this disk's checkpoint.");
  }
  end_part();
  return true;
}

// So all that knows of the shadow stays right, wherever the load ends.
void Loader::note_changes(const std::vector<LinesOfPage>& changes) {
  std::optional<PageList>& leftovers = tracker_.leftovers();
  for (const auto [page, lines] : changes) {
    tracker_.shadow_log().note(page);
    journals_.note(page, lines, {});
    if (leftovers && !tails_lines_.contains(page)) leftovers->push_back(page);
  }
}

// The pages that the guest has already must become the checkpoint's too, if only as zeros. But one
// that has been tracked all along differs from the shadow only where that is known.
void Loader::begin_install() {
  ABREAST_CHECK(!doubtful_base_ || (reads_tail_ && !log_.misses_commit()));
  state_ = State::kInstalling;
  std::optional<PageList>& leftovers = tracker_.leftovers();
  if (leftovers) {
    checkpoint::drop_repeats(*leftovers);
    to_install_ = *leftovers;
    return;
  }
  append_pages(tracker_.restart(setup_.interruption_point), to_install_);
  if (base_is(Base::kOwnShadow)) {
    append_pages(tracker_.shadow_log().extents(), to_install_);
  } else {
    log_.append_pages_not_zeros(to_install_);
  }
  checkpoint::drop_repeats(to_install_);
  for (PageNumber page : to_install_) append_page(page, extents_);
  tracker_.prepare_for_resync(extents_, true);
  tracker_.shadow_log().begin(0, extents_);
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
  if (installed_ == to_install_.size()) end_install();
}

void Loader::end_install() {
  tracker_.end_resync();
  progress_ = {};
  if (journal_ != nullptr && base_is(Base::kOwnDisk)) {
    journal_->resume(extents_, log_.total_bytes(), log_.connections(),
                     plan_ ? plan_->holding.reach : Reach{});
    for (const auto& [page, lines] : tails_lines_) journal_->note(page, lines, {});
  } else if (journal_ != nullptr && base_is(Base::kKeeper)) {
    journal_->keep_only(extents_);
  }
  Journals::Loaded loaded{.commit = log_.last_commit(), .connections = log_.connections()};
  if (plan_) {
    loaded.keeper = plan_->tail_keeper.value_or(plan_->base_keeper);
    loaded.description = kept_.found.description;
  }
  if (reads_tail_) loaded.anchor = {kept_.holding.reach, std::move(tails_lines_)};
  journals_.on_loaded(std::move(loaded));
  if (base_is(Base::kOwnShadow)) return undo_writes();
  state_ = State::kInstalled;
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
