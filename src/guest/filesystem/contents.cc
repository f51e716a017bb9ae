#include "guest/filesystem/contents.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

using window::whole_pages;

size_t held_bytes = 0;

size_t piece_of(size_t offset) { return std::bit_width(offset / kPageBytes); }
size_t end_of(size_t piece) { return kPageBytes << piece; }
size_t start_of(size_t piece) { return piece == 0 ? 0 : end_of(piece - 1); }
size_t bytes_in(size_t piece) { return end_of(piece) - start_of(piece); }

long no_space() {
  return refuse("write", "the files that the server has written would exceed files_mib", ENOSPC);
}

}  // namespace

size_t Contents::free_bytes() { return control().file_bytes - held_bytes; }

long Contents::resize(size_t bytes) {
  if (bytes > whole_pages(size_) + free_bytes()) return no_space();
  for (size_t piece = 0; start_of(piece) < bytes; ++piece) {
    if (pieces_[piece] != nullptr) continue;
    pieces_[piece] = reinterpret_cast<uint8_t*>(window::take(bytes_in(piece)));
    if (pieces_[piece] == nullptr) return no_space();
  }
  if (bytes <= size_) shrink(bytes);
  held_bytes += whole_pages(bytes) - whole_pages(size_);
  size_ = bytes;
  return 0;
}

// Whatever lies beyond the end is zeros, ready for the file to grow again.
void Contents::shrink(size_t bytes) {
  for (size_t piece = 0; pieces_[piece] != nullptr; ++piece) {
    if (start_of(piece) >= bytes) {
      window::give_back(reinterpret_cast<uintptr_t>(std::exchange(pieces_[piece], nullptr)),
                        bytes_in(piece));
    } else if (end_of(piece) > bytes) {
      std::memset(pieces_[piece] + bytes - start_of(piece), 0,
                  std::min(size_, end_of(piece)) - bytes);
    }
  }
  size_t first = std::max(bytes, mapping_offset_);
  size_t end = std::min(size_, mapping_offset_ + mapping_.size());
  if (first < end) std::memset(&mapping_[first - mapping_offset_], 0, end - first);
}

MutableBytes Contents::stretch_at(size_t offset) const {
  size_t mapping_end = mapping_offset_ + mapping_.size();
  if (offset >= mapping_offset_ && offset < mapping_end) {
    return mapping_.subspan(offset - mapping_offset_, std::min(size_, mapping_end) - offset);
  }
  size_t piece = piece_of(offset);
  size_t end = std::min({size_, end_of(piece), offset < mapping_offset_ ? mapping_offset_ : size_});
  return {pieces_[piece] + offset - start_of(piece), end - offset};
}

size_t Contents::read(MutableBytes destination, size_t offset) const {
  size_t done = 0;
  while (done < destination.size() && offset + done < size_) {
    Bytes stretch = stretch_at(offset + done);
    size_t count = std::min(stretch.size(), destination.size() - done);
    std::memmove(&destination[done], stretch.data(), count);
    done += count;
  }
  return done;
}

long Contents::write(Bytes source, size_t offset) {
  if (!source.empty() && offset + source.size() > size_) {
    if (long failure = resize(offset + source.size())) return failure;
  }
  for (size_t done = 0; done < source.size();) {
    MutableBytes stretch = stretch_at(offset + done);
    size_t count = std::min(stretch.size(), source.size() - done);
    std::memmove(stretch.data(), &source[done], count);
    done += count;
  }
  return source.size();
}

void Contents::share(MutableBytes mapping, size_t offset) {
  mapping_ = mapping;
  mapping_offset_ = offset;
}

void Contents::unshare() {
  MutableBytes mapping = std::exchange(mapping_, {});
  size_t offset = std::exchange(mapping_offset_, 0);
  if (offset < size_) write(mapping.first(std::min(mapping.size(), size_ - offset)), offset);
}

}  // namespace abreast::guest
