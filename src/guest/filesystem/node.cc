#include "guest/filesystem/node.h"

#include <algorithm>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/immortal.h"
#include "guest/core/machine.h"
#include "guest/core/window.h"
#include "guest/filesystem/aliases.h"
#include "guest/filesystem/disk/rescue.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/inotify.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

constexpr dev_t kImageDevice = 0xabea;
constexpr size_t kStatBlockBytes = 512;

struct NumberOfNode {
  using type = ino_t;
  ino_t operator()(const Node& node) const { return node.number(); }
};

uint64_t nodes_made = 0;
Immortal<boost::intrusive::set<Node, boost::intrusive::key_of_value<NumberOfNode>,
                               boost::intrusive::constant_time_size<false>>>
    by_number;

}  // namespace

Node::Node(mode_t type_and_permissions) {
  attributes_.st_dev = kImageDevice;
  attributes_.st_ino = ++nodes_made;
  attributes_.st_mode = type_and_permissions;
  attributes_.st_uid = own_user();
  attributes_.st_gid = own_group();
  attributes_.st_blksize = kPageBytes;
  note_write();
  attributes_.st_atim = attributes_.st_mtim;
  by_number->push_back(*this);
}

Node::Node(std::string_view path, const struct stat& status, const Digest* key)
    : attributes_(status), origin_(new DiskOrigin(*this, path, status, key)) {
  disk_number_.take(origin_->path().for_kernel(), attributes_);
}

Node* Node::find(ino_t number) {
  auto found = by_number->find(number);
  return found == by_number->end() ? nullptr : &*found;
}

uint64_t Node::numbers_used() { return nodes_made; }

void Node::skip_numbers_through(uint64_t last) { nodes_made = std::max(nodes_made, last); }

void Node::take_number(ino_t number) {
  if (find(number) != nullptr) return;
  by_number->erase(by_number->iterator_to(*this));
  attributes_.st_ino = number;
  by_number->insert(*this);
  skip_numbers_through(number);
}

Node& Node::hold() {
  ++users_;
  return *this;
}

void Node::release() {
  if (--users_ > 0) return;
  inotify::tell_own(*this, IN_DELETE_SELF);
  drop_unclaimed_mappings(*this);
  delete this;
}

// Holes stay holes. All the room is taken first, so that a file that is too large is not read.
long Node::begin_copy(Copy purpose) {
  drop_copy();
  contents_.set_spare(purpose == Copy::kSpare);
  const int64_t end = origin_->readable_size();
  if (long failure = contents_.resize(end)) return failure;
  for (int64_t offset = 0; offset < end;) {
    auto [from, to] = origin_->next_data(offset, end);
    if (long failure = contents_.check_room(from, to)) return drop_copy(), failure;
    contents_.allocate(from, to);
    offset = to;
  }
  copied_to_ = 0;
  return 0;
}

long Node::copy_more(int64_t most) {
  MutableBytes block = machine().file_block;
  int64_t total = 0;
  while (total < most && !has_whole_copy()) {
    // Not by asking the disk again, which may search all the rest of the file for a hole.
    auto [from, to] = contents_.next_allocated(*copied_to_);
    if (const int64_t compared = compare_more(from, block.size())) {
      total += compared;
      continue;
    }
    long count = origin_->read(block.first(std::min<size_t>(block.size(), to - from)), from);
    if (count < 0) return drop_copy(), count;
    contents_.write(block.first(count), from);
    copied_to_ = count > 0 ? from + count : to;
    total += count;
  }
  return total;
}

void Node::drop_copy() {
  origin_->rescue_link.unlink();
  contents_.clear();
  copied_to_.reset();
  checked_to_ = INT64_MAX;
}

bool Node::copy_has_block_at(int64_t offset) {
  MutableBytes block = machine().file_block;
  block = block.first(std::min<size_t>(block.size(), *copied_to_ - offset));
  if (origin_->read(block, offset) != std::ssize(block)) return false;
  const MutableBytes own = MutableBytes(machine().read_block).first(block.size());
  contents_.read(own, offset);
  return std::ranges::equal(block, own);
}

