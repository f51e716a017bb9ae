// A delta as it crosses the link. journal/deltas-are-deferred-and-compressed.md has the figures.
//
// It has two sections, each of which may be compressed. *Tokens* say which 4-byte words of a page
// changed and how, a byte for each. *Values* hold the pages' numbers, and each word's new value or
// its difference from the old, whichever is shorter. Objects of one type change alike, so tokens
// compress very well when they are kept apart from the values.
//
// No compressor remembers anything from one delta to the next. If it did, a client that can see the
// link's packets could test guess after guess against another client's card number. For the same
// reason a feed's values are not compressed: its lines repeat words that have not changed.
#pragma once

#include <memory>

#include "protocol/checkpoint/words.h"

struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;

namespace abreast::checkpoint {

class DeltaWriter {
 public:
  static constexpr size_t kNeverCompress = SIZE_MAX;

  DeltaWriter();

  // Copies `lines` from `live` to `shadow`, and adds what changed there. That is exactly what the
  // shadow got, whatever the guest writes meanwhile. A mask for each line is added to `words`, if
  // given.
  void add_changes(PageNumber page, LineMask lines, const uint8_t* live, uint8_t* shadow,
                   WordMasks* words = nullptr);
  // Adds a page whole, for a reader that may have anything in its place.
  void add_replacement(PageNumber page, const uint8_t* bytes);
  // Likewise, but only `lines` of it. No value of this delta is then compressed.
  void add_lines(PageNumber page, LineMask lines, const uint8_t* bytes);

  size_t size() const { return tokens_.size() + values_.size(); }
  // Appends the delta to `out`, unless it is empty, and begins the next.
  void finish(Buffer& out, size_t compress_from_bytes = kNeverCompress);

 private:
  template <typename Visit>
  void add_page(PageNumber page, bool replaces, Visit for_each_changed_line);
  uint32_t append_section(Bytes section, bool compresses, Buffer& out);

  Buffer tokens_;
  Buffer values_;
  PageNumber last_page_ = 0;
  bool repeats_values_ = false;  // that an earlier delta may have had
  std::unique_ptr<ZSTD_CCtx_s, size_t (*)(ZSTD_CCtx_s*)> compressor_;
};

// What a delta does to one page.
struct PageChange {
  // `bytes` must be the page as the writer's shadow had it, unless this replaces it.
  void apply(uint8_t* bytes) const;
  // Those that it writes, in each of its lines.
  void list_words(WordMasks& words) const;

  PageNumber page = 0;
  bool replaces = false;
  LineMask lines = 0;  // that it writes, after clearing the page if it replaces it
  const uint8_t* tokens = nullptr;
  const uint8_t* values = nullptr;
};

class DeltaReader {
 public:
  DeltaReader();

  // Takes one delta off the front of `deltas`. Nothing if they are too short.
  static std::optional<Bytes> split_off(Reader& deltas);

  // Returns false if the delta is malformed, or names a page from `page_count` on.
  [[nodiscard]] bool read(Bytes delta, size_t page_count);
  // Valid for as long as that delta is, and until the next read().
  const std::vector<PageChange>& changes() const { return changes_; }

 private:
  std::optional<Bytes> expand(Bytes stored, size_t plain_bytes, Buffer& room);

  Buffer tokens_;
  Buffer values_;
  std::vector<PageChange> changes_;
  std::unique_ptr<ZSTD_DCtx_s, size_t (*)(ZSTD_DCtx_s*)> decompressor_;
};

}  // namespace abreast::checkpoint
