// A process for each client. It answers each line with the count of all clients' lines, the count
// of this one's, and the number of its process.
#include <sys/mman.h>

#include <atomic>
#include <csignal>

#include "serving.h"

// For 5 to 15 ms of the processor's own clock, which is too short for a tick of the watchdog.
static void work_for_a_while() {
  for (const auto end = __builtin_ia32_rdtsc() + 25'000'000; __builtin_ia32_rdtsc() < end;)
    continue;
}

static volatile bool is_spoilt = false;  // only ever from outside

int main() {
  using namespace abreast;
  signal(SIGCHLD, SIG_IGN);
  auto* of_all = static_cast<std::atomic<int>*>(
      mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const int listener = listen_on_port_7000();
  for (int client = 0; (client = accept(listener, nullptr, nullptr)) >= 0; close(client)) {
    if (fork() != 0) continue;
    close(listener);
    int own = 0;
    answer_lines(client, [&](const std::string& line) {
      if (line == "where\n") return std::to_string(reinterpret_cast<uintptr_t>(&is_spoilt)) + "\n";
      if (line == "crash\n" || is_spoilt) __builtin_trap();
      for (volatile bool spins = line == "spin\n"; spins;) continue;
      if (line == "work\n") work_for_a_while();
      return std::to_string(++*of_all) + " " + std::to_string(++own) + " " +
             std::to_string(getpid()) + "\n";
    });
    return 0;
  }
  return 1;
}