bool Node::add_to_copy() {
  const size_t before = contents_.size();
  const int64_t last_block = std::max(*copied_to_ - std::ssize(machine().file_block), 0L);
  // One that is cheap to copy afresh is, since that leaves no doubt.
  if (rescue::is_cheap(size()) || contents_.allocated_bytes(0, before) < before ||
      (contents_.is_spare() && !rescue::has_room_to_grow(size() - before)) ||
      !copy_has_block_at(0) || !copy_has_block_at(last_block) ||
      contents_.check_room(before, size()) != 0 || contents_.resize(size()) != 0) {
    return false;
  }
  contents_.allocate(before, size());
  checked_to_ = 0;
  return copy_more(LongCall::kStepBytes) >= 0;
}

long Node::check_more(int64_t most) {
  const MutableBytes block = machine().file_block;
  const int64_t from = checked_to_;
  while (checked_to_ < size() && checked_to_ - from < most) {
    const long count = origin_->read(block, checked_to_);
    if (count <= 0) return drop_copy(), count;
    for (long at = 0; at < count; at += kPageBytes) {
      const Bytes page = block.subspan(at, std::min<size_t>(kPageBytes, count - at));
      if (!contents_.holds(page, checked_to_ + at)) contents_.write(page, checked_to_ + at);
    }
    checked_to_ += count;
  }
  return checked_to_ - from;
}

void Node::forsake_disk() {
  const std::unique_ptr<DiskOrigin> origin(std::exchange(origin_, nullptr));
  contents_.set_spare(false);
  mappings_.visit_while([&](Mapping& mapping) {
    mapping.zero(size(), mapping.shared ? INT64_MAX : origin->size());
    if (mapping.shared && origin->was_changed_in_place()) fill_from_image(mapping);
    return true;
  });
}

void Node::describe(struct stat& status) const {
  status = attributes_;
  if (is_on_disk()) {
    if (is_folder()) status.st_nlink = 1;  // "unknown", since the image may have more folders there
    return;
  }
  status.st_nlink = links_;
  status.st_size = size();
  // Twins could not agree on how much a mapping holds. But tar doesn't read a file without blocks.
  const bool may_hold_more = size() > 0 && is_mapped();
  status.st_blocks =
      std::max<size_t>(contents_.allocated_bytes(0, size()), may_hold_more ? kPageBytes : 0) /
      kStatBlockBytes;
}

void Node::refresh(const struct stat& status) {
  struct stat before = std::exchange(attributes_, status);
  attributes_.st_dev = before.st_dev;
  attributes_.st_ino = before.st_ino;
}

void Node::note_change() { attributes_.st_ctim = to_timespec(time_of_day_ns()); }

void Node::note_write() {
  note_change();
  attributes_.st_mtim = attributes_.st_ctim;
}

int64_t Node::size() const { return is_on_disk() ? origin_->size() : contents_.size(); }

size_t Node::stored_bytes(int64_t offset, size_t bytes) const {
  size_t end = offset + std::clamp<int64_t>(size() - offset, 0, bytes);
  return is_on_disk() ? end - offset : contents_.allocated_bytes(offset, end);
}

long Node::read(MutableBytes destination, int64_t offset) {
  if (is_on_disk()) {
    look_at_disk();
    return reads_copy() ? contents_.read(destination, offset) : origin_->read(destination, offset);
  }
  aliases::settle(*this);
  return read_at_rest(destination, offset);
}

size_t Node::read_at_rest(MutableBytes destination, int64_t offset) {
  if (offset >= size()) return 0;
  int64_t end = offset + std::min<size_t>(destination.size(), size() - offset);
  // A piece at a time, since `destination` may itself be one of the mappings.
  for (int64_t at = offset; at < end;) {
    int64_t piece_end = end;
    Mapping* holder = mappings_.find([&](const Mapping& mapping) {
      if (!mapping.holds_bytes() || mapping.end_offset() <= at) return false;
      piece_end = std::min(piece_end, mapping.offset > at ? mapping.offset : mapping.end_offset());
      return mapping.offset <= at;
    });
    MutableBytes piece = destination.subspan(at - offset, piece_end - at);
    if (holder != nullptr) {
      std::memmove(piece.data(), holder->part(at, piece_end).data(), piece.size());
    } else {
      contents_.read(piece, at);
    }
    at = piece_end;
  }
  return end - offset;
}

long Node::allocate(int64_t offset, int64_t end) {
  if (long failure = contents_.check_room(offset, end)) return failure;
  if (long failure = end > size() ? resize(end) : 0) return failure;
  contents_.allocate(offset, end);
  return 0;
}

