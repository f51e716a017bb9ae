#include "daemon/loop/supervisor.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/test_support.h"

namespace abreast::daemon {
namespace {

// Listens as systemd does to a hundred reports on a loop that doesn't answer. Gives all the words.
std::string heard_of(Supervisor::Loop loop) {
  TemporaryFolder folder;
  Descriptor systemd(socket(AF_UNIX, SOCK_DGRAM, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  (folder.path() / "notify").native().copy(address.sun_path, sizeof address.sun_path - 1);
  or_throw(bind(systemd.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), "listen");
  setenv("NOTIFY_SOCKET", address.sun_path, 1);

  Supervisor supervisor(folder.path() / "admin", std::move(loop), 1ms);
  std::string heard;
  for (int reports = 0; reports < 100;) {
    std::string words(1024, '\0');
    words.resize(or_throw(recv(systemd.get(), words.data(), words.size(), 0), "hear it"));
    reports += words.starts_with("STATUS=") ? 1 : 0;
    heard += words + "\n";
  }
  return heard;
}

bool yes() { return true; }
bool no() { return false; }
bool unknown() { throw Error("The arbiter is silent."); }

// In one test, since a reporter's thread may outlive it by a moment, and speak to the next
// listener.
TEST(Supervisor, TurnsTheWatchdogOffAndTriggersItOnlyForAStuckLoopThatCanBeSpared) {
  using testing::HasSubstr;
  const auto is_restarted = HasSubstr("WATCHDOG=trigger");
  EXPECT_THAT(heard_of({no, yes}), AllOf(HasSubstr("WATCHDOG_USEC=0"), Not(is_restarted)));
  EXPECT_THAT(heard_of({yes, no}), AllOf(HasSubstr("is stuck"), Not(is_restarted)));
  EXPECT_THAT(heard_of({yes, unknown}), Not(is_restarted));
  // As one seems to be just after each pause of its machine.
  EXPECT_THAT(heard_of({[looks = 0]() mutable { return ++looks % 10 != 0; }, yes}),
              Not(is_restarted));
  EXPECT_THAT(heard_of({yes, yes}), is_restarted);
}

}  // namespace
}  // namespace abreast::daemon
