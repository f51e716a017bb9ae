// One connection: the control block, the server's socket and its epoll registration in a single
// object, so that a request dirties one page of them.
//
// Twins differ in their sequence numbers, segments, congestion windows and retransmissions. Nothing
// that the server can see may depend on those: only on the bytes that it has written and read, and
// on what the client has sent and acknowledged.
#pragma once

#include "guest/core/entropy.h"
#include "guest/tcp/control_block.h"
#include "guest/tcp/download.h"
#include "guest/tcp/paws.h"
#include "guest/tcp/receive_buffer.h"
#include "guest/tcp/receive_window.h"
#include "guest/tcp/socket.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/mount_address.h"

namespace abreast::guest::tcp {

using SendPool = BufferPool<Limit::kSendBuffers>;

// What the server may always have written and unacknowledged on a connection.
inline constexpr size_t kLeastSendBufferBytes = 8 << 10;

// The ticks for which the two timer wheels hold an entry. They outlive the connection, as the
// entries do, and pass to the next one in the same place.
struct WheelTicks {
  int64_t transmission = 0;
  int64_t lifetime = 0;
};

class Connection final : public TcpSocket {
 public:
  long read(Buffers& buffers, int flags) override;
  long write(Buffers& buffers) override;
  long read_urgent(Buffers& buffers, int flags) override;
  std::optional<size_t> urgent_mark() const override { return unread.mark(); }
  uint32_t readiness() override;
  size_t unread_bytes() const override;
  bool keeps_peek_waiting(size_t bytes) override;
  void release() override;
  std::optional<LeaseOffer> offer_lease(MutableBytes copy) override;  // both in lease.cc
  void settle_lease(size_t read_bytes, Bytes written) override;

  long connect(int fd, const SocketAddress& peer) override;  // in connect.cc
  // In TIME_WAIT, Linux has closed the socket, and keeps only the tuple.
  bool connected() const override { return has_pcb && answered && !block.in_time_wait(); }
  long shutdown(int how) override;
  SocketAddress own_address() const override;
  SocketAddress peer_address() const override;
  long set_option(int level, int name, Bytes value) override;
  void hand_over(state::Writer& writer, const state::Holder& holder,
                 std::string_view name) override;

  wire::Incarnation incarnation() const { return entropy.name; }
  // Written by the server and not yet acknowledged, counting the SYN and the FIN.
  uint32_t outstanding() const { return written_end - block.acknowledged_end; }
  // Of our window: the one that our SYN offers, and the one in force. A mount has no use for any.
  uint8_t offered_window_shift() const {
    return wire::is_mount(tuple.client) ? 0 : block.offered_window_shift;
  }
  uint8_t window_shift() const { return block.scales_window ? offered_window_shift() : 0; }
  // Null for most.
  Download* download() const { return has_download ? tuning().download : nullptr; }
  void consider_download(size_t outstanding_bytes);
  void end_download();
  size_t most_bytes_in_flight() const {
    if (!has_download) return kSendBufferBytes;
    return std::clamp(download()->buffer.most_bytes(), kSendBufferBytes, Download::kMostBytes);
  }
  // The host knows all that the connection's next packet would tell it of the server.
  bool is_reported() const {
    return reported_end == written_end && reported_awaits_room == awaits_room;
  }
  // Whether one more segment, of at most an MSS, may be kept out of order.
  bool has_room_out_of_order() const;
  // The server has called connect(), and the peer has not answered yet.
  bool dialling() const { return !answered && has_pcb; }
  // The server has closed it, but TCP has not finished.
  bool orphaned() const { return !held && !deferred && !block.is_syn_received(); }

  // All that a reminder looks at if it turns out to be needless.
  void prefetch_timers() const {
    __builtin_prefetch(&written_end);  // the flags are beside it
    __builtin_prefetch(&retransmit_at_ns);
    __builtin_prefetch(&wheel_ticks.lifetime);
  }

  // All that a walk of the table looks at, if the connection turns out to be idle.
  void prefetch_progress() const {
    __builtin_prefetch(&block.acknowledged_end);
    __builtin_prefetch(&written_end);
    __builtin_prefetch(&next);
  }

