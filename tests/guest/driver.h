// Plays the host to one real guest process: makes up its time, and hands it packets batch by batch.
#pragma once

#include <functional>

#include "io/launch/guest_process.h"
#include "note_checker.h"
#include "protocol/wire/guest_records.h"
#include "protocol/wire/tcp.h"

namespace abreast::launch {

inline constexpr wire::Ipv4Address kService = {0xc612000a};
inline constexpr int64_t kFirstStampNs = 1'000'000'000'000'000'000;

// Options for one of the programs in this folder.
GuestProcess::Options options_for(std::vector<std::string> command, Inject inject = Inject::kStack);

struct Sent {
  wire::OutPacket record;
  wire::Segment segment;  // its payload is below
  std::string payload;

  bool quiet() const { return (record.flags & wire::OutPacket::kQuiet) != 0; }
  // As a client would understand it.
  uint32_t window_bytes() const {
    const uint32_t shift = record.window_shift;
    return shift != 0 ? record.window_bytes >> shift << shift : segment.window;
  }
};

struct Output {
  std::vector<Sent> packets;
  std::vector<wire::Incarnation> closed;
};

class Driver {
 public:
  // Leaves the guest in its first park. Its output goes to log(), unless `options` says otherwise.
  explicit Driver(GuestProcess::Options options);

  // From now on run() throws if a write was not noted. The guest must have one core.
  void check_notes() { notes_.emplace(process_, image_.get()).start_over(); }
  // Adds a packet to the next batch.
  void queue(const wire::InPacket& record, const wire::Segment& segment);
  // Has the next batch set the time of day.
  void set_time(const wire::TimeOfDay& time) { time_ = time; }
  // For each batch from now on.
  void set_file_answer(wire::FileAnswer answer) { file_answer_ = answer; }
  void mirror() { flags_ = wire::Batch::kMirrored; }
  // With the next batch.
  void set_limit(Limit limit, uint64_t value) {
    give({.limit = static_cast<uint8_t>(limit), .value = value});
  }
  void give(const wire::Order& order) { orders_.push_back(order); }
  // Runs one batch, resuming the guest first if it is parked. Throws Error if it has ended.
  Output run(uint8_t flags = 0);
  // Only hands it over. Call nothing but this afterwards, since its output stays unread.
  void feed(uint8_t flags = 0);
  // Moves the clock without a batch, as an outage does.
  void skip(Duration duration) { now_ns_ += duration.count(); }
  // Moves the clock, running a batch whenever the guest has asked for one.
  Output wait(Duration duration);
  // Runs the guest's timers until it ends, and says how it did.
  std::string run_to_exit();

  // It must be parked, and be overwritten before it runs again.
  void erase_image();
  // Both must be parked.
  void overwrite_with(const Driver& twin);
  // It must be parked, and is killed. Gives the next build's guest, in its first park.
  // `alter` is given the stream of guest/volume_stream.h on its way.
  std::unique_ptr<Driver> hand_over(GuestProcess::Options options,
                                    const std::function<void(MutableBytes)>& alter = {},
                                    guest::HandOver how = guest::HandOver::kInPlace);
  // Calls `visit` with each stretch of the image that exists.
  void for_each_extent(const std::function<void(uint64_t offset, Bytes bytes)>& visit) const;

  GuestProcess& process() { return process_; }
  int64_t now_ns() const { return now_ns_; }
  int64_t next_timer_ns() const { return next_timer_ns_; }
  uint64_t last_batch() const { return batch_; }
  bool wants_a_batch() const { return next_timer_ns_ <= now_ns_; }
  bool is_listening() const { return is_listening_; }
  int runaway_threads() const { return runaway_threads_; }
  bool has_inner_waits() const { return has_inner_waits_; }
  bool has_sole_file() const { return has_sole_file_; }
  bool has_paused_call() const { return has_paused_call_; }
  wire::ServerPhase phase() const { return phase_; }
  const std::vector<std::string>& endings() const { return endings_; }  // that it has outlasted
  wire::Repeats repeats() const { return repeats_; }
  const std::vector<uint64_t>& draws() const { return draws_; }
  std::string log() const;

 private:
  void read_until(wire::RecordKind last, Output& output);

  Descriptor log_;
  GuestProcess process_;
  std::shared_ptr<uint8_t[]> image_;
  std::optional<NoteChecker> notes_;
  Buffer scratch_ = Buffer(wire::kMaxRecordBytes);
  std::vector<Buffer> queued_;
  std::optional<wire::TimeOfDay> time_;
  std::vector<wire::Order> orders_;
  wire::Repeats repeats_{};
  std::vector<uint64_t> draws_;
  wire::ServerPhase phase_{};
  std::vector<std::string> endings_;
  wire::FileAnswer file_answer_;
  bool is_listening_ = false;
  bool parked_ = true;
  uint8_t flags_ = 0;
  uint64_t batch_ = 0;
  int runaway_threads_ = 0;
  bool has_inner_waits_ = false;
  bool has_paused_call_ = false;
  bool has_sole_file_ = false;
  int64_t now_ns_ = kFirstStampNs;
  int64_t next_timer_ns_ = kFirstStampNs;
};

}  // namespace abreast::launch
