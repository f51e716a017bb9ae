// Takes checkpoints from a shadow, as a machine's disk does.
//
// Whoever writes the shadow says so here: a primary's sender, and a backup's or a spare's receiver.
// All calls come from the thread that drives that, and only during them is the shadow read.
#pragma once

#include "base/time.h"
#include "protocol/checkpoint/extent.h"
#include "protocol/checkpoint/old_lines.h"
#include "protocol/checkpoint/words.h"

namespace abreast::checkpoint {

class Sink {
 public:
  virtual ~Sink() = default;

  // Whether it writes checkpoints somewhere just now. If not, it needs no notes, and no output
  // waits for it. Only commit() and step() change that.
  virtual bool writes() const { return true; }
  // If it has any, each line must be saved there before it changes. They last until the next call
  // of commit() or step().
  virtual OldLines* old_lines() { return nullptr; }
  // What the shadow is given next doesn't lead on from its last checkpoint, as in a join. A copy
  // that `is_fed` has two whole replicas ahead of it, and so needs no way back.
  virtual void break_off(bool /*is_fed*/) {}
  // The shadow has become zeros outside `extents`. A new sink takes it to hold anything inside.
  virtual void keep_only(const Extents& extents) = 0;
  // Those lines of the shadow have changed. `words` is empty, or says where in each of them.
  virtual void note(PageNumber page, LineMask lines, std::span<const WordMask> words) = 0;
  // The shadow is a checkpoint. It must stay as it is for as long as holds_shadow(), or else the
  // sink gives that checkpoint up.
  virtual void commit() = 0;
  virtual bool holds_shadow() const = 0;
  // Does a little of whatever is left. Says when to call again at the latest.
  virtual Time step(Time now) = 0;
};

}  // namespace abreast::checkpoint