  // See Sender.
  void flush_later();

  // These are called while the connection is in focus.
  // Before a segment with that much payload is taken. May widen the window, and never narrows it.
  void expect_data(size_t bytes);
  void take_urgent_pointer(uint32_t sequence);
  void take_data(Bytes data);
  void take_fin();
  void take_acknowledgement();
  void abort(int reason, bool tell_client);
  // Brings the table, the timers and the totals up to date with whatever has happened.
  void settle();

  ControlBlock block;  // in use only while `has_pcb`
  [[no_unique_address]] ReceiveBuffer unread;
  ReceivePool::Loan receive_loan;
  [[no_unique_address]] ChunkQueue unsent;  // what has not been cut into segments yet
  SendPool::Loan send_loan;
  EntropyStream entropy;
  wire::Tuple tuple;
  wire::MacAddress next_hop{};

  bool in_table : 1 = false;
  bool has_pcb : 1 = false;
  bool held : 1 = false;            // by the server or by a listener's queue
  bool deferred : 1 = false;        // established, and kept from the listener by TCP_DEFER_ACCEPT
  bool answered : 1 = true;         // unless it was dialled, and has had no SYN-ACK
  bool owes_success : 1 = false;    // it was dialled, and no connect() has returned 0 yet
  bool port_was_named : 1 = false;  // by the server's bind(), so another dial keeps it
  bool client_finished : 1 = false;
  bool server_finished : 1 = false;
  bool server_finished_first : 1 = false;
  bool reading_shut : 1 = false;
  bool awaits_room : 1 = false;
  // Our window was narrow when the client last sent data, or we dialled and it has sent none.
  bool peer_awaits_ack : 1 = false;
  bool has_timestamps : 1 = false;
  bool permits_sack : 1 = false;
  bool has_download : 1 = false;

  ReceiveWindow window;

  uint32_t written_end = 0;   // see wire::OutPacket
  uint32_t reported_end = 0;  // the written_end that the host last heard of
  uint32_t echo = 0;          // the client's latest timestamp
  Paws paws;

  uint8_t retransmissions : 7 = 0;
  bool has_reopened : 1 = false;  // the client's window, since it last acknowledged anything
  uint8_t unanswered_checks = 0;
  uint16_t has_met_false_syn : 1 = false;  // see seems_to_supersede()
  uint16_t backoff : 4 = 0;                // these four are round_trip.h's
  uint16_t has_round_trip : 1 = false;
  uint16_t timed_segment_was_repeated : 1 = false;
  uint16_t timed_segment_met_failure : 1 = false;
  uint16_t unearned_repeats : 3 = 0;  // by its timer: see credit_acknowledged()
  uint16_t reported_awaits_room : 1 = false;
  uint16_t has_shared_tuple : 1 = false;  // see wire::OutPacket::kBesideAnother
  int64_t retransmit_at_ns = kNever;
  int64_t acknowledge_at_ns = kNever;
  int64_t quiet_since_ns = 0;
  WheelTicks wheel_ticks;

  Connection* next = nullptr;  // in its bucket of the table, or among the free
  ListLink queue_link;         // among the half-open, and then in its listener's queue
  ListLink flush_link;

 private:
  int segment_bytes() const override { return block.mss; }
  size_t send_limit() const;
  bool writable() const;
  void await_room();
  void finish_writing();
  void linger();
  void reopen_window();
  bool urgent_inline() const { return options.is_on(Switch::kUrgentInline); }
  size_t window_growth(bool reading) const;
  size_t out_of_order_bytes() const;
  void update_loans();
};

// TCP changes a connection only while one of these exists for it. It notes the connection (see
// noted.h), and afterwards lets it settle, which may be its end. They don't nest.
class Focus {
 public:
  explicit Focus(Connection& connection) : connection_(noted(connection)) {}
  ~Focus() { connection_.settle(); }
  Focus(const Focus&) = delete;
  Focus& operator=(const Focus&) = delete;

 private:
  Connection& connection_;
};

using ConnectionQueue = List<Connection, &Connection::queue_link>;

}  // namespace abreast::guest::tcp
