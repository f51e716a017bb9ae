#include "daemon/loop/supervisor.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/un.h>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/test_support.h"

namespace abreast::daemon {
namespace {

TEST(Supervisor, TurnsTheWatchdogOffAndSaysThatTheLoopIsStuck) {
  TemporaryFolder folder;
  Descriptor systemd(socket(AF_UNIX, SOCK_DGRAM, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  (folder.path() / "notify").native().copy(address.sun_path, sizeof address.sun_path - 1);
  or_throw(bind(systemd.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), "listen");
  setenv("NOTIFY_SOCKET", address.sun_path, 1);
  auto hear = [&] {
    std::string words(1024, '\0');
    words.resize(or_throw(recv(systemd.get(), words.data(), words.size(), 0), "hear it"));
    return words;
  };

  const Supervisor supervisor(folder.path() / "admin", [] { return true; });
  EXPECT_EQ(hear(), "READY=1\nWATCHDOG_USEC=0");
  EXPECT_THAT(hear(), testing::StartsWith("STATUS=The main loop is stuck."));
}

}  // namespace
}  // namespace abreast::daemon
