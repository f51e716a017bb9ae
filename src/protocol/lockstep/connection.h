// The two replicas' streams on one incarnation of one connection, and what they agree on.
//
// A stream is a SYN, bytes, and then perhaps a FIN or a RST. Segments are only how it arrives: they
// are taken apart here, and what leaves is cut afresh. The ACK and the window that leave are the
// lesser of the two sides', and a SACK block is of bytes that both hold.
//
// A connection that the guests dial is the same, but its SYN acknowledges nothing. A side's ACK
// stays at 0, below every position, until that side has had the peer's answer.
#pragma once

#include <array>
#include <optional>
#include <tuple>

#include "base/byte_queue.h"
#include "protocol/lockstep/divergence.h"
#include "protocol/lockstep/small_writes.h"
#include "protocol/lockstep/summary.h"
#include "protocol/lockstep/timestamp_echo.h"
#include "protocol/lockstep/waiting_repeats.h"

namespace abreast::lockstep {

enum Side : uint8_t { kPrimary = 0, kBackup = 1 };
inline Side other(Side side) { return side == kPrimary ? kBackup : kPrimary; }

// A question is a keepalive that the server never asked for, so it must not be able to end the
// connection. A NAT that has forgotten an idle client answers with a RST, which takes its number
// from our ACK. So that ACK is this old, and no guest believes the RST. One byte would be too few:
// a RST may bear the number of the client's FIN.
inline constexpr uint32_t kQuestionLagBytes = 2;

// NOLINTNEXTLINE(bugprone-exception-escape): see SmallWrites.
class Connection {
 public:
  // What `reach` gives for a side that has reset the connection.
  static constexpr Position kReset = UINT64_MAX;

  Connection() = default;
  // `first` has a SYN, or is the first that a promoted replica hears of a connection in full swing.
  explicit Connection(const Report& first);
  explicit Connection(const Summary& summary);
  // Only if it is settled and has no output.
  Summary summary(Incarnation name) const;

  // If the primary sends released bytes again, they leave with the next release(), unless the
  // client drew them. Those, and a SYN-ACK, are for the caller to resend() in their turn, but
  // release() lets nothing overtake that SYN-ACK. The SYN of a dial goes straight to `outlet`.
  void take(Side side, const Report& report, Bytes payload, Outlet& outlet);
  // Sends as much of a report of the primary's as has been released before.
  void resend(const Report& report, Bytes payload, Outlet& outlet);

  // How far this side's TCP has sent.
  Position reach(Side side) const;
  // How far what has left has got: in the server's stream, and in acknowledging the client's.
  Position released_end() const { return released_.data_end; }
  Position released_ack() const { return released_.ack; }
  // Called once `side` has consumed the input at which the other side reached `position`. If its
  // server hasn't written that far, it never will.
  void expect(Side side, Position position);

  // This side's TCP has yet to send some of what its server has written.
  bool has_unsent(Side side) const { return sides_[side].written_end > reach(side); }
  // Called when `side` ends a batch like that. The rest waits for the client, which must be sent
  // what there is, even if that is part of a small write.
  void note_blocked(Side side) { sides_[side].blocked = has_unsent(side); }

  // The backup has become a copy of the primary, or there is none: the primary's word stands.
  void follow_primary();
  // The backup has taken over, and reports as the primary from now on. Only what has been released
  // stands, since its guest will send the rest again.
  void promote_backup();
  // The report is of a guest that has sent more than this side knows of.
  bool is_behind(Side side, const Report& report) const {
    return wire::unwrap(report.sequence, sides_[side].data_end) > reach(side);
  }

  bool has_output() const;
  // Nothing has left, and the guests have sent nothing else.
  bool has_only_syn_ack() const {
    return !released_.opened && !dialled_ && agreed_end() == released_.data_end &&
           !both(&Stream::fin) && !both(&Stream::reset);
  }
  bool has_released_syn() const { return released_.opened; }
  // What it has to release, or to acknowledge, is nearly a segment's worth, or is the last that it
  // will. A client that makes up for a loss sends as many whole requests as fit one segment.
  bool gains_nothing_by_waiting() const {
    const size_t enough = mss_ * 3 / 4;
    return agreed_end() >= released_.data_end + enough || agreed_ack() >= released_.ack + enough ||
           agreed(&Stream::reset);
  }
  // The duplicates of an ACK that has yet to leave mostly answer a client that tired of waiting.
  // They are kept only if they are enough to tell it of a loss.
  void drop_needless_duplicates();
  uint16_t mss() const { return mss_; }
  void release(Outlet& outlet);

  // After doubt_echo(), no more is acknowledged until the client has been heard or trust_echo() is
  // called. Bytes leave as usual, and if there are none, a keepalive makes the client speak.
  void doubt_echo() { echo_.doubt(); }
  void hear(const wire::Segment& segment);
  // Sends another keepalive if an ACK is waiting, and says so. If none is, none will have to.
  bool ask_again(Outlet& outlet);
  void trust_echo() { echo_.trust(); }
  // Sends a question if the client is there to answer one, and says so: see kQuestionLagBytes.
  bool ask(Outlet& outlet) const;
  // It is a bare ACK, and no keepalive of the client's own. Or it is a NAT's RST for a question.
  bool is_reply(const wire::Segment& segment) const;
  const wire::Tuple& tuple() const { return tuple_; }

