#include "io/dirty/populator.h"

#include <gtest/gtest.h>

#include "io/dirty/mapping.h"

namespace abreast::dirty {
namespace {

bool is_resident(MutableBytes page) {
  unsigned char state = 0;
  mincore(page.data(), page.size(), &state);
  return (state & 1) != 0;
}

bool can_map_while_faulting_in() {
  Mapping memory(128 << 20);
  MutableBytes first = memory.bytes().first(checkpoint::kPageBytes);
  MutableBytes last = memory.bytes().last(checkpoint::kPageBytes);
  std::jthread faulter([&] { fault_in(memory.bytes()); });
  while (!is_resident(first)) std::this_thread::yield();
  { Mapping another(checkpoint::kPageBytes); }
  bool overtook = !is_resident(last);
  faulter.join();
  EXPECT_TRUE(is_resident(last));
  return overtook;
}

// On a busy machine this thread may sleep through a try.
TEST(FaultIn, KeepsNoOtherThreadFromMappingMemory) {
  for (int tries = 1; !can_map_while_faulting_in(); ++tries) ASSERT_LT(tries, 20);
}

TEST(Populator, StopsWithoutWaitingForThePiecesUnderWay) {
  constexpr int kPieces = 100;
  std::atomic<int> begun = 0;
  std::atomic<bool> may_run = false;
  {
    Populator populator({{0, kPieces * 512}}, Populator::Priority::kLowest, [&](Extent) {
      ++begun;
      may_run.wait(false);
    });
    populator.stop();
    may_run = true;
    may_run.notify_all();
  }
  EXPECT_LT(begun, kPieces);
}

TEST(FaultIn, ChangesNothing) {
  Buffer pages(2 * checkpoint::kPageBytes, 7);
  fault_in(pages);
  EXPECT_EQ(pages, Buffer(pages.size(), 7));
}

}  // namespace
}  // namespace abreast::dirty
