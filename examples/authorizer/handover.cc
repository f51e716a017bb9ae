#include "authorizer/handover.h"

#include <sys/mman.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <algorithm>
#include <iomanip>
#include <span>
#include <sstream>

#include "authorizer/checked.h"

namespace authorizer {
namespace {

// A connection is named "c", and then the number of its backlog if it has one. The names are short
// since Linux passes no variable of more than 128 KiB.
constexpr const char* kCards = "state";
constexpr const char* kListener = "listener";
constexpr const char* kBacklogs = "backlogs";
constexpr const char* kConnection = "c";

constexpr int kBacklogsVersion = 1;
constexpr size_t kDescriptorsPerMessage = 253;  // Linux's limit
constexpr uint64_t kManagerAnswersWithinUs = 60'000'000;

void check(int result, const char* failure) {
  if (result < 0) throw std::system_error(-result, std::generic_category(), failure);
}

void store_as(const std::string& name, std::span<const int> fds) {
  const std::string message = "FDSTORE=1\nFDPOLL=0\nFDNAME=" + name;
  for (size_t count = 0; !fds.empty(); fds = fds.subspan(count)) {
    count = std::min(fds.size(), kDescriptorsPerMessage);
    check(sd_pid_notify_with_fds(0, 0, message.c_str(), fds.data(), count),
          "Cannot store a descriptor");
  }
}

void write_backlog(std::ostream& out, const Server::Backlog& backlog) {
  const Download& download = backlog.download;
  out << static_cast<int>(backlog.next) << ' ' << backlog.discarded_bytes << ' ' << download.trace
      << ' ' << download.next_record << ' ' << download.records << ' '
      << std::quoted(std::string(download.terminal.begin(), download.terminal.end())) << ' '
      << std::quoted(backlog.input) << ' ' << std::quoted(backlog.output) << '\n';
}

std::vector<Server::Backlog> read_backlogs(int fd) {
  constexpr const char* kFailure = "Cannot read the last build's unfinished requests";
  std::string text(checked(lseek(fd, 0, SEEK_END), kFailure), 0);
  text.resize(checked(pread(fd, text.data(), text.size(), 0), kFailure));
  std::istringstream in(text);
  if (int version = 0; !(in >> version) || version != kBacklogsVersion)
    throw std::runtime_error(kFailure);
  std::vector<Server::Backlog> backlogs;
  for (int next = 0; in >> next;) {
    Server::Backlog& backlog = backlogs.emplace_back();
    Download& download = backlog.download;
    backlog.next = static_cast<Service::Next>(next);
    std::string terminal;
    in >> backlog.discarded_bytes >> download.trace >> download.next_record >> download.records >>
        std::quoted(terminal) >> std::quoted(backlog.input) >> std::quoted(backlog.output);
    if (!in) throw std::runtime_error(kFailure);
    terminal.copy(download.terminal.data(), download.terminal.size());
  }
  return backlogs;
}

// sd_listen_fds_with_names() takes time as the square of their number.
std::vector<std::string> passed_names() {
  const int count = sd_listen_fds(0);
  check(count, "Cannot take the stored descriptors");
  const char* joined = std::getenv("LISTEN_FDNAMES");
  std::istringstream in(joined != nullptr ? joined : "");
  std::vector<std::string> names(count);
  for (std::string& name : names) std::getline(in, name, ':');
  return names;
}

}  // namespace

bool has_store() {
  const char* size = std::getenv("FDSTORE");
  return std::getenv("NOTIFY_SOCKET") != nullptr && size != nullptr && parse_number(size) > 0;
}

Handover Handover::take() {
  const std::vector<std::string> names = passed_names();
  Handover taken{.taken_names = {names.begin(), names.end()}};
  std::vector<Server::Backlog> backlogs;
  std::vector<std::pair<int, std::optional<uint64_t>>> numbered;
  int fd = SD_LISTEN_FDS_START;
  for (const std::string& name : names) {
    if (name == kCards) {
      taken.cards = fd;
    } else if (name == kListener) {
      taken.listener = fd;
    } else if (name == kBacklogs) {
      backlogs = read_backlogs(fd);
      close(fd);
    } else if (name == kConnection) {
      numbered.emplace_back(fd, std::nullopt);
    } else if (name.starts_with(kConnection) && parse_number(name.substr(1))) {
      numbered.emplace_back(fd, parse_number(name.substr(1)));
    } else {
      throw std::runtime_error("This build has no use for the descriptor named " + name);
    }
    ++fd;
  }
  taken.connections.reserve(numbered.size());
  for (const auto& [connection, number] : numbered)
    taken.connections.push_back({connection, number ? backlogs.at(*number) : Server::Backlog{}});
  return taken;
}

void Handover::say_ready(int whole_cards) const {
  if (cards < 0 && whole_cards >= 0) store_as(kCards, {&whole_cards, 1});
  for (const std::string& name : taken_names) {
    if (name == kCards) continue;
    check(sd_notify(0, ("FDSTOREREMOVE=1\nFDNAME=" + name).c_str()), "Cannot empty the store");
  }
  sd_notify(0, "READY=1");
}

void Handover::store() const {
  constexpr const char* kFailure = "Cannot write down the unfinished requests";
  store_as(kListener, {&listener, 1});
  std::ostringstream text;
  text << kBacklogsVersion << '\n';
  std::vector<int> idle;
  std::vector<int> busy;
  for (const Server::Connection& connection : connections) {
    (connection.backlog.empty() ? idle : busy).push_back(connection.fd);
    if (!connection.backlog.empty()) write_backlog(text, connection.backlog);
  }
  const int backlogs = checked(memfd_create(kBacklogs, MFD_CLOEXEC), kFailure);
  for (std::string_view rest = text.view(); !rest.empty();)
    rest.remove_prefix(checked(write(backlogs, rest.data(), rest.size()), kFailure));
  store_as(kBacklogs, {&backlogs, 1});
  store_as(kConnection, idle);
  for (size_t index = 0; index < busy.size(); ++index)
    store_as(kConnection + std::to_string(index), {&busy[index], 1});
  check(sd_notify_barrier(0, kManagerAnswersWithinUs), "The service manager does not answer");
}

}  // namespace authorizer
