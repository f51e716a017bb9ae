// What belongs to this machine and not to the image: a checkpoint neither copies nor replaces it.
// Every other variable of the runtime is in the image. Each core has its own copy: see cores.h.
// Vessels share one, but for its start: see vessels.h.
#pragma once

#include <sched.h>

#include <array>
#include <bitset>
#include <cstdint>
#include <span>

#include "guest/control.h"
#include "guest/core/call_sites.h"
#include "guest/core/chance.h"
#include "guest/core/frame.h"
#include "guest/core/kernel.h"
#include "guest/core/protection.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest {

// Fixed, so that pointers to these places mean the same in both twins.
inline constexpr uintptr_t kWindowAddress = 0x1000'0000'0000;
inline constexpr uintptr_t kMachineAddress = 0x6000'0000'0000;
inline constexpr uintptr_t kControlAddress = 0x6001'0000'0000;
inline constexpr uintptr_t kMailboxesAddress = 0x6002'0000'0000;
inline constexpr uintptr_t kParcelsAddress = 0x6002'4000'0000;
inline constexpr uintptr_t kLedgerAddress = 0x6002'8000'0000;

using BlockTag = std::array<uint64_t, 2>;

// What changes when another program writes to a file.
struct FileVersion {
  int64_t size = 0;
  int64_t written_at_ns = 0;
  int64_t changed_at_ns = 0;
  uint64_t links = 0;

  bool operator==(const FileVersion&) const = default;
};

// A real descriptor for one of the server's files.
struct OpenedFile {
  // How far this copy has been held to the image: see filesystem/disk/read_blocks.h.
  struct Blocks {
    std::span<BlockTag> tags;
    int64_t size = 0;          // that the file was taken to have
    int64_t next = 0;          // to be checked
    uint64_t equal_sum = 0;    // of a set of blocks in which the copy is known to be equal
    uint64_t unequal_sum = 0;  // of one in which it is not
  };

  enum class State : uint8_t {
    kAsSigned,
    kRewritten,  // in place, and the server follows that
    kSetAside,   // it differs from the image's spare copy, and is only watched
  };

  Digest key{};  // zeros if the entry is empty
  int fd = 0;
  State state = State::kAsSigned;
  FileVersion version;        // as last seen
  int64_t kept_until_ns = 0;  // by the real clock, since the primary has been told of it
  uint64_t seen_in_era = 0;   // see Machine::file_era
  Blocks blocks;
};

// A real descriptor that holds the server's locks on a file: see filesystem/disk/disk_locks.h.
struct LockedFile {
  const void* node = nullptr;
  Digest path{};
  int fd = 0;
  bool is_in_image = false;
  bool is_held = false;  // all of them, by this machine's kernel
  // What the file was like when the kernel took them, if it did so later than the server.
  std::optional<FileVersion> held_late_at;
};

// The signature of one version of a file on this machine's disk.
struct SignedFile {
  Digest key{};
  Digest signature{};
};

struct Machine {
  // A cache of the latest notes, since most objects are noted several times in a batch.
  struct RecentNote {
    NoteRing::Note note;
    uint64_t count;  // in the ring, with this one
  };

  // See core/setbacks.h.
  struct Folder {
    uint64_t key;
    uint64_t first_device;
    uint64_t excused_device;  // a refusal there has been counted
  };

  // See threads/watchdog.h. What is volatile is shared with a real signal's handler.
  struct Watchdog {
    volatile bool wants_turn;
    volatile uint32_t ticks;  // in this batch
    bool has_short_turns;
    int64_t turns_ended_at_ns;  // these two by the real clock
    int64_t batch_began_at_ns;  // only with vessels
  };

  // See core/vessels.h.
  struct Baton {
    std::array<std::atomic<uint32_t>, kMaxProcesses> is_given;  // futexes
    std::array<bool, kMaxProcesses> has_vessel;
    size_t slot;  // these three say who is to have it next, and what that one goes on with
    SuspendedStack* const* stack;
    uintptr_t local_storage;
    bool has_processors;
    cpu_set_t processors;  // on which the guest may run
  };

  // Each vessel's own.
  alignas(64) std::array<uint8_t, 64 << 10> signal_stack;
  alignas(64) std::array<uint8_t, 16 << 10> vessels_stack;
  SuspendedStack* passing_stack;  // on that
  size_t slot;
  volatile bool is_asleep;  // another holds the baton
  bool has_kernels_times;   // see chance.h
  int batch_timer;          // these three are the watchdog's
  int turn_timer;
  int64_t wound_at_ns;  // by the agreed clock
  int allowance_timer;
  uintptr_t local_storage;           // as last given to the processor
  ProtectedRanges protected_ranges;  // as last given to the kernel