long Node::write(Bytes source, int64_t offset) {
  if (source.empty()) return 0;
  aliases::settle(*this);
  int64_t end = offset + source.size();
  if (long failure = allocate(offset, end)) return failure;
  note_write();
  inotify::tell(*this, IN_MODIFY);
  mappings_.visit_while([&](Mapping& mapping) {
    if (mapping.may_have_own_pages()) write_to_private(mapping, source, offset);
    return true;
  });
  contents_.write(source, offset);
  mappings_.visit_while([&](Mapping& mapping) {
    if (mapping.may_have_own_pages()) return true;
    mapping.change(offset, end, [&](MutableBytes part, int64_t at) { contents_.read(part, at); });
    return true;
  });
  return source.size();
}

// As on Linux, a private mapping follows the file except in the pages that the server has stored
// to.
void Node::write_to_private(Mapping& mapping, Bytes source, int64_t offset) {
  constexpr int64_t kPage = kPageBytes;
  int64_t end = offset + source.size();
  int64_t first = offset / kPage * kPage;
  mapping.change(first, window::whole_pages(end), [&](MutableBytes pages, int64_t pages_at) {
    MutableBytes before = MutableBytes(machine().file_block).first(kPage);
    for (int64_t at = pages_at; at < pages_at + std::ssize(pages); at += kPage) {
      if (mapping.watched &&
          own_pages::include(*mapping.space, mapping.begin + (at - mapping.offset)))
        continue;
      std::ranges::fill(before.subspan(read(before, at)), 0);
      if (std::memcmp(&pages[at - pages_at], before.data(), kPage) != 0) continue;
      int64_t from = std::max(at, offset);
      std::memmove(&pages[from - pages_at], &source[from - offset],
                   std::min(at + kPage, end) - from);
    }
  });
}

long Node::resize(int64_t bytes) {
  aliases::settle(*this);
  int64_t before = size();
  if (long failure = contents_.resize(bytes)) return failure;
  note_write();
  inotify::tell(*this, IN_MODIFY);
  mappings_.visit_while([&](Mapping& mapping) {
    // What was stored beyond the end is no part of a file that grows.
    if (bytes < before || (mapping.shared && mapping.was_writable)) {
      mapping.zero(std::min(before, bytes), std::max(before, bytes));
    }
    if (bytes < before) mapping.disown_from(bytes);
    return true;
  });
  return 0;
}

int64_t Node::next_data(int64_t offset, int64_t end) {
  int64_t first = std::min<int64_t>(contents_.next_written(offset), end);
  mappings_.visit_while([&](const Mapping& mapping) {
    MutableBytes part = mapping.part(offset, first);
    if (part.empty() || !mapping.holds_bytes()) return true;
    auto begin = reinterpret_cast<uintptr_t>(part.data());
    uintptr_t found = window::next_existing(begin, begin + part.size());
    if (found < begin + part.size()) first = mapping.offset + (found - mapping.reach());
    return true;
  });
  return first;
}

template <typename Visit>
void Node::for_each_page_of_data(const Mapping& mapping, Visit visit) {
  const int64_t end = std::min(mapping.end_offset(), size());
  for (int64_t at = mapping.offset; at < end && (at = next_data(at, end)) < end; at += kPageBytes) {
    visit(mapping.part(at, at + kPageBytes), at);
  }
}

void Node::fill_from_image(const Mapping& mapping) {
  aliases::settle(*this);
  mapping.zero(0, size());
  LiftedProtection lifted(mapping.reach(), mapping.bytes());
  for_each_page_of_data(mapping, [&](MutableBytes page, int64_t at) { read_at_rest(page, at); });
}

long Node::fill(const Mapping& mapping) {
  if (!is_on_disk()) return fill_from_image(mapping), 0;
  look_at_disk();
  long count = 0;
  mapping.change(0, size(), [&](MutableBytes part, int64_t at) {
    while (!part.empty() && (count = read(part, at)) > 0) {
      part = part.subspan(count);
      at += count;
    }
  });
  return std::min(count, 0L);
}

void Node::take_back(const Mapping& mapping) {
  for_each_page_of_data(
      mapping, [&](Bytes page, int64_t at) { SoleCall::count(kPageBytes, take_back(page, at)); });
}

bool Node::take_back(Bytes page, int64_t offset) {
  if (offset >= size()) return false;
  page = page.first(std::min<size_t>(page.size(), size() - offset));
  // A page that is unchanged stays clean, and costs no checkpoint anything.
  if (contents_.holds(page, offset)) return false;
  contents_.write(page, offset);
  note_write();
  return true;
}

}  // namespace abreast::guest
