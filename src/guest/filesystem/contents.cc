#include "guest/filesystem/contents.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

using window::whole_pages;

uint64_t all_spare_bytes = 0;

size_t piece_of(size_t offset) { return std::bit_width(offset / kPageBytes); }
size_t end_of(size_t piece) { return kPageBytes << piece; }
size_t start_of(size_t piece) { return piece == 0 ? 0 : end_of(piece - 1); }
size_t bytes_in(size_t piece) { return end_of(piece) - start_of(piece); }

Stretch pages_of(size_t from, size_t to) {
  return from < to ? Stretch(from / kPageBytes * kPageBytes, whole_pages(to)) : Stretch();
}

size_t bytes_within(const Stretches& set, Stretch stretch) {
  if (is_empty(stretch)) return 0;
  size_t bytes = 0;
  for (auto [part, end] = set.equal_range(stretch); part != end; ++part) {
    bytes += length(*part & stretch);
  }
  return bytes;
}

// These two keep `total`, which is of all files. The first says whether any of it is new.
bool include(Stretches& set, Stretch stretch, uint64_t& total) {
  size_t added = length(stretch) - bytes_within(set, stretch);
  if (added == 0) return false;
  total += added;
  set += stretch;
  return true;
}

void exclude(Stretches& set, Stretch stretch, uint64_t& total) {
  total -= bytes_within(set, stretch);
  set -= stretch;
}

}  // namespace

size_t Contents::free_bytes() { return gauge(Limit::kFiles).room(); }

uint64_t Contents::spare_bytes() { return all_spare_bytes; }

uint64_t& Contents::total() const {
  return is_spare_ ? all_spare_bytes : gauge(Limit::kFiles).used;
}

void Contents::set_spare(bool is_spare) {
  const size_t bytes = allocated_bytes(0, size_);
  total() -= bytes;
  is_spare_ = is_spare;
  total() += bytes;
}

size_t Contents::allocated_bytes(size_t from, size_t to) const {
  return bytes_within(allocated_, pages_of(from, to));
}

long Contents::check_room(size_t from, size_t to) const {
  bool fits = !limited_ || is_spare_ ||
              length(pages_of(from, to)) - allocated_bytes(from, to) <= free_bytes();
  return fits ? 0 : refuse_at(Limit::kFiles, "write", ENOSPC);
}

long Contents::resize(size_t bytes) {
  if (bytes > start_of(kMaxPieces)) return refuse("write", "a file can't exceed 4 TiB", EFBIG);
  for (size_t piece = 0; start_of(piece) < bytes; ++piece) {
    if (pieces_[piece] != nullptr) continue;
    pieces_[piece] = reinterpret_cast<uint8_t*>(window::borrow_blank(bytes_in(piece)));
    if (pieces_[piece] != nullptr) continue;
    shrink(size_);
    return refuse_at(Limit::kAddresses, "write", ENOSPC);
  }
  if (bytes < size_) shrink(bytes);
  size_ = bytes;
  return 0;
}

// Whatever lies beyond the end is zeros or a hole, ready for the file to grow again.
void Contents::shrink(size_t bytes) {
  const size_t kept = whole_pages(bytes);
  if (bytes < size_ && next_written(bytes) == bytes) {
    std::memset(stretch_at(bytes).data(), 0, kept - bytes);
  }
  for (size_t piece = 0; piece < kMaxPieces && pieces_[piece] != nullptr; ++piece) {
    auto address = reinterpret_cast<uintptr_t>(pieces_[piece]);
    if (start_of(piece) >= kept) {
      window::return_borrowed(address, bytes_in(piece));
      pieces_[piece] = nullptr;
    } else if (end_of(piece) > kept) {
      window::stop_using(address + kept - start_of(piece), end_of(piece) - kept);
    }
  }
  exclude(allocated_, pages_of(kept, size_), total());
  exclude(written_, pages_of(kept, size_), written_file_bytes);
}

MutableBytes Contents::stretch_at(size_t offset) const {
  size_t piece = piece_of(offset);
  size_t end = std::min(size_, end_of(piece));
  return {pieces_[piece] + offset - start_of(piece), end - offset};
}