  // From here on, all vessels'.
  alignas(kPageBytes) std::array<uint8_t, 256 << 10> stack;  // for making the image, and parking
  Baton baton;
  alignas(64) std::array<uint8_t, 2 * wire::kMaxRecordBytes> record;
  alignas(64) std::array<uint8_t, 64 << 10> file_block;
  alignas(64) std::array<uint8_t, 64 << 10> read_block;  // on its way from a disk
  alignas(64) std::array<uint8_t, kPageBytes> scavenged_page;
  RingReader<kRingBytes> input;
  RingWriter<kRingBytes> output;
  RingWriter<kRingBytes> log_writes;
  bool unpublished;
  bool traps_cpuid;
  bool has_patches;  // see patching.h
  volatile bool in_runtime;
  volatile bool parked;  // so the host may be replacing the image
  uint8_t core;          // whose copy this is
  uint8_t server_cores;
  uint32_t protection_changes;  // that this core has made, or caught up with
  uint64_t page_tables_seen;    // of those that core 0 has released
  Watchdog watchdog;
  uint64_t hardware_capabilities;
  uint32_t resumes_seen;
  void (*check_files)();  // see park()
  void (*answer_twin)();
  bool has_taken_surroundings;  // since it last parked
  uint64_t injection_state;
  chance::State chance;
  int64_t started_at_ns;  // by the real clock
  uint32_t user;          // the real ones: see identity.h
  uint32_t group;
  std::array<OpenedFile, 16384> opened_files;
  size_t usable_opened_files;
  std::array<LockedFile, 1024> locked_files;
  size_t locked_file_count;
  std::array<SignedFile, 16384> signed_files;
  uint64_t file_era;            // a new one begins whenever this machine has only stood by
  int64_t files_checked_at_ns;  // by the agreed clock
  Digest published_remarks_hash;
  uint64_t lost_file;  // see core/setbacks.h
  int64_t warns_of_loss_at_ns;
  std::array<std::array<Folder, 8>, 256> folders;  // the first that the server has passed here
  Folder* moved_folder;                            // the last that was on neither of its devices
  size_t moved_path_bytes;
  uint64_t moved_to_device;
  // The folder that a paused listing is reading, and what it will ask for next. 0 is none.
  int listed_fd;
  uint64_t listing_step;
  std::array<RecentNote, 256> recent_notes;
  uint64_t notes_published;  // these two as in the NoteRing, which the host keeps reading
  uint16_t last_noted_page;
  bool has_leases;                // see threads/leases.h
  volatile bool was_interrupted;  // so the lent thread's next call goes to core 0
  uintptr_t local_retreat;        // these two are for calls/local.h
  alignas(64) std::array<uint8_t, 16 << 10> local_call_stack;
  SuspendedStack* idle_stack;  // of a core that is running a lent thread
  CallSites call_sites;        // only core 0's are used
  CallSites::Site left_from;   // of the thread that runs here; 0 in the runtime
  int64_t left_at_ticks;
  std::array<int, kMaxCores + 1> core_pids;
  std::array<int64_t, kMaxCores + 1> interrupted_at_ns;
  std::array<int64_t, kMaxCores + 1> answered_at_ticks;  // by the thread that has that core
  bool has_called_libc;         // the runtime, which it does only when a check fails
  bool hands_over_copies;       // see HandOver
  int64_t progressed_at_ticks;  // see watchdog::begin_batch()
};

inline Machine& machine() { return *reinterpret_cast<Machine*>(kMachineAddress); }
inline Control& control() { return *reinterpret_cast<Control*>(kControlAddress); }
inline Core& own_core() { return control().cores[machine().core]; }

void map_machine();
void call_on_machine_stack(void (*function)());

// This machine's monotonic clock. Nothing that the server can see should depend on it.
int64_t real_time_ns();
// Likewise, and cheaper. There are 2 to 3 in a nanosecond.
inline int64_t ticks() { return static_cast<int64_t>(__builtin_ia32_rdtsc()); }
void pause_briefly();

// Works through the host's ProtectionQueue: its urgent part, and the rest until there is work.
void wait_for_work(bool (*has_come)());
// Meanwhile it answers its twin's questions.
void wait_for_input();
// Waits for the host's next record, and copies it to the start of `room`.
MutableBytes receive_record(MutableBytes room);
// Takes the header off such a record, which must be of that kind.
template <typename Record>
Record take_record(Reader& reader) {
  auto record = reader.take<Record>();
  if (!record || record->kind != Record{}.kind) die("The host sent a record out of turn.");
  return *record;
}
// Waits if the ring is full. The host sees the record after publish_records().
void send_record(std::initializer_list<Bytes> parts);
void publish_records();
void wake_host();

// Sends Parked and waits to be resumed. By then the image, and so the caller, may be the twin's.
// Meanwhile the host may ask for `check_files`, and then leaves the image alone until that is done.
void park(void (*check_files)());

}  // namespace abreast::guest
