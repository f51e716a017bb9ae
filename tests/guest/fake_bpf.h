// The machine's BPF programs, as this process sees them. A real one would disturb every watch on
// the machine. The linker must send syscall() here.
#pragma once

#include <linux/bpf.h>

namespace abreast::dirty {

// One at a time. It acts on the perf events that are opened while it exists.
class FakeBpf {
 public:
  FakeBpf();
  ~FakeBpf();
  FakeBpf(const FakeBpf&) = delete;
  FakeBpf& operator=(const FakeBpf&) = delete;

  // Each gives a record to the events that have asked to hear of programs.
  static void load(bpf_prog_type type);
  static void unload_all();
  // The tracepoints' events that are open get no further records.
  static void hide_tracepoints();
};

}  // namespace abreast::dirty
