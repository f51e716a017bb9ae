#include "guest/filesystem/shared_memory.h"

#include <sys/stat.h>

#include "guest/core/address_space.h"
#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/memory_use.h"
#include "guest/core/refusals.h"
#include "guest/core/slots.h"
#include "guest/files/waiting.h"
#include "guest/filesystem/file_mappings.h"
#include "guest/filesystem/stored_file.h"
#include "guest/state_records.h"
#include "guest/threads/long_call.h"

namespace abreast::guest {
namespace {

constexpr int kNoId = -1;
constexpr size_t kMaxSegments = 4096;  // of System V, as on Linux

struct Piece : heap::Allocated {
  Stretch stretch;
  size_t users = 0;            // the address spaces that have any of it
  Mapping* mapping = nullptr;  // if it is a file's
  // The rest is for System V's, which lasts without users until it is removed.
  int id = kNoId;
  shmid_ds status{};
  ListLink link;

  bool is_kept() const { return id != kNoId && (status.shm_perm.mode & SHM_DEST) == 0; }
};

Immortal<List<Piece, &Piece::link>> pieces;
int last_id = kNoId;
size_t segment_count = 0;

AddressSpace& space() { return this_address_space(); }

int64_t seconds_of_day() { return time_of_day_ns() / kSecond; }

void delete_if_unused(Piece& piece) {
  if (piece.users > 0 || piece.is_kept()) return;
  // Others must not find the file without the bytes that are on their way back.
  const SoleCall sole;
  if (piece.mapping != nullptr) unmap_for_all(*piece.mapping);
  if (piece.id != kNoId) --segment_count;
  const size_t bytes = length(piece.stretch);
  window::give_back_shared(piece.stretch.lower(), bytes);
  gauge(Limit::kMemory).used -= bytes;
  delete &piece;
  after_release(bytes);
}

// Of zeros. The caller is in a SoleCall, and `needed` of the bytes must fit in memory.
long add_piece(const char* call, size_t bytes, size_t needed, Piece*& piece) {
  if (!has_memory_for(needed)) return refuse_at(Limit::kMemory, call, ENOMEM);
  const uintptr_t begin = window::take_shared(bytes);
  if (begin == 0) return refuse_at(Limit::kAddresses, call, ENOMEM);
  gauge(Limit::kMemory).used += bytes;
  piece = new Piece;
  piece->stretch = Stretch(begin, begin + bytes);
  pieces->push_back(*piece);
  const uintptr_t end = window::lasting_address(begin) + bytes;
  for (uintptr_t at = end - bytes; (at = window::next_existing(at, end)) < end;) {
    const size_t step = std::min<size_t>(end - at, LongCall::kStepBytes);
    SoleCall::count(window::zero(std::exchange(at, at + step), step), true);
  }
  return 0;
}

long attach(const char* call, Piece& piece, Stretch part, int protection, bool may_write) {
  if (intersects(space().shared, part)) {
    return refuse(call, "with max_processes, a process can't map the same shared bytes twice",
                  ENOMEM);
  }
  if (long failure = set_protection(part.lower(), length(part), protection)) {
    delete_if_unused(piece);
    return failure;
  }
  if (!intersects(space().shared, piece.stretch)) ++piece.users;
  space().shared += part;
  if (!may_write) space().shared_read_only += part;
  return static_cast<long>(part.lower());
}

long map_file_piece(StoredFile& file, int64_t offset, size_t bytes, int protection) {
  Node& node = file.node();
  const auto end = static_cast<int64_t>(offset + bytes);
  const Mapping* other = node.mappings().find(
      [&](const Mapping& each) { return each.shared && !each.part(offset, end).empty(); });
  Piece* piece = nullptr;
  if (other == nullptr) {
    if (long failure = add_piece("mmap", bytes, node.stored_bytes(offset, bytes), piece))
      return failure;
    piece->mapping = &map_for_all(node, offset, piece->stretch.lower(), piece->stretch.upper());
  } else {
    piece = pieces->find([&](const Piece& each) { return each.mapping == other; });
    if (piece == nullptr || offset < other->offset || end > other->end_offset()) {
      return refuse("mmap",
                    "with max_processes, shared mappings of a file may overlap only if the first "
                    "holds the second",
                    ENOMEM);
    }
  }
  const uintptr_t begin = piece->mapping->begin + (offset - piece->mapping->offset);
  return attach("mmap", *piece, {begin, begin + bytes}, protection, file.may_write());
}

Piece* find_segment(int id) {
  return id < 0 ? nullptr : pieces->find([&](const Piece& each) { return each.id == id; });
}

// There is one user, who owns it.
bool allows(const Piece& segment, unsigned mode) {
  const unsigned wanted = (mode | mode << 3 | mode << 6) & S_IRWXU;
  return own_user() == 0 || (wanted & ~segment.status.shm_perm.mode) == 0;
}

void make_segment(Piece& piece, int id, key_t key, size_t bytes, mode_t mode) {
  ++segment_count;
  piece.id = id;
  piece.status.shm_segsz = bytes;
  ipc_perm& owner = piece.status.shm_perm;
  owner.__key = key;
  owner.uid = owner.cuid = own_user();
  owner.gid = owner.cgid = own_group();
  owner.mode = mode;
}

void note_use(Piece& segment, time_t& when) {
  when = seconds_of_day();
  segment.status.shm_lpid = this_process().id;
}

}  // namespace

namespace shared_memory {

long map(size_t bytes, int protection, int flags, StoredFile* file, int64_t offset) {
  const SoleCall sole;
  if (file != nullptr) return map_file_piece(*file, offset, bytes, protection);
  Piece* piece = nullptr;
  if (long failure = add_piece("mmap", bytes, (flags & MAP_NORESERVE) != 0 ? 0 : bytes, piece))
    return failure;
  return attach("mmap", *piece, piece->stretch, protection, true);
}

void unmap(uintptr_t address, size_t bytes) {
  const Stretches lost = space().shared & Stretch(address, address + bytes);
  if (lost.empty()) return;
  const SoleCall sole;
  space().shared -= lost;
  space().shared_read_only -= lost;
  for (const Stretch& part : lost) protect_unmapped(part.lower(), length(part));
  pieces->visit_while([&](Piece& piece) {
    if (intersects(lost, piece.stretch) && !intersects(space().shared, piece.stretch)) {
      --piece.users;
      note_use(piece, piece.status.shm_dtime);
      delete_if_unused(piece);
    }
    return true;
  });
}

long protect(uintptr_t address, size_t bytes, int protection) {
  if (!is_mapped(address, bytes)) return -ENOMEM;
  if ((protection & PROT_WRITE) != 0 &&
      intersects(space().shared_read_only, Stretch(address, address + bytes))) {
    return -EACCES;
  }
  return set_protection(address, bytes, protection);
}

bool is_mapped(uintptr_t address, size_t bytes) {
  return bytes <= slots::kSharedBytes &&
         contains(space().shared, Stretch(address, address + bytes));
}

void note_stores(uintptr_t address, size_t bytes) {
  const Stretches writable =
      (space().shared & Stretch(address, address + bytes)) - space().shared_read_only;
  pieces->visit_while([&](const Piece& piece) {
    if (piece.mapping != nullptr && intersects(writable, piece.stretch))
      piece.mapping->file->note_write();
    return true;
  });
}

void share_with(AddressSpace& copy) {
  copy.shared = space().shared;
  copy.shared_read_only = space().shared_read_only;
  pieces->visit_while([&](Piece& piece) {
    if (intersects(copy.shared, piece.stretch)) ++piece.users;
    return true;
  });
}

void write_segments(state::Writer& writer) {
  pieces->visit_while([&](const Piece& piece) {
    if (!piece.is_kept()) return true;
    const shmid_ds& status = piece.status;
    writer.add(state::SharedSegment{piece.id, status.shm_perm.__key, status.shm_segsz,
                                    status.shm_perm.mode, status.shm_atime, status.shm_dtime,
                                    status.shm_ctime});
    const MutableBytes page(machine().file_block.data(), kPageBytes);
    const uintptr_t begin = piece.stretch.lower();
    const uintptr_t end = piece.stretch.upper();
    for (uintptr_t at = begin; (at = window::next_existing(at, end)) < end; at += kPageBytes) {
      or_die(kernel(SYS_pread64, kImageFd, page.data(), kPageBytes, window::offset_of(at)),
             "read shared memory");
      if (std::ranges::any_of(page, std::identity()))
        writer.add(state::SharedData{at - begin}, page);
    }
    return true;
  });
}

void restore_segment(const state::Record& record) {
  static Piece* latest = nullptr;
  if (control().drops_store != 0) return;
  if (record.tag == state::Tag::kSharedData) {
    const uint64_t offset = record.as<state::SharedData>().offset;
    if (latest == nullptr || record.tail.size() != kPageBytes || offset % kPageBytes != 0 ||
        offset >= length(latest->stretch)) {
      give_up("the last build's state came damaged");
    }
    const uintptr_t address = window::lasting_address(latest->stretch.lower() + offset);
    return void(copy_bytes(record.tail, reinterpret_cast<uint8_t*>(address)));
  }
  if (!slots::are_several()) {
    give_up(
        "the last build has left shared memory of System V. Keep guest.max_processes over 1, or "
        "give that memory up with --drop-store");
  }
  const auto form = record.as<state::SharedSegment>();
  if (add_piece("shmget", window::whole_pages(form.bytes), 0, latest) != 0)
    give_up("there is no room for the shared memory that the last build has left");
  make_segment(*latest, form.id, form.key, form.bytes, form.mode & ACCESSPERMS);
  latest->status.shm_atime = form.attached_s;
  latest->status.shm_dtime = form.detached_s;
  latest->status.shm_ctime = form.changed_s;
  last_id = std::max(last_id, form.id);
}

}  // namespace shared_memory

long sys_shmget(key_t key, size_t bytes, int flags) {
  if (!slots::are_several()) return refuse("shmget", "guest.max_processes is 1", ENOSYS);
  const Piece* old = pieces->find([&](const Piece& each) {
    return key != IPC_PRIVATE && each.is_kept() && each.status.shm_perm.__key == key;
  });
  if (old != nullptr) {
    if ((flags & (IPC_CREAT | IPC_EXCL)) == (IPC_CREAT | IPC_EXCL)) return -EEXIST;
    if (bytes > old->status.shm_segsz) return -EINVAL;
    return allows(*old, flags & ACCESSPERMS) ? old->id : -EACCES;
  }
  if (key != IPC_PRIVATE && (flags & IPC_CREAT) == 0) return -ENOENT;
  if (bytes == 0 || bytes > slots::kSharedBytes) return -EINVAL;
  if (segment_count == kMaxSegments) return refuse("shmget", "there are 4096 segments", ENOSPC);
  const SoleCall sole;
  Piece* piece = nullptr;
  const size_t needed = (flags & SHM_NORESERVE) != 0 ? 0 : bytes;
  if (long failure = add_piece("shmget", window::whole_pages(bytes), needed, piece)) return failure;
  do {
    last_id = last_id == INT_MAX ? 0 : last_id + 1;
  } while (find_segment(last_id) != nullptr);
  make_segment(*piece, last_id, key, bytes, flags & ACCESSPERMS);
  piece->status.shm_ctime = seconds_of_day();
  piece->status.shm_cpid = this_process().id;
  return last_id;
}

long sys_shmat(int id, uintptr_t address, int flags) {
  Piece* segment = find_segment(id);
  if (segment == nullptr) return -EINVAL;
  if (address != 0 && address != segment->stretch.lower())
    return refuse("shmat", "a segment has one address in all processes", EINVAL);
  const bool writes = (flags & SHM_RDONLY) == 0;
  const bool executes = (flags & SHM_EXEC) != 0;
  if (!allows(*segment, S_IRUSR | (writes ? S_IWUSR : 0) | (executes ? S_IXUSR : 0)))
    return -EACCES;
  note_use(*segment, segment->status.shm_atime);
  const int protection = PROT_READ | (writes ? PROT_WRITE : 0) | (executes ? PROT_EXEC : 0);
  return attach("shmat", *segment, segment->stretch, protection, writes);
}

long sys_shmdt(uintptr_t address) {
  const Piece* segment = pieces->find(
      [&](const Piece& each) { return each.id != kNoId && each.stretch.lower() == address; });
  if (segment == nullptr || !intersects(space().shared, segment->stretch)) return -EINVAL;
  shared_memory::unmap(address, length(segment->stretch));
  return 0;
}

long sys_shmctl(int id, int command, shmid_ds* status) {
  if (command != IPC_STAT && command != IPC_RMID)
    return refuse("shmctl", "only IPC_STAT and IPC_RMID are supported", EINVAL);
  Piece* segment = find_segment(id);
  if (segment == nullptr) return -EINVAL;
  if (command == IPC_STAT) {
    if (!allows(*segment, S_IRUSR)) return -EACCES;
    *status = segment->status;
    status->shm_nattch = segment->users;
    return 0;
  }
  segment->status.shm_perm.mode |= SHM_DEST;
  segment->status.shm_perm.__key = IPC_PRIVATE;
  delete_if_unused(*segment);
  return 0;
}

}  // namespace abreast::guest
