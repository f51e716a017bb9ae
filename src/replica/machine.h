// All that a replica can do to the world. src/host does it for real, and the simulator pretends.
//
// No call blocks, and none calls back: whatever comes of it arrives later as an event of Node's.
#pragma once

#include <array>
#include <initializer_list>

#include "base/bytes.h"
#include "base/time.h"
#include "replica/fingerprint.h"
#include "replica/record.h"

namespace abreast::replica {

// The key of the initial sequence numbers that clients see. The guest's entropy has its own.
using Secret = std::array<uint8_t, 32>;

// Each keeps its own order, and there is none between them. The image travels by a third.
enum class Channel { kControl, kStream };

enum class ImageEvent {
  kReadyToCut,  // on the primary: what is left to copy is small
  kCaptured,    // the guest may run again
  kArrived,     // on the backup: the whole checkpoint is in the shadow
  kInstalled,   // the guest is now the primary's twin
  kOutrun,      // on the primary: what is left is not getting smaller, though it may yet
};

class Machine {
 public:
  virtual ~Machine() = default;

  // The guest. A new one soon parks. Starting one ends the last, of which nothing more is heard.
  virtual void start_guest() = 0;
  virtual Fingerprint guest_fingerprint() = 0;
  // For a guest that starts empty: gives it fresh entropy, and keeps no copy.
  virtual void seed_guest() = 0;
  virtual void resume_guest() = 0;
  // The guest must not finish that cut with more troubles than these: see trouble_guard.h.
  virtual void guard_cut(uint64_t batch, uint8_t troubles) = 0;
  virtual bool guest_has_room(size_t records, size_t bytes) = 0;
  virtual void write_to_guest(std::initializer_list<Bytes> record) = 0;
  virtual void publish_to_guest() = 0;

  // The clients. Frames are dropped unless they leave before the last deadline given.
  virtual void speak_until(Time deadline) = 0;
  virtual bool has_room_for_frames() = 0;
  virtual void send_frame(Bytes frame, uint32_t flow) = 0;
  virtual bool frames_have_left() = 0;  // or have been dropped
  // For frames that don't speak for the service, and so need no deadline.
  virtual void send_probe(Bytes frame) = 0;

  // The link. After hang_up() nothing more is heard of it, of a dial, or of the image.
  virtual void dial(const std::string& address) = 0;
  virtual void hang_up() = 0;
  virtual void send(Channel channel, std::initializer_list<Bytes> message) = 0;

  // The primary's image. It is copied in the background from start_sending_image() on.
  virtual void start_sending_image(uint64_t epoch) = 0;
  virtual void prepare_cut() = 0;                       // leads to kReadyToCut
  virtual void capture_image(uint64_t checkpoint) = 0;  // the guest is parked; leads to kCaptured
  virtual uint64_t guest_faults() = 0;                  // so far, or 0 if they aren't counted

  // The backup's image. Once a checkpoint has arrived, the next waits until it is installed.
  virtual void start_receiving_image(uint64_t epoch) = 0;
  virtual void review_image() = 0;   // a hint: the guest has parked at a cut
  virtual void install_image() = 0;  // the guest is parked; leads to kInstalled
  virtual size_t stale_image_bytes() = 0;

  // After a switchover's last checkpoint, with the guest still parked: the sender becomes the
  // receiver, or the other way round, as if checkpoint 1 of `epoch` had just been installed.
  virtual void turn_image(uint64_t epoch) = 0;

  // The arbiter. A reply may never come.
  virtual void ask_arbiter(const ArbiterRequest& request) = 0;
  // An operator has allowed this machine to start `lineage` empty, and it has not done so yet.
  virtual bool may_start_empty(uint64_t lineage) = 0;
  virtual void started_empty() = 0;

  virtual void random_bytes(MutableBytes out) = 0;
  // Nobody without the secret can predict it.
  virtual uint32_t keyed_hash(const Secret& secret, uint64_t value) = 0;
  virtual int64_t wall_clock_ns() = 0;

  virtual void log(const std::string& sentence) = 0;
  // This replica can't go on. The process ends, with this sentence, before anything else happens.
  virtual void fail(const std::string& sentence) = 0;
};

inline int64_t unix_ms(Machine& machine) { return Duration(machine.wall_clock_ns()) / 1ms; }

inline uint64_t random_number(Machine& machine) {
  uint64_t number = 0;
  machine.random_bytes({reinterpret_cast<uint8_t*>(&number), sizeof number});
  return number;
}

}  // namespace abreast::replica
