// All that a replica can do to the world, as one port for each thing that it acts on.
// src/daemon/loop does it for real, and the simulator pretends.
//
// No call blocks, and none calls back: whatever comes of it arrives later as an event of Node's.
#pragma once

#include <array>
#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/checkpoint/effort.h"
#include "protocol/checkpoint/image_endpoint.h"
#include "protocol/checkpoint/throttle.h"
#include "protocol/environment/clocks.h"
#include "protocol/environment/deploy_port.h"
#include "protocol/environment/keeper_port.h"
#include "protocol/environment/seat_port.h"
#include "protocol/environment/store_port.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::replica {

// The key of the initial sequence numbers that clients see. The guest's entropy has its own.
using Secret = std::array<uint8_t, 32>;

// Each keeps its own order, and there is none between them. The image travels by a third.
enum class Channel {
  kControl,
  kStream,
  kFeed,  // to a spare, which hears it as kStream, and answers by that
};

// How far a pair's spare is from being able to join at once.
enum class Warmth : uint8_t { kNone, kWarming, kWarm };

using checkpoint::ImageEvent;

struct ArbiterRequest {
  enum class Kind {
    kRead,
    kLook,    // a swap that can't succeed, whose answer is as fresh as a write's
    kSwap,    // writes `next` if the record is `expected`
    kCreate,  // or if there is none
  };

  uint64_t id = 0;
  Kind kind = Kind::kRead;
  std::string expected;
  std::string next;
};

struct ArbiterReply {
  enum class Outcome { kDone, kRefused, kUnknown };

  uint64_t id = 0;
  Outcome outcome = Outcome::kUnknown;
  std::optional<std::string> text;  // the record as the request left it
  int64_t version = 0;              // counts its writes
  std::string error;                // why the outcome is unknown, for an operator
  bool is_late = false;  // true all the same, but a takeover could not rely on such answers
};

class GuestPort {
 public:
  virtual ~GuestPort() = default;

  // A new one soon parks. Starting one ends the last, of which nothing more is heard.
  virtual void start_guest() = 0;
  // Later guests are to start from this machine's copy of a twin's Fingerprint::files, or failing
  // that from its disk's files. Says whether those differ from the present guest's.
  virtual bool choose_guest_files(const std::string& /*twins*/) { return false; }
  // Whether it has such a copy, and the present guest is not of that.
  virtual bool keeps_other_guest_files(const std::string& /*twins*/) { return false; }
  // The guest has ended before its first park, as it does if an update has removed a library.
  // Chooses other files for the next, and says whether there are any.
  virtual bool fall_back_on_kept_files() { return false; }
  virtual Fingerprint guest_fingerprint() = 0;
  // For a guest that starts empty, or is revived: gives it fresh entropy, and keeps no copy.
  virtual void seed_guest() = 0;
  virtual void resume_guest() = 0;
  // The guest must not finish that cut with more of either than these: see runaway_guard.h.
  virtual void guard_cut(uint64_t batch, uint8_t runaway_threads, uint8_t deadlocks) = 0;
  // While it is parked at a cut that it has run.
  virtual wire::Digests guest_digests() { return {}; }
  // Not during an install. It may lead to Node::on_guest_answer().
  virtual void ask_guest(const wire::FileQuestion& /*question*/) {}
  // For how long it has had a processor, if that can be told.
  virtual std::optional<Duration> guest_processor_time() { return std::nullopt; }
  virtual bool guest_has_room(size_t records, size_t bytes) = 0;
  virtual void write_to_guest(std::initializer_list<Bytes> record) = 0;
  virtual void publish_to_guest() = 0;
};

// The clients' network.
class FramePort {
 public:
  virtual ~FramePort() = default;

  // Frames are dropped unless they leave before the last deadline given.
  virtual void speak_until(Time deadline) = 0;
  virtual void pace_frames(double per_second) = 0;
  virtual bool has_room_for_frames() = 0;
  virtual void send_frame(Bytes frame, uint32_t flow) = 0;
  // Likewise, but ahead of those that wait for the pace, which a timed frame must not measure.
  virtual void send_frame_ahead(Bytes frame) { send_frame(frame, 0); }
  // It goes by that mount's tunnel, and never as a frame: see wire/mount_address.h.
  virtual void send_to_mount(const wire::Segment& /*segment*/) {}
  virtual bool frames_have_left() = 0;  // or have been dropped
  // For frames that don't speak for the service, and so need no deadline.
  virtual void send_probe(Bytes frame) = 0;
  // Whether frames for Settings::shared_mac are wanted. At first they are not.
  virtual void hear_shared_mac(bool hears) = 0;
};

// The other replica.
class LinkPort {
 public:
  virtual ~LinkPort() = default;

  // After hang_up() nothing more is heard of it, of a dial, or of the image.
  virtual void dial(const std::string& address) = 0;
  virtual void hang_up() = 0;
  virtual void send(Channel channel, std::initializer_list<Bytes> message) = 0;
  // Rises as the other machine's kernel acknowledges the control channel, which it does even while
  // its replica is kept from running.
  virtual uint64_t control_acknowledged() = 0;
  // A link is down once any of its connections has ended. Until the control channel has too, its
  // messages are still delivered.
  virtual bool control_has_ended() const { return true; }
  // Asks any machine for its Node::testimony(), whatever links either has. It may never come.
  virtual void ask_machine(uint64_t id, const std::string& address) = 0;
  // The least round trip that the link's handshakes took, or 0 if that isn't known.
  virtual Duration distance() const { return {}; }
  // Then this machine can make no new link, though those that are up go on.
  virtual bool certificate_has_expired() const { return false; }
};

