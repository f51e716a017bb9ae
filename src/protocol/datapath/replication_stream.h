// All that the primary streams to its backup, in one order: the input, its own guest's output, and
// the place of each cut in that output.
#pragma once

#include "protocol/flow/input_codec.h"
#include "protocol/flow/report_codec.h"
#include "protocol/link/peer.h"

namespace abreast::replica {

class ReplicationStream {
 public:
  // `peer` and `clocks` must outlive it. `checkpoint` is the one that the backup has: 0 for none.
  ReplicationStream(Peer& peer, const Clocks& clocks, uint64_t checkpoint, uint64_t hash_key);

  void send_input(Bytes batch, Duration waited);

  // A batch's reports cross together, so that they fill their packets.
  void prefetch(std::span<const wire::Incarnation> connections) const {
    for (wire::Incarnation each : connections) reports_.prefetch(each);
  }
  void add(const Output& output);
  void end_batch(uint64_t batch);
  // Sends those of a batch that is taking long. Says when to call again at the latest.
  Time advance();

  // These belong to the next checkpoint, which send_cut() completes.
  void send_table(std::span<const lockstep::Summary> summaries);
  void send_offsets(std::span<const lockstep::Offset> offsets);
  void send_cut(std::span<const lockstep::Offset> offsets, const Cut& cut);

 private:
  void send_reports(uint64_t consumed);
  template <typename List, typename Item>
  void send_in_parts(std::span<const Item> items);

  Peer& peer_;
  const Clocks& clocks_;
  uint64_t checkpoint_;
  InputEncoder input_;
  ReportEncoder reports_;
  Time reports_due_at_ = Time::max();
};

}  // namespace abreast::replica