  // The streams differ. Nothing more is agreed until follow_primary().
  bool diverged() const { return diverged_; }
  Divergence divergence(Incarnation name) const {
    return {name, tuple_, wire::sequence_at(agreed_end()), cause_};
  }
  // They differ in that only its twin has written, and its server has done nothing here since.
  // One that waits for room owes nothing: its client can't acknowledge bytes that are being held.
  bool owes_answer(Side side) const {
    return sides_[side].owes_answer && !sides_[side].awaits_room;
  }
  // They differ in that the primary has closed where its twin wrote on, or that it alone has reset.
  bool primary_has_dropped_client() const {
    const Stream& primary = sides_[kPrimary];
    return diverged_ && (cause_ == Cause::kClosing || cause_ == Cause::kResetting) &&
           (primary.fin || primary.reset) && primary.data_end == agreed_end() &&
           !sides_[kBackup].reset;
  }
  // take() does this too.
  void note_answer(Side side, const Report& report);
  // Neither side waits for the other.
  bool settled() const;
  // Changes whenever an unsettled connection gets nearer to being settled.
  uint64_t progress() const;
  bool finished() const;
  size_t held_bytes() const { return held_.size() + repeats_.bytes(); }

 private:
  struct Stream {
    Position data_end = 0;
    Position written_end = 0;
    Position ack = 0;  // these two count the client's bytes
    Position window_end = 0;
    wire::SackBlocks sack;  // counted from `ack`
    bool opened = false;
    bool fin = false;
    bool reset = false;
    bool closed = false;
    bool blocked = false;  // see note_blocked()
    bool owes_answer = false;
    bool awaits_room = false;
  };

  struct Repeat {
    Position start;
    Bytes payload;
    bool fin;
  };

  // All that a SYN decides, for as long as none has been released.
  auto opening() const {
    return std::tuple(tuple_, mss_, options_, echo_.negotiated(), released_.data_end,
                      released_.ack);
  }
  void take_syn(Side side, const Report& report);
  void take_answer(Side side, const Report& report);
  void take_ack(Side side, const Report& report, bool bare);
  void take_data(Side side, Position start, Bytes payload, bool fin);
  std::optional<Repeat> released_part(const Report& report, Bytes payload) const;
  void send_again(Repeat repeat, Outlet& outlet);
  void release_repeats(Outlet& outlet);
  void count_as_released(size_t bytes);
  wire::Segment keepalive() const;
  void send_keepalive(Outlet& outlet) const { outlet.release(next_hop_, keepalive()); }
  void catch_up(bool with_ack);  // what is sent from now on offers all that is agreed
  void diverge(Cause cause);
  void send(uint8_t flags, Position start, Bytes payload, Outlet& outlet) const {
    outlet.release(next_hop_, segment(flags, start, payload));
  }
  wire::Segment segment(uint8_t flags, Position start, Bytes payload) const;

  bool both(bool Stream::*event) const { return sides_[0].*event && sides_[1].*event; }
  bool differ(bool Stream::*event) const { return sides_[0].*event != sides_[1].*event; }
  Position lesser(Position Stream::*field) const {
    return std::min(sides_[0].*field, sides_[1].*field);
  }
  Position agreed_end() const { return lesser(&Stream::data_end); }
  Position releasable_end() const;
  Position agreed_ack() const;
  Position keep_edge(Position ack) const;
  bool agreed(bool Stream::*event) const { return !diverged_ && both(event); }
  bool repeats_due() const;
  bool ack_due() const;
  wire::SackBlocks agreed_sack() const;
  bool sack_due() const;

  std::array<Stream, 2> sides_;
  Stream released_;
  // From released_.data_end to the further side's data_end. Once diverged, only the primary's.
  ByteQueue held_;  // between the first replica making it and its release
  SmallWrites small_writes_;
  WaitingRepeats repeats_;
  // A keepalive starts one short of the stream's end. So does any ACK or RST after a probe of a
  // shut window, or the client would ignore it. The primary's stack knows when.
  Position bare_ack_start_ = UINT64_MAX;
  wire::Tuple tuple_;
  TimestampEcho echo_;
  wire::MacAddress next_hop_{};
  uint16_t mss_ = 0;
  wire::SynOptions options_;
  uint8_t window_shift_ = 0;
  uint8_t repeated_acks_ = 0;      // the primary's duplicate ACKs, which tell the client of a loss
  bool may_end_in_probe_ = false;  // the last byte left by itself, and a shut window may refuse it
  bool owes_syn_ack_ = false;      // a repeat waits in the caller's queue
  bool dialled_ = false;
  bool diverged_ = false;
  Cause cause_ = Cause::kBytes;
};

}  // namespace abreast::lockstep
