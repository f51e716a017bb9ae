// A master and one worker, which answers each line with its process's number and a draw of
// OpenSSL's.
#include <openssl/rand.h>
#include <sys/wait.h>

#include "serving.h"

int main() {
  using namespace abreast;
  const int listener = listen_on_port_7000();
  if (fork() != 0) return wait(nullptr), 1;
  for (int client = 0; (client = accept(listener, nullptr, nullptr)) >= 0; close(client)) {
    answer_lines(client, [](const std::string& line) {
      if (line == "number\n") return std::to_string(getpid()) + "\n";
      uint64_t drawn = 0;
      if (RAND_bytes(reinterpret_cast<unsigned char*>(&drawn), sizeof drawn) != 1) std::abort();
      return std::to_string(drawn) + "\n";
    });
  }
  return 1;
}
