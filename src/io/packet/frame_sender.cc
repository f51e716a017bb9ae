#include "io/packet/frame_sender.h"

#include <linux/if_ether.h>
#include <poll.h>
#include <pthread.h>

#include "base/vigil.h"
#include "io/socket/sockets.h"

namespace abreast::io {
namespace {

constexpr int kKernelQueueBytes = 1 << 20;
constexpr int kBusyDeviceWaitMs = 1;

}  // namespace

FrameSender::FrameSender(const Interface& interface, const std::atomic<Time>* fence,
                         std::optional<Duration> thread_spin, Pace* pace)
    : fence_(fence),
      max_frame_bytes_(ETH_HLEN + std::max<size_t>(interface.mtu, ETH_DATA_LEN)),  // it may rise
      pace_(pace),
      socket_(open_packet_socket()),
      ring_(std::make_unique_for_overwrite<Ring<kQueueBytes>>()),
      writer_(ring_.get()),
      reader_(ring_.get()),
      batch_bytes_(kBatchFrames * max_frame_bytes_) {
  attach(interface);
  set_option(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, kKernelQueueBytes);
  for (size_t index = 0; index < kBatchFrames; ++index) {
    batch_[index].msg_hdr = {.msg_iov = &batch_frames_[index], .msg_iovlen = 1};
  }
  if (thread_spin) thread_ = std::thread(&FrameSender::run, this, *thread_spin);
}

FrameSender::~FrameSender() {
  stopping_ = true;
  doorbell_.ring();
  if (thread_.joinable()) thread_.join();
}

bool FrameSender::has_room(size_t bytes) {
  size_t most_frames = bytes / ETH_HLEN + 1;
  return writer_.has_room(bytes + most_frames * kRingRecordOverhead);
}

bool FrameSender::has_finished(uint64_t frame) {
  // The thread's count is in another core's cache, so it is read only when it could matter.
  if (finished_seen_ < frame) finished_seen_ = finished_.load(std::memory_order_acquire);
  return finished_seen_ >= frame;
}

bool FrameSender::send(Bytes frame) {
  if (frame.size() > max_frame_bytes_) {
    ++counters_.failed;
    return false;
  }
  if (!writer_.write({frame})) {
    ++counters_.overflowed;
    return false;
  }
  unpublished_ = true;
  ++queued_;
  return true;
}

void FrameSender::flush() {
  if (!std::exchange(unpublished_, false)) return;
  writer_.publish();
  if (!thread_.joinable()) {
    while (send_batch(/*may_wait=*/false)) continue;
  } else if (asleep_.load() && asleep_.exchange(false)) {
    doorbell_.ring();
  }
}

void FrameSender::send_ahead(Bytes frame) {
  if (may_send()) return send_unfenced(frame);
  ++counters_.fenced;
}

// The clock is read last, so that a freeze between the two makes it later, never earlier.
bool FrameSender::may_send() const {
  Time deadline = fence_->load(std::memory_order_acquire);
  return Clock::now() < deadline;
}

void FrameSender::send_unfenced(Bytes frame) {
  bool sent = ::send(socket_.get(), frame.data(), frame.size(), 0) >= 0;
  ++(sent ? counters_.sent : counters_.failed);
}

void FrameSender::run(Duration spin) {
  pthread_setname_np(pthread_self(), "abreast-send");
  Vigil vigil(spin);
  while (!stopping_) {
    if (send_batch(/*may_wait=*/true)) continue;
    vigil.wait([this] { return !reader_.empty() || stopping_; }, [this] { sleep(); });
  }
}

void FrameSender::sleep() {
  asleep_ = true;
  if (reader_.empty() && !stopping_) {
    pollfd bell{.fd = doorbell_.fd(), .events = POLLIN};
    poll(&bell, 1, -1);
    doorbell_.clear();
  }
  asleep_ = false;
}

size_t FrameSender::fill_batch() {
  MutableBytes free = batch_bytes_;
  for (size_t count = 0; count < kBatchFrames; ++count) {
    std::optional<MutableBytes> frame = reader_.read(free);
    if (!frame) return count;
    batch_frames_[count] = {frame->data(), frame->size()};
    free = free.subspan(frame->size());
  }
  return kBatchFrames;
}

// Returns whether there was anything to send.
bool FrameSender::send_batch(bool may_wait) {
  size_t count = fill_batch();
  for (size_t done = 0; done < count;) {
    const Time began = Clock::now();
    if (!may_send()) {
      counters_.fenced += count - done;
      break;
    }
    int sent = sendmmsg(socket_.get(), &batch_[done], count - done, 0);
    if (sent > 0) {
      counters_.sent += sent;
      done += sent;
      const Time now = Clock::now();
      counters_.sending_ns += (now - began).count();
      if (may_wait) std::this_thread::sleep_until(pace_->charge(sent, now));
    } else if (errno == EAGAIN && may_wait && !stopping_) {
      // The device is slower than we are. Waiting fills our queue, which holds the caller back.
      pollfd room{.fd = socket_.get(), .events = POLLOUT};
      poll(&room, 1, kBusyDeviceWaitMs);
    } else {
      ++counters_.failed;
      ++done;
    }
  }
  if (count > 0) finished_.fetch_add(count, std::memory_order_release);
  return count > 0;
}

}  // namespace abreast::io
