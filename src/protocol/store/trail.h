// The commits that a shadow has lately been, and the lines that have changed since each.
//
// They tell a new tail what it must begin with, and they are the shadow's way back. Only the thread
// that writes the shadow uses it.
//
// Invariant: every line in which the shadow has differed from the anchor, at any moment since, is
// named here. Commits before the last break have only a way back.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "protocol/checkpoint/old_lines.h"
#include "protocol/store/holding.h"

namespace abreast::store {

class Trail {
 public:
  // The shadow differs from each commit of `reach` in no other lines.
  struct Changes {
    Reach reach;
    checkpoint::LineSet lines;
  };

  // Null before the first commit.
  checkpoint::OldLines* old_lines() { return steps_.empty() ? nullptr : steps_.back().old.get(); }
  // The shadow is that commit now. A revival is a break, since the others may have gone on from
  // this state, and given up their way back to it.
  void mark(const Position& commit, int64_t stamp_ns);
  // It has not changed since the last mark(), and there has been no break.
  bool is_at_mark() const;
  std::optional<Position> last_mark() const { return last_mark_; }
  // Later commits don't lead on from those so far.
  void break_off();
  void forget_before_break();
  // It begins anew. The shadow is `commit`, and has come there from `anchor` if that is given.
  void begin(const Position& commit, std::optional<Changes> anchor);
  // As in replica::KeeperPort. A pin counts only once the shadow has been a commit that leads to
  // it.
  void pin_cleared(const Position& commit);
  void pin_anchor(const Position& commit);

  std::optional<Changes> since_anchor() const;
  std::optional<uint64_t> bytes_since_anchor() const;
  // Since the last commit that leads to `commit`, or else the earliest that is known, if any is.
  std::optional<Changes> since(const Position& commit) const;

  std::vector<Position> way_back() const;  // the commits that the shadow can become again
  uint64_t old_bytes() const;
  void drop_way_back();
  struct Return {
    Position commit;
    std::vector<checkpoint::LinesOfPage> changes;
  };
  // To the last of those that `reach` has, if any. That is a break.
  std::optional<Return> go_back(const Reach& reach, MutableBytes shadow);
  // The same, but only in a copy of the shadow.
  std::optional<Return> put_back(const Reach& reach, MutableBytes copy) const;

 private:
  // A commit, and what has changed from then until the next step.
  struct Step {
    void list(std::vector<checkpoint::LinesOfPage>& all) const;
    uint64_t lines() const { return old ? old->line_count() : line_count; }

    Position commit;
    int64_t stamp_ns = 0;
    Position end;  // the last commit that has no step of its own, or `commit`
    bool is_before_break = false;
    std::unique_ptr<checkpoint::OldLines> old;
    std::vector<checkpoint::LinesOfPage> changes;  // in place of `old`, once that has gone
    uint64_t line_count = 0;                       // likewise
  };

  // The index of the last that leads to `commit`.
  std::optional<size_t> find(const Position& commit) const;
  void add_steps(size_t first, Changes& changes) const;
  void drop_old_before(size_t end);
  void drop_steps();

  std::deque<Step> steps_;  // the last always has `old`
  size_t first_with_old_ = 0;
  std::optional<Position> last_mark_;  // since the last break
  std::optional<Changes> anchor_;      // as far as the step at `after_anchor_`
  size_t after_anchor_ = 0;
  uint64_t lines_since_anchor_ = 0;  // but for those of the last step
  std::vector<std::unique_ptr<checkpoint::OldLines>> unused_;
};

}  // namespace abreast::store
