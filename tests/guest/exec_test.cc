// execve in a guest, and the first programs that need it.
#include "files.h"
#include "guest/core/format.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;

constexpr const char* kWell = "exited with status 0";

// The guest's user may not be able to reach the build's folder.
class Exec : public Files {
 protected:
  std::string copy_of(const std::string& program, const std::string& name) const {
    fs::copy_file(BUILD_FOLDER "/tests/" + program, folder_ / name);
    return folder_ / name;
  }

  GuestProcess::Options running(std::vector<std::string> command) const {
    auto options = in_folder();
    options.command = std::move(command);
    return options;
  }

  GuestProcess::Options checking(const std::string& check, const std::string& linking,
                                 const std::string& first = "dynamic") const {
    return running({copy_of("exec_checks_" + first, "first"), check,
                    copy_of("exec_checks_" + linking, "second")});
  }

  static std::string log_of(const GuestProcess::Options& options, const char* end = kWell) {
    Driver guest(options);
    EXPECT_EQ(guest.run_to_exit(), end) << guest.log();
    return guest.log();
  }

  void expect_as_on_linux(const GuestProcess::Options& options) const {
    EXPECT_THAT(log_of(options), testing::EndsWith("all is well\n"));
    std::string line = "cd " + folder_.string() + " && ulimit -s 8192 &&";
    for (const std::string& word : options.command) line += " " + word;
    EXPECT_EQ(std::system((line + " >/dev/null").c_str()), 0);
  }
};

// A check of exec_checks.cc, and how the program that it executes is linked.
class OfAProgram : public Exec,
                   public testing::WithParamInterface<std::tuple<std::string, std::string>> {};

TEST_P(OfAProgram, ChecksPassAsTheyDoOnLinux) {
  expect_as_on_linux(checking(std::get<0>(GetParam()), std::get<1>(GetParam())));
}

std::string name_of(const testing::TestParamInfo<OfAProgram::ParamType>& each) {
  return std::get<0>(each.param) + "_" + std::get<1>(each.param);
}

INSTANTIATE_TEST_SUITE_P(Every, OfAProgram,
                         testing::Combine(testing::Values("words", "scripts", "threads", "memory",
                                                          "protections", "by_descriptor"),
                                          testing::Values("dynamic", "fixed", "static",
                                                          "static_pie")),
                         name_of);
INSTANTIATE_TEST_SUITE_P(One, OfAProgram,
                         testing::Combine(testing::Values("errors", "descriptors", "signals",
                                                          "from_a_handler", "first_programs_link",
                                                          "cancelling", "small_stack"),
                                          testing::Values("dynamic")),
                         name_of);

TEST_F(Exec, EndsTheOtherThreadsOnSeveralCores) {
  auto options = checking("threads", "fixed");
  options.cores = 2;
  EXPECT_EQ(log_of(options), "all is well\n");
}

TEST_F(Exec, ALoaderThatIsRunByNameKeepsToASmallStackToo) {
  expect_as_on_linux(running({"/usr/bin/env", "/lib64/ld-linux-x86-64.so.2",
                              copy_of("exec_checks_dynamic", "first"), "then_small_stack"}));
}

TEST_F(Exec, HandlersAreRefusedASecondSmallStackSinceCoroutinesWouldShareItsStandIn) {
  EXPECT_THAT(log_of(checking("second_small_stack", "dynamic")),
              HasSubstr("sigaltstack was refused: a thread's handlers can use only one stack"));
}

TEST_F(Exec, AStaticProgramMayBeTheFirst) {
  expect_as_on_linux(checking("words", "fixed", "static"));
}

TEST_F(Exec, AScriptMayBeTheFirstAndNeedsNoRefusedCall) {
  for (const std::string shell : {"/bin/sh", "/bin/bash"}) {
    put("script", "#!" + shell + " -e\ncd /\nexport A=\"$1 and $#\"\nexec printenv A\n");
    EXPECT_EQ(log_of(running({folder_ / "script", "one", "two"})), "one and 2\n");
  }
}

TEST_F(Exec, AFirstProgramThatCannotBeExecutedSaysWhy) {
  put("script", "#!/absent\n");
  EXPECT_THAT(log_of(running({folder_ / "script"}), "exited with status 127"),
              HasSubstr("Cannot execute " + (folder_ / "script").string() + ": No such file"));
}

