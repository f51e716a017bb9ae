#include "io/dirty/note_reader.h"

#include <gtest/gtest.h>

namespace abreast::dirty {
namespace {

using checkpoint::kAllLines;
using checkpoint::LineMasks;
using checkpoint::PageList;

struct Notes : testing::Test {
  void write(guest::NoteRing::Note note) {
    ring->notes[ring->begun++ % ring->notes.size()] = note;
    ring->last_page = std::max(ring->last_page.load(), note.page);
  }
  void publish() { ring->published = ring->begun.load(); }
  void take() {
    pages = {7};
    lines.clear();
    reader.take(pages, lines);
    lines.resize(pages.size(), kAllLines);
  }

  std::unique_ptr<guest::NoteRing> ring = std::make_unique<guest::NoteRing>();
  NoteReader reader{*ring, 100};
  PageList pages;
  LineMasks lines;
};

TEST_F(Notes, AreMergedByPageAndGivenOncePublished) {
  write({2, 0, 1});
  write({1, 63, 63});
  write({2, 4, 4});
  publish();
  write({2, 3, 3});
  take();
  EXPECT_EQ(pages, (PageList{7, 102, 101}));
  EXPECT_EQ(lines, (LineMasks{kAllLines, 0b10011, uint64_t{1} << 63}));
  publish();
  take();
  EXPECT_EQ(lines, (LineMasks{kAllLines, 0b1000}));
}

TEST_F(Notes, ThatAnUnfinishedBatchHasOverwrittenAreMadeUpForByWholePages) {
  write({2, 0, 0});
  publish();
  for (size_t count = 0; count < ring->notes.size(); ++count) write({0, 0, 0});
  take();
  EXPECT_EQ(pages, (PageList{7, 100, 101, 102}));
  EXPECT_EQ(lines, LineMasks(4, kAllLines));
}

}  // namespace
}  // namespace abreast::dirty
