// Turns segments into records for the host.
#pragma once

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

enum class EmptySegment { kAck, kQuietAck, kKeepalive, kReset };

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

  // One that takes up sequence numbers. Call it before SND.NXT moves.
  void send_segment(Connection& connection, uint32_t sequence, uint8_t flags, Bytes payload);
  // From now on the host names the tuple's segments for it: see wire::OutPacket::kBesideAnother.
  void claim_tuple(Connection& successor);
  // It changes nothing in the connection. One that is dialling has nothing to acknowledge, and
  // sends none.
  void send_empty_segment(Connection& connection, EmptySegment kind);

  // Answers a segment for no connection. Without `acknowledgement`, the RST has no ACK flag.
  void send_stray_reset(const wire::Tuple& tuple, const wire::MacAddress& next_hop,
                        uint32_t sequence, std::optional<uint32_t> acknowledgement);
  // See wire::OutPacket::kStray.
  void send_reset_beside(const Connection& dialling, const wire::MacAddress& next_hop,
                         uint32_t sequence);

 private:
  // What the TCP header says, and what follows it: a SYN's options, or any other's payload.
  struct Contents {
    uint32_t sequence = 0;
    uint32_t acknowledgement = 0;
    uint8_t flags = 0;
    uint16_t window = 0;
    Bytes tail;
  };

  void send_packet(const wire::OutPacket& record, const wire::Tuple& tuple,
                   const Contents& contents);
  void send_on(Connection& connection, uint8_t record_flags, uint32_t sequence, uint8_t flags,
               Bytes tail);
  void send_syn(Connection& connection, uint8_t record_flags, uint32_t sequence, uint8_t flags);

  uint16_t next_packet_id_ = 0;
  bool repeats_are_unasked_ = false;
};

}  // namespace abreast::guest::tcp
