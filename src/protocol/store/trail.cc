#include "protocol/store/trail.h"

#include <algorithm>
#include <utility>

namespace abreast::store {
namespace {

using checkpoint::LinesOfPage;
using checkpoint::OldLines;

// While nothing is cleared, further commits of an epoch share one step, which names each line once.
constexpr size_t kMostStepsWithOld = 256;
// A whole copy that is further behind than this moves no anchor.
constexpr size_t kMostSteps = 1024;
constexpr size_t kMostUnused = 16;

// Says how many were new.
uint64_t add_lines(const std::vector<LinesOfPage>& changes, checkpoint::LineSet& set) {
  uint64_t added = 0;
  for (const auto [page, lines] : changes) {
    checkpoint::LineMask& known = set[page];
    added += std::popcount(lines & ~std::exchange(known, known | lines));
  }
  return added;
}

}  // namespace

void Trail::Step::list(std::vector<LinesOfPage>& all) const {
  if (old) return old->list(all);
  all.insert(all.end(), changes.begin(), changes.end());
}

void Trail::mark(const Position& commit, int64_t stamp_ns) {
  if (last_mark_ && (commit <= *last_mark_ || commit.restoration != last_mark_->restoration))
    break_off();
  const bool goes_on = last_mark_ && last_mark_->leads_to(commit);
  last_mark_ = commit;
  if (goes_on && steps_.size() - first_with_old_ >= kMostStepsWithOld) {
    steps_.back().end = commit;
    return;
  }
  if (anchor_) lines_since_anchor_ += steps_.back().lines();
  if (unused_.empty()) unused_.push_back(std::make_unique<OldLines>());
  steps_.push_back(
      {.commit = commit, .stamp_ns = stamp_ns, .end = commit, .old = std::move(unused_.back())});
  unused_.pop_back();
  drop_steps();
}

bool Trail::is_at_mark() const {
  return last_mark_ && steps_.back().commit == last_mark_ && steps_.back().lines() == 0;
}

void Trail::break_off() {
  for (Step& step : steps_) step.is_before_break = true;
  last_mark_.reset();
  anchor_.reset();
}

void Trail::forget_before_break() {
  if (!last_mark_) *this = {};
  drop_old_before(std::ranges::count(steps_, true, &Step::is_before_break));
  drop_steps();
}

void Trail::begin(const Position& commit, std::optional<Changes> anchor) {
  *this = {};
  mark(commit, 0);  // its epoch has ended, so it is never pinned
  anchor_ = std::move(anchor);
  if (!anchor_) return;
  for (const auto& [page, lines] : anchor_->lines) lines_since_anchor_ += std::popcount(lines);
}

// Positions rise between breaks, so the search ends early.
std::optional<size_t> Trail::find(const Position& commit) const {
  for (size_t index = steps_.size(); index-- > 0 && !steps_[index].is_before_break;) {
    if (steps_[index].commit.leads_to(commit)) return index;
    if (steps_[index].commit < commit) break;
  }
  return std::nullopt;
}

void Trail::pin_cleared(const Position& commit) {
  drop_old_before(find(commit).value_or(0));
  drop_steps();
}

void Trail::pin_anchor(const Position& commit) {
  if (anchor_ && commit <= anchor_->reach.first) return;
  const std::optional<size_t> index = find(commit);
  if (!index || (anchor_ && steps_[*index].commit <= anchor_->reach.first)) return;
  // The primary's disk has that commit, and may have left the one before it out.
  if (steps_[*index].commit != commit && commit <= last_mark_) return;
  anchor_ = Changes{.reach = Reach::only(steps_[*index].commit)};
  anchor_->reach.first_stamp_ns = steps_[*index].stamp_ns;
  after_anchor_ = *index;
  lines_since_anchor_ = 0;
  for (size_t each = *index; each + 1 < steps_.size(); ++each)
    lines_since_anchor_ += steps_[each].lines();
  drop_steps();
}

void Trail::drop_old_before(size_t end) {
  for (; first_with_old_ < end; ++first_with_old_) {
    Step& step = steps_[first_with_old_];
    step.line_count = step.old->line_count();
    if (!step.is_before_break) step.old->list(step.changes);
    step.old->clear();
    if (unused_.size() < kMostUnused) unused_.push_back(std::move(step.old));
    step.old.reset();
  }
}

void Trail::drop_steps() {
  for (; first_with_old_ > 0; --first_with_old_, steps_.pop_front()) {
    const Step& first = steps_.front();
    if (anchor_ && after_anchor_ > 0) {
      --after_anchor_;
    } else if (!first.is_before_break && steps_.size() <= kMostSteps) {
      return;
    } else if (anchor_) {
      lines_since_anchor_ -= first.line_count - add_lines(first.changes, anchor_->lines);
      anchor_->reach.extend(first.end);
    }
  }
}

void Trail::add_steps(size_t first, Changes& changes) const {
  std::vector<LinesOfPage> listed;
  for (size_t index = first; index < steps_.size(); ++index, listed.clear()) {
    steps_[index].list(listed);
    add_lines(listed, changes.lines);
    changes.reach.extend(steps_[index].end);
  }
}

std::optional<Trail::Changes> Trail::since_anchor() const {
  std::optional<Changes> changes = anchor_;
  if (changes) add_steps(after_anchor_, *changes);
  return changes;
}

std::optional<uint64_t> Trail::bytes_since_anchor() const {
  if (!anchor_) return std::nullopt;
  return (lines_since_anchor_ + steps_.back().lines()) * kLineBytes;
}

std::optional<Trail::Changes> Trail::since(const Position& commit) const {
  if (!last_mark_) return std::nullopt;
  const size_t earliest = std::ranges::find(steps_, false, &Step::is_before_break) - steps_.begin();
  const size_t first = find(commit).value_or(earliest);
  Changes changes{.reach = Reach::only(steps_[first].commit)};
  add_steps(first, changes);
  return changes;
}

std::vector<Position> Trail::way_back() const {
  std::vector<Position> commits;
  for (size_t index = steps_.size(); index-- > first_with_old_ && steps_[index].old->has_bytes();)
    commits.push_back(steps_[index].commit);
  return commits;
}

uint64_t Trail::old_bytes() const {
  uint64_t lines = 0;
  for (size_t index = steps_.size(); index-- > first_with_old_ && steps_[index].old->has_bytes();)
    lines += steps_[index].lines();
  return lines * kLineBytes;
}

void Trail::drop_way_back() {
  if (steps_.empty()) return;
  drop_old_before(steps_.size() - 1);
  steps_.back().old->drop_bytes();
  drop_steps();
}

std::optional<Trail::Return> Trail::put_back(const Reach& reach, MutableBytes copy) const {
  const std::vector<Position> commits = way_back();
  const auto found =
      std::ranges::find_if(commits, [&](const Position& each) { return reach.has(each); });
  if (found == commits.end()) return std::nullopt;
  Return back{*found};
  for (auto step = steps_.rbegin();; ++step) {
    step->old->put_back(copy);
    step->old->list(back.changes);
    if (step->commit == back.commit) return back;
  }
}

// The later commits are forgotten, since the shadow's history now goes another way.
std::optional<Trail::Return> Trail::go_back(const Reach& reach, MutableBytes shadow) {
  std::optional<Return> back = put_back(reach, shadow);
  if (!back) return std::nullopt;
  break_off();
  while (steps_.back().commit != back->commit) steps_.pop_back();
  steps_.back().old->clear();
  return back;
}

}  // namespace abreast::store
