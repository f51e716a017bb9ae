// lwIP's headers, and what the lwip*.cc files share. No other file can include it.
#pragma once

#include <arpa/inet.h>
#include <lwip/ip.h>
#include <lwip/priv/tcp_priv.h>
#include <lwip/prot/ip4.h>

#include <new>

#include "guest/tcp/connection.h"

namespace abreast::guest::tcp {

// What a ControlBlock holds.
struct Lwip {
  static Lwip& of(ControlBlock& block) {
    return *std::launder(reinterpret_cast<Lwip*>(block.storage_));
  }
  static const Lwip& of(const ControlBlock& block) {
    return *std::launder(reinterpret_cast<const Lwip*>(block.storage_));
  }

  tcp_pcb pcb{};
  tcp_seg* newest_sent = nullptr;  // if set, and nothing is waiting, the last of `pcb.unacked`
};

inline tcp_pcb& pcb_of(Connection& connection) { return Lwip::of(connection.block).pcb; }

// The bytes of one of lwIP's headers.
template <typename Header>
MutableBytes raw(Header& header) {
  return {reinterpret_cast<uint8_t*>(&header), sizeof header};
}

namespace lwip {

inline constexpr uint32_t kInitialWindowSegments = 10;

// Gives lwIP a segment for the connection in focus. If that has no pcb yet, the segment is a SYN.
void give(Bytes header, Bytes payload);
// Has lwIP send what the connection in focus has just queued, when nothing else was waiting.
void send_new_segment();
// Mends a whole segment that lwIP has made, and hands it to Output.
void pass_on(Connection& connection, MutableBytes segment);
// Gives the connection in focus a pcb for its tuple, in no state yet.
tcp_pcb& make_pcb(Connection& connection);
// lwIP calls this before it acknowledges a SYN-ACK, and so offers a window.
err_t on_answered(void* connection, tcp_pcb*, err_t);

}  // namespace lwip
}  // namespace abreast::guest::tcp
