#include "guest/tcp/table.h"

#include <bit>
#include <utility>

#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/window.h"

namespace abreast::guest::tcp::table {
namespace {

// In a full table a handshake this young is more likely a client's than a flood's, and is kept.
constexpr int64_t kHandshakeGraceNs = 200 * kMillisecond;

constexpr size_t kConnectionsPerPage = kPageBytes / sizeof(Connection);
static_assert(kConnectionsPerPage >= 7, "a larger Connection spreads the load over more pages");

std::span<Connection*> heads;
size_t count = 0;
Connection* free_connections = nullptr;
Immortal<ConnectionQueue> half_open;  // oldest first
size_t half_open_count = 0;

Connection& allocate() {
  if (free_connections == nullptr) {
    auto* page = static_cast<Connection*>(heap::allocate_noted(kPageBytes));
    for (size_t index = 0; index < kConnectionsPerPage; ++index) {
      recycle(*::new (page + index) Connection);
    }
  }
  Connection* connection = std::exchange(free_connections, free_connections->next);
  WheelTicks ticks = connection->wheel_ticks;
  ::new (&noted(*connection)) Connection;
  connection->wheel_ticks = ticks;
  return *connection;
}

bool make_room() {
  if (half_open_count < kMaxHalfOpen && count < control().max_connections) return true;
  if (half_open->empty()) return false;
  Connection& oldest = half_open->front();
  bool young =
      oldest.unanswered_checks == 0 && now_ns() - oldest.quiet_since_ns < kHandshakeGraceNs;
  if (half_open_count < kMaxHalfOpen && young) return false;
  Focus focus(oldest);
  oldest.abort(ETIMEDOUT, false);
  return true;
}

}  // namespace

void start() {
  size_t bucket_count = std::bit_ceil<size_t>(control().max_connections);
  heads = {static_cast<Connection**>(window::take_for_runtime(bucket_count * sizeof(void*))),
           bucket_count};
}

size_t size() { return count; }

Connection*& bucket_of(const wire::Tuple& tuple) {
  return heads[keyed_hash(HashUse::kConnectionTable, tuple.packed()) & (heads.size() - 1)];
}

Connection* find(const wire::Tuple& tuple) {
  Connection* connection = bucket_of(tuple);
  while (connection != nullptr && connection->tuple != tuple) connection = connection->next;
  return connection;
}

std::span<Connection* const> buckets() { return heads; }

Connection* add(const wire::Tuple& tuple, wire::Incarnation incarnation) {
  if (!make_room()) return nullptr;
  Connection& connection = allocate();
  connection.tuple = tuple;
  connection.entropy.name = incarnation;
  connection.in_table = true;
  connection.next = std::exchange(bucket_of(tuple), &connection);
  ++count;
  half_open->push_back(connection);
  ++half_open_count;
  return &connection;
}

void leave_half_open(Connection& connection) {
  connection.queue_link.unlink();
  --half_open_count;
}

void remove(Connection& connection) {
  if (!connection.held && connection.queue_link.is_linked()) leave_half_open(connection);
  Connection** link = &bucket_of(connection.tuple);
  while (*link != &connection) link = &(*link)->next;
  noted(*link) = connection.next;
  connection.in_table = false;
  --count;
  send_record(
      {bytes_of(wire::Closed{.incarnation = connection.incarnation(), .tuple = connection.tuple})});
}

void recycle(Connection& connection) {
  noted(connection).next = std::exchange(free_connections, &connection);
}

}  // namespace abreast::guest::tcp::table
