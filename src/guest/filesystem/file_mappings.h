// Which of the server's memory maps files. The calls on memory tell it of each change. All
// addresses and sizes are whole pages of the window.
#pragma once

#include <optional>

#include "guest/filesystem/node.h"

namespace abreast::guest {

void start_file_mappings(AddressSpace& space = this_address_space());

// For a fork, which can't be made if this process alone holds a file's bytes.
bool has_unshareable_mapping();
void copy_file_mappings_to(AddressSpace& copy);
// For memory that processes share, in a SoleCall. The first fills zeros from a file of the image,
// none of whose shared mappings has those bytes. The mapping then holds them until the second.
Mapping& map_for_all(Node& file, int64_t offset, uintptr_t begin, uintptr_t end);
void unmap_for_all(Mapping& mapping);

struct Bequest;

// Null if no file is mapped there. Any address will do.
Mapping* mapping_at(uintptr_t address);
bool maps_files(uintptr_t address, size_t bytes);
// The stretch as one mapping, if another made like it would have the same bytes.
std::optional<MappedRange> find_repeatable_mapping(uintptr_t address, size_t bytes);
// Makes one of a mapping and its continuation, which begins there.
void join_mappings_at(uintptr_t address);
// For msync(). Which pages were stored to is not known, so each file that may have been changed
// counts as written.
void note_stores_to_files(uintptr_t address, size_t bytes);

// For a store that has faulted. If it was only the first to a page of a watched mapping, makes that
// an own page, and returns true. It may interrupt the runtime.
bool let_store(uintptr_t address);
// Whether any mapping has ever been. Any core may ask.
bool watches_stores();

// Fills fresh memory from the file. Follow it with protect_memory(). With `may_pause` it is a
// LongCall, and otherwise a SoleCall.
[[nodiscard]] long map_file(const MappedRange& range, bool may_pause);

// For a deploy. Adds the mapping's pages to those that stay in the image, if it holds its file's
// bytes and the list has room.
void keep_for_heir(const Mapping& mapping, Bequest& bequest);
// The same for each large mapping of a file that has a name.
void keep_named_files_mappings(Bequest& bequest);
// These two go by Control::bequest. The first gives the one that has that byte, or null.
const Mapping* find_kept_mapping(Node& file, int64_t offset);
void write_kept_mappings(Node& file, state::Writer& writer);
// The next guest then adopts a mapping like that one, at the same address.
void write_place_of(const Mapping& mapping, state::Writer& writer);

// Takes pages that the last build left in the image as a shared, writable mapping. Gives up if
// their addresses are not free. Until it is claimed the mapping doesn't hold its file, and goes
// with it.
void adopt_mapping(Node& file, const state::KeptMemory& kept);
// Their bytes go back to their files, by a SoleCall. Until then they count as the memory of a
// server that doesn't know of them. Says whether there were any.
bool unmap_named_files_left_unclaimed();
// One that was adopted and has some of those bytes, or null. After the second it is the server's.
const Mapping* find_unclaimed_mapping(Node& file, int64_t offset, size_t bytes);
const Mapping* claim_mapping(Node& file, int64_t offset, size_t bytes);
// The lowest one among those addresses, or null.
const Mapping* find_unclaimed_mapping_in(uintptr_t begin, uintptr_t end);
// Whether the server has a mapping of its own of any of those bytes.
bool has_claimed_mapping(Node& file, int64_t offset, size_t bytes);
// What they hold of [from, to) is lost.
void drop_unclaimed_mappings(Node& file, int64_t from = 0, int64_t to = INT64_MAX);

// Like set_protection(), for memory that may map files.
[[nodiscard]] long protect_memory(uintptr_t address, size_t bytes, int protection);

// Call before memory is unmapped or replaced. It leaves the stretch readable and writable, or fails
// as set_protection() does.
[[nodiscard]] long unmap_files(uintptr_t address, size_t bytes);

// For MADV_DONTNEED: private mappings lose the server's changes.
[[nodiscard]] long revert_private_files(uintptr_t address, size_t bytes);

}  // namespace abreast::guest
