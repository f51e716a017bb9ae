// A guest on several cores: its threads run at once, and a cut stops them all.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "client.h"
#include "io/launch/polling_governor.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;
using wire::Batch;

constexpr size_t kCores = 4;
constexpr uint32_t kClients = 6;

GuestProcess::Options on_cores(std::vector<std::string> command, Duration spin = {}) {
  GuestProcess::Options options = options_for(std::move(command), Inject::kAll);
  options.spin = spin;
  options.cores = kCores;
  options.limits[Limit::kMemory] = 4096;  // for stacks
  return options;
}

struct Racing {
  explicit Racing(Duration spin = {}) : guest(on_cores({"racing_server"}, spin)) {
    guest.run();
    clients = connect_clients(guest, kClients);
  }

  // The first `count` clients send it in the same batch. A busy machine may delay their answers.
  std::vector<std::string> ask(const std::string& command, size_t count = kClients) {
    std::vector<size_t> before;
    for (Client& client : std::span(clients).first(count)) {
      before.push_back(client.received.size());
      client.send(command + "\n");
    }
    std::vector<std::string> answers;
    for (const Time end = Clock::now() + 60s; answers.size() < count && Clock::now() < end;) {
      const Output output = guest.run();
      answers.clear();
      for (size_t index = 0; index < count; ++index) {
        clients[index].take(output);
        std::string answer = clients[index].received.substr(before[index]);
        if (!answer.empty()) answers.push_back(answer);
      }
    }
    return answers;
  }

  uint64_t spins() { return std::stoull(ask("spins", 1).at(0)); }

  void become(Racing& other) {
    guest.run(Batch::kCut);
    other.guest.run(Batch::kCut);
    guest.overwrite_with(other.guest);
    clients = moved_to(guest, other.clients);
  }

  Digest image_digest() const {
    Digest digest{};
    guest.for_each_extent([&](uint64_t, Bytes bytes) { digest = digest_of(bytes, digest); });
    return digest;
  }

  Driver guest;
  std::vector<Client> clients;
};

bool is_running(pid_t pid) {
  std::string line;
  std::getline(std::ifstream("/proc/" + std::to_string(pid) + "/stat"), line);
  return !line.empty() && line.find(") Z ") == std::string::npos;
}

Duration time_used_by(pid_t pid) {
  clockid_t clock = 0;
  timespec used{};
  EXPECT_TRUE(clock_getcpuclockid(pid, &clock) == 0 && clock_gettime(clock, &used) == 0);
  return used.tv_sec * 1s + Duration(used.tv_nsec);
}

template <typename Condition>
bool comes_true(Condition met) {
  for (const Time end = Clock::now() + 30s; !met(); std::this_thread::sleep_for(1ms)) {
    if (Clock::now() > end) return false;
  }
  return true;
}

TEST(Cores, AreAllSeenAndAllUsed) {
  Racing server;
  EXPECT_EQ(server.ask("processors", 1).at(0), "4 4\n");
  server.ask("spin", kCores);
  auto has_worked = [&](size_t core) {
    return time_used_by(server.guest.process().pid_of(core)) > 100ms;
  };
  EXPECT_TRUE(comes_true([&] {
    server.guest.run();
    return has_worked(1) && has_worked(2) && has_worked(3) && has_worked(4);
  }));
  const Duration of_core_zero = time_used_by(server.guest.process().pid());
  EXPECT_GT(server.guest.process().processor_time_of_all_cores(), of_core_zero + 400ms);
}

TEST(Cores, RunABusyThreadBetweenBatchesAndStopItAtACut) {
  Racing server;
  server.ask("spin", 2);
  while (server.guest.runaway_threads() < 2) server.guest.run();
  const Digest running = server.image_digest();
  EXPECT_TRUE(comes_true([&] { return server.image_digest() != running; }));

  server.guest.run(Batch::kCut);
  const Digest parked = server.image_digest();
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(server.image_digest(), parked);
}

TEST(Cores, AreSharedWhenMoreThreadsSpinThanThereAreCores) {
  Racing server;
  server.ask("spin");
  while (server.guest.runaway_threads() < static_cast<int>(kClients)) server.guest.run();
  EXPECT_THAT(server.ask("hello"), testing::SizeIs(kClients));
}

// The batches are spaced by the time that the guest uses, so a busy machine changes nothing.
TEST(Cores, FinishTheBatchOfAThreadThatNeverWaitsThoughInputKeepsComing) {
  Racing server(200us);
  GuestProcess& process = server.guest.process();
  server.clients[0].send("toil\n");
  const uint64_t first = server.guest.last_batch() + 1;
  while (process.finished_batch() < first) {
    const Duration next = time_used_by(process.pid()) + 4ms;
    server.guest.skip(4ms);
    server.guest.feed();
    ASSERT_TRUE(comes_true(
        [&] { return time_used_by(process.pid()) > next || process.finished_batch() >= first; }));
  }
  EXPECT_LT(server.guest.last_batch() - first, 100);
}

TEST(Cores, FinishBatchesBehindAThreadWithABacklogAndCallItNoRunaway) {
  Racing server;
  Client& client = server.clients[0];
  ASSERT_THAT(server.ask("hello"), testing::SizeIs(kClients));
  client.send("chores\n");
  do client.take(server.guest.run());
  while (server.guest.runaway_threads() > 0);
  const std::string chores(600, 'x');
  client.send(chores);
  size_t batches = 0;
  for (; !client.received.ends_with(chores); ++batches) {
    client.take(server.guest.run());
    ASSERT_EQ(server.guest.runaway_threads(), 0);
  }
  EXPECT_GT(batches, 1);
}

