#include "admin/admin_socket.h"

#include <poll.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <list>
#include <nlohmann/json.hpp>
#include <vector>

namespace abreast::admin {
namespace {

using Path = std::filesystem::path;

constexpr size_t kMaxClients = 64;
constexpr size_t kMaxCommandBytes = 1024;
constexpr Duration kClientTimeout = 5s;
constexpr int kTickMs = 100;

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

class Client {
 public:
  explicit Client(Descriptor socket) : socket_(std::move(socket)) {}

  // Does what can be done without waiting, and returns whether there is more to do.
  bool serve(const AdminServer::Handler& handler) {
    if (!answer_ && read_command()) {
      answer_ =
          answer(handler, std::string_view(command_).substr(0, command_.find_first_of("\r\n")));
      deadline_ = Clock::now() + kClientTimeout;
    }
    if (answer_ && !write_answer()) return false;
    return !failed_ && Clock::now() < deadline_;
  }

  pollfd wait() const { return {.fd = socket_.get(), .events = answer_ ? kWritable : kReadable}; }

 private:
  static constexpr short kReadable = POLLIN;
  static constexpr short kWritable = POLLOUT;

  static std::string answer(const AdminServer::Handler& handler, std::string_view command) {
    using Json = nlohmann::json;
    try {
      return handler(command);
    } catch (const std::exception& error) {
      return Json{{"error", error.what()}}.dump(-1, ' ', false, Json::error_handler_t::replace);
    }
  }

  // Returns whether the command is whole: it ends with its line, or with the stream.
  bool read_command() {
    char chunk[kMaxCommandBytes];
    ssize_t count = recv(socket_.get(), chunk, sizeof chunk, 0);
    if (count > 0) command_.append(chunk, count);
    failed_ = (count < 0 && errno != EAGAIN) || (count == 0 && command_.empty()) ||
              command_.size() > kMaxCommandBytes;
    return !failed_ && (count == 0 || command_.find('\n') != std::string::npos);
  }

  // Returns whether some is left, and can still be written.
  bool write_answer() {
    ssize_t count = send(socket_.get(), answer_->data(), answer_->size(), MSG_NOSIGNAL);
    if (count < 0) return errno == EAGAIN;
    answer_->erase(0, count);
    return !answer_->empty();
  }

  Descriptor socket_;
  Time deadline_ = Clock::now() + kClientTimeout;
  std::string command_;
  std::optional<std::string> answer_;
  bool failed_ = false;
};

}  // namespace

AdminServer::AdminServer(Path path, Handler handler)
    : path_(std::move(path)),
      handler_(std::move(handler)),
      listener_(listen_at(path_)),
      thread_(&AdminServer::run, this) {}

AdminServer::~AdminServer() {
  stop_.ring();
  thread_.join();
  unlink(path_.c_str());
}

void AdminServer::run() {
  pthread_setname_np(pthread_self(), "abreast-admin");
  std::list<Client> clients;
  bool can_accept = true;  // false while the process is out of descriptors
  while (true) {
    std::vector<pollfd> waits{{.fd = stop_.fd(), .events = POLLIN}};
    if (can_accept) waits.push_back({.fd = listener_.get(), .events = POLLIN});
    for (const Client& client : clients) waits.push_back(client.wait());
    poll(waits.data(), waits.size(), clients.empty() && can_accept ? -1 : kTickMs);
    if (waits[0].revents != 0) return;

    Descriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    can_accept = socket || errno == EAGAIN;
    if (socket) clients.emplace_back(std::move(socket));
    if (clients.size() > kMaxClients) clients.pop_front();
    clients.remove_if([&](Client& client) { return !client.serve(handler_); });
  }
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
