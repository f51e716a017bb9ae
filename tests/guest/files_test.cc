// What a guest does to files stays in its image, and what it reads from a disk is its twin's too.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/test_support.h"
#include "client.h"

namespace abreast::launch {
namespace {

namespace fs = std::filesystem;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::Optional;

class Files : public testing::Test {
 protected:
  // Open to the guest's user, so that only the runtime keeps it from writing there.
  Files() { fs::permissions(folder_, fs::perms::all); }

  GuestProcess::Options in_folder(std::vector<std::string> command = {"file_server"}) const {
    auto options = options_for(std::move(command));
    options.folder = folder_;
    return options;
  }

  void put(const fs::path& name, const std::string& text) const {
    std::ofstream(folder_ / name) << text;
    fs::permissions(folder_ / name, fs::perms::all);
  }

  // Every name under the folder, and what it holds.
  std::map<std::string, std::string> disk() const {
    std::map<std::string, std::string> found;
    for (const auto& entry : fs::recursive_directory_iterator(folder_)) {
      std::ostringstream text;
      if (entry.is_regular_file()) text << std::ifstream(entry.path()).rdbuf();
      found[entry.path().lexically_relative(folder_)] = text.str();
    }
    return found;
  }

  // The client carries on with `twin`, which has never run.
  static void fail_over(Session& session, Driver& twin) {
    session.client.run(wire::Batch::kCut);
    twin.overwrite_with(session.guest);
    session.client.guest = &twin;
  }

  TemporaryFolder temporary_;
  const fs::path folder_ = temporary_.path();
};

TEST_F(Files, BehaveAsOnLinuxButNeverReachTheDisk) {
  put("old.txt", "old");
  fs::create_directory(folder_ / "shelf");
  fs::permissions(folder_ / "shelf", fs::perms::all);
  put("shelf/book", "book");
  fs::create_symlink("shelf", folder_ / "link");
  auto before = disk();
  auto options = in_folder({"file_checks"});
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), testing::EndsWith("all is well\n"));
  EXPECT_THAT(guest.process().remarks().refusals, testing::IsEmpty());
  EXPECT_EQ(disk(), before);

  std::string bare = "cd " + folder_.string() + " && '" + options.command.front() + "' >/dev/null";
  EXPECT_EQ(std::system(bare.c_str()), 0);
}

TEST_F(Files, WrittenFilesLoadedCodeAndRefusalsOutliveAFailover) {
  Session session(in_folder());
  Client& client = session.client;
  EXPECT_EQ(client.ask("append journal"), "ok\n");
  EXPECT_EQ(client.ask("write 4111"), "ok\n");
  EXPECT_EQ(client.ask("crc 123456789"), "3421780262\n");
  EXPECT_EQ(client.ask("fork"), "ENOSYS\n");
  Driver twin(in_folder());
  fail_over(session, twin);
  EXPECT_EQ(client.ask("write 2222"), "ok\n");
  EXPECT_EQ(client.ask("open journal"), "ok\n");
  EXPECT_EQ(client.ask("read 100"), "41112222\n");
  EXPECT_EQ(client.ask("crc 123456789"), "3421780262\n");
  EXPECT_THAT(twin.process().remarks().refusals, Contains(Field(&Remarks::Refusal::call, "fork")));
  EXPECT_THAT(disk(), testing::IsEmpty());
}

TEST_F(Files, AreLimitedByFilesMib) {
  auto options = in_folder();
  options.files_mib = 1;
  Session session(options);
  session.client.ask("append first");
  EXPECT_EQ(session.client.ask("resize 1048576"), "ok\n");
  EXPECT_EQ(session.client.ask("write x"), "ENOSPC\n");
  EXPECT_THAT(session.guest.log(), HasSubstr("files_mib"));
  EXPECT_EQ(session.client.ask("resize 1000"), "ok\n");
  session.client.ask("append second");
  EXPECT_EQ(session.client.ask("resize 1000000"), "ok\n");
}

