// What the frames of a store's log hold. docs/internals/store-format.md has the layout.
#pragma once

#include "protocol/checkpoint/extent.h"
#include "protocol/checkpoint/words.h"
#include "protocol/store/state.h"

namespace abreast::store {

// A number is never given another meaning.
enum class Tag : uint32_t {
  kLines = 1,        // some lines of one page
  kPage = 2,         // the same, and its other lines are zeros
  kKeepOnly = 3,     // extents, outside which the image is zeros
  kDescription = 4,  // text
  kClearTable = 5,   // and the resets
  kRows = 6,
  kCommit = 7,  // a Commit and perhaps a Descent, which end their frame
  kResets = 8,
  kWords = 9,    // some words of one page
  kSealed = 10,  // only in a keeper's log: the next bytes of entries that it can't read
  // A reader passes over those from here on that it doesn't know, and refuses any other.
  kFirstOptional = 0x8000,
  // These two are only in an archive.
  kAttachment = 0x8000,   // a file's name, a zero, and its next bytes
  kArchiveMark = 0x8001,  // the Commit that it will end with
};

// All that comes before it, from the start of that segment on, makes a checkpoint.
struct Commit {
  Mark mark;
  uint64_t first_segment = 0;
};

struct Entry {
  Tag tag;
  Bytes value;  // a later version may add to the end of a Commit
};

struct PageLines {
  // Leaves the rest of `page_bytes` as it is, whatever the tag.
  void write_to(uint8_t* page_bytes) const;

  Tag tag = Tag::kLines;
  checkpoint::PageNumber page = 0;
  checkpoint::LineMask lines = 0;
  Bytes bytes;  // of those lines, in order, as the tag has them
};

void append_entry(Buffer& body, Tag tag, Bytes value);
// `tag` is kLines or kPage, and `bytes` is the whole page.
void append_lines(Buffer& body, Tag tag, checkpoint::PageNumber page, checkpoint::LineMask lines,
                  const uint8_t* bytes);
// `words` has a mask for each of the lines.
void append_words(Buffer& body, checkpoint::PageNumber page, checkpoint::LineMask lines,
                  std::span<const checkpoint::WordMask> words, const uint8_t* bytes);
void append_description(Buffer& body, const std::string& description);
void append_rows(Buffer& body, std::span<const Row> rows);
void append_connections(Buffer& body, const Connections& connections);
void append_commit(Buffer& body, const Commit& commit, const Descent& descent);
// Its rows and resets.
void append_manifest(Buffer& body, const Manifest& manifest);
// How many of `bytes` are whole entries, if more may follow.
size_t whole_entries_bytes(Bytes bytes);
// Clients decide how many rows there are, so the entries may need several frames.
size_t first_frame_bytes(Bytes entries);
void apply_row(const Row& row, Table& table);

// These throw Unusable at what they don't understand.
Entry take_entry(Reader& body);
PageLines lines_in(const Entry& entry);
Commit commit_in(const Entry& entry);
Descent descent_in(const Entry& commit);

template <Plain T>
std::vector<T> all_in(const Entry& entry) {
  std::vector<T> all;
  for (Reader reader(entry.value); auto each = reader.take<T>();) all.push_back(*each);
  return all;
}

}  // namespace abreast::store
