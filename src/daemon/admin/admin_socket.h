// The admin socket: one line in, one answer out, up to the end of the stream.
#pragma once

#include <filesystem>
#include <optional>

#include "daemon/admin/request_server.h"

namespace abreast::admin {

inline constexpr const char* kNotOnKeeper =
    "This machine is a keeper, and runs no server. Give that command on a replica.";

// The answer to a command that is refused or fails.
std::string error_json(const std::string& sentence);

// Serves on a thread of its own. Slow or silent clients hold up nobody else.
class AdminServer {
 public:
  // Gets a command without its line ending, and returns the answer. It runs on the server's thread,
  // one call at a time, and the destructor waits for it. If it throws, the answer is
  // error_json() of what it threw.
  using Handler = RequestServer::Handler;

  // Creates the socket, for its owner alone, and its folder if need be. Replaces one that a dead
  // process left. Throws Error if another process is serving there.
  AdminServer(std::filesystem::path path, Handler handler);
  ~AdminServer();  // removes the socket

 private:
  const std::filesystem::path path_;
  RequestServer server_;
};

// Sends a command and returns the whole answer. Throws Error if there is none within `timeout`.
std::string ask(const std::filesystem::path& path, std::string_view command, Duration timeout = 5s);

// The process that listens there, if any, even if it is stalled. Throws Error if it has been for so
// long that its queue is full.
std::optional<pid_t> server_at(const std::filesystem::path& path);

}  // namespace abreast::admin
