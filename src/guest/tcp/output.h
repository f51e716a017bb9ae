// Turns segments into records for the host.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

enum class EmptySegment { kAck, kQuietAck, kKeepalive };

class Output {
 public:
  // While one of these lives, repeats are the guest's own idea. Any other repeat was drawn by its
  // client, and is dropped unless ClientBudgets has room for it. A timer then makes up for it.
  class UnaskedRepeats {
   public:
    explicit UnaskedRepeats(Output& output) : output_(output) {
      output.repeats_are_unasked_ = true;
    }
    ~UnaskedRepeats() { output_.repeats_are_unasked_ = false; }
    UnaskedRepeats(const UnaskedRepeats&) = delete;
    UnaskedRepeats& operator=(const UnaskedRepeats&) = delete;

   private:
    Output& output_;
  };

  // A whole segment, from its TCP header on.
  void send_segment(Connection& connection, Bytes segment);
  // The next segment leaves as two, the first with `bytes` of its payload.
  void cut_next_segment(size_t bytes) { next_cut_ = bytes; }

  // One that lwIP doesn't hear of, and that changes nothing in the connection. One that is dialling
  // has nothing to acknowledge, and sends none.
  void send_empty_segment(Connection& connection, EmptySegment kind);

  // Answers a segment for no connection. Without `acknowledgement`, the RST has no ACK flag.
  void send_stray_reset(const wire::Tuple& tuple, const wire::MacAddress& next_hop,
                        uint32_t sequence, std::optional<uint32_t> acknowledgement);
  // See wire::OutPacket::kStray.
  void send_reset_beside(const Connection& dialling, const wire::MacAddress& next_hop,
                         uint32_t sequence);

 private:
  void send_packet(wire::OutPacket record, wire::Ipv4Address client, Bytes segment);
  void send_on(Connection& connection, Bytes segment, uint8_t flags);
  void send_in_two(Connection& connection, Bytes segment, size_t first_bytes);
  void send_drawn_repeat(Connection& connection, Bytes segment, size_t payload_bytes);

  uint16_t next_packet_id_ = 0;
  size_t next_cut_ = 0;
  bool repeats_are_unasked_ = false;
};

}  // namespace abreast::guest::tcp
