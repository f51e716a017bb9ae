#include "daemon/admin/admin_socket.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <fstream>
#include <latch>

#include "base/test_support.h"

namespace abreast::admin {
namespace {

using testing::HasSubstr;

class AdminSocket : public testing::Test {
 protected:
  static std::string handle(std::string_view command) {
    if (command == "fail") throw Error("It \"failed\".");
    if (command == "long") return std::string(8 << 20, 'x');
    return "<" + std::string(command) + ">";
  }

  Descriptor connect_and_say(std::string_view words) {
    Descriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    path_.native().copy(address.sun_path, sizeof address.sun_path - 1);
    EXPECT_EQ(connect(client.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    send(client.get(), words.data(), words.size(), MSG_NOSIGNAL);
    return client;
  }

  TemporaryFolder folder_;
  std::filesystem::path path_ = folder_.path() / "admin.sock";
};

TEST_F(AdminSocket, AnswersOnlyItsOwnerAndOnlyWhileItLives) {
  {
    AdminServer server(path_, handle);
    EXPECT_EQ(ask(path_, "status"), "<status>");
    EXPECT_EQ(ask(path_, "fail"), R"({"error":"It \"failed\"."})");
    EXPECT_EQ(ask(path_, "long").size(), 8U << 20);
    EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms{0600});
  }
  EXPECT_THAT(error_from([&] { ask(path_, "status"); }), HasSubstr("No such file"));
}

// Askers that have given up stay in its queue.
TEST_F(AdminSocket, AServerThatHasStalledForLongIsNotTakenForNone) {
  EXPECT_EQ(server_at(path_), std::nullopt);
  {
    const Descriptor stalled(socket(AF_UNIX, SOCK_STREAM, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    path_.native().copy(address.sun_path, sizeof address.sun_path - 1);
    ASSERT_EQ(bind(stalled.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
    ASSERT_EQ(listen(stalled.get(), 0), 0);
    EXPECT_EQ(server_at(path_), getpid());
    EXPECT_THAT(error_from([&] { server_at(path_); }), HasSubstr("has stalled"));
  }
  EXPECT_EQ(server_at(path_), std::nullopt);
}

TEST_F(AdminSocket, SilentAndDeafClientsHoldUpNobody) {
  AdminServer server(path_, handle);
  std::vector<Descriptor> rude(200);
  for (Descriptor& client : rude) client = connect_and_say("sta");
  rude.push_back(connect_and_say("long\n"));
  connect_and_say("long\n");  // and hangs up
  EXPECT_EQ(ask(path_, "status", 4s), "<status>");
  EXPECT_NE(error_from([&] { ask(path_, std::string(100'000, 'x')); }), "");
}

TEST_F(AdminSocket, ACommandWhoseAskerHasGivenUpIsNotCarriedOut) {
  std::latch stalled(1);
  std::latch released(1);
  std::string done;  // only for the server's thread
  AdminServer server(path_, [&](std::string_view command) {
    if (command == "stall") stalled.count_down();
    released.wait();
    return done += std::string(command) + ";";
  });
  Descriptor first = connect_and_say("stall\n");
  stalled.wait();
  EXPECT_THAT(error_from([&] { ask(path_, "impatient", 10ms); }), HasSubstr("timed out"));
  Descriptor listening = connect_and_say("half-closed");
  shutdown(listening.get(), SHUT_WR);
  released.count_down();
  char letter = 0;
  EXPECT_EQ(recv(listening.get(), &letter, 1, 0), 1);
  EXPECT_EQ(ask(path_, "last"), "stall;half-closed;last;");
}

TEST_F(AdminSocket, ReplacesAStaleSocketButNotALiveOne) {
  ASSERT_EQ(mknod(path_.c_str(), S_IFSOCK | 0600, 0), 0);
  AdminServer server(path_, handle);
  EXPECT_THAT(error_from([&] { AdminServer second(path_, handle); }), HasSubstr("already serving"));
  EXPECT_EQ(ask(path_, "status"), "<status>");
}

TEST_F(AdminSocket, LeavesAnOrdinaryFileAlone) {
  std::ofstream(path_) << "precious";
  EXPECT_THAT(error_from([&] { AdminServer server(path_, handle); }), HasSubstr("Cannot create"));
  EXPECT_EQ(std::filesystem::file_size(path_), 8U);
}

}  // namespace
}  // namespace abreast::admin
