// Two guests' streams, cut, repeated and ended in any way, into rewriters and comparator. No byte,
// ACK, FIN or RST may leave unless both guests made it, or the primary did before a checkpoint.
#include "fuzz/entry.h"
#include "support/twins.h"

namespace abreast {
namespace {

using namespace support;

struct Move {
  uint8_t what;
  uint8_t back;  // how far before its end a segment starts; a little under 0 leaves a gap
  uint8_t length;
  uint8_t acks;
};

// What one guest has sent without a gap.
struct Stream {
  std::string text;
  uint32_t acked = 0;
  bool fin = false;
  bool reset = false;
};

class Oracle {
 public:
  // Half the time the guests have dialled, and a side's first segment shows that it was answered.
  explicit Oracle(uint32_t start)
      : flow_{.incarnation = 1 | (start % 2 == 0 ? 0 : wire::kDialled),
              .client = {start},
              .on_wire = {start},
              .guest = {{{~start}, {start}}}} {
    twins_.both_send(flow_, wire::is_dialled(flow_.incarnation) ? kDial : kSynAck);
    twins_.end_batch();
    twins_.release();
  }

  void make(const Move& move) {
    auto side = static_cast<Side>(move.what % 2);
    switch (move.what / 2 % 8) {
      case 0:
        return twins_.end_batch(side);
      case 1:
        twins_.checkpoint();
        streams_[kBackup] = streams_[kPrimary];
        return;
      case 2:
        streams_[side].reset = true;
        return twins_.send(side, flow_, {.flags = wire::kRst});
      default:
        return send(side, move);
    }
  }

  void check() {
    for (const Twins::Released& segment : twins_.release_segments()) {
      auto made = [&](const Stream& stream) {
        size_t at = segment.at;
        bool fin = (segment.flags & wire::kFin) != 0;
        if ((segment.flags & wire::kRst) != 0) return stream.reset;
        if (segment.text.empty() && !fin) return true;
        return at <= stream.text.size() && stream.text.substr(at).starts_with(segment.text) &&
               (!fin || (stream.fin && at + segment.text.size() == stream.text.size()));
      };
      // A checkpoint makes the backup's stream the primary's, so this covers both cases.
      ABREAST_CHECK(made(streams_[kPrimary]) && made(streams_[kBackup]));
      if ((segment.flags & wire::kAck) == 0) continue;  // a RST, before any answer
      ABREAST_CHECK(segment.acked <= std::min(streams_[kPrimary].acked, streams_[kBackup].acked));
    }
  }

 private:
  void send(Side side, const Move& move) {
    constexpr int kLongestGap = 4;
    Stream& stream = streams_[side];
    if (stream.reset) return;
    int64_t at = std::max<int64_t>(0, std::ssize(stream.text) + kLongestGap - move.back);
    size_t end = at + move.length;
    if (stream.fin) end = std::min(end, stream.text.size());
    if (static_cast<size_t>(at) > end) return;

    std::string text = stream.text;
    while (text.size() < end) text += (move.what & 0x40) != 0 ? '!' : 'a' + text.size() % 7;
    bool fin = (move.what & 0x80) != 0 && end == text.size();
    if (at <= std::ssize(stream.text)) {
      stream.text = text;
      stream.fin |= fin;
    }
    stream.acked += move.acks;
    twins_.send(side, flow_,
                {.at = at,
                 .text = text.substr(at, end - at),
                 .flags = fin ? wire::kFin : uint8_t{0},
                 .acked = stream.acked,
                 .unsent = (move.what & 0x20) != 0 ? 1000U : 0U});
  }

  Twins twins_;
  Flow flow_;
  std::array<Stream, 2> streams_;
};

}  // namespace

void fuzz(Bytes input) {
  constexpr uint8_t kRelease = 0x10;
  Reader reader(input.first(std::min<size_t>(input.size(), 512)));
  Oracle oracle(0 - uint32_t{reader.take<uint8_t>().value_or(0)});
  while (auto move = reader.take<Move>()) {
    oracle.make(*move);
    if ((move->what & kRelease) != 0) oracle.check();
  }
  oracle.check();
}

}  // namespace abreast
