// What the image's sender and receiver share: a thread, the link's bulk connection, and its
// messages.
#pragma once

#include <functional>
#include <thread>

#include "base/mailbox.h"
#include "mirror/lanes.h"
#include "mirror/thread_crew.h"
#include "mirror/tracked_image.h"
#include "net/tls_stream.h"
#include "replica/machine.h"

namespace abreast::mirror {

struct BulkHeader {
  enum class Kind : uint64_t {
    kExtents,   // the first message: the pages that exist. `number` is the seed of the offers
    kDelta,     // `number` is the LaneSet that holds the rest of it
    kOffers,    // `number` is the last batch that the primary's guest had finished
    kWants,     // from the backup, one for each kOffers: the pages that it doesn't have
    kFill,      // one for each kWants that names any: a delta that replaces them
    kPrepare,   // a hint: a cut is near
    kCaughtUp,  // a hint: the primary has little left. The backup answers alike, once it has too
    kProof,     // when verifying: a stretch of the primary's live image, from page `number`
    kEnd,       // the checkpoint is complete, but for any kFill that is still owed
  };

  Kind kind = Kind::kDelta;
  uint64_t epoch = 0;
  uint64_t checkpoint = 0;
  uint64_t number = 0;
  uint64_t fill_done_bytes = 0;  // only for the status
};

// Just before a cut, pages are taken this often, until no more than this many wait to be closed.
inline constexpr Duration kHurriedPeriod = 40us;
inline constexpr size_t kSmallBacklog = 16;

inline constexpr const char* kNonsense = "it sent part of an image that made no sense";

struct News {
  replica::ImageEvent event{};
  uint64_t checkpoint = 0;
  std::optional<std::string> failure;  // if set, the rest means nothing and the link is useless
  bool guest_gone = false;             // likewise, but the fault is this machine's own
};

// How far the first copy of the image has come. Both are 0 before it and from its checkpoint on.
struct Fill {
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;
};

class Worker {
 public:
  struct Setup {
    TrackedImage& image;  // the worker's alone, until it is destroyed
    net::TlsStream bulk;
    std::vector<net::TlsStream> lanes;
    uint64_t epoch;
    bool verify;
    bool backup_runs;  // between checkpoints, from its first on
    Duration spin;
    const Doorbell& doorbell;  // rung when there is news
    // Guest and shadow are equal, on both machines. So checkpoint 1 counts as installed.
    bool turned = false;
  };

  enum class Order { kPrepare, kCapture, kReview, kInstall };
  struct Command {
    Order order;
    uint64_t checkpoint = 0;
  };

  // These two are for the main loop.
  void command(Command command) { commands_.post(command); }
  std::optional<News> poll() { return news_.take(); }
  // Stops it, and gives what a worker of the other kind needs to carry on from the last checkpoint.
  // Neither guest may have run since that.
  Setup turn(uint64_t epoch);
  // For any thread.
  Fill fill() const {
    uint64_t total_bytes = fill_total_bytes_;
    return {std::min<uint64_t>(fill_done_bytes_, total_bytes), total_bytes};
  }

 protected:
  struct Stopping {};  // thrown to unwind the thread

  explicit Worker(Setup setup);
  ~Worker() = default;

  // A derived class starts the thread last in its constructor, and stops it first in its
  // destructor.
  void start(std::function<void()> body);
  void stop();

  // Long jobs call this every millisecond or so, since the main loop waits in stop().
  void check_stopping() const;
  // Until `deadline`, a command, `events` on the connection, or what the lanes are waiting for. May
  // return early.
  void wait(Time deadline, short events);
  // Something is about to happen, so for a while wait() polls instead of sleeping.
  void expect_more(Duration within);
  BulkHeader header(BulkHeader::Kind kind, uint64_t number = 0) const {
    return {kind, setup_.epoch, checkpoint_, number, fill_done_bytes_};
  }
  void send(BulkHeader::Kind kind, Bytes body, uint64_t number = 0);
  // The next message of this checkpoint, if any. Throws Error if the link has failed.
  std::optional<std::pair<BulkHeader, Bytes>> receive();
  std::optional<Command> next_command() { return commands_.take(); }
  void tell(replica::ImageEvent event, uint64_t checkpoint) { news_.post({event, checkpoint}); }
  void tell_failure(const std::string& reason) { news_.post({.failure = reason}); }

  Setup setup_;
  ThreadCrew crew_{setup_.spin};
  Lanes lanes_{std::move(setup_.lanes), crew_};
  uint64_t checkpoint_ = setup_.turned ? 2 : 1;  // the one that messages are now for
  std::atomic<uint64_t> fill_done_bytes_ = 0;
  std::atomic<uint64_t> fill_total_bytes_ = 0;

 private:
  // Each command waits for news of the last, so few are ever queued.
  static constexpr size_t kMaxQueued = 64;

  Doorbell wakeup_;
  Mailbox<Command> commands_{kMaxQueued, &wakeup_};
  Mailbox<News> news_;
  std::atomic<bool> stopping_ = false;
  Time spin_until_{};
  std::vector<pollfd> watched_;
  std::thread thread_;
};

}  // namespace abreast::mirror
