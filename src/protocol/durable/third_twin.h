// Compares a replay's output with what the log says that clients may have been told.
//
// Like the comparator, it compares streams and not segments. A replay may say more than was
// claimed, since no client can tell. Windows and SACK blocks are left out: TCP may take them back.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/durable/log_entry.h"

namespace abreast::replica {

class ThirdTwin {
 public:
  // An entry's claims, in the order of the batches. False if they make no sense.
  [[nodiscard]] bool expect(Bytes claims);

  void begin_try();
  void take(const lockstep::Report& report, Bytes payload);
  // No further output can make this try match.
  bool has_differed() const { return has_differed_; }
  // Only once each connection has reported where it stands.
  bool matches() const;

 private:
  struct Events {
    bool opened = false;
    bool ended = false;  // by a RST, or in a replay by being forgotten
    std::optional<wire::Sequence> fin_at;
    std::optional<wire::Sequence> ack;

    void note(uint32_t flags, wire::Sequence end, wire::Sequence acknowledged);
  };
  struct Stream {
    wire::Tuple tuple;
    wire::Sequence first;
    Buffer bytes;
    Events claimed;
    // In this try.
    Events made;
    size_t matched_bytes = 0;

    bool matches() const;
  };

  boost::unordered_flat_map<wire::Incarnation, Stream> streams_;
  bool has_differed_ = false;
};

}  // namespace abreast::replica
