// A cable with delay and loss, for kernels without netem: two taps, joined by lanes.
//
// Writing a frame runs the receiver's whole network stack, which is more than one thread can do at
// full load. So there may be several lanes each way. The kernel picks one by connection, and each
// keeps its order.
//
// Frames keep their virtio header, so partial checksums and segmentation offload pass through as
// they would on a veth. ARP is neither delayed nor lost: it is spoken with the clients' router, and
// a long, lossy path lies beyond that.
#include <fcntl.h>
#include <linux/if_ether.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <array>
#include <deque>
#include <random>
#include <thread>

#include "base/bytes.h"
#include "base/check.h"
#include "base/descriptor.h"
#include "base/error.h"
#include "base/time.h"

namespace abreast::lab {
namespace {

constexpr size_t kVirtioHeaderBytes = 10;
constexpr size_t kEtherTypeOffset = kVirtioHeaderBytes + ETH_ALEN + ETH_ALEN;
constexpr size_t kMaxFrameBytes = 128 << 10;
constexpr size_t kMaxQueuedBytes = 256 << 20;
// A sleeper wakes late by about this much, so the end of each wait is spent polling.
constexpr Duration kWakingTime = 60us;

struct Impairment {
  double delay_ms = 0;
  double loss_percent = 0;
};

struct End {
  std::string namespace_path;
  std::string interface;
};

// Adds a queue to the end's tap, making the tap if need be. Leaves the thread in that namespace.
Descriptor open_queue(const End& end, const Impairment& impairment) {
  const Descriptor place(
      or_throw(::open(end.namespace_path.c_str(), O_RDONLY), "open " + end.namespace_path));
  or_throw(::setns(place.get(), CLONE_NEWNET), "enter " + end.namespace_path);
  Descriptor tap(or_throw(::open("/dev/net/tun", O_RDWR | O_NONBLOCK), "open /dev/net/tun"));
  ifreq request{};
  end.interface.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TAP | IFF_NO_PI | IFF_VNET_HDR | IFF_MULTI_QUEUE;
  or_throw(::ioctl(tap.get(), TUNSETIFF, &request), "make the tap " + end.interface);
  // A real network loses packets singly, so a lossy line has the kernel segment them first.
  const unsigned offloads = TUN_F_CSUM | (impairment.loss_percent > 0 ? 0 : TUN_F_TSO4);
  or_throw(::ioctl(tap.get(), TUNSETOFFLOAD, offloads), "set the offloads of " + end.interface);
  return tap;
}

// Carries frames one way, from a queue of one tap to the same queue of the other.
class Lane {
 public:
  Lane(int from, int to, const Impairment& impairment)
      : from_(from),
        to_(to),
        delay_(static_cast<int64_t>(impairment.delay_ms * 1e6)),
        lost_(impairment.loss_percent / 100) {}

  [[noreturn]] void run() {
    ::prctl(PR_SET_TIMERSLACK, 1);
    while (true) {
      const bool received = receive_one();
      const bool delivered = deliver_one();
      if (!received && !delivered) wait();
    }
  }

 private:
  struct Frame {
    Time due;
    Buffer bytes;
  };

  static bool is_arp(Bytes frame) {
    return frame.size() > kEtherTypeOffset + 1 &&
           (frame[kEtherTypeOffset] << 8 | frame[kEtherTypeOffset + 1]) == ETH_P_ARP;
  }

  bool receive_one() {
    const ssize_t size = ::read(from_, scratch_.data(), scratch_.size());
    if (size < 0) {
      ABREAST_CHECK(errno == EAGAIN || errno == EINTR);
      return false;
    }
    const Bytes frame(scratch_.data(), size);
    if (is_arp(frame)) {
      send(frame);
    } else if (!lost_(random_) && queued_bytes_ + frame.size() <= kMaxQueuedBytes) {
      queue_.push_back({Clock::now() + delay_, Buffer(frame.begin(), frame.end())});
      queued_bytes_ += frame.size();
    }
    return true;
  }

  bool deliver_one() {
    if (queue_.empty() || queue_.front().due > Clock::now()) return false;
    send(queue_.front().bytes);
    queued_bytes_ -= queue_.front().bytes.size();
    queue_.pop_front();
    return true;
  }

  // A frame that the far end refuses is lost, as on any cable.
  void send(Bytes frame) const { std::ignore = ::write(to_, frame.data(), frame.size()); }

  void wait() const {
    pollfd readable{.fd = from_, .events = POLLIN};
    if (queue_.empty()) {
      ::ppoll(&readable, 1, nullptr, nullptr);
      return;
    }
    const Duration left = queue_.front().due - Clock::now() - kWakingTime;
    if (left <= 0ns) return;
    const timespec timeout{.tv_sec = left / 1s, .tv_nsec = (left % 1s).count()};
    ::ppoll(&readable, 1, &timeout, nullptr);
  }

  int from_;
  int to_;
  Duration delay_;
  std::bernoulli_distribution lost_;
  std::mt19937_64 random_{std::random_device{}()};
  Buffer scratch_ = Buffer(kMaxFrameBytes);
  std::deque<Frame> queue_;
  size_t queued_bytes_ = 0;
};

int run(int argc, char** argv) {
  Impairment impairment;
  std::array<End, 2> ends;
  int lanes = 1;
  CLI::App app("Joins two network namespaces by a cable with delay and loss.");
  app.add_option("--delay-ms", impairment.delay_ms, "Each way")->check(CLI::NonNegativeNumber);
  app.add_option("--loss-percent", impairment.loss_percent, "Each way")
      ->check(CLI::Range(0., 100.));
  app.add_option("--lanes", lanes, "Threads each way")->check(CLI::Range(1, 64));
  app.add_option("near-namespace", ends[0].namespace_path)->required();
  app.add_option("near-interface", ends[0].interface)->required();
  app.add_option("far-namespace", ends[1].namespace_path)->required();
  app.add_option("far-interface", ends[1].interface)->required();
  CLI11_PARSE(app, argc, argv);

  std::vector<Descriptor> queues;
  std::vector<std::jthread> threads;
  for (int lane = 0; lane < lanes; ++lane) {
    for (const End& end : ends) queues.push_back(open_queue(end, impairment));
  }
  // Queues 2n and 2n+1 face each other.
  for (size_t from = 0; from < queues.size(); ++from) {
    threads.emplace_back(
        [&, from] { Lane(queues[from].get(), queues[from ^ 1].get(), impairment).run(); });
  }
  return 0;  // Waits for the threads, which run until the process is killed.
}

}  // namespace
}  // namespace abreast::lab

int main(int argc, char** argv) {
  try {
    return abreast::lab::run(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
