#include "protocol/store/archive.h"

#include <algorithm>

#include "protocol/store/entries.h"
#include "protocol/store/store.h"

namespace abreast::store {
namespace {

// The disk may be the live store's, whose syncs must not wait long for these.
constexpr Tuning kTuning;

void add_attachments(const Attachments& attachments, SegmentWriter& out) {
  for (const auto& [name, bytes] : attachments) {
    Bytes left = bytes;
    do {
      Buffer value(name.begin(), name.end());
      value.push_back(0);
      append(value, left.first(std::min(left.size(), kTuning.frame_bytes)));
      left = left.subspan(value.size() - name.size() - 1);
      Buffer body;
      append_entry(body, Tag::kAttachment, value);
      out.append(body);
    } while (!left.empty());
  }
}

// The earlier commits are left out, so an archive that has been cut short has no checkpoint at all.
void copy_changes(Bytes frame, Buffer& body) {
  for (Reader entries(frame); !entries.done();) {
    const Entry entry = take_entry(entries);
    if (entry.tag != Tag::kCommit && entry.tag != Tag::kDescription)
      append_entry(body, entry.tag, entry.value);
  }
}

void read_changes(Disk& disk, const Key& key, uint64_t lineage, const Survey& found,
                  const OnChanges& on_changes, const OnProgress& on_progress) {
  uint64_t total_bytes = 0;
  uint64_t done_bytes = 0;
  Buffer body;
  for (const Place& end : found.chain) total_bytes += end.offset;
  for (const Place& end : found.chain) {
    SegmentReader segment(disk, key, {lineage, end.segment});
    for (uint64_t offset = kBlockBytes; offset < end.offset;) {
      const std::optional<SegmentReader::Frame> frame = segment.read(offset);
      if (!frame) throw segment.damage_at(offset);
      copy_changes(frame->body, body);
      offset = frame->end;
      if (body.size() >= kTuning.frame_bytes) on_changes(body);
      on_progress(done_bytes + offset, total_bytes);
    }
    done_bytes += end.offset;
  }
  on_changes(body);
}

void write_lineage(const NewLineage& target, const Key& key,
                   const std::function<void(const OnChanges&)>& read) {
  const Described described{.description = target.description};
  Writer writer(target.disk, key, described, target.lineage, {}, kTuning.segment_bytes);
  writer.begin_base(false);
  // The table that a base begins with must come before the state's own rows.
  Buffer nothing;
  writer.append(nothing);
  read([&](Buffer& changes) {
    writer.append(changes);
    if (writer.unsynced_bytes() >= kTuning.max_unsynced_bytes) writer.sync();
  });
  writer.end_base();
  writer.commit(nothing, target.mark);
  writer.sync();
}

}  // namespace

void write_archive(Disk& disk, const Key& key, uint64_t lineage, const Survey& found,
                   const Attachments& attachments, Disk& out, const OnProgress& on_progress) {
  const Commit commit{found.found.mark, kArchiveName.number};
  SegmentWriter archive(out, key, kArchiveName, {});
  add_attachments(attachments, archive);
  Buffer body;
  append_description(body, found.found.description);
  append_entry(body, Tag::kArchiveMark, bytes_of(commit));
  archive.append(std::exchange(body, {}));

  const auto add = [&](Buffer& changes) {
    archive.append(changes);
    changes.clear();
    if (archive.unsynced_bytes() >= kTuning.max_unsynced_bytes) archive.sync();
  };
  read_changes(disk, key, lineage, found, add, on_progress);
  append_entry(body, Tag::kCommit, bytes_of(commit));
  archive.append(body);
  archive.sync();
}

void copy_checkpoint(Disk& disk, const Key& key, uint64_t lineage, const Survey& found,
                     const NewLineage& target, const OnProgress& on_progress) {
  write_lineage(target, key, [&](const OnChanges& on_changes) {
    read_changes(disk, key, lineage, found, on_changes, on_progress);
  });
}

ArchiveReader::ArchiveReader(Disk& file, const Key& key)
    : file_(file), key_(key), segment_(file, key, kArchiveName) {
  for (bool has_mark = false; !has_mark;) {
    for (Reader entries(next_frame().body); !entries.done();) {
      const Entry entry = take_entry(entries);
      const auto zero = std::ranges::find(entry.value, 0);
      if (entry.tag == Tag::kDescription) {
        description_.assign(entry.value.begin(), entry.value.end());
      } else if (entry.tag == Tag::kAttachment && zero != entry.value.end()) {
        append(attachments_[{entry.value.begin(), zero}], {zero + 1, entry.value.end()});
      } else if (entry.tag == Tag::kArchiveMark) {
        mark_ = commit_in(entry).mark;
        has_mark = true;
      }
    }
  }
}

SegmentReader::Frame ArchiveReader::next_frame() {
  const std::optional<SegmentReader::Frame> frame = segment_.read(offset_);
  if (!frame) throw segment_.damage_at(offset_);
  offset_ = frame->end;
  return *frame;
}

void ArchiveReader::copy_to(const NewLineage& target, const OnProgress& on_progress) {
  write_lineage(target, key_,
                [&](const OnChanges& on_changes) { read_rest(on_changes, on_progress); });
}

void ArchiveReader::read_rest(const OnChanges& on_changes, const OnProgress& on_progress) {
  const uint64_t total_bytes = file_.size(kArchiveName.text());
  Buffer body;
  for (bool is_whole = false; !is_whole;) {
    const SegmentReader::Frame frame = next_frame();
    for (Reader entries(frame.body); !entries.done();)
      is_whole = take_entry(entries).tag == Tag::kCommit;
    copy_changes(frame.body, body);
    on_changes(body);
    on_progress(offset_, total_bytes);
  }
}

}  // namespace abreast::store
