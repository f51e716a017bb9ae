// What the image's sender and receiver have in common: how they are driven, and what they report.
//
// Each is a state machine. Its driver calls step() again and again, hands on its news after each
// step, and waits as the step says or until it has an order to give.
#pragma once

#include <deque>
#include <string>

#include "protocol/checkpoint/image_link.h"
#include "protocol/checkpoint/tracker.h"

namespace abreast::checkpoint {

enum class ImageEvent {
  kReadyToCut,    // on the primary: what is left to copy is small
  kCaptured,      // the guest may run again
  kArrived,       // on the backup: the whole checkpoint is in the shadow
  kInstalled,     // the guest is now the primary's twin
  kOutrun,        // on the primary: what is left is not getting smaller, though it may yet
  kJoinerIsWarm,  // it needs only the pages that have changed since it was fed, or a replica
  kSourceHeard,   // on a spare: its feed goes on
  kCopyAdvanced,  // and has finished a round
  kGuestStopped,  // on a backup or a spare: its guest has been stopped or frozen for a while
};

// Each end of a feed hears from the other this often, or gives it up after the second of these.
inline constexpr Duration kFeedPingEvery = 500ms;
inline constexpr Duration kFeedSilenceLimit = 4s;
// A spare that trails by more than this is still of use, but may take seconds to join.
inline constexpr Duration kWarmWithin = 2s;

struct ImageNews {
  ImageEvent event{};
  uint64_t checkpoint = 0;
  std::optional<std::string> failure;  // if set, the rest means nothing and the link is useless
};

// How far a resync has come. Both are 0 before it and from its checkpoint on.
struct ResyncProgress {
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;
};

class ImageEndpoint {
 public:
  // All that it refers to must outlive the endpoint, and is the endpoint's alone until then.
  struct Setup {
    Tracker& tracker;
    ImageLink& link;
    WorkerPool& pool;
    uint64_t epoch;
    // Guest and shadow are equal, on both machines. So checkpoint 1 counts as installed.
    bool switched_over = false;
    // Long steps call this every millisecond or so. It may throw, and the endpoint is then useless.
    std::function<void()> interruption_point = [] {};
  };

  // The next step is due at `until`, when an awaited part arrives, or as the flags say.
  struct Wait {
    Time until = Time::min();
    bool for_message = false;  // on the main stream
    bool for_room = false;     // in any stream that has something to send
  };

  virtual ~ImageEndpoint() = default;

  virtual Wait step(Time now) = 0;
  // After its last step: sets the tracker's leftovers(), if it can vouch for them.
  virtual void hand_over() {}
  std::optional<ImageNews> take_news();
  // Something is about to happen, so until then the driver had better poll than sleep.
  Time alert_until() const { return std::max(alert_until_, next_comes_by_); }
  uint64_t checkpoint() const { return checkpoint_; }
  ResyncProgress resync_progress() const { return progress_; }
  bool sink_holds_shadow() const { return sink_ != nullptr && sink_->holds_shadow(); }

 protected:
  using Kind = ImageHeader::Kind;
  struct Message {
    ImageHeader header;
    Bytes body;
  };

  static constexpr Wait kNoWait{Time::min(), false, false};
  static constexpr Wait kUntilOrdered{Time::max(), false, false};

  explicit ImageEndpoint(Setup setup);

  ImageHeader header(Kind kind, uint64_t number = 0) const;
  void send(Kind kind, Bytes body = {}, uint64_t number = 0);
  void send_extents(const Extents& extents);
  // The pages of a kMisses, which answers that many hashes. Throws Error if it makes no sense.
  PageList take_misses(Bytes misses, size_t hashed) const;
  // The next message of this checkpoint, if any. Throws Error if the link has failed.
  std::optional<Message> receive();
  // Throws Error unless the peer's message was `sound`.
  static void require_of_peer(bool sound);
  // Gives the sink its turn, if there is one, and `wait` as far as that allows.
  Wait step_sink(Time now, Wait wait);
  bool sink_writes() const { return sink_ != nullptr && sink_->writes(); }
  OldLines* old_lines() const { return sink_ != nullptr ? sink_->old_lines() : nullptr; }
  // As Tracker::prepare_for_resync().
  void prepare_shadow(const Extents& extents, bool joining);
  // A checkpoint has been captured, or has arrived.
  void time_checkpoint(Time now);
  void tell(ImageEvent event) { news_.push_back({event, checkpoint_}); }
  void tell_failure(const std::string& reason) { news_.push_back({.failure = reason}); }

  const Setup setup_;
  Tracker& tracker_ = setup_.tracker;
  ImageLink& link_ = setup_.link;
  Sink* const sink_ = tracker_.sink();
  Rhythm rhythm_{tracker_};
  uint64_t checkpoint_;  // the one that messages are now for
  ResyncProgress progress_;
  Time alert_until_{};

 private:
  std::deque<ImageNews> news_;
  Time last_checkpoint_at_{};
  Time next_comes_by_{};
};

}  // namespace abreast::checkpoint
