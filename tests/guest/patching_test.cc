// A server may change what it was started with, and its twin has the changes.
#include <asm/hwcap2.h>
#include <gmock/gmock.h>
#include <sys/auxv.h>

#include "base/test_support.h"
#include "client.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;

class Patching : public testing::Test {
 protected:
  std::string ask(const std::string& line) { return session_.client.ask(line); }
  void fail_over() {
    session_.client.run(wire::Batch::kCut);
    twin_.overwrite_with(session_.guest);
    session_.client.guest = &twin_;
  }

  Session session_{options_for({"patching_server"})};
  Driver twin_{options_for({"patching_server"})};
};

TEST_F(Patching, APluginCanHaveAnExecutableStack) {
  namespace fs = std::filesystem;
  TemporaryFolder folder;
  fs::permissions(folder.path(), fs::perms::all);
  fs::copy(BUILD_FOLDER "/tests/libstack_plugin.so", folder.path() / "plugin.so");
  ASSERT_EQ(ask("load " + (folder.path() / "plugin.so").string()), "ok");
  EXPECT_EQ(ask("stack"), "3");
  fail_over();
  EXPECT_EQ(ask("stack"), "3");
}

TEST_F(Patching, ARelocatedConstantCanBeUnlockedOnOneTwinAndChangedOnTheOther) {
  ASSERT_EQ(ask("unlock"), "ok");
  fail_over();
  EXPECT_EQ(ask("call"), "1");
  EXPECT_EQ(ask("hook"), "2");
  ASSERT_EQ(ask("lock"), "ok");
  session_.client.send("hook\n");
  EXPECT_THAT(twin_.run_to_exit(), HasSubstr("signal 11"));
}

TEST_F(Patching, AConstantThatIsInNoCheckpointIsRefusedByName) {
  EXPECT_EQ(ask("lock-constant"), "ok");
  EXPECT_EQ(ask("unlock-constant"), "EACCES");
  EXPECT_THAT(session_.guest.log(), HasSubstr("mprotect was refused: the code and constants"));
}

TEST(GsBase, IsEachThreadsOwnAndOutlivesAFailover) {
  if ((getauxval(AT_HWCAP2) & HWCAP2_FSGSBASE) == 0) GTEST_SKIP() << "It can't be set here.";
  for (size_t cores : {1, 2}) {
    auto options = options_for({"patching_server"});
    options.cores = cores;
    Session session(options);
    session.client.ask("set-gs 4096");
    session.client.run(wire::Batch::kCut);
    Driver twin(options);
    twin.overwrite_with(session.guest);
    session.client.guest = &twin;
    EXPECT_EQ(session.client.ask("gs"), "4096 4096") << cores;
  }
}

}  // namespace
}  // namespace abreast::launch
