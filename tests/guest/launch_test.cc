#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "client.h"
#include "io/launch/program.h"
#include "io/launch/user.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;

void expect_refusal(const GuestProcess::Options& options, const std::string& reason) {
  EXPECT_THAT([&] { GuestProcess guest(options); },
              testing::ThrowsMessage<Error>(HasSubstr(reason)));
}

TEST(Launch, SaysWhatIsWrong) {
  expect_refusal(options_for({"absent"}), "No such file");
  auto options = sample_options();
  options.command = {"/etc/passwd"};
  expect_refusal(options, "has no #! line, is not an x86-64 ELF file");
  options = sample_options();
  options.user = "no-such-user";
  expect_refusal(options, "user no-such-user does not exist");
  options = sample_options();
  options.runtime = options.command.front();
  expect_refusal(options, "is not Abreast's guest runtime");
}

TEST(Launch, AGoProgramThatNamesALoaderButNoLibcCountsAsStatic) {
  const GuestFile etcd("etcd", Descriptor(open("/usr/bin/etcd", O_RDONLY | O_CLOEXEC)));
  Buffer bytes(etcd.bytes().begin(), etcd.bytes().end());
  auto* segments = reinterpret_cast<Elf64_Phdr*>(&bytes[etcd.header().e_phoff]);
  for (Elf64_Phdr& segment : std::span(segments, etcd.header().e_phnum)) {
    if (segment.p_type == PT_DYNAMIC) segment.p_type = PT_NULL;
  }
  const Descriptor copy(memfd_create("etcd", MFD_CLOEXEC));
  ASSERT_EQ(write(copy.get(), bytes.data(), bytes.size()), std::ssize(bytes));
  EXPECT_EQ(kind_of_program("/proc/self/fd/" + std::to_string(copy.get())), ProgramKind::kStatic);
  EXPECT_EQ(kind_of_program("/usr/bin/etcd"), ProgramKind::kDynamic);
}

TEST(Launch, FindsABareNameAndGivesOnlyTheConfiguredEnvironment) {
  auto options = sample_options();
  options.command = {"env"};
  options.environment = {"COLOUR=green"};
  Driver guest(options);
  EXPECT_EQ(guest.log(), "");  // it is parked before any of its own code
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), HasSubstr("COLOUR=green\n"));
  EXPECT_THAT(guest.log(), Not(HasSubstr("PATH=")));
}

TEST(Launch, TheGuestHasNoPrivileges) {
  Driver guest(sample_options());
  std::string status;
  std::getline(std::ifstream("/proc/" + std::to_string(guest.process().pid()) + "/status"), status,
               '\0');
  EXPECT_THAT(status, Not(HasSubstr("Uid:\t0")));
  EXPECT_THAT(status, HasSubstr("NoNewPrivs:\t1"));
  for (std::string set : {"CapInh", "CapPrm", "CapEff", "CapAmb"}) {
    EXPECT_THAT(status, HasSubstr(set + ":\t0000000000000000"));
  }
}

// Exits with the number of ways in which a process of that user gets at the guest's memory.
[[noreturn]] void pry(pid_t guest, User user) {
  if (setgid(user.group) != 0 || setuid(user.id) != 0) _exit(99);
  int ways = ptrace(PTRACE_SEIZE, guest, nullptr, nullptr) == 0 ? 1 : 0;
  for (const std::string& name : {std::string("mem"), "fd/" + std::to_string(guest::kImageFd),
                                  "fd/" + std::to_string(guest::kControlFd)}) {
    ways += open(("/proc/" + std::to_string(guest) + "/" + name).c_str(), O_RDONLY) >= 0 ? 1 : 0;
  }
  _exit(ways);
}

TEST(Launch, NoOtherProcessOfTheGuestsUserGetsAtItEvenWhileItIsBeingLoaded) {
  if (geteuid() != 0) GTEST_SKIP() << "It takes two users.";
  const std::string fifo = "/tmp/abreast-library-" + std::to_string(getpid());
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600) | chmod(fifo.c_str(), 0644), 0);
  auto options = sample_options();
  options.environment = {"LD_PRELOAD=" + fifo};
  std::atomic<pid_t> launcher_id = 0;
  const std::jthread launcher([&] {  // A launch lasts until the libraries are loaded.
    launcher_id = gettid();
    const GuestProcess guest(options);
  });
  Descriptor library(open(fifo.c_str(), O_WRONLY | O_CLOEXEC));  // the loader now waits to read it
  unlink(fifo.c_str());
  pid_t pid = 0;
  ASSERT_TRUE(std::ifstream("/proc/self/task/" + std::to_string(launcher_id) + "/children") >> pid);
  EXPECT_EXIT(pry(pid, find_user(options.user)), testing::ExitedWithCode(0), "");
}

// A change of user sets the flag to fs.suid_dumpable: 0 by default, but 2 under systemd, which lets
// a core be dumped. Starting from 1 shows such a change with either.
TEST(Launch, LeavesTheHostsDumpableFlagAsItWas) {
  auto options = sample_options();
  options.logs = {"/nowhere/server.log"};  // whose thread changes its user too
  for (int dumpable : {0, 1}) {
    ASSERT_EQ(prctl(PR_SET_DUMPABLE, dumpable), 0);
    Driver guest(options);
    for (int look = 0; look < 1000 && prctl(PR_GET_DUMPABLE) != dumpable; ++look) usleep(1000);
    EXPECT_EQ(prctl(PR_GET_DUMPABLE), dumpable);
  }
}

TEST(Launch, ReportsADeath) {
  Driver guest(sample_options());
  EXPECT_EQ(guest.process().exit_reason(), std::nullopt);
  kill(guest.process().pid(), SIGKILL);
  EXPECT_THAT(guest.run_to_exit(), HasSubstr("killed by signal 9"));
}

TEST(Launch, TwinsHaveOneFingerprintAndOthersDoNot) {
  Driver guest(sample_options());
  Driver twin(sample_options(Inject::kAll));
  EXPECT_EQ(guest.process().fingerprint(), twin.process().fingerprint());
  EXPECT_EQ(guest.process().layout(), twin.process().layout());

  auto differs = [&](const GuestProcess::Options& options, const std::string& name) {
    return Driver(options).process().fingerprint().hashes.at(name) !=
           guest.process().fingerprint().hashes.at(name);
  };
  EXPECT_TRUE(differs(options_for({"posix_checks"}), "copies of the program"));
  EXPECT_TRUE(differs(options_for({"sample_server", "edge"}), "commands or environments"));
  EXPECT_FALSE(differs(options_for({"sample_server", "edge"}), "copies of the program"));
  EXPECT_FALSE(differs(options_for({"posix_checks"}), "copies of libc.so.6"));
  auto narrow = sample_options();
  narrow.mtu_bytes = 1450;
  EXPECT_FALSE(differs(narrow, "service.mss"));
  narrow.most_mss = 1410;
  EXPECT_TRUE(differs(narrow, "service.mss"));
}

}  // namespace
}  // namespace abreast::launch
