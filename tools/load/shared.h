// The memory through which the supervisor steers its workers, and they report to it.
#pragma once

#include <sys/mman.h>

#include <atomic>
#include <span>
#include <thread>

#include "base/error.h"
#include "base/ring.h"
#include "load/exchange.h"

namespace abreast::load {

// No worker begins a step until all have finished the one before.
enum class Step : uint8_t { kNone, kConnect, kOpen, kLoad, kClose };

// Written by the supervisor.
struct Orders {
  std::atomic<Step> step;
  std::atomic<Time> load_from;
  std::atomic<Time> load_until;  // A signal brings it forward, at any step.
};

// Written by one worker.
struct Channel {
  static constexpr size_t kRingBytes = 16 << 20;
  static constexpr size_t kMaxRecordBytes = 512;
  // A record is this byte and an Exchange, or a Failure and its description.
  static constexpr uint8_t kExchangeTag = 0xff;

  std::atomic<Step> finished_step;
  // Every exchange that was due before this time is in the ring.
  std::atomic<Time> horizon;
  Ring<kRingBytes> ring;
};

// Zeroed memory that processes forked later share. It is never unmapped.
template <typename T>
std::span<T> map_shared(size_t count) {
  void* memory =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  or_throw(memory == MAP_FAILED ? -1 : 0, "map shared memory");
  return {static_cast<T*>(memory), count};
}

struct Shared {
  Shared(uint32_t workers, uint32_t cards)
      : orders(map_shared<Orders>(1).front()),
        channels(map_shared<Channel>(workers)),
        touched_cards(map_shared<std::atomic<bool>>(cards)) {}

  Orders& orders;
  std::span<Channel> channels;
  std::span<std::atomic<bool>> touched_cards;  // Any worker sets these.
};

// A worker's end of its channel. It waits while the ring is full, which shows as send lag.
class Outbox {
 public:
  explicit Outbox(Channel& channel) : channel_(channel), writer_(&channel.ring) {}

  void add(const Exchange& exchange) { write(Channel::kExchangeTag, bytes_of(exchange)); }
  void add(const Problem& problem) {
    write(static_cast<uint8_t>(problem.failure),
          {reinterpret_cast<const uint8_t*>(problem.description.data()),
           std::min(problem.description.size(), Channel::kMaxRecordBytes - 1)});
  }

  void publish(Time horizon) {
    writer_.publish();
    channel_.horizon.store(horizon, std::memory_order_release);
  }
  void finish(Step step) {
    writer_.publish();
    channel_.finished_step = step;
  }

 private:
  void write(uint8_t tag, Bytes body) {
    while (!writer_.write({bytes_of(tag), body})) {
      writer_.publish();
      std::this_thread::sleep_for(100us);
    }
  }

  Channel& channel_;
  RingWriter<Channel::kRingBytes> writer_;
};

}  // namespace abreast::load
