// Memory that the server's processes can share, when guest.max_processes is over 1: anonymous, of
// System V, and of the server's own files.
//
// Each piece has one address, which every vessel maps alike (see core/slots.h), and a process that
// maps the piece is given that. So no process can have it twice, or at an address of its choice.
// A file's piece holds the file's bytes for as long as any process has it.
#pragma once

#include <sys/shm.h>

#include <cstdint>

namespace abreast::guest {

struct AddressSpace;
class StoredFile;
namespace state {
class Writer;
struct Record;
}  // namespace state

namespace shared_memory {

// As the calls of these names, whose arguments have been checked. `file` may be null.
[[nodiscard]] long map(size_t bytes, int protection, int flags, StoredFile* file, int64_t offset);
void unmap(uintptr_t address, size_t bytes);
[[nodiscard]] long protect(uintptr_t address, size_t bytes, int protection);
// Whether the running process has all of the stretch.
bool is_mapped(uintptr_t address, size_t bytes);
// See note_stores_to_files().
void note_stores(uintptr_t address, size_t bytes);

// For a fork. That one has none yet.
void share_with(AddressSpace& copy);

// As on Linux, System V's segments outlast the server. The second takes the records of the first.
void write_segments(state::Writer& writer);
void restore_segment(const state::Record& record);

}  // namespace shared_memory

long sys_shmget(key_t key, size_t bytes, int flags);
long sys_shmat(int id, uintptr_t address, int flags);
long sys_shmdt(uintptr_t address);
long sys_shmctl(int id, int command, shmid_ds* status);

}  // namespace abreast::guest
