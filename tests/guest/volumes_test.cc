// Each path has one owner: a volume is the service's, the machine's files are only read, and what
// the server makes elsewhere is its own.
#include <poll.h>
#include <sys/stat.h>

#include <csignal>

#include "files.h"

namespace abreast::launch {
namespace {

using testing::Contains;
using testing::Field;
using testing::HasSubstr;
using testing::Optional;

// The folder "site" is the disk of whichever machine is the primary.
class Owners : public Files {
 protected:
  Owners() { make_folder("site"); }

  void make_folder(const fs::path& name) const {
    fs::create_directories(folder_ / name);
    fs::permissions(folder_ / name, fs::perms::all);
  }

  void start(const std::vector<fs::path>& volumes = {}) {
    options_.folder = folder_ / "site";
    for (const fs::path& name : volumes)
      options_.volumes.push_back({folder_ / name, folder_ / name});
    session_.emplace(options_);
    tell_time();
  }

  // Files' times are coarse, so this leaves some on both sides of it.
  void tell_time() {
    std::this_thread::sleep_for(15ms);
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    session_->client.guest->set_time({.unix_ns = now / 1ns});
    session_->client.run();
    std::this_thread::sleep_for(15ms);
  }

  // To a machine whose disk is that folder, or the same.
  void take_over(const fs::path& disk = {}) {
    twin_.emplace(options_);
    fail_over(*session_, *twin_);
    if (!disk.empty()) {
      fs::rename(folder_ / "site", folder_ / "lost");
      fs::rename(folder_ / disk, folder_ / "site");
    }
    std::this_thread::sleep_for(15ms);
    twin_->set_time({.unix_ns = std::chrono::system_clock::now().time_since_epoch() / 1ns});
    session_->client.run(wire::Batch::kResend);
    std::this_thread::sleep_for(15ms);
  }

  // The answer to the last, without its newline. The others must succeed.
  std::string ask(std::initializer_list<std::string> lines) {
    std::string answer = "ok\n";
    for (const std::string& line : lines) {
      EXPECT_EQ(answer, "ok\n") << "before " << line;
      answer = session_->client.ask(line);
    }
    return answer.substr(0, answer.size() - 1);
  }
  std::string ask(const std::string& line) { return ask({line}); }

  std::string contents_of(const std::string& name) {
    const std::string opened = ask("open " + name);
    return opened == "ok" ? ask("read 99") : opened;
  }

  std::vector<Remarks::Refusal> refusals() {
    return session_->client.guest->process().remarks().refusals;
  }
  void expect_advice(const fs::path& name) {
    const std::string advice = "Add " + (folder_ / name).string() + " to guest.volumes";
    EXPECT_THAT(refusals(), Contains(Field(&Remarks::Refusal::reason, HasSubstr(advice))));
    EXPECT_THAT(session_->client.guest->log(), HasSubstr(advice));
  }

