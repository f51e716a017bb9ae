// What belongs to this machine and not to the image: a checkpoint neither copies nor replaces it.
// Every other variable of the runtime is in the image.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>

#include "guest/control.h"
#include "guest/core/kernel.h"
#include "guest/core/protection.h"
#include "wire/guest_records.h"

namespace abreast::guest {

// Fixed, so that pointers to these places mean the same in both twins.
inline constexpr uintptr_t kWindowAddress = 0x1000'0000'0000;
inline constexpr uintptr_t kMachineAddress = 0x6000'0000'0000;
inline constexpr uintptr_t kControlAddress = 0x6001'0000'0000;

// A real descriptor for one of the server's files.
struct OpenedFile {
  uint64_t key = 0;  // 0 if the entry is empty
  int fd = 0;
};

// The signature of one version of a file on this machine's disk.
struct SignedFile {
  uint64_t key = 0;
  uint64_t signature = 0;
};

struct Machine {
  // The pages noted in this batch.
  struct Notes {
    size_t count;
    std::bitset<kNotedPages> listed;
    std::array<uint32_t, kNotedPages> pages;
  };

  // See threads/watchdog.h. What is volatile is shared with a real signal's handler.
  struct Watchdog {
    volatile bool wants_turn;
    volatile uint32_t ticks;  // in this batch
    int batch_timer;
    int turn_timer;
    int64_t wound_at_ns;        // by the agreed clock
    int64_t turns_ended_at_ns;  // by the real one
  };

  alignas(64) std::array<uint8_t, 256 << 10> stack;  // for making the image, and for parking
  alignas(64) std::array<uint8_t, 64 << 10> signal_stack;
  alignas(64) std::array<uint8_t, 2 * wire::kMaxRecordBytes> record;
  alignas(64) std::array<uint8_t, 64 << 10> file_block;
  RingReader<kRingBytes> input;
  RingWriter<kRingBytes> output;
  bool unpublished;
  bool traps_cpuid;
  volatile bool in_runtime;
  Watchdog watchdog;
  uintptr_t local_storage;  // as last given to the processor
  uint64_t hardware_capabilities;
  uint32_t resumes_seen;
  uint64_t injection_state;
  std::array<OpenedFile, 512> opened_files;
  std::array<SignedFile, 16384> signed_files;
  bool files_checked;
  ProtectedRanges protected_ranges;  // as last given to the kernel
  uint64_t published_remarks_hash;
  Notes notes;
};

inline Machine& machine() { return *reinterpret_cast<Machine*>(kMachineAddress); }
inline Control& control() { return *reinterpret_cast<Control*>(kControlAddress); }

void map_machine();
void call_on_machine_stack(void (*function)());

// This machine's monotonic clock. Nothing that the server can see should depend on it.
int64_t real_time_ns();
void pause_briefly();

// Works through the host's ProtectionQueue: its urgent part, and the rest until there is input.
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

// Sends Parked and waits to be resumed. By then the image, and so the caller, may be the twin's.
void park();

// Nondeterminism on purpose. Below `level` these give 0 and false.
uint32_t injected_below(uint32_t bound, Inject level = Inject::kStack);
inline bool injected_one_in(uint32_t count) { return injected_below(count) == count - 1; }
inline bool injecting(Inject level) { return control().inject >= level; }

}  // namespace abreast::guest
