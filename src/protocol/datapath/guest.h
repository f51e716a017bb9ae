// This machine's guest, seen through the rewriter: batches go in, and reports come out. It is the
// same in either role, and carries over from backup to primary.
#pragma once

#include <deque>

#include "protocol/link/messages.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {

class Guest {
 public:
  struct Nothing {};
  struct Broken {};  // the guest has written nonsense, and is as good as dead
  using Event = std::variant<Nothing, Output, wire::Consumed, wire::Parked, Broken>;

  // The process is in its first park. `secret` is the service's, and must outlive this.
  Guest(GuestPort& port, Platform& platform, const Secret& secret, size_t max_connections);

  // Takes a batch as in an Input message, and gives its header, or nothing if it is malformed.
  std::optional<wire::Batch> feed(Bytes batch);
  // The connections on which that will likely draw output.
  std::span<const wire::Incarnation> asked() const { return asked_; }
  // Passes on batches that had to wait.
  void pump();

  // The payload of an Output points into `record`.
  Event on_record(Bytes record);

  // Inputs that follow a cut must be rewritten with the offsets that the checkpoint brings, so a
  // backup keeps them back until resume().
  void set_follows(bool follows) { follows_ = follows; }
  void resume();
  // The image is about to become the primary's as it was after `batch`.
  void restore(uint64_t batch, const std::vector<lockstep::Offset>& changes);
  // The image has become what it was at the last restore(), and the same batches may follow.
  void rewind(uint64_t batch) {
    restore(batch, {});
    last_fed_ = batch;
  }
  // Those that followed the last wire::Consumed. They point into its record.
  Bytes draws() const { return draws_; }

  lockstep::Rewriter& rewriter() { return rewriter_; }
  size_t max_connections() const { return max_connections_; }
  size_t offsets() const { return rewriter_.size(); }
  bool is_busy() const { return (batches_ahead_ > 0 || must_park()) && !parked_; }
  bool parked() const { return parked_; }
  uint64_t last_fed() const { return last_fed_; }
  uint64_t consumed() const { return consumed_; }
  int64_t next_timer_ns() const { return next_timer_ns_; }

 private:
  struct Parsed {
    wire::InPacket in;
    wire::Packet packet;
  };

  bool parse(const wire::BatchReader& reader);  // into `parsed_`; false if it is unsound
  bool may_write(Bytes batch) const;
  void write_parsed(const wire::BatchReader& reader);
  bool must_park() const { return !cuts_.empty() && cuts_.front() == consumed_; }
  // The batch that is so many beyond the next to be consumed.
  bool was_fed(uint32_t beyond_next) const {
    return beyond_next == 0 || beyond_next < batches_ahead_;
  }

  GuestPort& port_;
  size_t max_connections_;
  lockstep::Rewriter rewriter_;
  std::deque<Buffer> waiting_;  // bounded by the primary's limit on batches in flight
  std::deque<uint64_t> cuts_;   // written, and not yet parked at; bounded likewise
  uint64_t batches_ahead_ = 0;  // written, and not yet consumed
  std::vector<Parsed> parsed_;
  std::vector<wire::Incarnation> asked_;
  Buffer scratch_;
  Bytes draws_;
  uint64_t last_fed_ = 0;
  uint64_t consumed_ = 0;
  int64_t next_timer_ns_ = INT64_MAX;
  bool parked_ = true;
  bool at_cut_ = true;  // the last batch written was a cut, or there has been none
  bool follows_ = true;
};

}  // namespace abreast::replica
