// What a guest does to files stays in its image, and what it reads from a disk is its twin's too.
#include "files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "io/launch/user.h"
#include "support/known_bug.h"

namespace abreast::launch {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::Optional;

// The image has no spare copy of a file that ends so, if its options are short_of_room().
const std::string kTooMuchToSpare(1 << 20, '.');

TEST_F(Files, BehaveAsOnLinuxButNeverReachTheDisk) {
  put("old.txt", "old");
  fs::create_directory(folder_ / "shelf");
  fs::permissions(folder_ / "shelf", fs::perms::all);
  put("shelf/book", "book");
  fs::create_symlink("shelf", folder_ / "link");
  auto before = disk();
  auto options = in_volume({"file_checks"});
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), testing::EndsWith("all is well\n"));
  EXPECT_THAT(guest.process().remarks().refusals, testing::IsEmpty());
  EXPECT_EQ(disk(), before);

  std::string bare = "cd " + folder_.string() + " && '" + options.command.front() + "' >/dev/null";
  EXPECT_EQ(std::system(bare.c_str()), 0);
}

// The name is one whose hash has the same low bits as its folder's.
TEST_F(Files, ALostOneIsASetbackWhateverItsName) {
  auto place = [](const fs::path& path) { return std::hash<std::string>{}(path.string()) % 8192; };
  int number = 0;
  while (place(folder_ / std::to_string(number)) != place(folder_)) ++number;
  put(std::to_string(number), "1");
  const std::string path = folder_ / std::to_string(number);
  auto options = options_for({"file_checks"});
  options.command = {
      "/usr/bin/python3", "-ISc",
      "import os, sys, time; os.stat(sys.argv[1]); time.sleep(5); os.path.exists(sys.argv[1])",
      path};
  Driver guest(options);
  guest.wait(3s);
  fs::remove(path);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), HasSubstr("The server has had " + path));
}

TEST_F(Files, TwoWritableMappingsOfTheSameBytesAreRefusedByNameOnSeveralCores) {
  put("old", std::string(8192, 'o'));
  auto options = in_volume({"coherence_checks", "two_mappings"});
  options.cores = 2;
  Driver guest(options);
  EXPECT_NE(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), HasSubstr("need guest.cores = 1"));
}

// A program, and the name of one of its checks.
class InAFolder : public Files, public testing::WithParamInterface<const char*> {
 protected:
  InAFolder() {
    put("old", std::string(8192, 'o'));
    put("other", "other");
    put("first", "linked");
    fs::create_hard_link(folder_ / "first", folder_ / "second");
    fs::create_directory(folder_ / "shelf");
    put("shelf/book", "book");
    for (const auto& entry : fs::recursive_directory_iterator(folder_)) {
      EXPECT_TRUE(geteuid() != 0 || chown(entry.path().c_str(), kNobody, kNobody) == 0);
    }
  }

  int run_bare(const std::string& words) const {
    std::string line = "cd " + folder_.string() + " && '" BUILD_FOLDER "'/tests/" + words;
    return std::system((line + " >/dev/null").c_str());
  }

  static constexpr uid_t kNobody = 65534;
};

TEST_P(InAFolder, ChecksPassAsTheyDoOnLinux) {
  std::vector<std::string> command(2);
  std::istringstream(GetParam()) >> command[0] >> command[1];
  if (command[0] == "sqlite_checks") {
    ASSERT_EQ(run_bare("sqlite_checks make"), 0);
    fs::permissions(folder_ / "cards.db", fs::perms::all);
  }
  auto before = disk();
  Driver guest(in_volume(command));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << guest.log();
  EXPECT_THAT(guest.log(), testing::EndsWith("all is well\n"));
  EXPECT_TRUE(disk() == before);
  EXPECT_EQ(run_bare(GetParam()), 0);
}

INSTANTIATE_TEST_SUITE_P(
    Every, InAFolder,
    testing::Values(
        "coherence_checks descriptors", "coherence_checks truncation", "coherence_checks mappings",
        "coherence_checks parts_of_mappings", "coherence_checks two_mappings",
        "coherence_checks ring_buffer", "coherence_checks many_mappings",
        "coherence_checks growing_mappings", "process_checks memory_limits",
        "coherence_checks names", "coherence_checks hard_links", "coherence_checks attributes",
        "coherence_checks open_folders", "coherence_checks flags", "coherence_checks holes",
        "lock_checks flock", "lock_checks posix", "lock_checks ranges", "lock_checks waiting",
        "process_checks descriptor_limit", "process_checks file_size_limit",
        "process_checks other_limits", "process_checks scheduling", "process_checks settings",
        "process_checks residence", "process_checks probes", "process_checks proc",
        "process_checks bad_pointers", "process_checks nested_epolls",
        "process_checks numbers_and_flags", "coherence_checks unopened_hard_links",
        "waiting_checks closing_under_a_writer", "waiting_checks counting_down",
        "lock_checks truncation", "waiting_checks unix_resets", "waiting_checks unix_edges",
        "waiting_checks steady_unix_reader", "sqlite_checks journal", "sqlite_checks mapped",
        "sqlite_checks write_ahead_log", "sqlite_checks reader_is_respected",
        "coherence_checks endings_of_paths", "waiting_checks long_transfers"),
    [](const auto& words) {
      std::string name = words.param;
      std::ranges::replace(name, ' ', '_');
      return name;
    });

TEST_F(Files, ABadPointerIsNamed) {
  put("old", "old");
  Driver guest(in_volume({"process_checks", "bad_pointers"}));
  guest.run_to_exit();
  EXPECT_THAT(guest.log(), HasSubstr("EFAULT"));
}

