#pragma once

#include <array>
#include <span>

#include "guest/core/heap.h"

namespace abreast::guest::tcp {

class Connection;

// Part of a list of connections that, unlike List, writes nothing to them or to their neighbours.
// An entry can't be taken out, so its connection may have ended or been replaced, but stays
// readable.
struct ConnectionBlock : heap::Allocated {
  bool is_full() const { return count == connections.size(); }
  void add(Connection& connection) { connections[count++] = &connection; }
  std::span<Connection* const> entries() const { return {connections.data(), count}; }

  ConnectionBlock* next = nullptr;
  size_t count = 0;
  std::array<Connection*, 62> connections;
};

}  // namespace abreast::guest::tcp
