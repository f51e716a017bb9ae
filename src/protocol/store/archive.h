// A store's checkpoint as one file, which can be taken to other machines: see
// docs/internals/store-format.md.
//
// It is a segment like any other, and as safe. Both directions throw Unusable at what is damaged,
// and Error if a disk fails.
#pragma once

#include <functional>

#include "protocol/store/survey.h"

namespace abreast::store {

inline constexpr SegmentName kArchiveName{.lineage = 0, .number = 1};

// Files that travel with the checkpoint, by their names.
using Attachments = std::map<std::string, Buffer>;
// Is called after each frame. The total is 0 if it is not known.
using OnProgress = std::function<void(uint64_t done_bytes, uint64_t total_bytes)>;
// Takes the next changes of a checkpoint, and leaves the buffer empty.
using OnChanges = std::function<void(Buffer&)>;

// `found` is a survey of `lineage` on `disk`, and whole. The file on `out` is synced in the end.
void write_archive(Disk& disk, const Key& key, uint64_t lineage, const Survey& found,
                   const Attachments& attachments, Disk& out, const OnProgress& on_progress);

// A lineage that `disk` doesn't have yet, and what its first checkpoint is to be known by.
struct NewLineage {
  Disk& disk;
  uint64_t lineage = 0;
  Mark mark;
  std::string description;
};

// As if it were archived and then restored.
void copy_checkpoint(Disk& disk, const Key& key, uint64_t lineage, const Survey& found,
                     const NewLineage& target, const OnProgress& on_progress);

class ArchiveReader {
 public:
  // Reads as far as the image. `file` and `key` must outlive it.
  ArchiveReader(Disk& file, const Key& key);

  const Mark& mark() const { return mark_; }
  const std::string& description() const { return description_; }
  const Attachments& attachments() const { return attachments_; }

  // Only if all of the archive is sound does the lineage get its commit.
  void copy_to(const NewLineage& target, const OnProgress& on_progress);
  // It returns only if all of the archive is sound.
  void read_rest(const OnChanges& on_changes, const OnProgress& on_progress);

 private:
  SegmentReader::Frame next_frame();

  Disk& file_;
  const Key& key_;
  SegmentReader segment_;
  uint64_t offset_ = kBlockBytes;
  Mark mark_;
  std::string description_;
  Attachments attachments_;
};

}  // namespace abreast::store
