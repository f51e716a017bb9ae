#include "protocol/datapath/replication_stream.h"

#include "protocol/flow/tuning.h"

namespace abreast::replica {

ReplicationStream::ReplicationStream(Peer& peer, const Clocks& clocks, uint64_t checkpoint,
                                     uint64_t hash_key)
    : peer_(peer), clocks_(clocks), checkpoint_(checkpoint), input_(hash_key), reports_(hash_key) {}

void ReplicationStream::send_input(Bytes batch, Duration waited) {
  peer_.send(checkpoint_, Input{waited.count(), input_.encode(batch)});
}

void ReplicationStream::add(const Output& output) {
  reports_.add(output.report, output.payload);
  reports_due_at_ = std::min(reports_due_at_, clocks_.now + tuning::kLongestWaitForBatch);
  if (reports_.encoded().size() >= tuning::kFullMessageBytes) send_reports(0);
}

void ReplicationStream::end_batch(uint64_t batch) { send_reports(batch); }

Time ReplicationStream::advance() {
  if (clocks_.now >= reports_due_at_) send_reports(0);
  return reports_due_at_;
}

void ReplicationStream::send_reports(uint64_t consumed) {
  peer_.send(checkpoint_, Reports{consumed, reports_.encoded()});
  reports_.clear();
  reports_due_at_ = Time::max();
}

template <typename List, typename Item>
void ReplicationStream::send_in_parts(std::span<const Item> items) {
  while (!items.empty()) {
    auto part = items.first(std::min(items.size(), tuning::kFullMessageBytes / sizeof(Item)));
    peer_.send(checkpoint_ + 1, List{{part.begin(), part.end()}});
    items = items.subspan(part.size());
  }
}

void ReplicationStream::send_table(std::span<const lockstep::Summary> summaries) {
  send_in_parts<Summaries>(summaries);
}

void ReplicationStream::send_offsets(std::span<const lockstep::Offset> offsets) {
  send_in_parts<Offsets>(offsets);
}

void ReplicationStream::send_cut(std::span<const lockstep::Offset> offsets, const Cut& cut) {
  if (!reports_.encoded().empty()) send_reports(0);
  send_offsets(offsets);
  peer_.send(++checkpoint_, cut);
}

}  // namespace abreast::replica
