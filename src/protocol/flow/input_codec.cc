#include "protocol/flow/input_codec.h"

#include "base/check.h"
#include "protocol/wire/batch_reader.h"

namespace abreast::replica {
namespace {

using Header = HeaderFields<kPacketFields>;

// The front of a packet's record is what gets compressed: a wire::InPacket, and IP and TCP headers
// with timestamps. Shorter headers are padded, and the rest of longer ones travels as payload.
constexpr size_t kIpAt = sizeof(wire::InPacket);
constexpr size_t kTcpAt = kIpAt + 20;
constexpr size_t kIpLengthAt = kIpAt + 2;
using Front = std::array<uint8_t, kTcpAt + 32>;

// Flags and window share a word but change at different times, so each has a field.
constexpr size_t kFlagsAt = kTcpAt + 12;
enum : size_t { kFlags = 3, kWindow = 4, kFrontBytes = kPacketFields - 1 };
struct Word {
  size_t field;
  size_t at;
};
constexpr std::array<Word, 16> kWords = {{{0, kTcpAt + 4},   // sequence number
                                          {1, kTcpAt + 8},   // ACK number
                                          {2, kTcpAt + 24},  // timestamp
                                          {5, kTcpAt + 28},  // its echo
                                          {6, kTcpAt},       // ports
                                          {7, kTcpAt + 16},
                                          {8, kTcpAt + 20},
                                          {9, kIpAt},
                                          {10, kIpAt + 4},
                                          {11, kIpAt + 8},
                                          {12, kIpAt + 12},
                                          {13, kIpAt + 16},
                                          {14, 0},
                                          {15, 4},
                                          {16, 8},
                                          {17, 12}}};
static_assert(sizeof(Front) == 4 * (kWords.size() + 1));

Header fields_of(const Front& front, size_t front_bytes) {
  Header header;
  for (const Word& word : kWords) header[word.field] = wire::load32(&front[word.at]);
  header[kFlags] = wire::load16(&front[kFlagsAt]);
  header[kWindow] = wire::load16(&front[kFlagsAt + 2]);
  header[kFrontBytes] = front_bytes;
  return header;
}

Front front_of(const Header& header) {
  Front front;
  for (const Word& word : kWords) wire::store32(&front[word.at], header[word.field]);
  wire::store16(&front[kFlagsAt], header[kFlags]);
  wire::store16(&front[kFlagsAt + 2], header[kWindow]);
  return front;
}

}  // namespace

Bytes InputEncoder::encode(Bytes batch) {
  wire::BatchReader reader(batch);
  entries_.clear();
  encoded_.clear();
  append(encoded_, reader.record());
  bool sound = reader.for_each_packet([&](const wire::InPacket& in, const wire::Packet& packet) {
    Bytes headers =
        packet.headers().first(std::min(packet.headers().size(), sizeof(Front) - kIpAt));
    Front front{};
    copy_bytes(headers, copy_bytes(bytes_of(in), front.data()));
    wire::store16(&front[kIpLengthAt], 0);  // it follows from the payload's
    const wire::Segment& segment = packet.segment;
    const wire::Tuple tuple{segment.source, segment.source_port, segment.destination_port};
    const bool opens_or_ends = (segment.flags & (wire::kSyn | wire::kRst)) != 0;
    entries_.push_back({opens_or_ends ? kNoConnection : tuple.packed(),
                        fields_of(front, kIpAt + headers.size()),
                        packet.bytes.subspan(headers.size())});
    packets_.prefetch(entries_.back().connection);
  });
  ABREAST_CHECK(sound);
  for (const Entry& entry : entries_)
    packets_.put(encoded_, entry.connection, entry.header, entry.payload);
  return encoded_;
}

std::optional<Bytes> InputDecoder::decode(Bytes encoded) {
  wire::BatchReader start(encoded);
  if (start.record().empty()) return std::nullopt;
  batch_.assign(start.record().begin(), start.record().end());
  Reader reader(encoded.subspan(batch_.size()));
  packets_.prefetch(reader.rest());
  for (uint32_t count = start.header().packet_count; count > 0; --count) {
    auto entry = packets_.take(reader);
    if (!entry) return std::nullopt;
    size_t front_bytes = entry->header[kFrontBytes];
    if (front_bytes < kTcpAt || front_bytes > sizeof(Front)) return std::nullopt;
    Front front = front_of(entry->header);
    wire::store16(&front[kIpLengthAt], front_bytes - kIpAt + entry->payload.size());
    append(batch_, Bytes(front).first(front_bytes));
    append(batch_, entry->payload);
  }
  return reader.done() ? std::optional<Bytes>(batch_) : std::nullopt;
}

}  // namespace abreast::replica