  GuestProcess::Options options_ = in_folder();
  std::optional<Session> session_;
  std::optional<Driver> twin_;
};

using Volumes = Owners;
using MachinesFiles = Owners;
using OwnFiles = Owners;

TEST_F(Volumes, StartAsTheDiskHasThem) {
  make_folder("site/inner/deep");
  put("site/inner/deep/cards", letters(300'000) + "end");
  put("site/first", "linked");
  fs::create_hard_link(folder_ / "site/first", folder_ / "site/inner/second");
  fs::create_symlink("inner/second", folder_ / "site/link");
  ASSERT_EQ(mkfifo((folder_ / "site/pipe").c_str(), 0600), 0);
  fs::permissions(folder_ / "site/inner", fs::perms::set_gid, fs::perm_options::add);
  for (const char* name : {"site/first", "site/inner", "site"})
    fs::last_write_time(folder_ / name, fs::file_time_type::clock::now() - 1h);
  start({"site"});
  for (const std::string name : {".", "first", "link", "inner", "inner/second", "inner/deep"}) {
    struct stat status {};
    ASSERT_EQ(lstat((folder_ / "site" / name).c_str(), &status), 0);
    std::ostringstream text;
    text << std::oct << status.st_mode << std::dec << " " << status.st_uid << " ";
    EXPECT_THAT(ask("describe " + name), testing::StartsWith(text.str())) << name;
    EXPECT_THAT(ask("describe " + name), testing::EndsWith(std::to_string(status.st_mtime)))
        << name;
  }
  EXPECT_EQ(ask("list"), "./first./inner./link");
  EXPECT_EQ(ask({"append first", "write !", "open link", "read 9"}), "linked!");
  EXPECT_EQ(ask({"open inner/deep/cards", "seek 300000", "read 9"}), "end");
}

TEST_F(Volumes, NeverLookAtADiskAgain) {
  put("site/done", "monday");
  put("site/kept", "old");
  make_folder("backups");
  put("backups/done", "monday");
  put("backups/stale", "");
  start({"site"});
  const auto before = disk();
  EXPECT_EQ(ask({"remove done", "append kept", "write er", "churn 3000"}), "ok");
  EXPECT_EQ(disk(), before);
  put("site/done", "tuesday");
  replace("site/kept", "new");
  EXPECT_EQ(ask("list") + contents_of("kept"), "./keptolder");
  take_over("backups");
  EXPECT_EQ(ask("list") + contents_of("kept"), "./keptolder");
  fs::remove_all(folder_ / "site");
  EXPECT_EQ(contents_of((folder_ / "site/kept").string()), "older");
  EXPECT_THAT(refusals(), testing::IsEmpty());
}

TEST_F(Volumes, ThatTheDiskLacksStartEmptyAndAreTheServers) {
  start({"site/missing/data"});
  EXPECT_EQ(ask("list missing"), "missing/data");
  EXPECT_EQ(ask("owner missing/data"), ask("user"));
  EXPECT_EQ(ask({"append missing/data/new", "write x", "list missing/data"}), "missing/data/new");
  EXPECT_EQ(ask({"remove missing/data/new", "rmdir missing/data"}), "EBUSY");
  EXPECT_EQ(ask("rename missing/data>other"), "EBUSY");
  EXPECT_EQ(ask("rename missing>other"), "EROFS");
}

TEST_F(Volumes, MayBeNamedThroughALink) {
  put("site/cards", "old");
  fs::create_directory_symlink("site/", folder_ / "current");
  start({"current/."});
  EXPECT_EQ(ask({"append cards", "write er", "open ../current/cards", "read 9"}), "older");
}

TEST_F(Volumes, KeepWhatTheServerMayNotReadAndHoldItToTheModes) {
  if (geteuid() != 0) GTEST_SKIP() << "Only root can start a guest as another user.";
  make_folder("site/private");
  make_folder("site/sticky");
  make_folder("site/closed");
  for (const char* name : {"secret", "fixed", "private/key", "sticky/roots", "closed/job"})
    put(fs::path("site") / name, "text");
  for (const auto& [name, mode] : std::map<std::string, int>{{"secret", 0600},
                                                             {"fixed", 0644},
                                                             {"private", 0700},
                                                             {"sticky", 01777},
                                                             {"closed", 0755}}) {
    fs::permissions(folder_ / "site" / name, static_cast<fs::perms>(mode));
  }
  start({"site"});
  for (const char* line : {"open secret", "append fixed", "empty fixed", "utime fixed",
                           "writable fixed", "open private/key", "open private", "enter private",
                           "append closed/new", "remove closed/job", "rename fixed>closed/job"}) {
    EXPECT_EQ(ask(line), "EACCES") << line;
  }
  for (const char* line : {"chmod fixed", "remove sticky/roots", "rename fixed>sticky/roots"})
    EXPECT_EQ(ask(line), "EPERM") << line;
  EXPECT_EQ(contents_of("fixed"), "text");
  EXPECT_EQ(ask({"append sticky/own", "remove sticky/own", "remove secret"}), "ok");
}

TEST_F(Volumes, ThatHaveNoRoomEndTheGuestWithTheReason) {
  put("site/cards", letters(2 << 20));
  auto options = in_volume();
  options.limits[Limit::kFiles] = 1;
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 1");
  EXPECT_THAT(guest.process().unprotectable(), Optional(HasSubstr("guest.files_mib")));
}

TEST_F(Volumes, ThatCannotBeReadEndTheGuestWithTheReason) {
  put("file", "");
  auto options = in_folder();
  options.volumes = {{folder_ / "file", folder_ / "file"}};
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 1");
  EXPECT_THAT(guest.process().unprotectable(),
              Optional(HasSubstr("file for guest.volumes: Not a")));
}

TEST_F(Volumes, ShareNoPathWithEachOtherOrWithALog) {
  auto complaint = [&](const std::vector<fs::path>& paths, const std::vector<fs::path>& logs) {
    std::vector<Volume> volumes;
    volumes.reserve(paths.size());
    for (const fs::path& path : paths) volumes.push_back({folder_ / path, folder_ / path});
    try {
      lay_out(volumes, {}, logs);
    } catch (const Error& error) {
      return std::string(error.what());
    }
    return std::string();
  };
  EXPECT_EQ(complaint({"site", "site2"}, {folder_ / "site.log"}), "");
  EXPECT_THAT(complaint({"site/inner", "site/"}, {}), HasSubstr("overlap"));
  EXPECT_THAT(complaint({"site", "site"}, {}), HasSubstr("overlap"));
  EXPECT_THAT(complaint({"site"}, {folder_ / "site/a.log"}), HasSubstr("guest.logs"));
  EXPECT_THAT(complaint({"/"}, {}), HasSubstr("can't be one of guest.volumes"));
}

TEST_F(Volumes, MayNotHoldTheServersProgram) {
  options_.volumes = {{BUILD_FOLDER, BUILD_FOLDER}};
  EXPECT_THAT([&] { Driver{options_}; }, testing::ThrowsMessage<Error>(HasSubstr("Move it out")));
}

// Neither its open nor a failover waits for a disk, as they may for one of the machine's files.
TEST_F(Volumes, HaveALargeFileAtOnceThoughTheBackupsDiskLacksIt) {
  put("site/cards", letters(100 << 20) + "end");
  make_folder("backups");
  start({"site"});
  session_->guest.set_file_answer({.has_backup = 1});
  EXPECT_EQ(ask("open cards"), "ok");
  EXPECT_FALSE(session_->guest.process().take_question().has_value());
  take_over("backups");
  EXPECT_EQ(ask({"seek " + std::to_string(100 << 20), "read 9"}), "end");
  EXPECT_EQ(twin_->process().unlike_twin(), std::nullopt);
}

TEST_F(MachinesFiles, AreReadOnlyAndTheAdviceNamesTheirFolder) {
  make_folder("site/spool/empty");
  put("site/spool/job", "pay");
  start();
  EXPECT_EQ(ask({"enter spool", "append own"}), "ok");
  for (const char* line : {"append job", "empty job", "remove job", "rename job>done", "chmod job",
                           "rename own>job", "link job>again", "utime job", "writable job",
                           "rmdir empty", "rename empty>other", "chmod ."}) {
    EXPECT_EQ(ask(line), "EROFS") << line;
  }
  EXPECT_EQ(ask("list"), "./empty./job./own");
  expect_advice("site/spool");
  EXPECT_THAT(session_->guest.log(), testing::Not(HasSubstr("spool/job")));
  replace("site/spool/job", "refund");
  EXPECT_EQ(contents_of("job"), "refund") << "A refused change hides no later version.";
}

TEST_F(MachinesFiles, AJobThatCouldNotBeRemovedShowsWhatIsAddedOrWrittenOverIt) {
  make_folder("site/queue");
  put("site/queue/job", "pay10");
  start();
  EXPECT_EQ(ask({"open queue/job", "remove queue/job"}), "EROFS");
  std::ofstream(folder_ / "site/queue/job", std::ios::app) << "00";
  EXPECT_EQ(ask("read 99"), "pay1000");
  fs::rename(folder_ / "site/queue", folder_ / "site/archive");
  EXPECT_EQ(ask("list archive"), "archive/job");
}

class MachinesDatabase : public Files {
 protected:
  void operate(const std::string& action) const {
    const std::string program = " && '" BUILD_FOLDER "'/tests/sqlite_checks ";
    ASSERT_EQ(std::system(("cd " + folder_.string() + program + action + " >/dev/null").c_str()),
              0);
    fs::permissions(folder_ / "cards.db", fs::perms::all);
  }
};

TEST_F(MachinesDatabase, ShowsEachChangeToAServerThatOnlyQueriesIt) {
  operate("make");
  Driver guest(in_folder({"sqlite_checks", "watch"}));
  guest.wait(1500ms);
  operate("add");
  guest.wait(1s);
  for (Time end = Clock::now() + 5s; !guest.log().ends_with("2 cards\n") && Clock::now() < end;)
    std::this_thread::sleep_for(1ms);
  EXPECT_THAT(guest.log(), testing::EndsWith("1 cards\n2 cards\n"));
}

TEST_F(MachinesDatabase, InWalModeIsRefusedSinceNoChangeWouldShow) {
  operate("make");
  operate("use_log");
  Driver guest(in_folder({"sqlite_checks", "watch"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 2");
  EXPECT_THAT(guest.log(), HasSubstr("Add " + folder_.string() + " to guest.volumes"));
}

TEST_F(OwnFiles, StayTheServersWhateverTheNextDiskHas) {
  make_folder("backups/tmp");
  make_folder("site/only/here");
  put("backups/tmp/stale", "");
  start();
  EXPECT_EQ(ask({"append pid", "write 2", "make tmp", "append only/here/own", "write x"}), "ok");
  put("backups/pid", "77");
  take_over("backups");
  session_->client.wait(1500ms);
  EXPECT_EQ(contents_of("pid") + contents_of("only/here/own") + ask("list tmp"), "2x");
  EXPECT_EQ(ask({"append new", "write 3", "rename new>pid", "open pid", "read 9"}), "3");
  EXPECT_EQ(ask({"remove pid", "open pid"}), "ENOENT");
  EXPECT_EQ(ask({"append pid", "write 4", "open pid", "read 9"}), "4");
  EXPECT_THAT(refusals(), testing::IsEmpty());
}

TEST_F(OwnFiles, ThatAProgramMakesTooFailLoudlyUntilItsFileIsGone) {
  start();
  EXPECT_EQ(ask({"append users", "write old", "make inbox", "append inbox/own"}), "ok");
  replace("site/users", "new");
  make_folder("site/inbox");
  put("site/inbox/job", "pay");
  for (const char* line : {"open users", "append users", "describe users", "remove users",
                           "open inbox", "open inbox/job", "open inbox/own", "open inbox/a/b"}) {
    EXPECT_EQ(ask(line), "ESTALE") << line;
  }
  expect_advice("site");
  fs::remove(folder_ / "site/users");
  EXPECT_EQ(contents_of("users"), "old");
}

TEST_F(OwnFiles, AlsoAfterAFailoverThoughNobodyHadAsked) {
  start();
  session_->client.run(wire::Batch::kCut);
  EXPECT_EQ(ask({"append users", "write old", "append rates"}), "ok");
  put("site/users", "new");
  session_->client.wait(1500ms);
  EXPECT_TRUE(session_->guest.process().take_wish_for_checkpoint());
  expect_advice("site");
  take_over();
  EXPECT_EQ(contents_of("users"), "ESTALE");
  put("site/rates", "new");
  EXPECT_EQ(contents_of("rates"), "ESTALE");
}

TEST_F(OwnFiles, AreNotContestedByALockstepBackupsDisk) {
  start();
  EXPECT_EQ(ask({"append pid", "write 2"}), "ok");
  twin_.emplace(options_);
  fail_over(*session_, *twin_);
  twin_->mirror();
  put("site/pid", "77");
  EXPECT_EQ(contents_of("pid"), "2");
}

TEST_F(OwnFiles, ThatWereRemovedBringBackNoLeftoverButALaterFileShows) {
  make_folder("backups");
  put("backups/job", "stale");
  start();
  EXPECT_EQ(ask({"append job", "remove job", "append next", "remove next", "churn 3000"}), "ok");
  put("backups/next", "new");
  take_over("backups");
  EXPECT_EQ(ask("list") + contents_of("job"), "./nextENOENT");
  replace("site/job", "fresh");
  EXPECT_EQ(contents_of("job"), "fresh");
}

TEST_F(OwnFiles, ThatWereRemovedHideNoOtherFileHoweverManyTheyWere) {
  make_folder("backups");
  for (int number = 0; number < 100; ++number)
    put("backups/job" + std::to_string(50'001 + number), "");
  options_.limits[Limit::kFileNames] = 16;
  start();
  await_answer(session_->client, "churn 50000", "ok\n");
  EXPECT_EQ(session_->guest.process().gauges()[Limit::kFileNames].used, 0U);
  take_over("backups");
  EXPECT_EQ(ask("count ."), "100");
}

TEST_F(OwnFiles, AFileThatIsMadeJustAfterARemovalShows) {
  start();
  for (int round = 0; round < 50; ++round) {
    const std::string name = std::to_string(round);
    ASSERT_EQ(ask({"append " + name, "remove " + name}), "ok");
    put("site/" + name, "new");
    ASSERT_EQ(contents_of(name), "new");
  }
  take_over();
  EXPECT_EQ(ask("count ."), "50");
}

TEST_F(OwnFiles, KeepTheirFolderOnlyWhileTheyLast) {
  make_folder("site/release");
  put("site/release/page", "new");
  start();
  for (const std::string name : {"used", "kept"}) {
    make_folder("site/" + name);
    EXPECT_EQ(ask("append " + name + "/own"), "ok");
    if (name == "used") ask("remove used/own");
    fs::remove(folder_ / "site" / name);
    fs::create_directory_symlink("release", folder_ / "site" / name);
  }
  EXPECT_EQ(contents_of("used/page") + contents_of("kept/own"), "new");
}

class Restart : public Owners {
 protected:
  // As a machine does that has loaded the image from its store.
  void restart(const std::function<void()>& change_settings = [] {}) {
    const auto options = hand_over(change_settings);
    session_.emplace(options);
    tell_time();
  }

  GuestProcess::Options hand_over(const std::function<void()>& change_settings) {
    twin_.emplace(options_);
    fail_over(*session_, *twin_);
    files_ = twin_->process().hand_over_files();
    change_settings();
    auto options = options_;
    options.last_files_fd = files_.get();
    options.last_volumes = twin_->process().volume_paths();
    twin_.reset();
    return options;
  }

  void add_volume(const fs::path& name) {
    options_.volumes.push_back({folder_ / name, folder_ / name});
  }

  Descriptor files_;
};

TEST_F(Restart, KeepsEveryFileOfTheImageAndTakesNoneFromTheDisk) {
  make_folder("site/data");
  make_folder("site/data/inner");
  make_folder("site/other");
  put("site/data/done", "monday");
  put("site/data/inner/cards", letters(300'000) + "end");
  put("site/data/balance", "000");
  fs::create_symlink("inner/cards", folder_ / "site/data/link");
  options_.cores = 2;
  start({"site/data"});
  EXPECT_EQ(ask({"remove data/done", "map data/balance", "store 100", "append other/pid", "write 2",
                 "link other/pid>data/pid", "make tmp", "make tmp/empty", "append tmp/sparse",
                 "resize 100000000000", "write x", "chmod tmp/sparse"}),
            "ok");
  auto descriptions = [&] {
    std::string text;
    for (const char* name : {"data", "data/link", "data/pid", "tmp", "tmp/empty", "tmp/sparse"})
      text += ask(std::string("describe ") + name) + "\n";
    return text;
  };
  const std::string before = descriptions();
  restart();
  EXPECT_EQ(descriptions(), before);
  EXPECT_EQ(ask("list data"), "data/balancedata/innerdata/linkdata/pid");
  EXPECT_EQ(contents_of("data/balance"), "100");
  EXPECT_EQ(ask({"open data/link", "seek 300000", "read 9"}), "end");
  EXPECT_EQ(ask({"open tmp/sparse", "seek 100000000000", "read 9"}), "x");
  EXPECT_EQ(ask({"append data/pid", "write 3", "open other/pid", "read 9"}), "23");
  EXPECT_LT(session_->guest.process().gauges()[Limit::kFiles].used, 1U << 20);
  put("site/other/pid", "77");
  EXPECT_EQ(contents_of("other/pid"), "ESTALE");
}

TEST_F(Restart, KeepsFilesThatAreBeyondTheLimitAndTheLimitToo) {
  options_.limits[Limit::kFiles] = 1;
  start();
  session_->guest.set_limit(Limit::kFiles, 4);
  EXPECT_EQ(ask({"append journal", "writev 3000000"}), "3000002");
  session_->guest.set_limit(Limit::kFiles, 2);
  ask("list");
  restart();
  EXPECT_EQ(ask({"open journal", "seek 3000000", "read 9"}), "bc");
  EXPECT_EQ(session_->guest.process().gauges()[Limit::kFiles].limit, 2U << 20);
}

TEST_F(Restart, AddsAVolumeFromTheDiskAndKeepsWhatTheServerHadMadeThere) {  // bug 1206
  for (const char* name : {"site/old", "site/data/inner"}) make_folder(name);
  put("site/data/tariff", "1");
  start({"site/old"});
  EXPECT_EQ(ask({"append old/kept", "write k", "append data/inner/own", "write o"}), "ok");
  put("site/data/inner/own", "a stray");
  restart([&] { add_volume("site/data"); });
  fs::remove_all(folder_ / "site/data");
  for (int round = 0; round < 2; ++round, restart())
    EXPECT_EQ(contents_of("old/kept") + contents_of("data/inner/own") + contents_of("data/tariff"),
              "ko1");
  EXPECT_EQ(ask({"append data/tariff", "write 2", "open data/tariff", "read 9"}), "12");
}

TEST_F(Restart, AVolumeThatIsAddedNeedsRoom) {
  options_.limits[Limit::kFiles] = 1;
  make_folder("site/data");
  put("site/data/large", letters(2'000'000));
  start();
  Driver next(hand_over([&] { add_volume("site/data"); }));
  EXPECT_EQ(next.run_to_exit(), "exited with status 1");
  EXPECT_THAT(next.process().unprotectable(), Optional(HasSubstr("no room")));
}

TEST_F(Restart, DropsAVolumeThatIsEmpty) {
  make_folder("site/data");
  start({"site/data"});
  put("site/data/tariff", "the disk's");
  restart([&] { options_.volumes.clear(); });
  EXPECT_EQ(contents_of("data/tariff"), "the disk's");
}

TEST_F(Restart, ButNoneThatHasFiles) {
  make_folder("site/data");
  start({"site/data"});
  EXPECT_EQ(ask("append data/ledger"), "ok");
  Driver next(hand_over([&] { options_.volumes.clear(); }));
  EXPECT_EQ(next.run_to_exit(), "exited with status 1");
  EXPECT_THAT(next.process().unprotectable(), Optional(HasSubstr("data, which still has files")));
}

TEST_F(Restart, MovesAFileThatHasBecomeALogToTheDisk) {
  start();
  EXPECT_EQ(ask("append log"), "ok");
  await_answer(session_->client, "writev 20000000", "20000002\n");
  EXPECT_EQ(ask({"append pid", "write 7"}), "ok");
  const fs::path log = folder_ / "site/log";
  restart([&] { options_.logs = {log}; });
  EXPECT_EQ(ask({"append log", "write !"}), "ok");
  std::error_code ignored;
  for (int left = 1000; left > 0 && fs::file_size(log, ignored) != 20'000'003; --left)
    std::this_thread::sleep_for(10ms);
  EXPECT_EQ(fs::file_size(log), 20'000'003);
  EXPECT_EQ(contents_of("pid"), "7");
  EXPECT_LT(session_->guest.process().gauges()[Limit::kFiles].used, 1U << 20);
}

TEST_F(MachinesFiles, AreNamedByTheirFolderIfTheServerOpensThemAsItServes) {  // bug 154
  for (const char* name : {"site/rates", "site/code", "site/data"}) make_folder(name);
  for (const char* name : {"rates/visa", "rates/amex", "code/plugin.so.1", "data/cards"})
    put(fs::path("site") / name, "1");
  start({"site/data"});
  for (const char* name : {"rates/visa", "rates/amex", "code/plugin.so.1", "data/cards"})
    EXPECT_EQ(contents_of(name), "1");
  EXPECT_EQ(ask("open /etc/passwd"), "ok");
  EXPECT_THAT(session_->guest.process().remarks().data_folders,
              testing::ElementsAre((folder_ / "site/rates").string()));
}

TEST_F(Restart, NeverStartsOnHalfOfTheFiles) {
  start();
  EXPECT_EQ(ask({"append journal", "writev 3000000"}), "3000002");
  session_->client.run(wire::Batch::kCut);
  const Descriptor files = session_->guest.process().hand_over_files();
  pollfd begun{files.get(), POLLIN};
  ASSERT_EQ(poll(&begun, 1, 10'000), 1);
  kill(session_->guest.process().pid(), SIGKILL);
  options_.last_files_fd = files.get();
  Driver next(options_);
  EXPECT_EQ(next.run_to_exit(), "exited with status 1");
  EXPECT_THAT(next.process().unprotectable(), Optional(HasSubstr("stopped coming")));
}

TEST_F(OwnFiles, MayBeMovedIntoAVolumeAndOut) {
  make_folder("site/data");
  put("site/data/job", "pay");
  start({"site/data"});
  EXPECT_EQ(ask({"append new", "write x", "rename new>data/new", "rename data/job>job"}), "ok");
  EXPECT_EQ(contents_of("data/new") + contents_of("job") + ask("list"), "xpay./data./job");
}

}  // namespace
}  // namespace abreast::launch
