// A mount's calls to the file server, without any I/O. It has a connection only while it is in use.
//
// A call is applied once, through any failover, or else gives EIO. It gives that when the service
// has been silent for longer than a failure explains, and may then have been applied or not.
#pragma once

#include <map>
#include <optional>

#include "protocol/mount/stream.h"
#include "protocol/wire/file_calls.h"

namespace abreast::mount {

class Client {
 public:
  // P3 bounds a stall at 2 s.
  static constexpr Duration kPatience = 5s;
  // Once the service has been found silent, and until it has answered again.
  static constexpr Duration kPatienceInOutage = 1s;
  static constexpr Duration kSignOfLifeEvery = 50ms;
  static constexpr Duration kHangUpWhenIdleFor = 5s;

  struct Settings {
    wire::Ipv4Address own;  // see wire::is_mount()
    wire::Ipv4Address service;
    uint64_t random = 0;
    wire::FileCall hello;
    Buffer volumes;  // its payload
  };
  // Is called exactly once, perhaps from within call(), and may make further calls.
  using OnReply = std::function<void(long result, Bytes payload)>;

  Client(Settings settings, SendSegment send)
      : settings_(std::move(settings)), send_(std::move(send)) {}

  // Gives the call's number. `call.handle` is 0, or one that keep() has given.
  // One that no program awaits waits out any outage, and so costs no program its files and locks.
  uint64_t call(wire::FileCall call, Bytes payload, OnReply on_reply, bool is_awaited = true);
  // For the handle in a reply, from within its OnReply. It must be given to a kRelease in the end.
  uint64_t keep(uint64_t handle);
  // While this is false, further calls should be left with the kernel.
  bool has_room() const { return !stream_ || stream_->unacknowledged_bytes() < kMaxQueuedBytes; }

  void on_segment(const wire::Segment& segment);
  void on_new_primary() {
    if (stream_) stream_->resend();
  }
  // Says when to call it again at the latest.
  Time advance(Time now);
  // Whether its segments need a way to the service.
  bool is_in_use() const { return stream_.has_value(); }
  bool is_kept_waiting() const { return is_in_outage_ || silent_for_ > 2 * kPingAfter; }
  // Why calls have lately been failing, as a sentence, or else empty.
  const std::string& trouble() const { return trouble_; }

 private:
  // A call that waits for a lock gets no reply that would show the service to be alive.
  static constexpr Duration kPingAfter = 500ms;
  static constexpr size_t kMaxQueuedBytes = 16 << 20;
  // A handle has the count of its connection above the file server's own number.
  static constexpr int kHandleBits = 40;

  struct Pending {
    wire::FileCall call;
    Buffer name;  // only of a call that may be repeated
    OnReply on_reply;
    bool may_repeat = false;
    bool is_awaited = true;
  };

  void connect();
  void send(Pending pending, Bytes payload);
  void take_replies();
  void hang_up();

  const Settings settings_;
  const SendSegment send_;
  std::optional<Stream> stream_;
  uint64_t connections_ = 0;
  uint64_t calls_ = 0;
  std::map<uint64_t, Pending> pending_;
  std::string trouble_;
  bool is_in_outage_ = false;

  // These are of the present connection.
  size_t open_handles_ = 0;
  bool has_locked_ = false;
  bool has_been_answered_ = false;
  Duration silent_for_{};  // while calls were waiting, and this process was running
  Duration idle_for_{};
  Time advanced_at_{};
  Time sign_of_life_at_{};
  Time ping_at_{};
};

}  // namespace abreast::mount