TEST_F(Files, AWriteThatRunsOutOfRoomLeavesNothingOut) {
  auto options = in_folder();
  options.files_mib = 1;
  Session session(options);
  session.client.ask("append journal");
  EXPECT_EQ(session.client.ask("writev 2000000"), "1\n");
  session.client.ask("open journal");
  EXPECT_EQ(session.client.ask("read 9"), "a\n");
}

TEST_F(Files, OutputThatNobodyReadsAnyMoreDoesNotEndTheGuest) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  Descriptor reader(ends[0]);
  Descriptor writer(ends[1]);
  auto options = in_folder();
  options.log_fd = writer.get();
  Session session(options);
  reader = Descriptor();
  session.client.ask("append /dev/stderr");
  EXPECT_EQ(session.client.ask("write hello"), "ok\n");
}

TEST_F(Files, OnlyANamedLogReachesTheDiskAndItCannotBeReadBack) {
  auto options = in_folder();
  options.logs = {folder_ / "named.log"};
  Session session(options);
  for (const char* line : {"append other.log", "write no", "append ./named.log", "write one"}) {
    EXPECT_EQ(session.client.ask(line), "ok\n");
  }
  EXPECT_THAT(disk(), testing::ElementsAre(testing::Pair("named.log", "one")));
  fs::remove(folder_ / "named.log");
  Driver twin(options);
  fail_over(session, twin);
  EXPECT_EQ(session.client.ask("write two"), "ok\n");
  EXPECT_THAT(disk(), testing::ElementsAre(testing::Pair("named.log", "two")));
  EXPECT_EQ(session.client.ask("open named.log"), "EACCES\n");
}

TEST_F(Files, AnOpenFileIsReadOnOnlyFromAnEqualCopy) {
  put("prices", "abcdef");
  Session session(in_folder());
  session.client.ask("open prices");
  EXPECT_EQ(session.client.ask("read 2"), "ab\n");
  Client before = session.client;

  fs::remove(folder_ / "prices");
  put("prices", "abcdef");
  fs::last_write_time(folder_ / "prices", fs::file_time_type::clock::now() - 1h);
  Driver equal(in_folder());
  fail_over(session, equal);
  EXPECT_EQ(session.client.ask("read 2"), "cd\n");
  EXPECT_EQ(equal.process().unlike_twin(), std::nullopt);

  put("prices", "abXXef");
  Driver unequal(in_folder());
  unequal.overwrite_with(session.guest);
  before.guest = &unequal;
  before.run();
  EXPECT_THAT(unequal.process().unlike_twin(), Optional(HasSubstr("/prices")));
  EXPECT_EQ(before.ask("read 2"), "EIO\n");
}

TEST_F(Files, ASendfileThatIsBlockedGoesOnInTheTwin) {
  std::string text = letters(1'000'000);
  put("large", text + "rest");
  Session session(in_folder());
  Client& client = session.client;
  client.ask("open large");
  client.ask("send 1000000");
  ASSERT_LT(client.written(), text.size());
  Driver twin(in_folder());
  fail_over(session, twin);
  for (int round = 0; round < 1000; ++round) client.acknowledge(), client.run();
  EXPECT_TRUE(client.received == "ok\n" + text + "ok\n");
  EXPECT_EQ(client.ask("read 9"), "rest\n");
}

TEST_F(Files, AnOpenFileThatIsReplacedCanBeReadToItsEnd) {
  put("prices", "abcdef");
  Session session(in_folder());
  session.client.ask("open prices");
  put("new", "uvwxyz");
  fs::rename(folder_ / "new", folder_ / "prices");
  // Far more than a machine keeps open.
  for (int number = 0; number < 4000; ++number) {
    put(std::to_string(number), "");
    ASSERT_EQ(session.client.ask("touch " + std::to_string(number)), "ok\n");
  }
  EXPECT_EQ(session.client.ask("read 9"), "abcdef\n");
}

TEST_F(Files, AServerThatForksAsItStartsIsEndedWithTheReason) {
  Driver guest(in_folder({"file_server", "daemon"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 1");
  EXPECT_THAT(guest.process().unprotectable(), Optional(HasSubstr("called fork as it started")));
}

}  // namespace
}  // namespace abreast::launch