TEST(Cores, FinishABatchThoughManyThreadsWriteAsTheyCompute) {
  Driver guest(on_cores({"racing_server"}));
  guest.run();
  std::vector<Client> clients = connect_clients(guest, 60);
  for (Client& client : clients) client.send("rows\n");
  const Output output = guest.run();
  for (Client& client : clients) client.take(output);
  EXPECT_LT(std::ranges::count_if(clients,
                                  [](const Client& client) {
                                    return client.received.find('.') != std::string::npos;
                                  }),
            50);
}

TEST(Cores, LeaveABacklogInTheImageAtACutThatNoTwinRuns) {
  Racing server;
  Racing twin;
  ASSERT_THAT(server.ask("hello"), testing::SizeIs(kClients));
  server.clients[0].send("chores\n");
  do server.clients[0].take(server.guest.run());
  while (server.guest.runaway_threads() > 0);
  std::string chores;
  while (chores.size() < 600) chores += std::to_string(chores.size());
  server.clients[0].send(chores);
  server.clients[0].take(server.guest.run(Batch::kCut));
  EXPECT_FALSE(server.clients[0].received.ends_with(chores));

  twin.guest.run(Batch::kCut);
  twin.guest.overwrite_with(server.guest);
  Client client = moved_to(twin.guest, server.clients).at(0);
  EXPECT_TRUE(comes_true([&] {
    client.acknowledge();  // or so many short answers would fill the congestion window
    client.take(twin.guest.run(Batch::kCut));
    return client.received.ends_with(chores);
  }));
}

TEST(Cores, StopPollingWhileTheyAreShortOfProcessors) {
  Racing server(200us);
  GuestProcess& process = server.guest.process();
  server.ask("spin", kCores);
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  for (size_t core = 0; core <= kCores; ++core) {
    ASSERT_EQ(sched_setaffinity(process.pid_of(core), sizeof one, &one), 0);
  }
  PollingGovernor governor;
  EXPECT_TRUE(comes_true([&] {
    server.guest.run();
    governor.look(process, Clock::now());
    return !governor.allows_polling();
  }));
  server.guest.run(Batch::kCut);
  Time later = Clock::now();
  EXPECT_TRUE(comes_true([&] {
    governor.look(process, later += 1s);
    return governor.allows_polling();
  }));
}

TEST(Cores, LoseNoWriteToAPageThatIsBeingGivenBack) {
  Racing server;
  server.ask("flicker", 2);
  while (server.spins() < 20) server.guest.skip(1s);
}

TEST(Cores, CarryRacesAndProtectionsIntoATwin) {
  std::array<Racing, 2> twins = {Racing(), Racing(200us)};  // one's cores sleep, and one's poll
  twins[0].ask("spin", 1);
  for (uint64_t round = 1, spins = 0; round <= 20; ++round) {
    Racing& restored = twins[round % 2];
    restored.become(twins[1 - round % 2]);
    ASSERT_THAT(restored.ask("race"), testing::Contains(std::to_string(kClients * round) + "\n"));
    ASSERT_TRUE(comes_true([&] { return restored.spins() > spins; }));
    spins = restored.spins();
  }
}

TEST(Cores, DrawTheSameEntropyForEachConnectionWhoeverWinsTheRaces) {
  std::array<Racing, 2> twins;
  for (int round = 0; round < 20; ++round) ASSERT_EQ(twins[0].ask("draw"), twins[1].ask("draw"));
}

TEST(Cores, EndWithTheGuest) {
  Racing server;
  const pid_t core = server.guest.process().pid_of(kCores);
  kill(server.guest.process().pid(), SIGKILL);
  EXPECT_TRUE(comes_true([&] { return !is_running(core); }));
}

TEST(Cores, DropStraySignalsButEndTheGuestWhenKilled) {
  Racing server;
  GuestProcess& process = server.guest.process();
  for (int signal : {SIGTERM, SIGURG, SIGSEGV, SIGCHLD}) kill(process.pid_of(2), signal);
  EXPECT_THAT(server.ask("race"), testing::SizeIs(kClients));
  kill(process.pid_of(2), SIGKILL);
  ASSERT_TRUE(comes_true([&] { return process.exit_reason().has_value(); }));
  EXPECT_THAT(process.exit_reason(), testing::Optional(HasSubstr("killed by signal 9")));
}

// Or its twin would see nothing wrong until some thread was lent to that core for good.
TEST(Cores, AllStopWhileAnyIsStopped) {
  Racing server;
  GuestProcess& process = server.guest.process();
  for (bool goes_on : {true, false}) {
    kill(process.pid_of(2), SIGSTOP);
    ASSERT_TRUE(comes_true([&] { return process.is_stopped(); }));
    if (!goes_on) break;
    kill(process.pid_of(2), SIGCONT);
    EXPECT_THAT(server.ask("race"), testing::SizeIs(kClients));
    EXPECT_FALSE(process.is_stopped());
  }
  server.guest.feed();
  std::this_thread::sleep_for(50ms);
  EXPECT_LT(process.finished_batch(), server.guest.last_batch());
  kill(process.pid_of(2), SIGKILL);
  EXPECT_TRUE(comes_true([&] { return process.exit_reason().has_value(); }));
}

class ChecksOnCores : public testing::TestWithParam<const char*> {};

TEST_P(ChecksOnCores, PassAsTheyDoOnLinux) {
  Driver guest(on_cores({GetParam()}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_EQ(guest.log(), "all is well\n");
}

INSTANTIATE_TEST_SUITE_P(Every, ChecksOnCores,
                         testing::Values("memory_checks", "posix_checks", "thread_checks",
                                         "signal_checks"),
                         [](const auto& program) { return program.param; });

}  // namespace
}  // namespace abreast::launch
