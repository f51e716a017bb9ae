// What the small servers in this folder have in common.
#pragma once

#include <netinet/in.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <string>

#include "base/check.h"

namespace abreast {

inline int listen_on_port_7000() {
  int listener = socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(7000)};
  ABREAST_CHECK(bind(listener, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0);
  ABREAST_CHECK(listen(listener, 16) == 0);
  return listener;
}

// Writes `answer(line)` for each line, until the client has finished.
template <typename Answer>
void answer_lines(int fd, Answer answer) {
  std::string line;
  for (char letter = 0; read(fd, &letter, 1) == 1;) {
    line += letter;
    if (letter != '\n') continue;
    std::string reply = answer(line);
    ABREAST_CHECK(write(fd, reply.data(), reply.size()) == std::ssize(reply));
    line.clear();
  }
}

}  // namespace abreast