class ImagePort {
 public:
  virtual ~ImagePort() = default;

  // The primary's image. It is copied in the background from start_sending_image() on.
  virtual void start_sending_image(uint64_t epoch) = 0;
  virtual void throttle_resync(checkpoint::Throttle throttle) = 0;
  virtual void prepare_cut() = 0;                       // leads to kReadyToCut
  virtual void capture_image(uint64_t checkpoint) = 0;  // the guest is parked; leads to kCaptured
  virtual uint64_t guest_faults() = 0;                  // so far, or 0 if they aren't counted
  virtual uint64_t resynced_bytes() = 0;                // whether they were sent, or found equal
  virtual uint64_t delivered_image_bytes() = 0;         // so far; it may be a few milliseconds old
  virtual checkpoint::Effort image_effort() { return {}; }
  // Whether the thread that does this has work, and waits neither for the link nor for a timer. And
  // for how long it has had a processor.
  virtual bool copier_has_work() = 0;
  virtual Duration copier_processor_time() = 0;

  // The backup's image, or a warm spare's. Once a checkpoint has arrived, the next waits until it
  // is installed.
  virtual void start_receiving_image(uint64_t epoch) = 0;
  // The same for a parked guest that has a state, which only the first install may touch.
  virtual void start_receiving_beside_guest(uint64_t epoch) = 0;
  virtual void review_image() = 0;  // a hint: the guest has parked at a cut
  // On both replicas, at the cut or just before the install from which that changes: see TwinsRest.
  virtual void set_twin_rests(bool rests) = 0;
  virtual void install_image() = 0;  // the guest is parked; leads to kInstalled
  virtual size_t stale_image_bytes() = 0;
  // Frees what earlier guests have left. Only if no image has been received for the present one.
  virtual void discard_shadow() = 0;

  // While a warm spare is expected to join, the guest's writes stay tracked after hang_up(). Its
  // resync then need not search the image for them.
  virtual void expect_warm_joiner(bool expects) = 0;

  // After a switchover's last checkpoint, with the guest still parked: the sender becomes the
  // receiver, or the other way round, as if checkpoint 1 of `epoch` had just been installed.
  virtual void reverse_image(uint64_t epoch) = 0;
};

// A backup's second link, by which it keeps a spare warm. It is taken after Node::accepts_feed(),
// and ends by itself if the spare fails, or else with hang_up() or reverse_image().
class FeedPort {
 public:
  virtual ~FeedPort() = default;

  virtual void start_feeding(uint64_t epoch) = 0;
  virtual void pace_feed(checkpoint::FeedPace pace) = 0;
  virtual Warmth fed_spare() = 0;
  // The next that has come by the present feed. No event tells of it.
  virtual std::optional<Buffer> take_spares_message() { return std::nullopt; }
};

class ArbiterPort {
 public:
  virtual ~ArbiterPort() = default;

  // A reply may never come.
  virtual void ask_arbiter(const ArbiterRequest& request) = 0;
  // An operator has allowed this machine to start `lineage` empty, and it has not done so yet.
  virtual bool may_start_empty(uint64_t lineage) = 0;
  // That lineage, if there is one. Its record was written before the permit was given.
  virtual std::optional<uint64_t> permit() { return std::nullopt; }
  virtual void started_empty() = 0;  // or never will: either way the permit is used up
  // The text of one record, which outlasts this process and, some seconds later, a loss of power.
  virtual void keep_record(const std::string& text) = 0;
  virtual std::string kept_record() = 0;
};

// The process that the replica is.
class Platform {
 public:
  virtual ~Platform() = default;

  virtual void random_bytes(MutableBytes out) = 0;
  // Nobody without the secret can predict it.
  virtual uint32_t keyed_hash(const Secret& secret, uint64_t value) = 0;
  virtual int64_t wall_clock_ns() = 0;
  virtual WallClock read_wall_clock() = 0;

  virtual void log(const std::string& sentence) = 0;
  // An assertion has failed where to abort could end the last copy. The caller takes the safe way.
  virtual void report_own_bug(const std::string& sentence) {
    log(sentence + " That is a bug in Abreast: please report it.");
  }
  // This replica can't go on. The process ends, with this sentence, before anything else happens.
  virtual void fail(const std::string& sentence) = 0;
};

class Environment : public GuestPort,
                    public FramePort,
                    public LinkPort,
                    public ImagePort,
                    public FeedPort,
                    public SeatPort,
                    public StorePort,
                    public KeeperPort,
                    public DeployPort,
                    public ArbiterPort,
                    public Platform {};

inline int64_t unix_ms(Platform& platform) { return Duration(platform.wall_clock_ns()) / 1ms; }

inline uint64_t random_number(Platform& platform) {
  uint64_t number = 0;
  platform.random_bytes({reinterpret_cast<uint8_t*>(&number), sizeof number});
  return number;
}

}  // namespace abreast::replica
