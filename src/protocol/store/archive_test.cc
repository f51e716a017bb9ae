#include "protocol/store/archive.h"

#include <gmock/gmock.h>

#include <fstream>

#include "protocol/store/entries.h"
#include "protocol/store/memory_disk.h"
#include "protocol/store/writer.h"

namespace abreast::store {
namespace {

constexpr Key kKey{1, 2, 3};
constexpr uint64_t kLineage = 0xabc;
constexpr uint64_t kNewLineage = 0xdef;

void ignore_progress(uint64_t, uint64_t) {}

// The first byte of each page that the checkpoint writes, in order.
Buffer pages_on(Disk& disk, uint64_t lineage) {
  Buffer firsts;
  for (const Place& end : survey(disk, kKey, lineage).chain) {
    SegmentReader segment(disk, kKey, {lineage, end.segment});
    for (uint64_t offset = kBlockBytes; offset < end.offset;) {
      const SegmentReader::Frame frame = segment.read(offset).value_or(SegmentReader::Frame{});
      for (Reader body(frame.body); !body.done();) {
        const Entry entry = take_entry(body);
        if (entry.tag == Tag::kPage) firsts.push_back(lines_in(entry).bytes[0]);
      }
      offset = frame.end != 0 ? frame.end : end.offset;
    }
  }
  return firsts;
}

// A log of several segments, with a commit after every tenth page, and five pages after the last.
class Archive : public testing::Test {
 protected:
  Archive() {
    Writer writer(disk, kKey, described, kLineage, {}, 128 << 10);
    writer.begin_base(false);
    writer.end_base();
    for (uint8_t page = 1; page <= 205; ++page) {
      Buffer entries;
      append_lines(entries, Tag::kPage, page, ~checkpoint::LineMask{},
                   Buffer(checkpoint::kPageBytes, page).data());
      page % 10 == 0 ? writer.commit(entries, {{0, 1, page}}) : writer.append(entries);
      writer.sync();
    }
    write_archive(disk, kKey, kLineage, survey(disk, kKey, kLineage), attachments, out,
                  ignore_progress);
  }

  Buffer& file() { return out.files.at(kArchiveName.text()).bytes; }
  Condition restore(const Key& key = kKey) {
    try {
      ArchiveReader(out, key).copy_to({other, kNewLineage, {{0, 1, 7}}, "moved"}, ignore_progress);
    } catch (const Unusable& error) {
      EXPECT_NE(survey(other, kKey, kNewLineage).found.condition, Condition::kWhole);
      return error.condition;
    }
    return survey(other, kKey, kNewLineage).found.condition;
  }

  const Described described{.description = "the service"};
  const Attachments attachments{{"empty", {}}, {"program", Buffer(600'000, 0)}};
  MemoryDisk disk;
  MemoryDisk out;
  MemoryDisk other;
};

TEST_F(Archive, HasTheLastCheckpointAndItsAttachmentsAndOutlastsAPowerCut) {
  out.lose_power([](uint64_t) { return 0; });
  const ArchiveReader reader(out, kKey);
  EXPECT_EQ(reader.mark().position.batch, 200U);
  EXPECT_EQ(reader.description(), "the service");
  EXPECT_EQ(reader.attachments(), attachments);

  ASSERT_EQ(restore(), Condition::kWhole);
  other.lose_power([](uint64_t) { return 0; });
  const Found found = survey(other, kKey, kNewLineage).found;
  EXPECT_EQ(found.mark.position.batch, 7U);
  EXPECT_EQ(found.description, "moved");
  EXPECT_EQ(pages_on(other, kNewLineage).size(), 200U);
  EXPECT_EQ(pages_on(other, kNewLineage), pages_on(disk, kLineage));
}

TEST_F(Archive, IsRefusedWhereverItIsCutShortOrChanged) {
  const Buffer whole = file();
  for (size_t at = 40; at < whole.size() - kBlockBytes; at += 5 * kBlockBytes) {
    other = {};
    file() = Buffer(whole.begin(), whole.begin() + at);
    EXPECT_EQ(restore(), Condition::kDamaged) << at;
    other = {};
    file() = whole;
    file()[at] ^= 1;
    EXPECT_EQ(restore(), Condition::kDamaged) << at;
  }
}

TEST_F(Archive, OneThatTheFirstReleaseWithStorageWroteOpensWhole) {
  std::ifstream sample(SAMPLES "/1.archive", std::ios::binary);
  file() = Buffer(std::istreambuf_iterator<char>(sample), {});
  EXPECT_EQ(ArchiveReader(out, kKey).attachments(), (Attachments{{"program", {4, 5}}}));
  ASSERT_EQ(restore(), Condition::kWhole);
  EXPECT_EQ(pages_on(other, kNewLineage), (Buffer{1, 2}));
}

TEST_F(Archive, NeedsTheKeyAndShowsNothingWithoutIt) {
  EXPECT_EQ(restore({9}), Condition::kWrongKey);
  EXPECT_EQ(std::search_n(file().begin(), file().end(), 32, 77), file().end());
}

}  // namespace
}  // namespace abreast::store
