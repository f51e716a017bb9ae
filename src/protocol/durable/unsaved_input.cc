#include "protocol/durable/unsaved_input.h"

#include <map>

#include "protocol/wire/batch_reader.h"

namespace abreast::replica {

// What is not kept, its client sends again, and the crash that follows keeps it.
constexpr size_t kMaxUnsavedBytes = 16 << 20;

// A server that dies slowly goes on getting input, which must not push out what it is dying of.
void UnsavedInput::add(uint64_t number, Bytes batch) {
  const wire::Batch header = wire::BatchReader(batch).header();
  latest_stamp_ns_ = header.stamp_ns;
  if (header.packet_count == 0) return;
  while (bytes_ > kMaxUnsavedBytes && batches_.front().first <= sound_through_)
    drop_through(batches_.front().first);
  if (bytes_ > kMaxUnsavedBytes) return;
  batches_.emplace_back(number, Buffer(batch.begin(), batch.end()));
  bytes_ += batch.size();
}

void UnsavedInput::on_consumed(const wire::Consumed& consumed) {
  if (consumed.handles_fault == 0 && consumed.cannot_wake == 0) sound_through_ = consumed.batch;
}

void UnsavedInput::drop_through(uint64_t batch) {
  for (; !batches_.empty() && batches_.front().first <= batch; batches_.pop_front())
    bytes_ -= batches_.front().second.size();
}

Duration UnsavedInput::span() const {
  if (empty()) return {};
  return Duration(latest_stamp_ns_ - wire::BatchReader(batches_.front().second).header().stamp_ns);
}

UnsavedInput::Suspects UnsavedInput::suspects() const {
  struct Sender {
    size_t number = 0;
    UnsavedPackets packets;
    bool is_likely = false;
  };
  std::map<std::pair<wire::Tuple, bool>, Sender> senders;
  std::optional<uint64_t> fatal_batch;
  for (const auto& batch : batches_) {
    if (!fatal_batch && batch.first > sound_through_) fatal_batch = batch.first;
    wire::BatchReader(batch.second)
        .for_each_packet([&](const wire::InPacket& in, const wire::Packet& packet) {
          const wire::Segment& segment = packet.segment;
          if (wire::is_sign_of_life(segment)) return;
          const wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
          Sender& sender =
              senders.try_emplace({tuple, segment.is_datagram()}, Sender{senders.size()})
                  .first->second;
          sender.is_likely |= batch.first == fatal_batch;
          sender.packets.push_back({in.next_hop, Buffer(packet.bytes.begin(), packet.bytes.end()),
                                    sender.number, batch.first});
        });
  }
  Suspects suspects;
  for (auto& [key, sender] : senders) {
    std::ranges::move(sender.packets,
                      std::back_inserter(sender.is_likely ? suspects.likely : suspects.others));
  }
  return suspects;
}

}  // namespace abreast::replica
