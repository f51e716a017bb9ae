#include "base/prefetch.h"

#include "guest/files/descriptors.h"
#include "guest/tcp/segment.h"
#include "guest/tcp/stack.h"
#include "guest/tcp/table.h"

namespace abreast::guest::tcp {

// What lwIP puts between the start of a buffer and the end of the TCP header in it.
constexpr size_t kBufferHeadBytes = 128;

// Each step follows one more pointer for every packet, and so waits for memory only once.
void prefetch(std::span<const Bytes> packets) {
  auto fetch = [](const Connection* connection) {
    if (connection != nullptr) prefetch_to_write(connection, sizeof(Connection));
  };
  std::array<wire::Tuple, kMaxPrefetched> tuples;
  std::array<Connection**, kMaxPrefetched> buckets;
  std::array<Connection*, kMaxPrefetched> found;
  auto for_each = [&](auto step) {
    for (size_t index = 0; index < packets.size(); ++index) step(index);
  };
  for_each([&](size_t index) {
    tuples[index] = parse({}, packets[index]).tuple;
    __builtin_prefetch(buckets[index] = &table::bucket_of(tuples[index]));
  });
  for_each([&](size_t index) { fetch(found[index] = *buckets[index]); });
  for_each([&](size_t index) {
    Connection*& connection = found[index];
    if (connection != nullptr && connection->tuple != tuples[index]) {
      fetch(connection = connection->next);
    }
  });
  for_each([&](size_t index) {
    if (found[index] == nullptr) return;
    prefetch_file(found[index]->watches.fd);
    if (tcp_seg* oldest = found[index]->pcb.unacked) prefetch_to_write(oldest, sizeof *oldest);
  });
  for_each([&](size_t index) {
    if (found[index] != nullptr && found[index]->pcb.unacked != nullptr) {
      prefetch_to_write(reinterpret_cast<size_t*>(found[index]->pcb.unacked->p) - 1,
                        kBufferHeadBytes);
    }
  });
}

}  // namespace abreast::guest::tcp
