// Translates between one guest's sequence numbers and those that clients see.
//
// The number that a client sees first is a keyed function of the connection's name and tuple, so
// both replicas know it without asking each other. Each learns its own offset from its own guest's
// SYN or SYN-ACK, and from nothing else: no packet from a client can set or move one. The table has
// an entry for exactly the connections that the guest has, so it is part of every checkpoint.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "base/sharded_map.h"
#include "protocol/lockstep/report.h"

namespace abreast::lockstep {

struct Offset {
  wire::Tuple tuple;
  Incarnation incarnation = 0;  // 0: the tuple has no connection
  uint32_t guest_minus_wire = 0;
  uint32_t unused = 0;

  bool operator==(const Offset&) const = default;
};

class Rewriter {
 public:
  using Table = boost::unordered_flat_map<wire::Tuple, Offset, KeyedHasher>;
  // A keyed hash, the same on both replicas.
  using InitialSequence = std::function<Sequence(uint64_t)>;

  // Clients choose the table's keys, so `hash_key` must be one that they can't guess.
  Rewriter(InitialSequence initial_sequence, uint64_t hash_key);

  struct Inbound {
    Incarnation incarnation = 0;
    Sequence ack;
  };
  // The connection that a client's segment is for, and its ACK number as the guest counts.
  Inbound inbound(const wire::Segment& segment) const;
  // For a SYN that is given `name`: where the guest must begin that connection, for it to have the
  // offset of the one that has the tuple now.
  Sequence start_for_successor(const wire::Segment& syn, Incarnation name) const;
  void prefetch_inbound(const wire::Segment& segment) const {
    offsets_.prefetch({segment.source, segment.source_port, segment.destination_port});
  }
  bool has(const wire::Tuple& tuple) const { return find(tuple).incarnation != 0; }
  bool has(wire::Ipv4Address client) const;  // walks the whole table

  // Gives nothing for a segment of a connection that the guest never opened, or has replaced.
  std::optional<Report> outbound(const wire::OutPacket& header, const wire::Segment& segment);
  Report closed(const wire::Closed& record);

  // On the primary, at a cut: what has changed since the last one. A joiner is first given
  // everything, which counts as a cut here.
  std::vector<Offset> take_changes();
  std::vector<Offset> take_everything();

  // For a store: what has changed since the last call, in whatever way, or else `everything`.
  // Nothing is kept for this until the first call.
  std::vector<Offset> take_unsaved(bool everything);
  // The store has been given another guest's offsets for those tuples.
  void note_unsaved(const std::vector<Offset>& others);

  // On the backup: forgets what its own guest did since the last cut, and takes the primary's.
  void restore(const std::vector<Offset>& changes);
  // Sums up several cuts' `changes` for one restore(). A connection that has come and gone leaves
  // nothing in `sum`, so that never has more entries than two whole tables.
  void add_up(const std::vector<Offset>& changes, Table& sum) const;
  Table empty_table() const { return Table(0, at_last_cut_.hash_function()); }

  Sequence initial_sequence(Incarnation name, const wire::Tuple& tuple) const;
  size_t size() const { return offsets_.size(); }
  // How many tuples the next take_changes() would give, or the next restore() put back.
  size_t changed() const { return at_last_cut_.size(); }

 private:
  Offset find(const wire::Tuple& tuple) const;
  std::vector<Offset> all() const;
  void store(const Offset& offset);
  void change(const Offset& offset);
  void note_change(const Offset& next, Table& earlier) const;
  std::vector<Offset> changes_from(const Table& earlier) const;

  InitialSequence initial_sequence_;
  ShardedMap<wire::Tuple, Offset> offsets_;
  // Each has only the tuples that differ now, so it never outgrows two whole tables.
  Table at_last_cut_;
  std::optional<Table> in_store_;
};

}  // namespace abreast::lockstep