TEST_F(Exec, LibcsBusyCallsKeepTheirShortCuts) { log_of(checking("short_cuts", "dynamic")); }

TEST_F(Exec, TheProcessorsMaskOutlastsANewEnvironment) {
  const std::string log = log_of(checking("environment", "dynamic"));
  EXPECT_THAT(log, HasSubstr("short-cuts.so:libm.so.6\n"));
  EXPECT_THAT(log, testing::ContainsRegex("TUNABLES=glibc.cpu.hwcaps=-.*:glibc.malloc.check=0\n"));
  EXPECT_THAT(log, HasSubstr("OPENSSL_ia32cap=~"));
}

TEST_F(Exec, WhatCannotBehaveAsOnLinuxIsRefusedByName) {
  const std::string log = log_of(checking("refused", "fixed", "fixed"));
  for (const std::string reason : {"cut short", "not for x86-64", "Put /usr/bin/env"})
    EXPECT_THAT(log, testing::ContainsRegex("execve was refused: [^\n]*" + reason));
}

TEST_F(Exec, AStaticProgramIsRefusedTheCancellingOfAThreadThatWaits) {
  EXPECT_THAT(log_of(checking("cancelling", "static"), "exited with status 5"),
              HasSubstr("tgkill was refused"));
}

TEST_F(Exec, AProgramThatDoesNotFitIsKilled) {
  auto options = running({"/usr/bin/env", "/usr/bin/python3", "-c", ""});
  options.limits[Limit::kMemory] = 4;
  Driver guest(options);
  EXPECT_THAT(guest.run_to_exit(), HasSubstr("killed by signal 11"));
  EXPECT_THAT(guest.log(), HasSubstr("could not be loaded"));
}

class OfAServer : public Exec, public testing::WithParamInterface<const char*> {};

TEST_P(OfAServer, GoesOnInATwinWhoseDiskLacksIt) {
  const std::string server = copy_of(GetParam(), "server");
  const auto options = running({"/bin/sh", "-c", "exec " + server + " level"});
  Session session(options);
  EXPECT_EQ(session.client.ask("before"), "before\n");
  fs::remove(server);
  Driver twin(options);
  fail_over(session, twin);
  EXPECT_EQ(session.client.ask("after"), "after\n");
  EXPECT_EQ(session.guest.log() + twin.log(), "");
}

INSTANTIATE_TEST_SUITE_P(Both, OfAServer, testing::Values("sample_server", "static_server"));

TEST_F(Exec, AStaticServersTwinStartsFromTheKeptStarterAlone) {
  auto options = running({copy_of("static_server", "server"), "level"});
  Session session(options);
  fs::remove(folder_ / "server");
  options.copies = session.guest.process().take_files();
  Driver twin(options);
  EXPECT_EQ(twin.process().fingerprint(), session.guest.process().fingerprint());
  fail_over(session, twin);
  EXPECT_EQ(session.client.ask("after"), "after\n");
}

[[gnu::format(printf, 2, 3)]] void expect_as_libc(size_t room, const char* format, ...) {
  std::string ours(100, '?');
  std::string theirs = ours;
  va_list values;
  va_start(values, format);
  const int length = guest::format_text(ours.data(), room, format, values);
  va_end(values);
  va_start(values, format);
  EXPECT_EQ(length, std::vsnprintf(theirs.data(), room, format, values));
  va_end(values);
  EXPECT_EQ(ours, theirs);
}

TEST(Format, GivesWhatLibcDoes) {
  for (const size_t room : {0, 1, 7, 100}) {
    expect_as_libc(room, "%s|%-8s|%8s|%.2s|%.*s|%.*s|%%", "a", "b", "c", "def", 1, "gh", 0, "i");
    expect_as_libc(room, "%d %ld %u %zu", -1, INT64_MIN, UINT32_MAX, SIZE_MAX);
    expect_as_libc(room, "%05x %032d %02ld %04d %-20lu|", 0xabU, 1, 123L, -5, 7UL);
  }
}

}  // namespace
}  // namespace abreast::launch
