#include "sim/image_link.h"

#include "sim/overload.h"

namespace abreast::sim {

using checkpoint::ImageHeader;

bool ImageLink::is_readable(bool wanted) const {
  for (size_t stream = 0; stream < kMain; ++stream) {
    if (awaited_[stream] && !arrived_.at(stream).empty()) return true;
  }
  return wanted && !arrived_[kMain].empty();
}

void ImageLink::send(std::initializer_list<Bytes> message) {
  Parcel parcel{.stream = kMain};
  for (Bytes part : message) append(parcel.bytes, part);
  ImageHeader header = Reader(parcel.bytes).take<ImageHeader>().value_or(ImageHeader{});
  if (header.kind == ImageHeader::Kind::kEnd) parcel.image_at_cut = std::move(image_captured_);
  queue(std::move(parcel));
}

void ImageLink::send_in_parallel(size_t stream, Bytes part) {
  queue({.bytes = {part.begin(), part.end()}, .stream = stream});
}

void ImageLink::queue(Parcel parcel) {
  unsent_bytes_ += parcel.bytes.size();
  unsent_.at(parcel.stream).push_back(std::move(parcel));
}

void ImageLink::flush(std::optional<size_t> /*window_bytes*/) {
  while (unsent_bytes_ > 0 && !world_.random.percent(3)) {
    std::deque<Parcel>& stream = unsent_.at(world_.random.below(unsent_.size()));
    if (stream.empty()) continue;
    unsent_bytes_ -= stream.front().bytes.size();
    sent_bytes_ += stream.front().bytes.size();
    transmit_(std::move(stream.front()));
    stream.pop_front();
  }
}

size_t ImageLink::undelivered_bytes() {
  return world_.overload->writes_outrun_link() || world_.random.percent(5) ? 1 << 20
                                                                           : unsent_bytes_;
}

Bytes ImageLink::take(size_t stream) {
  Parcel& parcel = arrived_.at(stream).front();
  if (parcel.image_at_cut) image_at_cut_ = parcel.image_at_cut;
  taken_.at(stream) = std::move(parcel.bytes);
  arrived_.at(stream).pop_front();
  return taken_.at(stream);
}

std::optional<Bytes> ImageLink::receive() {
  return arrived_[kMain].empty() ? std::nullopt : std::optional(take(kMain));
}

void ImageLink::await_parts(checkpoint::StreamSet streams) {
  awaited_ = streams;
  parts_.clear();
}

std::optional<std::vector<Bytes>> ImageLink::receive_parts() {
  for (size_t stream = 0; stream < kMain; ++stream) {
    if (!awaited_[stream] || arrived_.at(stream).empty()) continue;
    parts_.push_back(take(stream));
    awaited_[stream] = false;
  }
  return awaited_.any() ? std::nullopt : std::optional(parts_);
}

}  // namespace abreast::sim
