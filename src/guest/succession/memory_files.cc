#include "guest/succession/memory_files.h"

#include "guest/core/clock.h"
#include "guest/core/refusals.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/regular_file.h"
#include "guest/threads/phase.h"

namespace abreast::guest::memory_files {
namespace {

void check_room(long result) {
  if (result < 0) give_up("there is no room for a memfd that the last build stored");
}

}  // namespace

void list_kept(StoredFile& file, Bequest& bequest) {
  file.node().mappings().visit_while([&](const Mapping& mapping) {
    keep_for_heir(mapping, bequest);
    return true;
  });
}

void write(StoredFile& file, state::Writer& writer) {
  Node& node = file.node();
  const struct stat& status = node.attributes();
  writer.add(state::File{.size = node.size(),
                         .position = file.seek(0, SEEK_CUR),
                         .mode = status.st_mode,
                         .inode = status.st_ino,
                         .accessed_ns = to_nanoseconds(status.st_atim),
                         .modified_ns = to_nanoseconds(status.st_mtim),
                         .changed_ns = to_nanoseconds(status.st_ctim)});
  // Copies go straight to their old addresses. In the file too they would take twice the memory.
  node.mappings().visit_while([&](const Mapping& mapping) {
    if (mapping.holds_bytes() && !leaves_pages_in_place()) write_place_of(mapping, writer);
    return true;
  });
  const MutableBytes page(machine().file_block.data(), kPageBytes);
  for (int64_t at = 0; at < node.size() && (at = node.next_data(at, node.size())) < node.size();) {
    const Mapping* kept = find_kept_mapping(node, at);
    if (kept == nullptr) writer.add(state::FileData{at}, page.first(node.read_at_rest(page, at)));
    at = kept != nullptr ? kept->end_offset() : at + std::ssize(page);
  }
  write_kept_mappings(node, writer);
}

StoredFile& restore(const state::File& form) {
  const HeldNode node(new Node(form.mode));
  check_room(node->resize(form.size));
  if (form.inode != 0) {
    node->take_number(form.inode);
    node->attributes().st_atim = to_timespec(form.accessed_ns);
    node->attributes().st_mtim = to_timespec(form.modified_ns);
    node->attributes().st_ctim = to_timespec(form.changed_ns);
  }
  const long fd = open_regular_file(*node, O_RDWR);
  check_room(fd);
  auto& file = static_cast<StoredFile&>(take_out(static_cast<int>(fd)));
  file.seek(form.position, SEEK_SET);
  return file;
}

void restore_part(StoredFile& file, const state::Record& record) {
  if (record.tag == state::Tag::kFileData) {
    const int64_t offset = record.as<state::FileData>().offset;
    if (const Mapping* place = find_unclaimed_mapping(file.node(), offset, record.tail.size())) {
      const MutableBytes room = place->part(offset, offset + std::ssize(record.tail));
      if (room.size() != record.tail.size()) give_up("the last build's state came damaged");
      return void(copy_bytes(record.tail, room.data()));
    }
    const struct stat before = file.node().attributes();
    check_room(file.node().write(record.tail, offset));
    file.node().attributes() = before;
    return;
  }
  adopt_mapping(file.node(), record.as<state::KeptMemory>());
}

}  // namespace abreast::guest::memory_files