std::pair<size_t, size_t> Contents::next_allocated(size_t offset) const {
  auto found = allocated_.lower_bound(Stretch(offset, offset + 1));
  if (found == allocated_.end()) return {size_, size_};
  return {std::max(found->lower(), offset), std::min(found->upper(), size_)};
}

size_t Contents::next_written(size_t offset) const {
  auto found = written_.lower_bound(Stretch(offset, offset + 1));
  return found == written_.end() ? size_ : std::max(found->lower(), offset);
}

bool Contents::holds(Bytes bytes, size_t offset) const {
  static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  const uint8_t* own = next_written(offset) == offset ? stretch_at(offset).data() : kZeros.data();
  return std::memcmp(own, bytes.data(), bytes.size()) == 0;
}

// A store to `destination` may fault and so write to this very file (see aliases.h). That is why
// no iterator is kept across one.
size_t Contents::read(MutableBytes destination, size_t offset) const {
  const size_t end = std::min(size_, offset + destination.size());
  for (size_t at = offset; at < end;) {
    size_t count = std::min(next_written(at), end) - at;
    if (count > 0) {
      std::memset(&destination[at - offset], 0, count);
    } else {
      count = std::min(stretch_at(at).size(), std::min(written_.find(at)->upper(), end) - at);
      std::memmove(&destination[at - offset], stretch_at(at).data(), count);
    }
    at += count;
  }
  return end - std::min(offset, end);
}

void Contents::allocate(size_t from, size_t to) {
  include(allocated_, pages_of(from, to), total());
}

void Contents::write(Bytes source, size_t offset) {
  allocate(offset, offset + source.size());
  const Stretch pages = pages_of(offset, offset + source.size());
  if (include(written_, pages, written_file_bytes)) for_each_part(pages, window::begin_using);
  for (size_t done = 0; done < source.size();) {
    MutableBytes stretch = stretch_at(offset + done);
    size_t count = std::min(stretch.size(), source.size() - done);
    std::memmove(stretch.data(), &source[done], count);
    done += count;
  }
}

void Contents::for_each_part(Stretch pages, void (*visit)(uintptr_t, size_t)) const {
  for (size_t at = pages.lower(); at < pages.upper(); at = end_of(piece_of(at))) {
    visit(reinterpret_cast<uintptr_t>(stretch_at(at).data()),
          std::min(pages.upper(), end_of(piece_of(at))) - at);
  }
}

bool Contents::lie_within(Stretch addresses) const {
  for (size_t piece = 0; start_of(piece) < size_; ++piece) {
    const auto address = reinterpret_cast<uintptr_t>(pieces_[piece]);
    if (!boost::icl::contains(addresses, Stretch(address, address + bytes_in(piece)))) return false;
  }
  return size_ > 0;
}

void Contents::bequeath(state::Writer& writer) const {
  writer.add(state::KeptContents{size_},
             bytes_of(pieces_).first((piece_of(size_ - 1) + 1) * sizeof(uintptr_t)));
  for (const Stretch& pages : allocated_)
    writer.add(state::KeptPages{pages.lower(), pages.upper()});
  for (const Stretch& pages : written_)
    writer.add(state::KeptPages{pages.lower(), pages.upper(), 1});
}

bool Contents::inherit(const state::Record& record) {
  if (record.tag == state::Tag::kKeptPages) {
    const auto kept = record.as<state::KeptPages>();
    if (kept.to > whole_pages(size_)) return false;
    allocate(kept.from, kept.to);
    const Stretch pages = pages_of(kept.from, kept.to);
    if (kept.are_written != 0 && include(written_, pages, written_file_bytes))
      for_each_part(pages, window::keep_using);
    return true;
  }
  if (record.tag != state::Tag::kKeptContents) return record.is_skippable();
  const size_t size = record.as<state::KeptContents>().size;
  if (size_ != 0 || size > start_of(kMaxPieces)) return false;
  Reader addresses(record.tail);
  for (size_t piece = 0; start_of(piece) < size; ++piece) {
    const uintptr_t address = addresses.take<uintptr_t>().value_or(0);
    if (!window::adopt_inherited(address, bytes_in(piece))) return false;
    pieces_[piece] = reinterpret_cast<uint8_t*>(address);
  }
  size_ = size;
  return true;
}

}  // namespace abreast::guest
