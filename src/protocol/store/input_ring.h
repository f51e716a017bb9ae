// The input log's file: a ring of sealed frames, each with some batches that follow a checkpoint.
//
// The file is written whole when it is made, so a sync commits nothing of the file system's. One
// frame is written and synced at a time, and the batches that come meanwhile share the next. A
// frame is overwritten only once the store has synced a checkpoint that covers it.
// docs/internals/store-format.md has the layout.
//
// Two threads meet here: the node's, and the one that calls step() and waits for the disk.
#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "base/time.h"
#include "protocol/store/logged_input.h"
#include "protocol/store/segment.h"

namespace abreast::store {

// Any call may block, and throws Error if it fails. A loss of power may keep any of the sectors
// that have been written since the last sync().
class RingDisk {
 public:
  virtual ~RingDisk() = default;

  // Empty if there is no such file.
  virtual Buffer read(const std::string& name) = 0;
  virtual void remove(const std::string& name) = 0;
  // The next two are for this file. If it is shorter, it is made of that many zeros, and synced.
  virtual void open(const std::string& name, uint64_t bytes) = 0;
  virtual void write(uint64_t offset, Bytes bytes) = 0;
  virtual void sync() = 0;
};

// What the ring of `lineage` has to add to that checkpoint. A replica may be writing to it.
LoggedInput read_logged_input(RingDisk& disk, const Key& key, uint64_t lineage,
                              const Position& checkpoint);

class InputRing {
 public:
  // About a second of the main load, for checkpoints that are 50 ms apart.
  static constexpr uint64_t kUsualBytes = 32 << 20;

  // `disk` must outlive it. `on_work` is called when step() has more to do.
  InputRing(RingDisk& disk, const Key& key, uint64_t bytes, std::function<void()> on_work);
  ~InputRing();

  // For the node's thread.

  // Drops what is queued, and removes the rings of the `ended` lineages.
  void open(uint64_t lineage, std::vector<uint64_t> ended);
  // Nothing until it has been read. It is given once for each open().
  std::optional<LoggedInput> take_found(const Position& checkpoint);
  // `checkpoint` has been synced since open(), so nothing that the file had before is needed. False
  // if the run can't go on, since the disk has failed or is behind, or the ring is full.
  [[nodiscard]] bool append(const Stretch& stretch, Bytes entries, const Position& checkpoint);
  RingStatus status() const;

  // For the disk's thread. It syncs at most once, and says whether it did anything.
  bool step(Time now);

 private:
  struct Frame {
    Stretch stretch;
    Position checkpoint;
    Buffer entries;
  };
  struct Opening {
    uint64_t lineage = 0;
    std::vector<uint64_t> ended;
  };
  struct Needed {
    Position last;
    uint64_t place;
  };

  void open_now(const Opening& opening);
  // Gives the bytes that it took, or 0 if it is not on the disk.
  uint64_t write(const Frame& frame, Time now);
  std::optional<uint64_t> find_room(uint64_t bytes, const Position& checkpoint);

  RingDisk& disk_;
  Key key_;
  const uint64_t ring_bytes_;
  const std::function<void()> on_work_;

  mutable std::mutex mutex_;
  std::optional<Opening> opening_;
  std::optional<Position> wanted_;
  bool was_asked_ = false;
  std::optional<LoggedInput> found_;
  Frame queued_;
  std::optional<Run> lost_;
  RingStatus status_;

  // The disk's thread's alone.
  uint64_t lineage_ = 0;
  Salt salt_{};
  std::optional<FrameCipher> cipher_;  // while the file is open
  uint64_t head_ = 0;                  // a place, which goes on rising as the ring wraps
  std::deque<Needed> needed_;          // bounded by the ring
  Frame writing_;
  Buffer sealed_;
  Time retry_at_ = Time::min();
};

}  // namespace abreast::store
