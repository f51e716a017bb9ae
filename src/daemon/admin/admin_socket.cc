#include "daemon/admin/admin_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <nlohmann/json.hpp>

#include "base/json_text.h"

namespace abreast::admin {
namespace {

using Path = std::filesystem::path;

constexpr size_t kMaxCommandBytes = 64 << 10;  // a deploy's has a command and an environment

// Calls bind() or connect().
int attach(int (*call)(int, const sockaddr*, socklen_t), const Descriptor& socket,
           const Path& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.native().size() >= sizeof address.sun_path) {
    throw Error("The admin socket's path " + path.string() + " is longer than 107 bytes.");
  }
  path.native().copy(address.sun_path, sizeof address.sun_path);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

Descriptor open_socket(int flags) {
  return Descriptor(
      or_throw(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | flags, 0), "open a Unix socket"));
}

Descriptor listen_at(const Path& path) {
  std::error_code ignored;  // bind() reports whatever matters
  std::filesystem::create_directories(path.parent_path(), ignored);
  if (std::filesystem::is_socket(path, ignored)) {
    if (attach(connect, open_socket(SOCK_NONBLOCK), path) == 0 || errno == EAGAIN) {
      throw Error("Another process is already serving the admin socket " + path.string() + ".");
    }
    if (errno == ECONNREFUSED) unlink(path.c_str());
  }
  std::string action = "create the admin socket " + path.string();
  Descriptor listener = open_socket(SOCK_NONBLOCK);
  // The file takes its mode from the socket, so there is no moment when others could connect.
  or_throw(fchmod(listener.get(), 0600), action);
  or_throw(attach(bind, listener, path), action);
  or_throw(listen(listener.get(), SOMAXCONN), action);
  return listener;
}

std::string answer(const AdminServer::Handler& handler, std::string_view line) {
  try {
    return handler(line.substr(0, line.find_first_of("\r\n")));
  } catch (const std::exception& error) {
    return error_json(error.what());
  }
}

}  // namespace

std::string error_json(const std::string& sentence) {
  return json_text(nlohmann::json{{"error", sentence}});
}

AdminServer::AdminServer(Path path, Handler handler)
    : path_(std::move(path)),
      server_(
          listen_at(path_),
          {.thread_name = "abreast-admin", .ending = "\n", .max_request_bytes = kMaxCommandBytes},
          std::bind_front(answer, std::move(handler))) {}

AdminServer::~AdminServer() { unlink(path_.c_str()); }

std::optional<pid_t> server_at(const Path& path) {
  const Descriptor socket = open_socket(SOCK_NONBLOCK);
  if (attach(connect, socket, path) < 0) {
    if (errno != EAGAIN) return std::nullopt;
    throw Error("The process that serves " + path.string() + " has stalled, and can't be named.");
  }
  ucred server{};
  socklen_t bytes = sizeof server;
  or_throw(getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &server, &bytes),
           "ask who serves " + path.string());
  return server.pid;
}

std::string ask(const Path& path, std::string_view command, Duration timeout) {
  std::string action = "get an answer from abreast at " + path.string();
  auto checked = [&](ssize_t result) {
    if (result < 0 && errno == EAGAIN) errno = ETIMEDOUT;
    return or_throw(result, action);
  };
  Descriptor socket = open_socket(0);
  timeval patience{.tv_sec = timeout / 1s, .tv_usec = timeout % 1s / 1us};
  for (int option : {SO_SNDTIMEO, SO_RCVTIMEO}) {
    setsockopt(socket.get(), SOL_SOCKET, option, &patience, sizeof patience);
  }
  checked(attach(connect, socket, path));
  std::string line = std::string(command) + "\n";
  checked(send(socket.get(), line.data(), line.size(), MSG_NOSIGNAL));

  std::string answer;
  char chunk[4096];
  while (ssize_t count = checked(recv(socket.get(), chunk, sizeof chunk, 0))) {
    answer.append(chunk, count);
  }
  if (answer.empty()) throw Error("Cannot " + action + ": it closed the connection.");
  return answer;
}

}  // namespace abreast::admin
