// Every connection that a stack knows, from its SYN to the end of TIME_WAIT.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

class Table {
 public:
  void start() { grow_buckets(); }
  static uint64_t hash_of(const wire::Tuple& tuple) {
    return keyed_hash(HashUse::kConnectionTable, tuple.packed());
  }
  Connection*& bucket_at(uint64_t hash) const { return heads_[hash & (heads_.size() - 1)]; }
  Connection* find(const wire::Tuple& tuple, uint64_t hash) const;
  Connection* find(const wire::Tuple& tuple) const { return find(tuple, hash_of(tuple)); }
  // The other that has its tuple, or null. Of two such, exactly one is half-open: the successor.
  Connection* find_beside(const Connection& connection) const;
  // The first connection of each bucket, or null. The others follow by `next`.
  std::span<Connection* const> buckets() const { return heads_; }
  template <typename Visit>
  void for_each(Visit visit) const;

  // A new half-open connection, whose block is not in use yet; or null if the table is full. May
  // evict another that is half-open, so no connection may be in focus.
  Connection* add(const wire::Tuple& tuple, wire::Incarnation incarnation);
  Connection& add_regardless(const wire::Tuple& tuple, wire::Incarnation incarnation);
  static void leave_half_open(Connection& connection);
  void take_out(Connection& connection) const;
  // Also tells the host.
  void remove(Connection& connection) const;
  // Until now the connection has counted towards max_connections, since one that has been reset
  // keeps its unread bytes. The object stays readable, with its block out of use, until reused.
  void recycle(Connection& connection);

 private:
  Connection*& bucket_of(const wire::Tuple& tuple) const { return bucket_at(hash_of(tuple)); }
  void keep_free(Connection& connection);
  Connection& allocate();
  void grow_buckets();
  bool make_room();

  std::span<Connection*> heads_;
  Connection* free_ = nullptr;
  ConnectionQueue half_open_;  // oldest first
};

// Clients wait for a walk, and nearly every connection is cold. So they are fetched in groups.
template <typename Visit>
void Table::for_each(Visit visit) const {
  constexpr size_t kBucketsAtOnce = 256;
  std::array<Connection*, kBucketsAtOnce> chains;
  for (std::span<Connection* const> buckets = heads_; !buckets.empty();) {
    const size_t taken = std::min(buckets.size(), kBucketsAtOnce);
    size_t count = 0;
    for (Connection* head : buckets.first(taken)) {
      chains[count] = head;
      count += head != nullptr ? 1 : 0;
    }
    buckets = buckets.subspan(taken);
    for (Connection* head : std::span(chains).first(count)) head->prefetch_progress();
    for (Connection* connection : std::span(chains).first(count)) {
      // The visit may take it out of the table.
      while (connection != nullptr) visit(*std::exchange(connection, connection->next));
    }
  }
}

}  // namespace abreast::guest::tcp
