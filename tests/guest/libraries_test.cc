// The runtime shares a process with the server's libraries, and must not come between them.
#include <gmock/gmock.h>
#include <sched.h>

#include <filesystem>
#include <set>
#include <sstream>

#include "base/test_support.h"
#include "client.h"

namespace abreast::launch {
namespace {

namespace fs = std::filesystem;

constexpr long kMseal = 462;

// The last word of each line that the command prints about the runtime.
std::set<std::string> ask_about_runtime(const std::string& command, const std::string& filter = "",
                                        const std::string& file = sample_options().runtime) {
  std::string line = command + " '" + file + "' " + filter;
  std::unique_ptr<FILE, int (*)(FILE*)> output(popen(line.c_str(), "r"), pclose);
  std::set<std::string> words;
  for (std::array<char, 512> text{}; fgets(text.data(), text.size(), output.get()) != nullptr;) {
    std::istringstream row(text.data());
    std::string word;
    while (row >> word) {
    }
    words.insert(word);
  }
  return words;
}

TEST(Libraries, TheRuntimeBringsNoNamesButLibcsIntoTheProcess) {
  EXPECT_THAT(ask_about_runtime("objdump -p", "| grep NEEDED"),
              testing::IsSubsetOf({"libc.so.6", "ld-linux-x86-64.so.2"}));
  EXPECT_THAT(ask_about_runtime("nm -D --defined-only"),
              testing::UnorderedElementsAreArray({"abreast_guest_start",
                                                  "__read_chk",
                                                  "__recv_chk",
                                                  "accept",
                                                  "accept4",
                                                  "close",
                                                  "epoll_ctl",
                                                  "epoll_pwait",
                                                  "epoll_wait",
                                                  "fcntl64",
                                                  "getrandom",
                                                  "gettimeofday",
                                                  "poll",
                                                  "read",
                                                  "readv",
                                                  "recv",
                                                  "recvmsg",
                                                  "send",
                                                  "sendmsg",
                                                  "setsockopt",
                                                  "time",
                                                  "write",
                                                  "writev"}));
  // Names that begin so are reserved for the compiler.
  EXPECT_THAT(ask_about_runtime("nm -D --undefined-only"),
              testing::Each(testing::ContainsRegex("@GLIBC_|^_[_A-Z]")));
}

TEST(Libraries, AnExecutedProgramHasEveryShortCutAndTheRuntimeFormatsWithoutLibc) {
  auto names = ask_about_runtime("nm -D --defined-only");
  names.erase("abreast_guest_start");
  names.insert("_dl_find_object");
  EXPECT_EQ(ask_about_runtime("nm -D --defined-only", "",
                              BUILD_FOLDER "/src/guest/libabreast-short-cuts.so"),
            names);
  EXPECT_THAT(ask_about_runtime("nm -D --undefined-only", "| grep snprintf"), testing::IsEmpty());
}

// The name of one of library_checks' checks.
class WithPlugins : public testing::TestWithParam<const char*> {
 protected:
  // The guest's user may not be able to reach the build's folder.
  WithPlugins() {
    fs::permissions(folder_.path(), fs::perms::all);
    for (const auto& entry : fs::directory_iterator(BUILD_FOLDER "/tests")) {
      if (entry.path().string().ends_with("_plugin.so")) fs::copy(entry, folder_.path());
    }
  }

  TemporaryFolder folder_;
};

TEST_P(WithPlugins, ChecksPassAsTheyDoOnLinux) {
  auto options = options_for({"library_checks", GetParam()});
  options.folder = folder_.path();
  const std::string preload = "LD_PRELOAD=" + options.folder + "/libwrapper_plugin.so";
  options.environment = {preload};
  std::string bare = "cd " + options.folder + " && " + preload + " '" + options.command.front() +
                     "' " + GetParam();
  ASSERT_EQ(std::system((bare + " >/dev/null").c_str()), 0);
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_EQ(guest.log(), "all is well\n");
}

TEST_F(WithPlugins, ALibraryGetsTheServicesClocksWhereTheVdsoIsSealed) {  // bug 742
  if (syscall(kMseal, 0, 0, 0) != 0) GTEST_SKIP() << "This kernel seals nothing.";
  auto options = options_for({"library_checks", "vdso"});
  options.environment = {"LD_PRELOAD=" + std::string(folder_.path()) + "/libsealing_plugin.so"};
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_EQ(guest.log(), "all is well\n");
}

// The input log is then not used, since no replay might give the same answers.
class UnseenInput : public WithPlugins {
 protected:
  GuestProcess::Options drawing_with(const std::string& plugin) {
    auto options = options_for({"drawing_server", "draw"});
    options.reports_draws = true;
    options.environment = {"LD_PRELOAD=" + (fs::path(folder_.path()) / plugin).string()};
    return options;
  }

  wire::Repeats repeats_with(const std::string& plugin) {
    Driver driver(drawing_with(plugin));
    driver.run();
    driver.skip(2ms);
    driver.run();
    draws_ = driver.draws().size();
    return driver.repeats();
  }

  size_t draws_ = 0;
};

TEST_F(UnseenInput, IsSuspectedOfCodeThatAsksForItsProcessorByLsl) {  // bug 346
  EXPECT_EQ(repeats_with("libnamesake_plugin.so"), wire::Repeats::kExactly);
  EXPECT_EQ(repeats_with("liblsl_plugin.so"), wire::Repeats::kAsFarAsSeen);
}

TEST_F(UnseenInput, AndOfAnyCodeWhereThePageOfTimesIsSealed) {
  if (syscall(kMseal, 0, 0, 0) != 0) GTEST_SKIP() << "This kernel seals nothing.";
  EXPECT_EQ(repeats_with("libsealing_plugin.so"), wire::Repeats::kAsFarAsSeen);
  EXPECT_EQ(draws_, 7) << "It must still replay what another kernel has logged.";
}

TEST_F(UnseenInput, AndOfCpuidThatCanNeitherBeTrappedNorBeToldFromData) {  // bug 346
  EXPECT_EQ(repeats_with("libuntrapped_tableless_plugin.so"), wire::Repeats::kAsFarAsSeen);
}

TEST_F(UnseenInput, ButAnyOtherCpuidGivesTheSameOnEveryProcessor) {  // bug 346
  cpu_set_t allowed;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
  if (CPU_COUNT(&allowed) < 2) GTEST_SKIP() << "There is only one processor.";
  Driver driver(drawing_with("libuntrapped_plugin.so"));
  for (int processor = 0, batches = 0; batches < 2; ++processor) {
    if (!CPU_ISSET(processor, &allowed)) continue;
    cpu_set_t one{};
    CPU_SET(processor, &one);
    ASSERT_EQ(sched_setaffinity(driver.process().pid(), sizeof one, &one), 0);
    driver.run();
    driver.skip(2ms);
    ++batches;
  }
  EXPECT_EQ(driver.log(), "unmoved\n");
  EXPECT_EQ(driver.repeats(), wire::Repeats::kExactly);
}

TEST_F(WithPlugins, OneThatChoosesRoutinesForOthersMayUseAnyFeature) {
  auto options = sample_options();
  options.environment = {"LD_PRELOAD=" + std::string(folder_.path()) + "/libcloned_plugin.so"};
  const Fingerprint print = Driver(options).process().fingerprint();
  EXPECT_EQ(print.features_used, print.features_offered);
}

INSTANTIATE_TEST_SUITE_P(Every, WithPlugins,
                         testing::Values("namesakes", "lazy_binding", "wrappers", "vdso"),
                         [](const auto& check) { return check.param; });

}  // namespace
}  // namespace abreast::launch
