// A server on port 7000 that has reserved 8 TiB, and uses memory as lines of text tell it to.
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "serving.h"

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kMib = size_t{1} << 20;
constexpr size_t kHalf = size_t{4} << 40;  // of the reservation
constexpr size_t kScatteredPages = 256;
constexpr size_t kRoamingBytes = kMib;
constexpr size_t kMaxBlocks = 1024;

uint8_t* reserved = nullptr;
uint64_t scatterings = 0;
uint64_t roamings = 0;
std::vector<void*> blocks;

// Counts in pages all over the first half, and takes in a page that is far from all the others.
uint64_t scatter() {
  auto counter = [](size_t offset) { return reinterpret_cast<uint64_t*>(reserved + offset); };
  constexpr size_t kStride = kHalf / kScatteredPages;
  for (size_t page = 0; page < kScatteredPages; ++page) {
    ABREAST_CHECK((*counter(page * kStride))++ == scatterings);
  }
  auto new_page = [&](uint64_t turn) {
    return counter(turn % kScatteredPages * kStride + (1 + turn / kScatteredPages) * 4 * kMib);
  };
  for (uint64_t turn = 0; turn < scatterings; ++turn) ABREAST_CHECK(*new_page(turn) == turn + 1);
  *new_page(scatterings) = scatterings + 1;
  return ++scatterings;
}

// Moves on through the second half, letting go of what is behind. And maps a block for a while,
// which is left to the scavenger with its contents.
uint64_t roam() {
  auto place = [](uint64_t turn) {
    return std::span(reserved + kHalf + turn * kRoamingBytes, kRoamingBytes);
  };
  auto mark = [](uint64_t turn) -> uint8_t { return turn == 0 ? 0 : 1 + turn % 255; };
  ABREAST_CHECK(std::ranges::count(place(roamings), mark(roamings)) == kRoamingBytes);
  ABREAST_CHECK(madvise(place(roamings).data(), kRoamingBytes, MADV_DONTNEED) == 0);
  ++roamings;
  std::span next = place(roamings);
  std::ranges::fill(next, mark(roamings));

  static void* block = nullptr;
  if (block != nullptr) munmap(block, kRoamingBytes);
  size_t bytes = kRoamingBytes * (1 + roamings % 64);
  block = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE,
               -1, 0);
  ABREAST_CHECK(block != MAP_FAILED);
  munmap(block, bytes - kRoamingBytes);
  block = static_cast<uint8_t*>(block) + bytes - kRoamingBytes;
  std::span contents(static_cast<uint8_t*>(block), kRoamingBytes);
  for (size_t at = 0; at < kRoamingBytes; at += kPage) ABREAST_CHECK(contents[at]++ == 0);
  return roamings;
}

// Touches pages that are `stride_bytes` apart, and lets go of each at once.
uint64_t purge(size_t stride_bytes) {
  static size_t offset = kHalf;
  for (size_t page = 0; page < kScatteredPages; ++page) {
    uint8_t* place = reserved + kHalf + (offset -= stride_bytes);
    ABREAST_CHECK((*place)++ == 0 && madvise(place, stride_bytes / 2, MADV_DONTNEED) == 0);
  }
  return 0;
}

// The same from two threads that make no call meanwhile, so that one is not on the first core.
uint64_t stride_together() {
  constexpr size_t kBytes = kScatteredPages * 2 * kMib;
  static size_t offset = kHalf;
  uint8_t* const first = reserved + kHalf + (offset -= kBytes);
  std::atomic<int> arrived = 0;
  auto touch = [&](size_t byte) {
    for (++arrived; arrived < 2;) continue;
    for (size_t at = byte; at < kBytes; at += 2 * kMib) ABREAST_CHECK(first[at]++ == 0);
  };
  std::thread other(touch, 1);
  touch(0);
  other.join();
  return madvise(first, kBytes, MADV_DONTNEED);
}

// Touches a page in each of many more stretches, or lets go of them all.
uint64_t squat(bool leaves) {
  static size_t bytes = 0;
  uint8_t* const first = reserved + kHalf + kHalf / 2;
  if (leaves) return madvise(first, std::exchange(bytes, 0), MADV_DONTNEED);
  for (size_t page = 0; page < kScatteredPages; ++page, bytes += 2 * kMib) first[bytes] = 1;
  return 0;
}

// Touches 200 MiB more as fast as four threads can, and says how often it has.
uint64_t burst() {
  constexpr size_t kBytesEach = 50 * kMib;
  static uint64_t bursts = 0;
  std::vector<std::jthread> threads;
  for (size_t part = 4 * bursts; threads.size() < 4; ++part) {
    threads.emplace_back([first = reserved + kHalf / 2 + part * kBytesEach] {
      for (size_t at = 0; at < kBytesEach; at += kPage) first[at] = 1;
    });
  }
  return ++bursts;
}

// Takes a MiB at a time until malloc fails, and says how many it has.
uint64_t fill() {
  for (void* block = nullptr; blocks.size() < kMaxBlocks && (block = std::malloc(kMib));) {
    blocks.push_back(std::memset(block, 'x', kMib));
  }
  return blocks.size();
}

uint64_t obey(const std::string& line) {
  if (line == "scatter\n") return scatter();
  if (line == "roam\n") return roam();
  if (line == "purge\n") return purge(2 * kPage);
  if (line == "stride\n") return purge(2 * kMib);
  if (line == "stride together\n") return stride_together();
  if (line == "return\n") return ++reserved[2 * kHalf - 2 * kMib];  // to the first stride's page
  if (line == "squat\n" || line == "leave\n") return squat(line == "leave\n");
  if (line == "burst\n") return burst();
  if (line == "fill\n") return fill();
  if (line == "rush\n") {
    for (int turn = 0; turn < 200; ++turn) roam();
    return roamings;
  }
  for (; line == "empty\n" && !blocks.empty(); blocks.pop_back()) std::free(blocks.back());
  return 0;
}

}  // namespace

int main() {
  blocks.reserve(kMaxBlocks);
  void* address = mmap(nullptr, 2 * kHalf, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ABREAST_CHECK(address != MAP_FAILED);
  reserved = static_cast<uint8_t*>(address);
  for (int listener = abreast::listen_on_port_7000();;) {
    int fd = accept(listener, nullptr, nullptr);
    abreast::answer_lines(fd, [](const auto& line) { return std::to_string(obey(line)) + "\n"; });
    close(fd);
  }
}
