#include "base/ring.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <deque>
#include <memory>
#include <thread>

namespace abreast {
namespace {

constexpr size_t kCapacity = 64;

struct Ends {
  // On the heap, where a sanitizer sees any access beyond it.
  std::unique_ptr<Ring<kCapacity>> ring = std::make_unique<Ring<kCapacity>>();
  RingWriter<kCapacity> writer{ring.get()};
  RingReader<kCapacity> reader{ring.get()};

  bool write(const Buffer& record) {
    bool written = writer.write({record});
    writer.publish();
    return written;
  }
  std::optional<Buffer> read(size_t scratch_bytes = 4 * kCapacity) {
    Buffer scratch(scratch_bytes);
    auto record = reader.read(scratch);
    return record ? std::optional(Buffer(record->begin(), record->end())) : std::nullopt;
  }
};

TEST(Ring, RecordIsSeenOnlyOnceItIsPublished) {
  Ends ends;
  ASSERT_TRUE(ends.writer.write({Buffer{1}, Buffer{}, Buffer{2, 3}}));
  EXPECT_TRUE(ends.reader.empty());
  EXPECT_EQ(ends.read(), std::nullopt);
  ends.writer.publish();
  EXPECT_EQ(ends.read(), (Buffer{1, 2, 3}));
}

RC_GTEST_PROP(Ring, IsAQueueThatUsesAllItsRoom, (const std::vector<Buffer>& records)) {
  Ends ends;
  std::deque<Buffer> queued;
  size_t used = 0;
  for (const Buffer& record : records) {
    bool fits = used + kRingRecordOverhead + record.size() <= kCapacity;
    RC_ASSERT(ends.write(record) == fits);
    if (fits) {
      queued.push_back(record);
      used += kRingRecordOverhead + record.size();
    } else if (!queued.empty()) {
      RC_ASSERT(ends.read() == queued.front());
      used -= kRingRecordOverhead + queued.front().size();
      queued.pop_front();
    }
  }
  RC_ASSERT(ends.reader.empty() == queued.empty());
}

TEST(Ring, HostileWritePositionBreaksItForGood) {
  // Less than a length, behind the reader, and further ahead than the ring is long.
  for (uint64_t written : {uint64_t{7}, uint64_t{1}, uint64_t{5 + kCapacity + 1}, UINT64_MAX}) {
    Ends ends;
    ends.write({9});
    ends.read();
    ends.ring->written = written;
    EXPECT_EQ(ends.read(), std::nullopt) << written;
    EXPECT_TRUE(ends.reader.broken());
    ends.write({9});
    EXPECT_EQ(ends.read(), std::nullopt);
  }
}

TEST(Ring, HostileLengthBreaksIt) {
  for (uint32_t length : {4U, 200U, UINT32_MAX - 3, UINT32_MAX}) {
    Ends ends;
    ends.write({1, 2, 3});
    std::memcpy(ends.ring->storage, &length, sizeof length);
    EXPECT_EQ(ends.read(), std::nullopt) << length;
    EXPECT_TRUE(ends.reader.broken());
  }
}

TEST(Ring, RecordLongerThanTheScratchBreaksIt) {
  Ends ends;
  ends.write({1, 2, 3});
  EXPECT_EQ(ends.read(2), std::nullopt);
  EXPECT_TRUE(ends.reader.broken());
}

RC_GTEST_PROP(Ring, HostileReadPositionNeverMakesMoreRoomThanThereIs,
              (const std::vector<uint64_t>& positions)) {
  Ends ends;
  for (uint64_t position : positions) {
    ends.ring->read = position;
    RC_ASSERT(!ends.writer.has_room(kCapacity + 1));
    RC_ASSERT(!ends.write(Buffer(kCapacity)));
    ends.write(Buffer(position % kCapacity));
  }
}

TEST(Ring, CarriesRecordsBetweenThreads) {
  constexpr uint8_t kLongest = 13;
  constexpr size_t kRecords = 2000;
  auto nth = [](size_t n) { return Buffer(n % kLongest, static_cast<uint8_t>(n)); };
  Ends ends;
  std::jthread writer([&] {
    for (size_t n = 0; n < kRecords; ++n) {
      while (!ends.write(nth(n))) std::this_thread::yield();
    }
  });
  for (size_t n = 0; n < kRecords; ++n) {
    while (ends.reader.empty()) std::this_thread::yield();
    EXPECT_EQ(ends.read(), nth(n));
  }
}

}  // namespace
}  // namespace abreast
