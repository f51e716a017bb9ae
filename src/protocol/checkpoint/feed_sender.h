// Keeps a spare's copy trailing the backup's shadow. The spare takes it with an ImageReceiver.
//
// It reads the shadow while the backup's own receiver writes it, and holds that up for nothing. A
// line that is caught half written has been logged again by the next round. So the copy is never a
// state that any guest had, and can't be run: it only saves a resync most of its work.
//
// First every page is offered by its hash, so a spare that comes back is sent only what it lacks.
// Then each round sends the lines that have changed, as they now stand. However long a round is put
// off, there is never more to send than the image.
//
// Invariant: once the spare has read a kVersion, its copy has that version until it next joins.
#pragma once

#include "protocol/checkpoint/delta.h"
#include "protocol/checkpoint/image_endpoint.h"
#include "protocol/checkpoint/resync_window.h"

namespace abreast::checkpoint {

class FeedSender final : public ImageEndpoint {
 public:
  enum class State {
    kAwaitingSpare,
    kSurveying,  // for the pages that aren't zeros
    kOffering,   // their hashes
    kResting,    // until the next round
    kSendingLines,
    kFailed,
  };

  // It uses nothing of the tracker but its shadow and that shadow's log. `key` must be fresh and
  // secret.
  FeedSender(Setup setup, const PageHashKey& key);

  void set_pace(FeedPace pace) { pace_ = pace; }

  Wait step(Time now) override;
  State state() const { return state_; }
  // Whether the spare has lately confirmed that it has all that the shadow had.
  bool spare_is_warm(Time now) const;

 private:
  Wait work(Time now);
  Time next_round() const;
  void read_answers(Time now);
  void survey_block();
  void offer_part();
  void send_whole(Pages pages, Kind kind);
  void begin_round(Time now);
  void send_lines();
  void send_delta(Kind kind, size_t compress_from_bytes);
  void ping(Time now, Time copy_as_of);
  // The shadow may change under any reader, so each page is first copied here.
  const uint8_t* snapshot(PageNumber page, LineMask lines);

  const PageHashKey key_;
  ShadowLog& log_ = tracker_.shadow_log();
  const Image image_ = tracker_.image();
  State state_ = State::kAwaitingSpare;
  FeedPace pace_ = FeedPace::kUsual;
  std::optional<ResyncWindow> window_;

  std::vector<ShadowLog::Block*> blocks_;  // of the survey, or of a round
  size_t next_block_ = 0;
  PageNumber next_in_block_ = 0;
  Extents extents_;
  PageList to_offer_;
  size_t offered_ = 0;
  std::deque<size_t> unanswered_;  // how many pages each kHashes named
  std::deque<PageList> missed_;    // for each kMisses whose pages are still owed
  size_t missed_in_a_row_ = 0;     // pages
  size_t unhashed_until_ = 0;      // an index into `to_offer_`

  ShadowVersion version_;  // that the present round brings the copy to
  Time round_began_{};
  // The spare answers a ping once it has read all that came before. Only one is out at a time.
  std::optional<Time> unconfirmed_as_of_;
  Time pinged_at_{};
  Time confirmed_as_of_ = Time::min();
  Time heard_at_ = Time::max();

  DeltaWriter writer_;
  Buffer message_;
  alignas(kLineBytes) std::array<uint8_t, kPageBytes> page_{};
};

}  // namespace abreast::checkpoint
