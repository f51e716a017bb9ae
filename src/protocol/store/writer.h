// Appends to one lineage's log, and removes the segments that no checkpoint needs any more.
//
// Invariant: the segments of the last checkpoint that was synced, or found, stay until a later
// checkpoint has been synced. So do those of one that was found damaged. With a way back, so
// do those of every commit since the last that is known to have been cleared.
#pragma once

#include <deque>
#include <utility>

#include "protocol/store/survey.h"

namespace abreast::store {

// What the manifests so far add up to. A base repeats it.
struct Described {
  std::string description;
  Connections connections;
};

// For one thread. After a call has thrown, abandon() must be the next.
class Writer {
 public:
  // The first three must outlive it.
  Writer(Disk& disk, const Key& key, const Described& described, uint64_t lineage,
         const Survey& found, uint64_t segment_bytes, bool keeps_way_back = false);

  // From here on the log has every page anew, until end_base(). If it `continues`, it goes on
  // describing the same image, so checkpoints can be committed meanwhile.
  void begin_base(bool continues);
  void end_base();
  bool writes_base() const { return next_base_ != 0; }
  // The log goes on from the last checkpoint that was synced, or found.
  void resume();
  // Or from an earlier one, which a survey has found.
  void resume_from(const Survey& earlier);
  // Every later history has that commit. Says whether the way back has become shorter.
  bool pin_cleared(const Position& commit);
  bool awaits_pin() const { return way_back_.size() > 1; }
  // Gives up on all since the last checkpoint that was synced. A new base must follow.
  void abandon();
  bool is_open() const { return segment_.has_value(); }

  // All but its mark.
  void describe(const Manifest& manifest);
  void append(Buffer& entries);
  // The log has a whole base.
  bool can_commit() const { return whole_base_ != 0; }
  // The checkpoint is safe once sync() has returned.
  void commit(Buffer& entries, const Mark& mark, const Descent& descent = {});
  void sync();
  // Throws Error if a segment has gone that the open log builds on.
  void check_segments() const;
  uint64_t unsynced_bytes() const { return segment_ ? segment_->unsynced_bytes() : 0; }
  bool has_unsynced_commit() const { return unsynced_commit_.has_value(); }

  // Blanks take only what the segments leave of it.
  void set_room(uint64_t bytes) { room_bytes_ = bytes; }
  uint64_t take_written_bytes() { return std::exchange(written_bytes_, 0); }
  uint64_t stored_bytes() const;
  uint64_t segments_bytes() const;
  // Of the open log, or else of the last checkpoint's.
  uint64_t log_bytes() const;

 private:
  struct Committed {
    Place place;
    uint64_t first_segment = 0;
    Position position;
  };

  uint64_t first_kept_segment() const;
  void note_synced();
  uint64_t usual_segment_bytes() const;
  uint64_t most_blank_bytes() const;
  bool segment_is_full(size_t next_bytes) const;
  void open_segment(const Place& previous);
  void prepare_frame(Buffer& entries);
  void write(Buffer& entries);
  void remove_needless();

  Disk& disk_;
  const Key& key_;
  const Described& described_;
  const uint64_t lineage_;
  const uint64_t segment_bytes_;
  std::map<uint64_t, uint64_t> sizes_;  // of the segments, by their numbers
  uint64_t room_bytes_ = UINT64_MAX;
  uint64_t last_number_ = 0;
  std::optional<SegmentWriter> segment_;
  Committed committed_;
  uint64_t kept_through_ = 0;  // with first_kept_segment(), the segments that must stay
  // The first commit of each epoch and of each base, from the last such that has been cleared.
  std::deque<Committed> way_back_;
  std::optional<Committed> unsynced_commit_;
  uint64_t whole_base_ = 0;  // the segment in which the open log's last began, or 0
  uint64_t next_base_ = 0;   // likewise, of one that is being written
  Buffer unwritten_;         // entries, which go into the next frame
  uint64_t written_bytes_ = 0;
  uint64_t committed_bytes_ = 0;  // of all frames that had a commit
};

}  // namespace abreast::store
