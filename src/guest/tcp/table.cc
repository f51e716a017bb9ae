#include "guest/tcp/table.h"

#include <bit>
#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/window.h"
#include "guest/threads/scheduler.h"

namespace abreast::guest::tcp {
namespace {

// In a full table a handshake this young is more likely a client's than a flood's, and is kept.
constexpr int64_t kHandshakeGraceNs = 200 * kMillisecond;

constexpr size_t kConnectionsPerPage = kPageBytes / sizeof(Connection);
static_assert(kConnectionsPerPage >= 7, "a larger Connection spreads the load over more pages");

}  // namespace

void Table::keep_free(Connection& connection) {
  noted(connection).next = std::exchange(free_, &connection);
}

Connection& Table::allocate() {
  if (free_ == nullptr) {
    auto* page = static_cast<Connection*>(heap::allocate_noted(kPageBytes));
    divide_into_slots(page, sizeof(Connection));
    for (size_t index = 0; index < kConnectionsPerPage; ++index) {
      keep_free(*::new (page + index) Connection);
    }
  }
  Connection* connection = std::exchange(free_, free_->next);
  WheelTicks ticks = connection->wheel_ticks;
  ::new (&noted(*connection)) Connection;
  connection->wheel_ticks = ticks;
  return *connection;
}

// The operator may have raised max_connections. The old buckets stay readable, for Lookahead.
void Table::grow_buckets() {
  size_t count = std::bit_ceil<size_t>(gauge(Limit::kConnections).limit);
  auto* memory = static_cast<Connection**>(window::take_for_runtime(count * sizeof(void*)));
  for (Connection* chain : std::exchange(heads_, {memory, count})) {
    while (Connection* moved = chain) {
      chain = std::exchange(noted(*moved).next, std::exchange(bucket_of(moved->tuple), moved));
    }
  }
}

bool Table::make_room() {
  bool may_open = gauge(Limit::kHalfOpen).has_room();
  if (may_open && gauge(Limit::kConnections).has_room()) return true;
  ++gauge(may_open ? Limit::kConnections : Limit::kHalfOpen).refusals;  // this one, or the oldest
  if (half_open_.empty()) return false;
  Connection& oldest = half_open_.front();
  bool young =
      oldest.unanswered_checks == 0 && now_ns() - oldest.quiet_since_ns < kHandshakeGraceNs;
  if (may_open && young) return false;
  Focus focus(oldest);
  oldest.abort(ETIMEDOUT, false);
  return true;
}

Connection* Table::find(const wire::Tuple& tuple, uint64_t hash) const {
  Connection* connection = bucket_at(hash);
  while (connection != nullptr && connection->tuple != tuple) connection = connection->next;
  return connection;
}

Connection* Table::find_beside(const Connection& connection) const {
  if (!connection.has_shared_tuple) [[likely]]
    return nullptr;
  Connection* other = bucket_of(connection.tuple);
  while (other != nullptr && (other == &connection || other->tuple != connection.tuple))
    other = other->next;
  return other;
}

Connection* Table::add(const wire::Tuple& tuple, wire::Incarnation incarnation) {
  return make_room() ? &add_regardless(tuple, incarnation) : nullptr;
}

Connection& Table::add_regardless(const wire::Tuple& tuple, wire::Incarnation incarnation) {
  if (gauge(Limit::kConnections).used > 2 * heads_.size()) grow_buckets();
  Connection& connection = allocate();
  connection.tuple = tuple;
  connection.entropy.name = incarnation;
  connection.in_table = true;
  const uint64_t hash = hash_of(tuple);
  if (Connection* other = find(tuple, hash))
    noted(*other).has_shared_tuple = connection.has_shared_tuple = true;
  connection.next = std::exchange(bucket_at(hash), &connection);
  ++gauge(Limit::kConnections).used;
  half_open_.push_back(connection);
  ++gauge(Limit::kHalfOpen).used;
  return connection;
}

void Table::leave_half_open(Connection& connection) {
  connection.queue_link.unlink();
  --gauge(Limit::kHalfOpen).used;
}

void Table::take_out(Connection& connection) const {
  if (!connection.held && connection.queue_link.is_linked()) leave_half_open(connection);
  Connection** link = &bucket_of(connection.tuple);
  while (*link != &connection) link = &(*link)->next;
  noted(*link) = connection.next;
  connection.in_table = false;
}

void Table::remove(Connection& connection) const {
  take_out(connection);
  send_record({bytes_of(wire::Closed{.batches_ahead = batches_ahead(),
                                     .incarnation = connection.incarnation(),
                                     .tuple = connection.tuple})});
}

void Table::recycle(Connection& connection) {
  --gauge(Limit::kConnections).used;
  keep_free(connection);
}

}  // namespace abreast::guest::tcp
