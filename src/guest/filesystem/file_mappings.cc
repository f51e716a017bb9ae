#include "guest/filesystem/file_mappings.h"

#include <boost/range/iterator_range.hpp>
#include <utility>

#include "guest/core/address_space.h"
#include "guest/core/cores.h"
#include "guest/core/gauges.h"
#include "guest/core/machine.h"
#include "guest/core/refusals.h"
#include "guest/filesystem/aliases.h"
#include "guest/threads/long_call.h"
#include "guest/threads/phase.h"

namespace abreast::guest {

struct FileMappings {
  struct EndOfMapping {
    using type = uintptr_t;
    uintptr_t operator()(const Mapping& mapping) const { return mapping.end; }
  };

  // None overlap.
  boost::intrusive::set<Mapping, boost::intrusive::key_of_value<EndOfMapping>> by_address;
  size_t ranges_of_own_pages = 0;
};

namespace {

// Own pages that lie apart take a protected range each. Beyond so many they are all protected
// again, and each costs one more fault.
constexpr size_t kMaxRangesOfOwnPages = 2048;
bool has_watched = false;

auto& by_address() { return this_address_space().file_mappings->by_address; }

void add(Mapping& mapping) {
  if (!mapping.is_unclaimed) mapping.file->hold();
  mapping.file->mappings().push_back(mapping);
  if (mapping.space != nullptr) mapping.space->file_mappings->by_address.insert(mapping);
}

void add_unclaimed(Node& file, int64_t offset, uintptr_t begin, uintptr_t end) {
  auto& mapping = *new Mapping;
  static_cast<MappedRange&>(mapping) = {.file = &file,
                                        .begin = begin,
                                        .end = end,
                                        .offset = offset,
                                        .protection = kReadWrite,
                                        .shared = true,
                                        .may_write = true,
                                        .was_writable = true,
                                        .is_unclaimed = true};
  add(mapping);
}

Mapping* find_mapping(Node& file, int64_t offset, size_t bytes, bool is_unclaimed) {
  return file.mappings().find([&](const Mapping& mapping) {
    return mapping.is_unclaimed == is_unclaimed && !mapping.part(offset, offset + bytes).empty();
  });
}

void claim(Mapping& mapping) {
  if (!mapping.is_unclaimed) return;
  mapping.is_unclaimed = false;
  mapping.file->hold();
}

// Splits the mapping, if any, that straddles `address`.
void split_at(uintptr_t address) {
  auto found = by_address().upper_bound(address);
  if (found == by_address().end() || found->begin >= address) return;
  Mapping& upper = *found;
  auto& lower = *new Mapping;
  static_cast<MappedRange&>(lower) = upper;
  lower.end = address;
  upper.offset = upper.offset_of(address);
  upper.begin = address;
  add(lower);
}

// The mappings in the stretch, at rest, after splitting those that straddle its ends.
auto mappings_in(uintptr_t address, size_t bytes) {
  split_at(address);
  split_at(address + bytes);
  auto found = boost::make_iterator_range(by_address().upper_bound(address),
                                          by_address().upper_bound(address + bytes));
  for (Mapping& mapping : found) {
    claim(mapping);
    aliases::settle(*mapping.file);
  }
  return found;
}

// Nothing is stored through a mapping that is unclaimed, so it is nobody's alias.
bool share_bytes(const MappedRange& first, const MappedRange& second) {
  const bool are_one = first.begin == second.begin && first.space == second.space;
  return first.shared && second.shared && !are_one && !first.is_unclaimed && !second.is_unclaimed &&
         first.offset < second.end_offset() && second.offset < first.end_offset();
}

bool must_be_aliased(const MappedRange& mapping) {
  return mapping.shared && mapping.file->mappings().find([&](const Mapping& other) {
    return share_bytes(mapping, other) &&
           ((mapping.protection | other.protection) & PROT_WRITE) != 0;
  }) != nullptr;
}

bool shares_with_another_process(const MappedRange& mapping) {
  return mapping.file->mappings().find([&](const Mapping& other) {
    return other.space != mapping.space && share_bytes(mapping, other);
  }) != nullptr;
}

[[nodiscard]] long update_aliasing(Mapping& mapping) {
  bool aliased = must_be_aliased(mapping);
  if (aliased == mapping.aliased) return 0;
  if (mapping.holds_bytes()) mapping.file->take_back(mapping);
  mapping.aliased = aliased;
  long result =
      set_protection(mapping.begin, mapping.end - mapping.begin, mapping.protection_at_rest());
  if (result < 0) mapping.aliased = !aliased;
  return result;
}

// Of the mappings that share bytes with `changed`.
[[nodiscard]] long update_aliasing_around(const MappedRange& changed) {
  long result = 0;
  if (!changed.shared) return 0;
  changed.file->mappings().visit_while([&](Mapping& other) {
    if (share_bytes(changed, other)) result = update_aliasing(other);
    return result == 0;
  });
  return result;
}

// Each byte of a file has one place that takes stores. So whatever the last build has left of a
// mapping's bytes goes once that can be written.
void supersede_unclaimed(Mapping& mapping) {
  if (!mapping.shared || (mapping.protection & PROT_WRITE) == 0) return;
  Node& file = *mapping.file;
  while (const Mapping* left = find_unclaimed_mapping(file, mapping.offset, mapping.bytes())) {
    Mapping lost;
    static_cast<MappedRange&>(lost) = left->within(mapping.offset, mapping.end_offset());
    if (!mapping.holds_bytes()) file.take_back(lost);
    drop_unclaimed_mappings(file, lost.offset, lost.end_offset());
  }
}

[[nodiscard]] long protect_mapping(Mapping& mapping, int protection) {
  if (mapping.holds_bytes()) mapping.file->take_back(mapping);
  const MappedRange before = mapping;
  mapping.protection = protection;
  mapping.aliased = must_be_aliased(mapping);
  // The server's own protections come first.
  const Gauge& ranges = gauge(Limit::kProtectedRanges);
  if (!mapping.was_writable && ranges.used > ranges.limit / 2) mapping.watched = false;
  if (mapping.watched && (protection & PROT_WRITE) != 0) {
    if (!has_watched) has_watched = true;
    own_pages::prepare(*mapping.space);
  }
  if (mapping.aliased && shares_with_another_process(mapping)) {
    static_cast<MappedRange&>(mapping) = before;
    return refuse(
        "mmap", "writable bytes of a file that processes share can't have a fixed address", ENOMEM);
  }
  if (mapping.aliased && cores::are_several()) {
    static_cast<MappedRange&>(mapping) = before;
    return refuse("mmap", "shared mappings of the same writable bytes need guest.cores = 1",
                  ENOMEM);
  }
  long result = mapping.aliased || before.aliased ? update_aliasing_around(mapping) : 0;
  if (result == 0) {
    result =
        set_protection(mapping.begin, mapping.end - mapping.begin, mapping.protection_at_rest());
  }
  if (result == 0) {
    mapping.was_writable |= (protection & PROT_WRITE) != 0;
    supersede_unclaimed(mapping);
  } else {
    static_cast<MappedRange&>(mapping) = before;
    (void)update_aliasing_around(mapping);  // it does no harm if this fails: they stay aliases
  }
  return result;
}

void protect_own_pages_again() {
  for (Mapping& mapping : by_address()) {
    if (mapping.watched && (mapping.protection & PROT_WRITE) != 0)
      mapping.watch_from(mapping.begin);
  }
  this_address_space().file_mappings->ranges_of_own_pages = 0;
}

long fill_in_steps(const MappedRange& range) {
  const HeldNode file(&range.file->hold());
  LongCall call;
  for (uintptr_t at = range.begin; at < range.end;) {
    const Mapping* mapping = mapping_at(at);
    if (mapping == nullptr || mapping->file != file.get()) return 0;  // another thread's doing
    Mapping step;
    static_cast<MappedRange&>(step) = mapping->within(mapping->offset_of(at), INT64_MAX);
    auto bytes_in = [&](size_t most) {
      return static_cast<int64_t>(file->stored_bytes(step.offset, std::min(most, step.end - at)));
    };
    size_t most = LongCall::kStepBytes;
    while (most < step.end - at && bytes_in(2 * most) <= LongCall::kStepBytes) most *= 2;  // holes
    if (const int64_t compared = file->compare_more(step.offset, most)) {
      call.count(compared);
      continue;
    }
    at = step.end = std::min(step.end, at + most);
    if (long failure = file->fill(step)) return failure;
    if (at < range.end) call.count_written(file->stored_bytes(step.offset, at - step.begin));
  }
  return 0;
}

Region region_of(const Mapping& mapping) {
  return {mapping.begin, window::offset_of(mapping.begin), mapping.end - mapping.begin};
}

bool has_name(Node& file) {
  struct stat status {};
  file.describe(status);
  return status.st_nlink > 0;
}

bool is_kept(const Mapping& mapping) {
  return leaves_pages_in_place() &&
         std::ranges::count(control().bequest.kept, region_of(mapping)) != 0;
}

}  // namespace

void start_file_mappings(AddressSpace& space) {
  if (space.file_mappings == nullptr)
    space.file_mappings = window::make_for_runtime<FileMappings>();
  space.file_mappings->ranges_of_own_pages = 0;
}

bool has_unshareable_mapping() {
  return std::ranges::any_of(
      by_address(), [](const Mapping& each) { return each.holds_bytes() || each.aliased; });
}

void copy_file_mappings_to(AddressSpace& copy) {
  start_file_mappings(copy);
  copy.file_mappings->ranges_of_own_pages = this_address_space().file_mappings->ranges_of_own_pages;
  for (const Mapping& own : by_address()) {
    auto& mapping = *new Mapping;
    static_cast<MappedRange&>(mapping) = own;
    mapping.space = &copy;
    add(mapping);
    if (own.watched && own.was_writable) own_pages::copy_to(copy, own.begin, own.end);
  }
}

Mapping& map_for_all(Node& file, int64_t offset, uintptr_t begin, uintptr_t end) {
  auto& mapping = *new Mapping;
  static_cast<MappedRange&>(mapping) = {.file = &file,
                                        .begin = begin,
                                        .end = end,
                                        .offset = offset,
                                        .shared = true,
                                        .space = nullptr};
  add(mapping);
  const int64_t last = std::min(mapping.end_offset(), file.size());
  for (int64_t at = offset; at < last && (at = file.next_data(at, last)) < last;) {
    Mapping step;
    static_cast<MappedRange&>(step) = mapping.within(at, at + LongCall::kStepBytes);
    (void)file.fill(step);  // only a disk can fail
    at = step.end_offset();
    SoleCall::count(static_cast<int64_t>(step.bytes()), true);
  }
  mapping.protection = kReadWrite;
  mapping.may_write = mapping.was_writable = true;
  return mapping;
}

void unmap_for_all(Mapping& mapping) {
  Node& file = *mapping.file;
  file.take_back(mapping);
  delete &mapping;
  file.release();
}

Mapping* mapping_at(uintptr_t address) {
  auto found = by_address().upper_bound(address);
  return found != by_address().end() && found->begin <= address ? &*found : nullptr;
}

bool watches_stores() { return has_watched; }

bool let_store(uintptr_t address) {
  Mapping* mapping = mapping_at(address);
  if (mapping == nullptr || !mapping->watched || (mapping->protection & PROT_WRITE) == 0)
    return false;
  const Gauge& ranges = gauge(Limit::kProtectedRanges);
  if (this_address_space().file_mappings->ranges_of_own_pages >= kMaxRangesOfOwnPages ||
      !ranges.has_room())
    protect_own_pages_again();
  uintptr_t begin = address / kPageBytes * kPageBytes;
  uintptr_t end = begin + kPageBytes;
  if (!ranges.has_room()) {
    // Its later stores will be known only by what they change.
    begin = mapping->begin;
    end = mapping->end;
  } else if (own_pages::include(*mapping->space, begin)) {
    while (begin > mapping->begin && own_pages::include(*mapping->space, begin - kPageBytes))
      begin -= kPageBytes;
    while (end < mapping->end && own_pages::include(*mapping->space, end)) end += kPageBytes;
  }
  own_pages::add(address / kPageBytes * kPageBytes);
  const uint64_t before = ranges.used;
  if (set_protection(begin, end - begin, mapping->protection) != 0) return false;
  if (ranges.used > before) ++this_address_space().file_mappings->ranges_of_own_pages;
  return true;
}

bool maps_files(uintptr_t address, size_t bytes) {
  auto found = by_address().upper_bound(address);
  return found != by_address().end() && found->begin < address + bytes;
}

std::optional<MappedRange> find_repeatable_mapping(uintptr_t address, size_t bytes) {
  if (mapping_at(address) == nullptr) return std::nullopt;
  auto pieces = mappings_in(address, bytes);
  MappedRange whole = pieces.front();
  whole.end = address;
  for (const Mapping& piece : pieces) {
    if (piece.begin != whole.end || piece.file != whole.file || piece.shared != whole.shared ||
        piece.offset != whole.end_offset() || piece.protection != whole.protection ||
        piece.may_have_own_pages()) {
      return std::nullopt;
    }
    whole.end = piece.end;
  }
  return whole.end == address + bytes ? std::optional(whole) : std::nullopt;
}

void join_mappings_at(uintptr_t address) {
  Mapping* lower = mapping_at(address - 1);
  Mapping* upper = mapping_at(address);
  auto nature = [](const Mapping& each) {
    return std::tuple(each.file, each.offset_of(0), each.protection, each.shared, each.may_write,
                      each.aliased, each.watched);
  };
  if (lower == nullptr || upper == nullptr || lower == upper || nature(*lower) != nature(*upper))
    return;
  upper->begin = lower->begin;
  upper->offset = lower->offset;
  upper->was_writable |= lower->was_writable;
  by_address().erase(by_address().iterator_to(*lower));
  delete lower;
  upper->file->release();
}

void note_stores_to_files(uintptr_t address, size_t bytes) {
  for (auto each = by_address().upper_bound(address);
       each != by_address().end() && each->begin < address + bytes; ++each) {
    if (each->holds_bytes()) each->file->note_write();
  }
}

long map_file(const MappedRange& range, bool may_pause) {
  aliases::settle(*range.file);
  auto& mapping = *new Mapping;
  static_cast<MappedRange&>(mapping) = range;
  mapping.protection = PROT_NONE;
  mapping.aliased = false;
  add(mapping);
  // What is stored through such a mapping would not reach the parts that are filled already.
  auto keeps_stores = [&](const Mapping& other) { return range.shared && other.holds_bytes(); };
  if (may_pause && range.file->mappings().find(keeps_stores) == nullptr)
    return fill_in_steps(range);
  if (range.end - range.begin <= SoleCall::kBytesAtOnce) return range.file->fill(mapping);
  const SoleCall sole;
  return fill_in_steps(range);
}

void keep_for_heir(const Mapping& mapping, Bequest& bequest) {
  if (mapping.holds_bytes() && !slots::are_several() && bequest.kept_count < bequest.kept.size())
    bequest.kept[bequest.kept_count++] = region_of(mapping);
}

void keep_named_files_mappings(Bequest& bequest) {
  constexpr size_t kLeastKeptBytes = 1 << 20;  // less is copied in a few milliseconds
  for (const Mapping& mapping : by_address()) {
    if (mapping.end - mapping.begin < kLeastKeptBytes || mapping.file->is_on_disk()) continue;
    if (has_name(*mapping.file)) keep_for_heir(mapping, bequest);
  }
}

const Mapping* find_kept_mapping(Node& file, int64_t offset) {
  return file.mappings().find([&](const Mapping& mapping) {
    return !mapping.part(offset, offset + 1).empty() && is_kept(mapping);
  });
}

void write_place_of(const Mapping& mapping, state::Writer& writer) {
  if (slots::are_several())
    return;  // the next guest has only its first process, and nothing shared
  writer.add(state::KeptMemory{mapping.offset, mapping.begin, mapping.bytes()});
}

void write_kept_mappings(Node& file, state::Writer& writer) {
  file.mappings().visit_while([&](const Mapping& mapping) {
    if (is_kept(mapping)) write_place_of(mapping, writer);
    return true;
  });
}

void adopt_mapping(Node& file, const state::KeptMemory& kept) {
  if (!window::is_free(kept.address, kept.bytes))
    give_up("the addresses of a file that the last build left mapped are taken");
  gauge(Limit::kMemory).used += window::take_at(kept.address, kept.bytes);
  add_unclaimed(file, kept.offset, kept.address, kept.address + kept.bytes);
}

bool unmap_named_files_left_unclaimed() {
  const auto is_left = [](const Mapping& each) {
    return each.is_unclaimed && has_name(*each.file);
  };
  if (std::ranges::none_of(by_address(), is_left)) return false;
  const SoleCall sole;
  for (auto each = by_address().begin(); each != by_address().end();) {
    const MappedRange range = *each;
    const size_t bytes = range.end - range.begin;
    if (is_left(*each) && unmap_files(range.begin, bytes) == 0)
      gauge(Limit::kMemory).used -= window::give_back(range.begin, bytes);
    each = by_address().upper_bound(range.end);
  }
  return true;
}

const Mapping* find_unclaimed_mapping(Node& file, int64_t offset, size_t bytes) {
  return find_mapping(file, offset, bytes, /*is_unclaimed=*/true);
}

const Mapping* find_unclaimed_mapping_in(uintptr_t begin, uintptr_t end) {
  for (auto each = by_address().upper_bound(begin); each != by_address().end() && each->begin < end;
       ++each) {
    if (each->is_unclaimed) return &*each;
  }
  return nullptr;
}

const Mapping* claim_mapping(Node& file, int64_t offset, size_t bytes) {
  Mapping* found = find_mapping(file, offset, bytes, /*is_unclaimed=*/true);
  if (found != nullptr) claim(*found);
  return found;
}

bool has_claimed_mapping(Node& file, int64_t offset, size_t bytes) {
  return find_mapping(file, offset, bytes, /*is_unclaimed=*/false) != nullptr;
}

void drop_unclaimed_mappings(Node& file, int64_t from, int64_t to) {
  while (Mapping* mapping = find_mapping(file, from, to - from, /*is_unclaimed=*/true)) {
    const MappedRange whole = *mapping;
    const MutableBytes lost = mapping->part(from, to);
    const auto begin = reinterpret_cast<uintptr_t>(lost.data());
    by_address().erase(by_address().iterator_to(*mapping));
    delete mapping;
    gauge(Limit::kMemory).used -= window::give_back(begin, lost.size());
    if (whole.begin < begin) add_unclaimed(file, whole.offset, whole.begin, begin);
    if (const uintptr_t end = begin + lost.size(); end < whole.end)
      add_unclaimed(file, whole.offset_of(end), end, whole.end);
  }
}

long protect_memory(uintptr_t address, size_t bytes, int protection) {
  std::optional<SoleCall> sole;
  if (maps_files(address, bytes)) sole.emplace();
  uintptr_t done = address;
  auto protect_up_to = [&](uintptr_t end) {
    return done < end ? set_protection(done, end - done, protection) : 0;
  };
  // Not to the end of their range, which may be a mapping that one of them supersedes.
  for (auto each = mappings_in(address, bytes).begin();
       each != by_address().end() && each->begin < address + bytes; ++each) {
    Mapping& mapping = *each;
    if ((protection & PROT_WRITE) != 0 && mapping.shared && !mapping.may_write) return -EACCES;
    if (long failure = protect_up_to(mapping.begin)) return failure;
    if (long failure = protect_mapping(mapping, protection)) return failure;
    done = mapping.end;
  }
  return protect_up_to(address + bytes);
}

long unmap_files(uintptr_t address, size_t bytes) {
  auto mappings = mappings_in(address, bytes);
  if (long failure = set_protection(address, bytes, kReadWrite)) return failure;
  // First all leave their files' lists, so that none is protected again for another's sake.
  for (Mapping& mapping : mappings) {
    if (mapping.holds_bytes()) mapping.file->take_back(mapping);
    if (mapping.watched && mapping.was_writable) own_pages::remove(mapping.begin, mapping.end);
    mapping.link.unlink();
  }
  by_address().erase_and_dispose(mappings.begin(), mappings.end(), [](Mapping* mapping) {
    if (mapping->aliased) (void)update_aliasing_around(*mapping);  // or they stay aliases
    mapping->file->release();
    delete mapping;
  });
  return 0;
}

long revert_private_files(uintptr_t address, size_t bytes) {
  for (Mapping& mapping : mappings_in(address, bytes)) {
    if (!mapping.may_have_own_pages()) continue;
    mapping.zero(mapping.file->size(), mapping.end_offset());
    if (long failure = mapping.file->fill(mapping)) return failure;
    mapping.disown_from(mapping.offset);
  }
  return 0;
}

}  // namespace abreast::guest
