#include "guest/file_server/known_nodes.h"

#include "guest/core/clock.h"
#include "guest/core/immortal.h"

namespace abreast::guest::file_server::known_nodes {
namespace {

constexpr size_t kMaxKept = 256;
constexpr uint64_t kKeptForTicks = 10;
constexpr size_t kTriflingBytes = 16 << 10;

// A number is this time of day, in nanoseconds, plus the inode. Nodes are made more slowly than
// that, so the numbers of a later start begin above all those of an earlier one.
uint64_t base = 0;

struct Kept {
  HeldNode node;
  uint64_t until_tick = 0;
};
Immortal<std::array<Kept, kMaxKept>> kept;
size_t next_place = 0;
uint64_t ticks = 0;

}  // namespace

uint64_t number_of(Node& node) {
  if (base == 0) base = time_of_day_ns();
  return base + node.number();
}

Node* find(uint64_t number) {
  return base == 0 || number < base ? nullptr : Node::find(number - base);
}

void renumber() { base = 0; }

void keep_briefly(Node& node) {
  auto place = std::ranges::find(*kept, &node, [](const Kept& each) { return each.node.get(); });
  if (place == kept->end()) place = kept->begin() + next_place++ % kMaxKept;
  *place = {HeldNode(&node.hold()), ticks + kKeptForTicks};
}

void note_removal(Node& node) {
  if (node.stored_bytes(0, node.size()) <= kTriflingBytes && node.marks.empty() &&
      Contents::free_bytes() >= kMaxKept * kTriflingBytes) {
    return;
  }
  for (Kept& each : *kept) {
    if (each.node.get() == &node) each.node.reset();
  }
}

void let_go_of_all() {
  for (Kept& each : *kept) each.node.reset();
}

void tick() {
  ++ticks;
  for (Kept& each : *kept) {
    if (each.until_tick == ticks) each.node.reset();
  }
}

}  // namespace abreast::guest::file_server::known_nodes
