// One end of the image's streams. Each keeps its own order. They share a lane of the link, which
// they enter in any order and at any pace.
#pragma once

#include "protocol/checkpoint/image_link.h"
#include "sim/link.h"

namespace abreast::sim {

class ImageLink final : public checkpoint::ImageLink {
 public:
  ImageLink(World& world, Guest& guest, std::function<void(Parcel)> transmit)
      : world_(world), guest_(guest), transmit_(std::move(transmit)) {}

  void deliver(Parcel parcel) { arrived_.at(parcel.stream).push_back(std::move(parcel)); }
  // Whether a part that is awaited and not yet taken has come, or a message if that is `wanted`.
  bool is_readable(bool wanted) const;
  // The guest is parked at a cut. It may run again before that checkpoint's end is sent.
  void on_capture() { image_captured_ = std::make_shared<GuestMemory>(guest_.memory()); }
  // The primary's, for the last checkpoint whose end has been read.
  const GuestMemory* image_at_cut() const { return image_at_cut_.get(); }

  void send(std::initializer_list<Bytes> message) override;
  void send_in_parallel(size_t stream, Bytes part) override;
  size_t least_parallel_bytes() const override { return 64; }
  void flush(std::optional<size_t> window_bytes) override;
  uint64_t sent_bytes() const override { return sent_bytes_; }
  size_t unsent_bytes() const override { return unsent_bytes_; }
  size_t undelivered_bytes() override;
  bool would_await_window(size_t /*bytes*/) override { return world_.random.percent(10); }
  Duration least_round_trip() const override { return world_.scenario.link_delay; }
  std::optional<Bytes> receive() override;
  void await_parts(checkpoint::StreamSet streams) override;
  std::optional<std::vector<Bytes>> receive_parts() override;

 private:
  static constexpr size_t kMain = checkpoint::kParallelStreams;
  using Queues = std::array<std::deque<Parcel>, kMain + 1>;

  void queue(Parcel parcel);
  Bytes take(size_t stream);

  World& world_;
  Guest& guest_;
  std::function<void(Parcel)> transmit_;
  Queues unsent_;
  Queues arrived_;
  std::array<Buffer, kMain + 1> taken_;
  checkpoint::StreamSet awaited_;
  std::vector<Bytes> parts_;
  uint64_t sent_bytes_ = 0;
  size_t unsent_bytes_ = 0;
  std::shared_ptr<const GuestMemory> image_at_cut_;
  std::shared_ptr<const GuestMemory> image_captured_;
};

}  // namespace abreast::sim
