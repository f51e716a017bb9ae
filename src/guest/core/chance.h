// All that makes a batch more than a function of its input, as far as the runtime can see it. The
// input log needs that: journal/the-input-log.md.
//
// With the log, RDTSC and RDTSCP fault. Nothing makes RDRAND, RDSEED or RDPID do so, so each in the
// server's code is replaced by a privileged instruction of the same length. The fault then draws in
// its place. Each twin still draws for itself. The values are reported, and given back in a replay.
// CPUID gives the processor's number, so it is replaced too where it can't be trapped.
#pragma once

#include <sys/ucontext.h>

#include "base/bytes.h"
#include "protocol/wire/guest_records.h"

namespace abreast::guest::chance {

// This machine's.
struct State {
  bool has_read_all_code;  // that the server started with
  bool has_set_traps;
  bool traps_counter;
  uintptr_t kernels_times;  // where the pages are that the vDSO would read
  size_t kernels_times_bytes;
  bool reads_kernels_times;
  // The rest is of the present batch.
  bool is_replay;
  bool is_unrepeatable;
  size_t given;
  size_t drawn;
  std::array<uint64_t, wire::kMaxDraws> draws;
};

// Call once, before the first park.
void find_sites();
// The server has made memory executable, so it may draw unseen from now on.
void note_new_code();
// The batch depends on this machine: on its files, its memory or its speed.
void note_unrepeatable();

// Before the batch's orders. The first call replaces the instructions, and must precede any other
// change to the server's code.
void begin_batch();
// Either says that the batch comes from the log.
void give(uint64_t draw);
void note_replay();
bool is_replay();
// As in wire::Consumed.
wire::Repeats repeats();
Bytes draws();

// With the log those pages can't be read. The first fault there gives them back, and ends the log.
void note_kernels_times(uintptr_t begin, uintptr_t end);
bool give_back_kernels_times(uintptr_t fault_address);

// For a general protection fault. Says whether that was one of those instructions.
bool emulate(mcontext_t& context);

}  // namespace abreast::guest::chance
