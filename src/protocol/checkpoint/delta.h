// The primary's half of a checkpoint: what has changed in its image.
//
// Both replicas keep a shadow, and the two are equal once every delta has arrived.
#pragma once

#include "protocol/checkpoint/delta_format.h"
#include "protocol/checkpoint/page_hash.h"
#include "protocol/checkpoint/sink.h"
#include "protocol/checkpoint/worker_pool.h"

namespace abreast::checkpoint {

// What a sink has yet to be told.
struct ChangedLines {
  struct OfPage {
    PageNumber page;
    LineMask lines;
    size_t words_end;
  };

  // After a mask for each of the lines has been added to `words`, or for none.
  void add(PageNumber page, LineMask lines) { pages.push_back({page, lines, words.size()}); }
  void hand_to(Sink& sink, const Image& image);

  std::vector<OfPage> pages;
  WordMasks words;
};

// Brings the shadow up to date on `writes`, and adds what changed to `delta`.
//
// The guest may be running, provided that writes from now on are tracked: a line caught half
// written is put right by a later delta, and the one made while the guest is parked is exact.
//
// If there is a list of `rewritten` pages, those that changed nearly all over go there instead. The
// caller must then get them across some other way. All that changes is listed in `changed`, if
// given, and saved in `old` likewise.
void append_delta(const Image& image, Writes writes, DeltaWriter& delta,
                  PageList* rewritten = nullptr, Share share = {}, ChangedLines* changed = nullptr,
                  OldLines* old = nullptr);

// Adds the shadow's pages whole, for a backup whose shadow may hold anything.
void append_replacements(const Image& image, Pages pages, DeltaWriter& delta);

// Stands in for a page that the backup may have already, having computed it too or kept it from an
// earlier life.
struct HashedPage {
  uint64_t page = 0;
  PageHash hash{};
};

// Appends a HashedPage for each of the shadow's pages.
void append_hashes(const Image& image, Pages pages, const PageHashKey& key, Buffer& hashes);

}  // namespace abreast::checkpoint