TEST_F(Files, WhatCannotBehaveAsOnLinuxIsRefusedByName) {
  fs::create_directory(folder_ / "shelf");
  Driver guest(in_folder({"process_checks", "refused"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << guest.log();
  for (std::string call :
       {"setrlimit", "kill", "pipe2", "fcntl", "rename", "memfd_create", "readlink", "madvise"}) {
    EXPECT_THAT(guest.log(), HasSubstr("The system call " + call + " was refused: "));
  }
}

TEST_F(Files, AReaderItsMappingAndItsLockFollowAWriterThatComesAfterAFailover) {
  put("prices", "abc");
  Session session(in_volume());
  Client& client = session.client;
  client.ask("open prices");
  EXPECT_EQ(client.ask("keep"), "ok\n");
  replace("prices", "the other machine's");
  Driver twin(in_volume());
  fail_over(session, twin);
  EXPECT_EQ(client.ask("kept prices"), "abc abc same\n");
  client.ask("append prices");
  client.ask("write def");
  EXPECT_EQ(client.ask("kept prices"), "abcdef abcdef same\n");
  EXPECT_EQ(client.ask("lock"), "EAGAIN\n");
}

TEST_F(Files, StoresThroughASecondMappingReachTheFirstThroughFailovers) {
  put("prices", "abc");
  Session session(in_volume());
  Client& client = session.client;
  client.ask("open prices");
  client.ask("keep");
  EXPECT_EQ(client.ask("map prices"), "ok\n");
  client.ask("store x");
  Driver twin(in_volume());
  fail_over(session, twin);
  EXPECT_EQ(client.ask("kept prices"), "xbc xbc same\n");
  client.ask("store yy");
  client.run(wire::Batch::kCut);
  session.guest.overwrite_with(twin);
  client.guest = &session.guest;
  client.ask("store z");
  EXPECT_EQ(client.ask("kept prices"), "zyc zyc same\n");
}

TEST_F(Files, AReaderOfAFileThatWasReplacedSharesNothingWithAReaderOfTheNewOne) {
  put("prices", "abc");
  Session session(in_folder());
  Client& client = session.client;
  client.ask("open prices");
  client.ask("keep");
  put("new", "uvw");
  fs::rename(folder_ / "new", folder_ / "prices");
  client.ask("open prices");
  EXPECT_EQ(client.ask("read 9"), "uvw\n");
  EXPECT_EQ(client.ask("kept prices"), "abc abc another\n");
  EXPECT_EQ(client.ask("lock"), "ok\n");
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

TEST_F(Files, ALinkedLibraryIsNotLoadedAgainOnTheNextMachine) {
  fs::copy_file("/usr/lib/x86_64-linux-gnu/libgcc_s.so.1", folder_ / "libgcc_s.so.1");
  auto options = in_folder();
  options.environment = {"LD_LIBRARY_PATH=" + folder_.string()};
  Session session(options);
  Driver twin(options);
  fail_over(session, twin);
  // The next machine's copy has another number, and a plugin there has the library's.
  fs::rename(folder_ / "libgcc_s.so.1", folder_ / "plugin.so");
  fs::copy_file(folder_ / "plugin.so", folder_ / "libgcc_s.so.1");
  EXPECT_EQ(session.client.ask("loaded ./libgcc_s.so.1"), "yes\n");
  std::ofstream(folder_ / "plugin.so", std::ios::app) << "another build";
  EXPECT_EQ(session.client.ask("loaded ./plugin.so"), "no\n");
}

TEST_F(Files, StayTheServersOwnWhereItsUserHasAnotherNumber) {
  if (geteuid() != 0) GTEST_SKIP() << "Only root can start guests as two users.";
  auto options = in_folder();
  Session session(options);
  Client& client = session.client;
  const std::string user = client.ask("user");
  client.ask("append made");

  auto give = [&](const char* name, const User& owner) {
    put(name, "");
    EXPECT_EQ(chown((folder_ / name).c_str(), owner.id, owner.group), 0);
  };
  give("strangers", find_user(options.user));
  options.user = "daemon";
  give("key", find_user(options.user));
  Driver twin(options);
  fail_over(session, twin);
  client.ask("append later");
  for (const char* question : {"user", "owner made", "owner later", "owner key"}) {
    EXPECT_EQ(client.ask(question), user) << question;
  }
  EXPECT_NE(client.ask("owner strangers"), user);
}

TEST_F(Files, MakingOneByAPathThatEndsInASlashGivesEisdir) {
  put("prices", "abc");
  Session session(in_folder());
  EXPECT_EQ(session.client.ask("append prices/"), "EISDIR\n");
}

TEST_F(Files, AListingIsWholeThoughItsFolderIsRenamedMeanwhile) {
  Session session(in_folder());
  await_answer(session.client, "shuffle 20000", "20000\n");
}

TEST_F(Files, AreLimitedByFilesMib) {
  auto options = in_folder();
  options.limits[Limit::kFiles] = 1;
  Session session(options);
  session.client.ask("append first");
  EXPECT_EQ(session.client.ask("allocate 1048576"), "ok\n");
  EXPECT_EQ(session.client.ask("write x"), "ENOSPC\n");
  EXPECT_THAT(session.guest.log(), HasSubstr("files_mib"));
  EXPECT_EQ(session.client.ask("resize 1000"), "ok\n");
  session.client.ask("append second");
  EXPECT_EQ(session.client.ask("allocate 1000000"), "ok\n");
  EXPECT_EQ(session.client.ask("allocate 1048576"), "ENOSPC\n");
}

TEST_F(Files, HolesCountForNothingAndHideNoMemory) {
  Session session(in_folder());
  auto used = [&](Limit limit) { return session.guest.process().gauges()[limit].used; };
  session.client.ask("append sparse");
  session.client.ask("hoard 8000000");
  EXPECT_EQ(session.client.ask("resize 100000000000"), "ok\n");
  EXPECT_EQ(session.client.ask("write x"), "ok\n");
  EXPECT_EQ(session.client.ask("allocate 1073741824"), "ok\n");
  EXPECT_EQ(used(Limit::kFiles), (1 << 30) + 4096);
  EXPECT_GT(used(Limit::kMemory), 4000000U);
  EXPECT_EQ(session.client.ask("resize 1073741825"), "ok\n");
  EXPECT_EQ(used(Limit::kFiles), 1 << 30);
  EXPECT_LT(session.guest.process().resident_bytes(), 32U << 20);
}

TEST_F(Files, AWriteThatRunsOutOfRoomLeavesNothingOut) {
  auto options = in_folder();
  options.limits[Limit::kFiles] = 1;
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
  EXPECT_THAT(disk_once_logged("one"), testing::ElementsAre(testing::Pair("named.log", "one")));
  fs::remove(folder_ / "named.log");
  Driver twin(options);
  fail_over(session, twin);
  EXPECT_EQ(session.client.ask("write two"), "ok\n");
  EXPECT_THAT(disk_once_logged("two"), testing::ElementsAre(testing::Pair("named.log", "two")));
  EXPECT_EQ(session.client.ask("open named.log"), "EACCES\n");
}

TEST_F(Files, ALogCanBeReadByAGroupOnlyIfItsFolderHandsThatDown) {  // bug 1214
  auto options = in_folder();
  options.logs = {folder_};
  Session session(options);
  auto mode_of_new = [&](const std::string& name) {
    session.client.ask("append " + name);
    session.client.ask("write " + name);
    for (int left = 1000; left > 0 && disk()[name] != name; --left)
      std::this_thread::sleep_for(10ms);
    return static_cast<int>(fs::status(folder_ / name).permissions());
  };
  EXPECT_EQ(mode_of_new("private"), 0600);
  fs::permissions(folder_, fs::perms::set_gid, fs::perm_options::add);
  EXPECT_EQ(mode_of_new("shared"), 0640);
}

TEST_F(Files, ALogIsWrittenWithNoMoreRightsThanTheGuestHas) {
  auto options = in_folder();
  options.logs = {folder_};
  Session session(options);
  session.client.ask("append guarded.log");
  session.client.ask("write one");
  session.client.ask("append named.log");
  session.client.ask("write one");
  disk_once_logged("one");
  struct stat status {};
  ASSERT_EQ(stat((folder_ / "named.log").c_str(), &status), 0);
  EXPECT_NE(status.st_uid, 0U);

  session.client.ask("append guarded.log");
  fs::permissions(folder_ / "guarded.log", fs::perms::owner_read);
  EXPECT_EQ(session.client.ask("write two"), "ok\n");
  EXPECT_EQ(session.client.ask("append guarded.log"), "EACCES\n");
  session.client.ask("append named.log");
  session.client.ask("write two");
  EXPECT_EQ(disk_once_logged("onetwo")["guarded.log"], "one");
  EXPECT_EQ(session.guest.process().log_lines_dropped(), 1U);
}

TEST_F(Files, AnOpenFileIsReadOnOnlyFromAnEqualCopy) {
  put("prices", "abcdef" + kTooMuchToSpare);
  Session session(short_of_room());
  session.client.ask("open prices");
  EXPECT_EQ(session.client.ask("read 2"), "ab\n");
  Client before = session.client;

  fs::remove(folder_ / "prices");
  put("prices", "abcdef" + kTooMuchToSpare);
  fs::last_write_time(folder_ / "prices", fs::file_time_type::clock::now() - 1h);
  Driver equal(in_folder());
  fail_over(session, equal);
  EXPECT_EQ(session.client.ask("read 2"), "cd\n");
  EXPECT_EQ(equal.process().unlike_twin(), std::nullopt);

  put("prices", "abXXef" + kTooMuchToSpare);
  Driver unequal(in_folder());
  unequal.overwrite_with(session.guest);
  before.guest = &unequal;
  before.run();
  EXPECT_THAT(unequal.process().unlike_twin(), Optional(HasSubstr("/prices")));
  EXPECT_EQ(before.ask("read 2"), "EIO\n");
}

// Its copies have one size, time and beginning.
class LargeFile : public Files {
 protected:
  LargeFile() {
    replace_ending("abcd");
    session_.emplace(short_of_room());
    client().ask("open cards");
    EXPECT_EQ(read_at(kEndingAt), "ab\n");
  }

  void replace_ending(const std::string& ending) {
    put("new", letters(kEndingAt) + ending);
    fs::last_write_time(folder_ / "new", time_);
    fs::rename(folder_ / "new", folder_ / "cards");
  }
  std::string read_at(size_t offset) {
    client().ask("seek " + std::to_string(offset));
    return client().ask("read 2");
  }
  Client& client() { return session_->client; }

  static constexpr size_t kEndingAt = 6 << 20;
  const fs::file_time_type time_ = fs::file_time_type::clock::now();
  std::optional<Session> session_;
};

TEST_F(LargeFile, IsReadOnFromAnEqualCopy) {
  replace_ending("abcd");
  Driver twin(in_folder());
  fail_over(*session_, twin);
  EXPECT_EQ(client().ask("read 2"), "cd\n");
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
}

TEST_F(LargeFile, ACopyThatStillDiffersIsFoundOutAgainOnceTheVerdictIsWithdrawn) {
  replace_ending("wxyz");
  Driver twin(in_folder());
  fail_over(*session_, twin);
  client().run();
  twin.run(wire::Batch::kCut);
  twin.process().reconsider_unlike_twin();
  twin.run();
  EXPECT_THAT(twin.process().unlike_twin(), Optional(HasSubstr("/cards")));
}

TEST_F(LargeFile, ACopyThatDiffersInWhatWasReadIsFoundOutAndNotRead) {
  replace_ending("wxyz");
  Driver twin(in_folder());
  fail_over(*session_, twin);
  client().run();
  EXPECT_THAT(twin.process().unlike_twin(), Optional(HasSubstr("/cards")));
  EXPECT_EQ(client().ask("read 2"), "EIO\n");
  EXPECT_EQ(read_at(5 << 20), "EIO\n");
}

TEST_F(Files, ASparseFileKeepsItsHolesInAVolume) {
  put("table", "abc");
  fs::resize_file(folder_ / "table", uint64_t{100} << 30);
  std::ofstream(folder_ / "table", std::ios::app) << "de";
  Session session(in_volume());
  ASSERT_EQ(session.client.ask("append table"), "ok\n");
  EXPECT_EQ(session.guest.process().gauges()[Limit::kFiles].used, 2 * 4096U);
  session.client.ask("write f");
  session.client.ask("open table");
  session.client.ask("seek " + std::to_string(uint64_t{100} << 30));
  EXPECT_EQ(session.client.ask("read 9"), "def\n");
}

TEST_F(Files, ManyOpenFilesCanBeReadAfterTheyAreRemovedFromTheDisk) {
  Session session(in_folder());
  std::map<std::string, std::string> descriptors;
  for (int number = 0; number < 1500; ++number) {
    const std::string name = std::to_string(number);
    put(name, name);
    session.client.ask("open " + name);
    descriptors[name] = session.client.ask("number");
    fs::remove(folder_ / name);
  }
  for (auto& [name, fd] : descriptors) {
    fd.pop_back();
    session.client.ask("use " + fd);
    ASSERT_EQ(session.client.ask("read 9"), name + "\n");
  }
}

TEST_F(Files, NoOtherFileHasAnOpenOnesNumberThoughTheNextMachinesDiskSaysSo) {
  put("cards", "abc");
  put("stores", "uvw");
  Session session(in_folder());
  session.client.ask("open cards");
  session.client.ask("keep");

  Driver twin(in_folder());
  fail_over(session, twin);
  fs::rename(folder_ / "cards", folder_ / "stores");
  put("stores", "uvw");
  put("cards", "abc");
  EXPECT_EQ(session.client.ask("kept cards"), "abc abc same\n");
  EXPECT_EQ(session.client.ask("kept stores"), "abc abc another\n");
  session.client.ask("open stores");
  EXPECT_EQ(session.client.ask("kept stores"), "abc abc another\n");
}

TEST_F(Files, ProcKnowsTheNumberThatARevivalGave) {
  Session session(in_folder());
  session.guest.run(wire::Batch::kRevived);
  Client client(session.guest, 2);
  client.connect();
  EXPECT_EQ(client.ask("open /proc/4000000/stat"), "ok\n");
  EXPECT_EQ(client.ask("read 15"), "4000000 (guest)\n");
}

TEST_F(Files, NoPathInProcLeadsPastTheImageOrToAFileWithoutEnd) {
  put("prices", "abc");
  Session session(in_volume());
  session.client.ask("append prices");
  session.client.ask("write def");
  for (const std::string& way : {std::string("cwd"), "root" + folder_.string()}) {
    session.client.ask("open /proc/self/" + way + "/prices");
    ASSERT_EQ(session.client.ask("read 9"), "abcdef\n") << way;
  }
  const std::string image = "/fd/" + std::to_string(guest::kImageFd);
  EXPECT_EQ(session.client.ask("open /proc/thread-self" + image), "ENOENT\n");
  const std::string really = std::to_string(session.guest.process().pid());
  EXPECT_EQ(session.client.ask("open /proc/" + really + image), "EFBIG\n");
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

TEST_F(Files, AnOpenFileThatIsReplacedOrRemovedCanBeReadOnTheNextMachine) {
  put("rates", "ghijkl");
  put("prices", "abcdef");
  Session session(in_folder());
  Client& client = session.client;
  client.ask("open rates");
  client.ask("keep");
  client.ask("open prices");
  EXPECT_EQ(client.ask("read 2"), "ab\n");
  put("new", "uvwxyz");
  fs::rename(folder_ / "new", folder_ / "prices");
  fs::remove(folder_ / "rates");
  Driver twin(in_folder());
  fail_over(session, twin);
  EXPECT_EQ(client.ask("read 9"), "cdef\n");
  EXPECT_EQ(client.ask("kept rates"), "ghijkl ghijkl another\n");
  client.ask("open prices");
  EXPECT_EQ(client.ask("read 9"), "uvwxyz\n");
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
}

TEST_F(Files, ALargeOpenFileThatIsRemovedIsCopiedInBetweenCuts) {
  constexpr size_t kBytes = 20 << 20;
  put("cards", letters(kBytes) + "end");
  Session session(in_folder());
  Client& client = session.client;
  client.run(wire::Batch::kCut);
  await_answer(client, "open cards", "ok\n");
  fs::remove(folder_ / "cards");
  client.wait(2s);
  Driver twin(in_folder());
  fail_over(session, twin);
  client.ask("seek " + std::to_string(kBytes));
  EXPECT_EQ(client.ask("read 9"), "end\n");
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
}

// As when a deployment reaches the backup first, or `cp` writes over the file on both.
TEST_F(Files, AnOpenFileIsReadOnWhateverTheNextMachinesDiskHas) {
  put("rates", "ghi" + kTooMuchToSpare);
  put("prices", "abcdef");
  Session session(in_folder());
  Client& client = session.client;
  client.ask("open rates");
  const std::string rates = client.ask("number");
  client.ask("open prices");
  client.run(wire::Batch::kCut);
  client.wait(2s);
  put("prices", "ABCD");
  fs::last_write_time(folder_ / "prices", fs::file_time_type::clock::now() + 1h);
  EXPECT_EQ(client.ask("read 2"), "AB\n");
  client.run(wire::Batch::kCut);

  put("prices", "uvwxyz");
  fs::remove(folder_ / "rates");
  Driver twin(in_folder());
  twin.overwrite_with(session.guest);
  client.guest = &twin;
  EXPECT_EQ(client.ask("read 9"), "CD\n");
  client.ask("use " + rates.substr(0, rates.size() - 1));
  EXPECT_EQ(client.ask("read 3"), "ghi\n");
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
}

TEST_F(Files, AnOpenFileFollowsItsRewritingOnTheNextMachineToo) {
  put("prices", "abcdef");
  Session session(in_folder());
  Client& client = session.client;
  client.ask("open prices");
  client.run(wire::Batch::kCut);
  put("prices", "ABCDEF");
  fs::last_write_time(folder_ / "prices", fs::file_time_type::clock::now() + 1h);
  client.wait(1500ms);
  Driver twin(in_folder());
  fail_over(session, twin);
  EXPECT_EQ(client.ask("read 2"), "AB\n");
  put("prices", "uvwxyz");
  EXPECT_EQ(client.ask("read 2"), "wx\n");
}

TEST_F(Files, ASpareCopyGivesWayToTheServersOwnFiles) {
  put("prices", letters(60'000));
  auto options = in_folder();
  options.limits[Limit::kFiles] = 1;
  Session session(options);
  Client& client = session.client;
  client.ask("open prices");
  client.run(wire::Batch::kCut);
  client.ask("append journal");
  EXPECT_EQ(client.ask("allocate 900000"), "ok\n");
  client.wait(1s);
  EXPECT_EQ(client.ask("allocate 1048576"), "ok\n");
}

TEST_F(Files, ABackupThatLacksAFileDoesNotStopOverAHalfMadeSpareCopy) {
  put("prices", letters(40 << 20));
  Session session(in_folder());
  Driver twin(in_folder());
  session.client.run(wire::Batch::kCut);
  twin.overwrite_with(session.guest);
  twin.run(wire::Batch::kCut);
  await_answer(session.client, "open prices", "ok\n");
  session.guest.skip(20s);
  session.client.run(wire::Batch::kCut);
  put("new", "another");
  fs::rename(folder_ / "new", folder_ / "prices");
  twin.overwrite_with(session.guest);
  twin.wait(100ms);
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
}

TEST_F(Files, ABackupKeepsOpenAFileThatWasOpenedAfterItsFirstCut) {
  put("prices", "abc" + kTooMuchToSpare);
  Session session(short_of_room());
  Driver twin(in_folder());
  session.client.run(wire::Batch::kCut);
  twin.overwrite_with(session.guest);
  twin.run(wire::Batch::kCut);
  session.client.ask("open prices");
  fail_over(session, twin);
  session.client.run();
  fs::remove(folder_ / "prices");
  EXPECT_EQ(session.client.ask("read 3"), "abc\n");
}

// Its last thread's local storage is out of bounds in the image that it is given.
TEST_F(Files, ABackupThatRanAnotherThreadLastCanStillNameAnUnequalCopy) {
  put("prices", "abc" + kTooMuchToSpare);
  Session primary(short_of_room());
  primary.client.ask("open prices");
  primary.client.ask("reserve 100000000");
  primary.client.run(wire::Batch::kCut);
  Session backup(in_folder());
  backup.client.ask("thread");
  backup.client.run(wire::Batch::kCut);
  put("prices", "xyz");
  backup.guest.overwrite_with(primary.guest);
  backup.guest.run();
  EXPECT_THAT(backup.guest.process().unlike_twin(), Optional(HasSubstr("/prices")));
}

TEST_F(Files, TheOperatorDoesNotRaiseALimitOnDescriptorsThatTheServerHasLowered) {
  Session session(in_folder());
  auto limits_once_given = [&](uint64_t most) {
    session.guest.set_limit(Limit::kDescriptors, most);
    return session.client.ask("descriptors");
  };
  session.client.ask("descriptors 100");
  EXPECT_EQ(limits_once_given(2'000'000), "100 2000000\n");
  EXPECT_EQ(limits_once_given(50), "50 50\n");
  EXPECT_EQ(limits_once_given(500), "100 500\n");
  session.client.ask("descriptors 500");
  EXPECT_EQ(limits_once_given(900), "900 900\n");
}

TEST_F(Files, AFolderOfLogsHasFreeNames) {
  put("1.log", "from an earlier life");
  auto options = in_folder();
  options.logs = {folder_};
  Session session(options);
  Client& client = session.client;
  EXPECT_NE(client.ask("owner 1.log"), "ENOENT\n");
  EXPECT_EQ(client.ask("owner named.log"), "ENOENT\n");
  client.ask("append named.log");
  client.ask("write one");
  disk_once_logged("one");
  fs::remove(folder_ / "named.log");
  Driver twin(options);
  fail_over(session, twin);
  EXPECT_NE(client.ask("owner named.log"), "ENOENT\n");
}

TEST_F(Files, AFileThatWasJustOpenedOutlastsADeploymentThatReachesTheBackupFirst) {
  put("prices", "abc" + kTooMuchToSpare);
  Session session(in_folder());
  session.client.ask("open prices");
  Driver twin(in_folder());
  fail_over(session, twin);
  put("prices", "xyz");
  EXPECT_EQ(session.client.ask("read 3"), "abc\n");
}

TEST_F(Files, ABackupThatStandsByKeepsOpenWhatTheImageHasNoRoomFor) {
  put("cards", letters(5 << 20) + "old");
  Session session(short_of_room());
  Driver twin(in_folder());
  stand_by(session, twin);
  session.client.ask("open cards");
  stand_by(session, twin);
  replace("cards", "new");
  session.client.guest = &twin;
  session.client.ask("seek " + std::to_string(5 << 20));
  EXPECT_EQ(session.client.ask("read 3"), "old\n");
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
}

TEST_F(Files, ABackupThatStandsByAndLacksSuchAFileForLongSaysThatItIsNoTwin) {
  put("cards", "old" + kTooMuchToSpare);
  Session session(short_of_room());
  Driver twin(in_folder());
  stand_by(session, twin);
  session.client.ask("open cards");
  replace("cards", "new");
  stand_by(session, twin);
  EXPECT_EQ(twin.process().unlike_twin(), std::nullopt);
  session.client.wait(5s);
  stand_by(session, twin);
  EXPECT_THAT(twin.process().unlike_twin(), Optional(HasSubstr("/cards")));
}

TEST_F(Files, ABackupThatStandsByReadsTheSpareCopyOfWhatWasWrittenOverThere) {
  put("prices", "abcdef");
  Session session(in_folder());
  Driver twin(in_folder());
  session.client.ask("open prices");
  stand_by(session, twin);
  put("prices", "uvwx");
  session.client.guest = &twin;
  EXPECT_EQ(session.client.ask("read 2"), "ab\n");
  put("prices", "UVWXYZ!");
  EXPECT_EQ(session.client.ask("read 9"), "WXYZ!\n");
}

TEST_F(Files, ManyThatAreOpenedAtOnceAreNotAllCopiedAtTheNextCut) {
  Session session(in_folder());
  const uint64_t before = session.guest.process().resident_bytes();
  auto copied = [&] { return (session.guest.process().resident_bytes() - before) >> 20 << 20; };
  for (const std::string name : {"1", "2", "3", "4"}) {
    put(name, letters(3 << 20));
    session.client.ask("open " + name);
  }
  session.client.run(wire::Batch::kCut);
  EXPECT_EQ(copied(), 6U << 20);
  session.client.wait(1500ms);
  EXPECT_EQ(copied(), 12U << 20);
}

TEST_F(Files, ALargeOpenFileSoonHasASpareCopy) {
  constexpr size_t kBytes = 70 << 20;
  put("cards", letters(kBytes) + "old");
  Session session(in_folder());
  session.client.run(wire::Batch::kCut);
  await_answer(session.client, "open cards", "ok\n");
  session.client.wait(4s);
  Driver twin(in_folder());
  fail_over(session, twin);
  put("cards", "new");
  session.client.ask("seek " + std::to_string(kBytes));
  EXPECT_EQ(session.client.ask("read 3"), "old\n");
}

// The guests of a periodic pair, whose questions and answers are passed on. The machines' disks are
// two folders that take turns to have one name.
class Paired : public Files {
 protected:
  Paired() {
    for (const char* disk : {"disk", "backups"}) fs::create_directory(folder_ / disk);
  }

  void start(const GuestProcess::Options& options) {
    session_.emplace(options);
    stand_by(*session_, twin_);
    session_->guest.set_file_answer({.has_backup = 1});
  }

  void start_without_memory_for_cards() {
    put("disk/cards", "old");
    fs::resize_file(folder_ / "disk/cards", 100 << 20);
    auto options = short_of_room();
    options.limits[Limit::kMemory] = 64;
    start(options);
  }

  // The backup's disk has its own file of that name. Gives the server's answer, if any comes.
  std::string open(const std::string& name, const std::string& backups, int batches = 1000) {
    put("backups/" + name, backups);
    const size_t before = client().received.size();
    for (client().ask("open disk/" + name); client().received.size() == before && batches-- > 0;) {
      meanwhile_();
      run_batch();
    }
    client().acknowledge();
    return client().received.substr(before);
  }

  void run_batch() {
    if (auto question = session_->guest.process().take_question()) {
      ++questions_;
      swap_disks();
      twin_.process().ask(*question);
      while (twin_.process().is_checking_files()) std::this_thread::sleep_for(1ms);
      session_->guest.set_file_answer(twin_.process().take_answer().value());
      swap_disks();
    }
    session_->guest.skip(1ms);
    client().run();
  }

  std::string read_after_failover(const std::string& name) {
    fail_over(*session_, twin_);
    swap_disks();
    replace("disk/" + name, "new");
    return client().ask("read 3");
  }

  void swap_disks() const {
    ASSERT_EQ(renameat2(AT_FDCWD, (folder_ / "disk").c_str(), AT_FDCWD,
                        (folder_ / "backups").c_str(), RENAME_EXCHANGE),
              0);
  }

  Client& client() { return session_->client; }

  std::optional<Session> session_;
  Driver twin_{in_folder()};
  int questions_ = 0;
  std::function<void()> meanwhile_ = [] {};  // for each batch of an `open`
};

TEST_F(Paired, ALargeFileThatTheBackupNeverHadCanBeReadJustAfterItWasOpened) {
  put("disk/cards", "old" + letters(30 << 20));
  start(in_folder());
  ASSERT_EQ(open("cards", "new"), "ok\n");
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Paired, OneThatTheBackupHasIsKeptOpenThereAndNotCopied) {
  put("disk/cards", "old" + kTooMuchToSpare);
  start(short_of_room());
  ASSERT_EQ(open("cards", "old" + kTooMuchToSpare), "ok\n");
  EXPECT_EQ(questions_, 1);
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Paired, OneThatItHasJustVouchedForIsNotAskedForAgain) {
  const std::string text = "old" + kTooMuchToSpare;
  put("disk/cards", text);
  start(short_of_room());
  auto questions_after_opening = [&] {
    EXPECT_EQ(open("cards", text), "ok\n");
    return questions_;
  };
  EXPECT_EQ(questions_after_opening(), 1);
  EXPECT_EQ(questions_after_opening(), 1);
  session_->guest.skip(1100ms);
  EXPECT_EQ(questions_after_opening(), 2);
  session_->guest.set_file_answer({});
  client().run();
  session_->guest.set_file_answer({.has_backup = 1});
  EXPECT_EQ(questions_after_opening(), 3) << "It is another backup.";
}

TEST_F(Paired, ATakeoverDuringTheOpenGivesTheNextMachinesFile) {
  put("disk/cards", "old" + kTooMuchToSpare);
  start(short_of_room());
  EXPECT_EQ(open("cards", "new", 5), "");
  fail_over(*session_, twin_);
  swap_disks();
  client().wait(50ms);
  EXPECT_EQ(client().received, "ok\n");
  EXPECT_EQ(client().ask("read 3"), "new\n");
}

TEST_F(Paired, NorDoesTheServerWaitForEverForABackupThatCannotLeave) {
  put("disk/cards", "old" + kTooMuchToSpare);
  start(short_of_room());
  EXPECT_EQ(open("cards", "new", 1900), "ok\n");
  EXPECT_EQ(twin_.process().unlike_twin(), std::nullopt) << "A copy fits, so it need not leave.";
}

TEST_F(Paired, SuchABackupCanReadTheFileIfItTakesOver) {
  put("disk/cards", "old" + kTooMuchToSpare);
  start(short_of_room());
  ASSERT_EQ(open("cards", "new", 1900), "ok\n");
  client().wait(1500ms);
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Paired, OrElseTheOpenIsRefusedIfThereIsNoMemoryForACopy) {
  start_without_memory_for_cards();
  EXPECT_EQ(open("cards", "new", 1900), "ENOMEM\n");
  EXPECT_THAT(session_->guest.log(), HasSubstr("no backup has the file"));
  EXPECT_EQ(twin_.process().unlike_twin(), std::nullopt) << "Its leaving would save nothing.";
}

TEST_F(Paired, TheServerDoesNotWaitLongForOneThatTheBackupLacks) {
  put("disk/cards", letters(100 << 20));
  start(in_folder());
  const std::string answer = open("cards", "new", 50);
  support::known_bug(34, [&] { EXPECT_EQ(answer, "ok\n"); });
}

// The backup has been put out, and a keeper is given each commit.
class Lone : public Paired {
 protected:
  void lose_backup() {
    client().run();
    session_->guest.set_file_answer({.is_given = 1});
  }
  void start_before_any_backup() {
    put("disk/cards", "old" + kTooMuchToSpare);
    start(short_of_room());
    session_->guest.set_file_answer({.is_given = 1});
    ASSERT_EQ(open("cards", "old" + kTooMuchToSpare, 5), "ok\n");
    ASSERT_TRUE(session_->guest.has_sole_file());
  }
  uint64_t image_mib() { return session_->guest.process().resident_bytes() >> 20; }
};

TEST_F(Lone, ALargeFileThatOnlyThePrimaryHasCanBeReadJustAfterItWasOpened) {
  put("disk/cards", "old" + letters(30 << 20));
  start(in_folder());
  lose_backup();
  ASSERT_EQ(open("cards", "new"), "ok\n");
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Lone, SoCanOneForWhichOthersHaveLeftNoRoom) {
  auto options = in_folder();
  options.limits[Limit::kFiles] = 200;
  start(options);
  lose_backup();
  for (const char* name : {"rates", "cards"}) {
    put(std::string("disk/") + name, "old" + letters(10 << 20));
    ASSERT_EQ(open(name, "new"), "ok\n");
  }
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Lone, SoCanOneThatIsTooLargeForASpareCopy) {
  put("disk/cards", "old" + kTooMuchToSpare);
  start(short_of_room());
  lose_backup();
  ASSERT_EQ(open("cards", "new", 1900), "ok\n");
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Lone, OneThatTheLatestBackupHadIsCopiedAllTheSame) {
  const std::string text = "old" + letters(3 << 20);
  put("disk/cards", text);
  start(in_folder());
  ASSERT_EQ(open("cards", text), "ok\n");
  client().ask("close");
  lose_backup();
  const uint64_t before = image_mib();
  ASSERT_EQ(open("cards", "new"), "ok\n");
  EXPECT_GE(image_mib(), before + 2);
}

TEST_F(Lone, OneThatNoCopyCouldHoldIsRefused) {
  start_without_memory_for_cards();
  lose_backup();
  EXPECT_EQ(open("cards", "new", 1900), "ENOMEM\n");
}

TEST_F(Lone, UnlessABackupThatHasItComesInTime) {
  put("disk/cards", "old" + kTooMuchToSpare);
  start(short_of_room());
  lose_backup();
  meanwhile_ = [&, batches = 0]() mutable {
    if (++batches == 300) session_->guest.set_file_answer({.has_backup = 1});
  };
  ASSERT_EQ(open("cards", "old" + kTooMuchToSpare, 350), "ok\n");
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Lone, OneThatIsTooLargeForASpareCopyIsOpenedAtOnceIfTheLatestBackupHadIt) {
  const std::string text = "old" + kTooMuchToSpare;
  put("disk/cards", text);
  start(short_of_room());
  ASSERT_EQ(open("cards", text), "ok\n");
  client().ask("close");
  lose_backup();
  session_->guest.skip(1min);
  ASSERT_EQ(open("cards", text, 5), "ok\n");
  client().ask("close");
  session_->guest.set_file_answer({.has_backup = 1});
  lose_backup();
  EXPECT_EQ(open("cards", text, 5), "") << "It was another backup.";
}

TEST_F(Lone, ButNotOnTheWordOfABackupFromBeforeARevival) {
  const std::string text = "old" + kTooMuchToSpare;
  put("disk/cards", text);
  start(short_of_room());
  ASSERT_EQ(open("cards", text), "ok\n");
  client().ask("close");
  lose_backup();
  session_->guest.run(wire::Batch::kRevived);
  Client later(session_->guest, 2);
  later.connect();
  ASSERT_EQ(later.ask("open /dev/null"), "ok\n");
  later.ask("close");
  EXPECT_EQ(later.ask("open disk/cards"), "");
}

TEST_F(Lone, OneThatIsOpenedBeforeTheFirstBackupIsSoleUntilThatHasIt) {
  start_before_any_backup();
  session_->guest.set_file_answer({.has_backup = 1});
  for (int batch = 0; batch < 50; ++batch) run_batch();
  EXPECT_FALSE(session_->guest.has_sole_file());
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Lone, NotUntilThereIsOneThatLacksIt) {
  start_before_any_backup();
  put("backups/cards", "new");
  session_->guest.set_file_answer({.has_backup = 1});
  for (int batch = 0; batch < 50; ++batch) run_batch();
  EXPECT_TRUE(session_->guest.has_sole_file());
  client().ask("close");
  EXPECT_FALSE(session_->guest.has_sole_file());
}

TEST_F(Lone, OrUntilItHasBeenCopiedForWantOfABackup) {
  start_before_any_backup();
  client().wait(4s);
  EXPECT_TRUE(session_->guest.has_sole_file());
  client().wait(3s);
  EXPECT_FALSE(session_->guest.has_sole_file());
  EXPECT_EQ(read_after_failover("cards"), "old\n");
}

TEST_F(Lone, OneThatIsOpenedForEachRequestIsCopiedOnceAndLetGoLater) {
  put("disk/cards", letters(30 << 20));
  start(in_folder());
  lose_backup();
  ASSERT_EQ(open("cards", "new"), "ok\n");
  for (int request = 0; request < 3; ++request) {
    client().ask("close");
    client().wait(6s);
    EXPECT_EQ(open("cards", "new", 0), "ok\n");
  }
  client().ask("close");
  client().wait(11s);
  EXPECT_EQ(open("cards", "new", 0), "");
}

// Another program writes to a file that the server follows.
class Feed : public Paired {
 protected:
  static constexpr size_t kBytes = 20 << 20;

  Feed() {
    put("disk/feed", letters(kBytes));
    start(in_folder());
  }

  void add(const std::string& text, const char* name = "disk/feed") const {
    std::ofstream(folder_ / name, std::ios::app) << text;
  }
  void overwrite(size_t offset, const std::string& text) const {
    std::fstream(folder_ / "disk/feed", std::ios::in | std::ios::out).seekp(offset) << text;
  }
  std::string read_at(size_t offset) {
    client().ask("seek " + std::to_string(offset));
    return client().ask("read 9");
  }
  void take_over() {
    fail_over(*session_, twin_);
    swap_disks();
  }
};

TEST_F(Feed, IsOpenedWhileItGrowsAndCostsNoBackup) {
  meanwhile_ = [&] { add("more"); };
  EXPECT_EQ(open("feed", "other", 2000), "ok\n");
  EXPECT_EQ(twin_.process().unlike_twin(), std::nullopt);
}

TEST_F(Feed, ThatIsRewrittenWithoutRestIsRefusedIfTheBackupLacksIt) {
  meanwhile_ = [&, count = 0]() mutable {
    overwrite(0, std::to_string(++count));
    add("more");
  };
  EXPECT_EQ(open("feed", "other", 2500), "ENOMEM\n");
  EXPECT_EQ(twin_.process().unlike_twin(), std::nullopt);
}

TEST_F(Feed, IsReadOnAfterAFailoverAndFollowedWhenTheNextDiskHasCaughtUp) {
  const std::string text = letters(kBytes);
  ASSERT_EQ(open("feed", text.substr(0, kBytes - 1)), "ok\n");
  add("12345");
  EXPECT_EQ(read_at(kBytes), "12345\n");
  take_over();
  client().run(wire::Batch::kCut);
  EXPECT_EQ(read_at(kBytes), "12345\n");
  add(text.back() + std::string("12"));
  EXPECT_EQ(read_at(kBytes), "12345\n");
  add("3456");
  EXPECT_EQ(read_at(kBytes), "123456\n");
}

TEST_F(Feed, ThatGrowsOnlyOnceItIsOpenKeepsNoJoinerOut) {
  session_->guest.set_file_answer({});
  ASSERT_EQ(open("feed", ""), "ok\n");
  for (int round = 0; round < 5; ++round) {
    add("more");
    client().wait(300ms);
    add("more");
    client().run(wire::Batch::kCut);
  }
  Driver joiner(in_folder());
  add("more");
  stand_by(*session_, joiner);
  EXPECT_EQ(joiner.process().unlike_twin(), std::nullopt);
}

TEST_F(Feed, ThatIsChangedInTheMiddleAsItGrowsIsReadAsItIsNow) {
  ASSERT_EQ(open("feed", "other"), "ok\n");
  overwrite(kBytes / 2, "different");
  add("more");
  EXPECT_EQ(read_at(kBytes / 2), "different\n");
  client().wait(3s);
  take_over();
  EXPECT_EQ(read_at(kBytes / 2), "different\n");
}

TEST_F(Feed, NorAsItWasAfterAFailoverToAMachineThatHasItAsItIs) {
  ASSERT_EQ(open("feed", "other"), "ok\n");
  overwrite(kBytes / 2, "different");
  add("more");
  EXPECT_EQ(read_at(kBytes / 2), "different\n");
  stand_by(*session_, twin_);
  fail_over(*session_, twin_);
  EXPECT_EQ(read_at(kBytes / 2), "different\n");
}

TEST_F(Feed, IsFollowedUnderItsNewNameWhenItHasBeenRotated) {
  ASSERT_EQ(open("feed", "other"), "ok\n");
  fs::rename(folder_ / "disk/feed", folder_ / "disk/feed.1");
  put("disk/feed", "next");
  client().wait(2s);
  client().run(wire::Batch::kCut);
  add("last", "disk/feed.1");
  EXPECT_EQ(read_at(kBytes), "last\n");
  take_over();
  EXPECT_EQ(read_at(kBytes), "last\n");
  put("disk/feed", "another file");
  EXPECT_EQ(read_at(kBytes), "last\n");
}

TEST_F(Paired, InLockstepTooSuchACopyIsMadeNoFasterThanCheckpoints) {
  put("disk/cards", letters(40 << 20));
  start(in_folder());
  session_->guest.mirror();
  EXPECT_EQ(open("cards", "new", 300), "");
  EXPECT_TRUE(session_->guest.process().take_wish_for_checkpoint());
}

class PairedAndFull : public Paired {
 protected:
  // A small file that differs, once the server's own take so many of their 1,024 KiB.
  std::string read_small_file_beside(size_t kib) {
    put("disk/hosts", "old");
    start(short_of_room());
    client().ask("append journal");
    client().ask("allocate " + std::to_string(kib << 10));
    EXPECT_EQ(open("hosts", "new", 0), "ok\n");
    EXPECT_EQ(session_->guest.process().take_question().has_value(), false);
    return read_after_failover("hosts");
  }
};

TEST_F(PairedAndFull, ASmallFileThatDiffersCostsNeitherTheBackupNorItsBytes) {
  EXPECT_EQ(read_small_file_beside(600), "old\n");
}

TEST_F(PairedAndFull, NorWhenTheImageHasHardlyAnyRoom) {
  EXPECT_EQ(read_small_file_beside(900), "old\n");
}

TEST_F(PairedAndFull, NorWhenTheServerFillsItAfterwards) {
  put("disk/hosts", "old");
  start(short_of_room());
  ASSERT_EQ(open("hosts", "new"), "ok\n");
  client().run(wire::Batch::kCut);
  const std::string number = std::to_string(std::stoi(client().ask("number")));
  client().ask("append journal");
  ASSERT_EQ(client().ask("allocate 900000"), "ok\n");
  client().wait(1500ms);
  client().ask("use " + number);
  EXPECT_EQ(read_after_failover("hosts"), "old\n");
}

TEST_F(Paired, SmallFilesCostNoQuestionHoweverManyAreOpen) {
  start(in_folder());
  for (int number = 0; number < 100; ++number) {
    put("disk/" + std::to_string(number), "old");
    ASSERT_EQ(open(std::to_string(number), "new"), "ok\n");
    if (number == 98) client().run(wire::Batch::kCut);  // the next comes too soon for another look
  }
  EXPECT_EQ(questions_, 0);
  EXPECT_EQ(read_after_failover("99"), "old\n");
}

TEST_F(Files, ADescriptorSeesEachRewritingAtOnce) {
  for (const std::string& rest : {std::string(), letters(5 << 20)}) {
    put("prices", rest + "ab");
    Session session(in_folder());
    Client& client = session.client;
    client.ask("open prices");
    client.run(wire::Batch::kCut);
    std::ofstream(folder_ / "prices", std::ios::app) << "cd";
    client.ask("seek " + std::to_string(rest.size()));
    EXPECT_EQ(client.ask("read 3"), "abc\n");
    client.run(wire::Batch::kCut);
    std::this_thread::sleep_for(20ms);  // files' times are coarse
    const auto time = fs::last_write_time(folder_ / "prices");
    put("prices", rest + "wxyz");
    fs::last_write_time(folder_ / "prices", time);
    EXPECT_EQ(client.ask("read 3"), "z\n");
  }
}

TEST_F(Files, AMachineThatJoinsDuringARewritingSeesTheNextOne) {
  put("prices", "abcdef");
  Session session(in_folder());
  Client& client = session.client;
  client.ask("open prices");
  client.run(wire::Batch::kCut);
  put("prices", "ABCDE");
  Driver twin(in_folder());
  fail_over(session, twin);
  EXPECT_EQ(client.ask("read 2"), "AB\n");
  put("prices", "uvwxyz");
  EXPECT_EQ(client.ask("read 9"), "wxyz\n");
}

TEST_F(LargeFile, ACopyThatDiffersOnlyInWhatWasNotReadIsNotRead) {
  const std::string more(1 << 20, '.');
  replace_ending("abcd" + more + "old");
  client().ask("open cards");
  Driver twin(in_folder());
  fail_over(*session_, twin);
  replace_ending("abcd" + more + "new");
  const std::string read = read_at(kEndingAt + 4 + more.size());
  EXPECT_EQ(read, "EIO\n");
}

TEST_F(LargeFile, ACopyThatDiffersIsAnotherFileToWhoeverOpensItAfresh) {
  const std::string first = client().ask("number");
  replace_ending("wxyz");
  client().ask("open cards");
  EXPECT_EQ(read_at(kEndingAt), "wx\n");
  client().ask("use " + first.substr(0, first.size() - 1));
  EXPECT_EQ(client().ask("read 2"), "cd\n");

  Driver twin(in_folder());
  fail_over(*session_, twin);
  replace_ending("1234");
  await_answer(client(), "open cards", "ok\n");
  EXPECT_EQ(read_at(kEndingAt), "12\n");
}

TEST_F(LargeFile, OneThatWasRewrittenIsKnownWhollyAgain) {
  const std::string more(1 << 20, '.');
  auto rewrite = [&](const std::string& ending) {
    put("cards", letters(kEndingAt) + more + ending);
    fs::last_write_time(folder_ / "cards", time_);
  };
  rewrite("old");
  client().run(wire::Batch::kCut);
  client().wait(3s);
  Driver twin(in_folder());
  fail_over(*session_, twin);
  rewrite("new");
  EXPECT_EQ(read_at(kEndingAt + more.size()), "EIO\n");
}

// It is too large to be tagged while its `open` waits.
class HugeFile : public Files {
 protected:
  static constexpr size_t kEndingAt = 200 << 20;

  void replace_ending(const std::string& ending) {
    put("new", "");
    fs::resize_file(folder_ / "new", kEndingAt);
    std::ofstream(folder_ / "new", std::ios::app) << ending;
    fs::last_write_time(folder_ / "new", time_);
    fs::rename(folder_ / "new", folder_ / "cards");
  }

  // What is read from an unequal copy, if the failover comes so long after the `open`.
  std::string ending_after(Duration open_for) {
    replace_ending("old");
    Session session(short_of_room());
    session.client.run(wire::Batch::kCut);
    EXPECT_EQ(session.client.ask("open cards"), "ok\n");
    session.client.wait(open_for);
    EXPECT_EQ(session.guest.process().take_wish_for_checkpoint(), open_for > 0s);
    Driver twin(in_folder());
    fail_over(session, twin);
    replace_ending("new");
    session.client.ask("seek " + std::to_string(kEndingAt));
    return session.client.ask("read 3");
  }

  const fs::file_time_type time_ = fs::file_time_type::clock::now();
};

TEST_F(HugeFile, IsOpenedAtOnceAndKnownWhollySoonAfter) {
  EXPECT_EQ(ending_after(2900ms), "EIO\n");
}

// The server reads the middle of one copy, and just after that the end of the next machine's.
class HugeFileJustOpened : public HugeFile {
 protected:
  std::string ending_after_reading_the_middle(const std::string& next_middle, Duration open_for) {
    replace_both("old", "old");
    Session session(short_of_room());
    Client& client = session.client;
    client.run(wire::Batch::kCut);
    EXPECT_EQ(client.ask("open cards"), "ok\n");
    client.wait(open_for);
    client.ask("seek " + std::to_string(kEndingAt / 2));
    EXPECT_EQ(client.ask("read 3"), "old\n");
    client.ask("seek " + std::to_string(kEndingAt / 4));  // since the last read is checked first
    client.ask("read 1");
    client.ask("seek " + std::to_string(kEndingAt));
    Driver twin(in_folder());
    fail_over(session, twin);
    replace_both(next_middle, next_middle);
    const size_t before = client.received.size();
    client.ask("read 3");
    batches_ = 1;
    for (; client.received.size() == before && batches_ < 10'000; ++batches_) client.run();
    return client.received.substr(before);
  }

  void replace_both(const std::string& middle, const std::string& ending) {
    replace_ending(ending);
    std::fstream(folder_ / "cards", std::ios::in | std::ios::out).seekp(kEndingAt / 2) << middle;
    fs::last_write_time(folder_ / "cards", time_);
  }

  int batches_ = 0;
};

TEST_F(HugeFileJustOpened, IsNeverReadHalfFromEachOfTwoCopies) {
  for (const Duration open_for : {0ms, 1200ms}) {
    EXPECT_EQ(ending_after_reading_the_middle("new", open_for), "EIO\n");
  }
}

TEST_F(HugeFileJustOpened, IsReadOnFromAnEqualCopyWhichIsComparedInSteps) {
  EXPECT_EQ(ending_after_reading_the_middle("old", 1200ms), "old\n");
  EXPECT_GT(batches_, 2);
}

// The parameter is the line that makes the call.
class LongCall : public Files, public testing::WithParamInterface<const char*> {};

TEST_P(LongCall, LetsBatchesEndAndGoesOnInTheTwin) {
  constexpr size_t kBytes = 40 << 20;
  put("cards", letters(kBytes) + "end");
  Session session(in_folder());
  Client& client = session.client;
  const std::string line = GetParam();
  if (line == "whole") await_answer(client, "open cards", "ok\n");
  EXPECT_EQ(client.ask(line), "");
  Driver twin(in_folder());
  fail_over(session, twin);
  client.wait(1s);
  EXPECT_THAT(client.received, testing::EndsWith(line == "whole" ? "end\n" : "ok\n"));
  await_answer(client, "open cards", "ok\n");
  client.ask("seek " + std::to_string(kBytes));
  EXPECT_EQ(client.ask("read 9"), "end\n");
}

INSTANTIATE_TEST_SUITE_P(On, LongCall, testing::Values("open cards", "whole"));

// The parameters are a call on 112 MiB of memory, and what it leaves at the end of those.
class LongCallOnMemory : public Files,
                         public testing::WithParamInterface<std::pair<std::string, std::string>> {
 protected:
  // A few batches may end in any case, if the server's turn is taken away.
  static bool outlasts_batches(Client& client, const std::string& call) {
    await_answer(client, "fill " + call, "ok\n");
    const size_t before = client.received.size();
    client.ask("block " + call);
    for (int left = 10; left > 0; --left) client.run();
    return client.received.size() == before;
  }
};

TEST_P(LongCallOnMemory, LetsBatchesEndAndGoesOnInTheTwin) {
  Session session(in_folder());
  ASSERT_TRUE(outlasts_batches(session.client, GetParam().first));
  Driver twin(in_folder());
  fail_over(session, twin);
  session.client.run(wire::Batch::kResend);
  session.client.wait(400ms);
  EXPECT_THAT(session.client.received, testing::EndsWith(GetParam().second + "\n"));
}

INSTANTIATE_TEST_SUITE_P(On, LongCallOnMemory,
                         testing::ValuesIn(std::vector<LongCallOnMemory::ParamType>{
                             {"read", "zero"},
                             {"write", "x"},
                             {"mremap", "x"},
                             {"munmap", "x"},
                             {"mmap", "zero"},
                             {"madvise", "zero"},
                             {"uncommit", "zero"},
                             {"mprotect", "x"},
                             {"alias", "x"},
                             {"fixed", "zero"}}),
                         [](const auto& call) { return call.param.first; });

TEST_F(LongCallOnMemory, LetsBatchesEndWhenItMapsOverWhatOtherThreadsMayUse) {
  Session session(in_folder());
  session.client.ask("thread");
  EXPECT_TRUE(outlasts_batches(session.client, "fixed"));
}

TEST_F(LongCallOnMemory, KeepsThoseFromSeeingItHalfDoneThroughAFailover) {
  for (size_t cores : {1, 3}) {
    auto options = in_folder();
    options.cores = cores;
    Session session(options);
    Client& client = session.client;
    await_answer(client, "fill fixed", "ok\n");
    await_answer(client, "spin", "ok\n");
    client.ask("block fixed");
    for (int left = 10; left > 0; --left) client.run();
    ASSERT_THAT(client.received, testing::EndsWith("ok\n"));
    Driver twin(options);
    fail_over(session, twin);
    client.run(wire::Batch::kResend);
    for (int left = 10'000; left > 0 && client.received.ends_with("ok\n"); --left) client.run();
    EXPECT_THAT(client.received, testing::EndsWith("zero\n"));
    await_answer(client, "fill write", "ok\n");
  }
}

TEST_F(Files, ListingALargeFolderLetsBatchesEndAndGoesOnInTheTwin) {
  fs::create_directory(folder_ / "spool");
  put("spool/0", "");
  for (int number = 1; number < 50'000; ++number)
    fs::create_hard_link(folder_ / "spool/0", folder_ / "spool" / std::to_string(number));
  Session session(in_folder());
  Client& client = session.client;
  EXPECT_GT(await_answer(client, "count spool", "50000\n"), 10);
  client.ask("count spool");
  Driver twin(in_folder());
  fail_over(session, twin);
  client.run(wire::Batch::kResend);
  for (int left = 1000; left > 0; --left) client.run();
  EXPECT_EQ(client.received, "50000\n50000\n");
}

TEST_F(Files, AnOpenFolderHasTheTimeOfItsLatestChange) {
  fs::create_directory(folder_ / "spool");
  Session session(in_folder());
  session.client.ask("open spool");
  const std::string before = session.client.ask("stamp");
  fs::last_write_time(folder_ / "spool", fs::file_time_type::clock::now() + 1h);
  EXPECT_NE(session.client.ask("stamp"), before);
}

TEST_F(LongCallOnMemory, ExcusesNoHangAsTheOpeningOfAFileDoes) {
  put("cards", letters(40 << 20));
  Session session(in_folder());
  ASSERT_TRUE(outlasts_batches(session.client, "read"));
  EXPECT_FALSE(session.guest.has_paused_call());
  Session other(in_folder());
  ASSERT_EQ(other.client.ask("open cards"), "");
  EXPECT_TRUE(other.guest.has_paused_call());
}

TEST_F(Paired, NothingCopiesAFileInTheBackgroundWhileALongCallWaitsForACut) {
  put("disk/cards", letters(40 << 20));
  start(in_folder());
  EXPECT_EQ(open("cards", "new", 150), "");
  client().run(wire::Batch::kCut);
  client().wait(400ms);
  EXPECT_EQ(client().received, "");
  EXPECT_LT(session_->guest.process().resident_bytes(), 32U << 20);
}

TEST_F(Files, ALongCallWritesNoFasterThanCheckpointsAreMade) {
  Session session(in_folder());
  Client& client = session.client;
  client.run(wire::Batch::kCut);
  client.ask("append journal");
  client.ask("writev 39999998");
  int cuts = 0;
  for (; client.received == "ok\n" && cuts < 100; ++cuts) {
    client.wait(100ms);
    client.run(wire::Batch::kCut);
  }
  EXPECT_TRUE(session.guest.process().take_wish_for_checkpoint());
  EXPECT_EQ(client.received, "ok\n40000000\n");
  EXPECT_GT(cuts, 3);
}

TEST_F(InAFolder, APrivatePageThatWasStoredToNoLongerFollowsItsFile) {
  for (size_t cores : {1, 3}) {
    auto options = in_volume({"coherence_checks", "equal_stores"});
    options.cores = cores;
    Driver guest(options);
    EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << cores << guest.log();
  }
  EXPECT_EQ(run_bare("coherence_checks equal_stores"), 0);
}

TEST_F(InAFolder, ATouchOfWhatWasUnmappedFaults) {
  for (size_t cores : {1, 3}) {
    auto options = in_volume({"coherence_checks", "unmapped"});
    options.cores = cores;
    Driver guest(options);
    EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << cores << guest.log();
  }
  EXPECT_EQ(run_bare("coherence_checks unmapped"), 0);
}

TEST_F(InAFolder, SoDoesOneInTheLastOfThousandsOfGaps) {
  const std::string end = Driver(in_volume({"coherence_checks", "many_gaps"})).run_to_exit();
  EXPECT_EQ(run_bare("coherence_checks many_gaps"), 0);
  EXPECT_THAT(end, testing::AnyOf("exited with status 0", "exited with status 3"));
  support::known_bug(39, [&] { EXPECT_EQ(end, "exited with status 0"); });
}

TEST_F(InAFolder, InotifyTellsOfAVolumeAsOnLinuxAndRefusesTheMachinesFiles) {
  Driver guest(in_volume({"inotify_checks"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << guest.log();
  EXPECT_EQ(run_bare("inotify_checks"), 0);
  Driver outside(in_volume({"inotify_checks", "/usr/share/common-licenses/GPL-3"}));
  EXPECT_EQ(outside.run_to_exit(), "exited with status 0");
  EXPECT_THAT(outside.log(), HasSubstr("can't watch the machine's files"));
}

TEST_F(InAFolder, SomeSmallCallsDoAsOnLinux) {
  Driver guest(in_volume({"small_differences"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << guest.log();
  EXPECT_EQ(run_bare("small_differences"), 0);
}

TEST_F(Files, AServerThatForksAsItStartsIsEndedWithTheReason) {
  Driver guest(in_folder({"file_server", "daemon"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 1");
  EXPECT_THAT(guest.process().unprotectable(), Optional(HasSubstr("called fork as it started")));
}

}  // namespace
}  // namespace abreast::launch
