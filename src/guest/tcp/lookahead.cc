#include "guest/tcp/lookahead.h"

#include "base/prefetch.h"
#include "guest/files/descriptors.h"
#include "guest/tcp/segment.h"
#include "guest/tcp/table.h"

namespace abreast::guest::tcp {
namespace {

constexpr size_t kSteps = 4;
constexpr size_t kPacketsBetweenSteps = 4;

const Connection* fetched(const Connection* connection) {
  if (connection != nullptr) prefetch_to_write(connection, sizeof(Connection));
  return connection;
}

}  // namespace

Lookahead::Lookahead(const Table& table, std::span<const Bytes> packets)
    : table_(table), packets_(packets) {
  static_assert(kSteps * kPacketsBetweenSteps <= kTrails);
  while (time_ + 1 < kSteps * kPacketsBetweenSteps) take_steps();
}

template <typename Step>
void Lookahead::take_step(size_t step, Step on_trail) {
  size_t index = time_ - step * kPacketsBetweenSteps;  // wraps until the first has got this far
  if (index < packets_.size()) on_trail(trails_[index % kTrails]);
}

uint64_t Lookahead::advance() {
  take_steps();
  return trails_[(time_ - kSteps * kPacketsBetweenSteps) % kTrails].hash;
}

void Lookahead::take_steps() {
  take_step(0, [&](Trail& trail) {
    trail.tuple = parse({}, packets_[time_]).tuple;
    trail.hash = Table::hash_of(trail.tuple);
    __builtin_prefetch(&table_.bucket_at(trail.hash));
  });
  take_step(1, [&](Trail& trail) { trail.connection = fetched(table_.bucket_at(trail.hash)); });
  take_step(2, [](Trail& trail) {
    if (trail.connection != nullptr && trail.connection->tuple != trail.tuple) {
      trail.connection = fetched(trail.connection->next);
    }
  });
  take_step(3, [](Trail& trail) {
    if (trail.connection == nullptr) return;
    prefetch_file(trail.connection->watches.fd);
    if (const KeptSegment* oldest = trail.connection->block.unacknowledged.oldest())
      prefetch_to_write(oldest, sizeof *oldest);
  });
  ++time_;
}

}  // namespace abreast::guest::tcp
