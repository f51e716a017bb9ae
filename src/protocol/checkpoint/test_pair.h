// A real sender and receiver, with plain buffers for their guests and queues for their link.
#pragma once

#include <map>
#include <set>

#include "protocol/checkpoint/image_receiver.h"
#include "protocol/checkpoint/image_sender.h"

namespace abreast::checkpoint {

class TestImage final : public Tracker {
 public:
  explicit TestImage(size_t pages) : live(pages * kPageBytes), shadow_(live) {}

  void write(size_t at, Bytes bytes) {
    copy_bytes(bytes, &live.at(at));
    for (size_t line = at & -kLineBytes; line < at + bytes.size(); line += kLineBytes) {
      written_[line / kPageBytes] |= LineMask{1} << line % kPageBytes / kLineBytes;
      existing_.insert(line / kPageBytes);
    }
  }

  Image image() const override { return image_; }
  Extents existing() const override {
    Extents extents;
    for (PageNumber page = 0; page < image_.pages(); ++page) {
      if (existing_.contains(page) || !is_zeros(image_.live_page(page)))
        extents.push_back({page, page + 1});
    }
    return extents;
  }
  Extents restart(const std::function<void()>& /*between_steps*/) override { return existing(); }
  void stop_tracking() override { leftovers().reset(); }
  void prepare_for_resync(const Extents& extents, bool /*joining*/) override {
    for (const Extent& gap : without({{0, static_cast<PageNumber>(image_.pages())}}, extents))
      std::ranges::fill(gap.in(shadow_), 0);
    is_preparing = true;
  }
  void end_resync() override { is_preparing = false; }
  void take_all(PageList& pages) override {
    pages.clear();
    lines_.clear();
    for (const auto& [page, lines] : std::exchange(written_, {})) {
      pages.push_back(page);
      lines_.push_back(lines);
    }
  }
  std::span<const LineMask> lines_taken() const override { return lines_; }
  void take_some(PageList& pages) override { take_all(pages); }
  size_t backlog() const override { return 0; }
  Duration period() const override { return 400us; }
  bool follows_writes() const override { return true; }
  void protect_in_batch() override { is_behind = false; }
  void expect_cut() override {}
  bool cut_awaits_batched_protect() const override { return is_behind; }
  void prepare_for_cut() override {}
  bool can_hurry_for_cut() const override { return true; }
  uint64_t finished_batch() const override { return 0; }

  Buffer live;
  bool is_preparing = false;
  bool is_behind = false;  // in protecting its pages

 private:
  Buffer shadow_;
  Image image_{live, shadow_};
  std::map<PageNumber, LineMask> written_;
  LineMasks lines_;
  std::set<PageNumber> existing_;
};

// Whatever is sent arrives at once.
class TestLink final : public ImageLink {
 public:
  explicit TestLink(Duration round_trip) : round_trip_(round_trip) {}

  void send(std::initializer_list<Bytes> message) override {
    Buffer& bytes = peer->messages.emplace_back();
    for (Bytes part : message) append(bytes, part);
    (is_full ? unsent_bytes_ : sent_bytes_) += bytes.size();
  }
  void send_in_parallel(size_t stream, Bytes part) override {
    peer->parts_[stream].emplace_back(part.begin(), part.end());
    sent_bytes_ += part.size();
  }
  void flush(std::optional<size_t> window_bytes) override {
    if (!carries_windows || !window_bytes) return;
    sent_bytes_ += *window_bytes;
  }
  uint64_t sent_bytes() const override { return sent_bytes_; }
  size_t unsent_bytes() const override { return unsent_bytes_; }
  void carry(size_t bytes) {
    sent_bytes_ += bytes;
    unsent_bytes_ -= bytes;
  }
  size_t undelivered_bytes() override { return 0; }
  bool would_await_window(size_t /*bytes*/) override { return window_is_full; }
  Duration least_round_trip() const override { return round_trip_; }

  std::optional<Bytes> receive() override {
    return messages.empty() ? std::nullopt : std::optional(take(messages, taken_.back()));
  }
  void await_parts(StreamSet streams) override { awaited_ = streams; }
  std::optional<std::vector<Bytes>> receive_parts() override {
    std::vector<Bytes> parts;
    for (size_t stream = 0; stream < kParallelStreams; ++stream) {
      if (!awaited_[stream]) continue;
      if (parts_[stream].empty()) return std::nullopt;
      parts.push_back(take(parts_[stream], taken_[stream]));
    }
    return parts;
  }

  TestLink* peer = nullptr;
  std::deque<Buffer> messages;  // that have arrived
  bool is_full = false;         // a message counts as unsent until carry()
  bool window_is_full = false;
  bool carries_windows = false;  // it counts each window as sent, as if an endless resync filled it

 private:
  static Bytes take(std::deque<Buffer>& queue, Buffer& taken) {
    taken = std::move(queue.front());
    queue.pop_front();
    return taken;
  }

  Duration round_trip_;
  size_t sent_bytes_ = 0;
  size_t unsent_bytes_ = 0;
  std::array<std::deque<Buffer>, kParallelStreams> parts_;
  std::array<Buffer, kParallelStreams + 1> taken_;
  StreamSet awaited_;
};

struct TestPair {
  static constexpr uint64_t kEpoch = 1;
  static constexpr uint64_t kHistory = 77;

  TestPair(size_t pages, Duration round_trip)
      : primary(pages), backup(pages), near(round_trip), far(round_trip) {
    near.peer = &far;
    far.peer = &near;
  }

  // Until both wait, and then for `duration` more.
  void run_for(Duration duration) {
    for (const Time end = now + duration;; now += kHurriedPeriod) {
      for (bool busy = true; busy;) {
        busy = sender.step(now).until <= now;
        busy |= receiver.step(now).until <= now;
      }
      if (now >= end) return;
    }
  }

  // Says whether it made the guests twins.
  bool checkpoint() {
    sender.prepare_cut();
    run_for(1ms);
    if (sender.state() != ImageSender::State::kReady) return false;
    const size_t before_bytes = near.sent_bytes();
    sender.capture(++checkpoints);
    run_for(1ms);
    capture_bytes = near.sent_bytes() - before_bytes;
    if (receiver.state() != ImageReceiver::State::kArrived) return false;
    receiver.install();
    run_for({});
    return backup.live == primary.live;
  }

  TestImage primary;
  TestImage backup;
  TestLink near;
  TestLink far;
  ImageSender sender{{primary, near, WorkerPool::alone(), kEpoch}, PageHashKey{1}, kHistory, false};
  ImageReceiver receiver{{backup, far, WorkerPool::alone(), kEpoch}, true, nullptr};
  Time now{1h};
  uint64_t checkpoints = 0;
  size_t capture_bytes = 0;  // of the last
};

}  // namespace abreast::checkpoint
