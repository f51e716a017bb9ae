// A server of several processes: as on Linux, alike in twins, and carried by a checkpoint.
#include <gmock/gmock.h>

#include "client.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;
using testing::StartsWith;
using wire::Batch;

GuestProcess::Options forking(std::vector<std::string> command, Inject inject = Inject::kAll) {
  auto options = options_for(std::move(command), inject);
  options.max_processes = 12;
  return options;
}

class ProcessChecks : public testing::TestWithParam<const char*> {};

TEST_P(ProcessChecks, PassAsTheyDoOnLinux) {
  const auto options = forking({"fork_checks", GetParam()});
  const std::string bare = "'" + options.command.front() + "' " + GetParam() + " >/dev/null";
  ASSERT_EQ(std::system(bare.c_str()), 0);
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), testing::EndsWith("all is well\n"));
  EXPECT_THAT(guest.log(), testing::Not(HasSubstr("refused")));
}

INSTANTIATE_TEST_SUITE_P(Every, ProcessChecks,
                         testing::Values("copies", "leftovers", "scavenging", "settings", "waits",
                                         "crashes", "signals", "groups", "orphans", "threads",
                                         "vfork", "programs", "descriptors", "shared_memory",
                                         "private_futexes", "system_v", "mapped_files", "locks",
                                         "passed_files", "socket_signals"),
                         [](const auto& check) { return check.param; });

TEST(Processes, AFullTableGivesEagainEvenAfterAForkBomb) {
  for (const char* check : {"table", "bomb"}) {
    Driver guest(forking({"fork_checks", check}));
    EXPECT_EQ(guest.run_to_exit(), "exited with status 7");
    EXPECT_THAT(guest.log(), HasSubstr("fork was refused: the server would exceed max_processes"));
    EXPECT_THAT(guest.log(), HasSubstr("\n11 children\n"));
  }
}

TEST(Processes, ADaemonsEndIsTheServersUnlessItsParentFailed) {
  EXPECT_EQ(Driver(forking({"fork_checks", "daemon"})).run_to_exit(), "exited with status 42");
  EXPECT_EQ(Driver(forking({"fork_checks", "failed daemon"})).run_to_exit(),
            "exited with status 1");
}

TEST(Processes, EachCountsTowardsTheLimitOnMemoryUntilItEnds) {
  auto options = forking({"fork_checks", "too much"});
  options.limits[Limit::kMemory] = 256;
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), HasSubstr("fork was refused: the server would exceed memory_mib"));
}

TEST(Processes, WhatCannotBeAsOnLinuxIsRefusedByName) {
  Driver guest(forking({"fork_checks", "refused"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  for (std::string call : {"mmap", "mremap", "madvise", "clone", "kill", "prlimit", "fork"})
    EXPECT_THAT(guest.log(), HasSubstr("The system call " + call + " was refused: "));
}

TEST(Processes, CannotBeHadWithSeveralCores) {
  auto options = forking({"forking_server"});
  options.cores = 2;
  EXPECT_THROW(Driver{options}, Error);
}

struct Forked {
  explicit Forked(Inject inject = Inject::kStack, uint32_t count = 5)
      : guest(forking({"forking_server"}, inject)) {
    guest.run();
    clients = connect_clients(guest, count);
  }

  // Every client asks in the same batch.
  std::string ask_all() {
    for (Client& client : clients) client.send("count\n");
    const Output output = guest.run();
    std::string answers;
    for (Client& client : clients) {
      const size_t before = client.received.size();
      client.take(output);
      answers += client.received.substr(before);
    }
    return answers;
  }

  void become(Forked& other) {
    guest.run(Batch::kCut);
    other.guest.run(Batch::kCut);
    guest.overwrite_with(other.guest);
    clients = moved_to(guest, other.clients);
  }

  Driver guest;
  std::vector<Client> clients;
};

TEST(Processes, TakeTheSameTurnsInTwins) {
  auto history = [] {
    Forked server;
    std::string answers;
    for (int round = 0; round < 20; ++round) answers += server.ask_all();
    EXPECT_THAT(answers, HasSubstr("100 20 "));
    return answers;
  };
  EXPECT_EQ(history(), history());
}

TEST(Processes, CarryOnInATwinThatHadOthersOrNone) {
  std::array<Forked, 2> twins{Forked(), Forked(Inject::kStack, 0)};
  for (int round = 1; round <= 20; ++round) {
    Forked& kept = twins[1 - round % 2];
    Forked& lost = twins[round % 2];
    Client stranger(lost.guest, 100);
    stranger.connect();
    stranger.ask("count");
    lost.become(kept);
    const std::string answers = kept.ask_all();
    ASSERT_THAT(answers, HasSubstr(std::to_string(5 * round) + " " + std::to_string(round) + " "));
    ASSERT_EQ(lost.ask_all(), answers);
  }
}

// Two machines revive one state. Gives the worker's number before, and after on one of them.
std::pair<std::string, std::string> revive_twice(const GuestProcess::Options& options) {
  std::array<Driver, 2> guests{Driver(options), Driver(options)};
  for (Driver& guest : guests) guest.run();
  Client first(guests[0], 1);
  first.connect();
  const std::string before = first.ask("number");
  std::set<std::string> drawn{first.ask("draw")};
  for (Driver& guest : guests) guest.run(Batch::kCut);
  guests[1].overwrite_with(guests[0]);
  std::string after;
  for (uint8_t each : {0, 1}) {
    guests[each].process().set_secret({7, each});
    guests[each].run(Batch::kRevived);
    Client client(guests[each], 2);
    client.connect();
    after = client.ask("number");
    drawn.insert(client.ask("draw"));
  }
  EXPECT_EQ(drawn.size(), 3);
  return {before, after};
}

TEST(Processes, KeepTheirNumbersInARevivalThatReseedsOpenSsl) {
  const auto first = forking({"keying_server"});
  auto executed = first;
  executed.command.insert(executed.command.begin(), "/usr/bin/env");
  for (const auto& options : {first, executed}) {
    const auto [before, after] = revive_twice(options);
    EXPECT_EQ(before, "3\n");
    EXPECT_EQ(after, before);
  }
}

TEST(Processes, ARevivalReseedsAnOpenSslThatIsInsideTheProgram) {
  const auto [before, after] = revive_twice(forking({"embedded_keying_server"}));
  EXPECT_NE(after, before);
}

TEST(Processes, OneThatCrashesOrSpinsHoldsUpNoOther) {
  Forked server;
  server.clients[0].ask("crash");
  EXPECT_TRUE(server.clients[0].finished);
  server.clients[1].ask("spin");
  EXPECT_EQ(server.guest.runaway_threads(), 1);
  EXPECT_THAT(server.clients[2].ask("count"), StartsWith("1 1 "));
  Forked twin;
  twin.become(server);
  EXPECT_THAT(twin.clients[2].ask("count"), StartsWith("2 2 "));
  EXPECT_EQ(twin.guest.runaway_threads(), 1);
}

TEST(Processes, ManyThatEachComputeBrieflyCannotDrawOutABatch) {
  constexpr uint32_t kClients = 60;
  auto options = forking({"forking_server"});
  options.max_processes = kClients + 1;
  Driver guest(options);
  guest.run();
  for (Client& client : connect_clients(guest, kClients)) client.send("work\n");
  guest.run();
  EXPECT_GT(guest.runaway_threads(), 0);
}

// Its host would track the writes of the first process alone.
TEST(Processes, NeverRunInAGuestThatWasLaunchedForOne) {
  Forked server;
  server.guest.run(Batch::kCut);
  Driver plain(options_for({"forking_server"}));
  EXPECT_NE(plain.process().fingerprint().hashes, server.guest.process().fingerprint().hashes);
  plain.overwrite_with(server.guest);
  EXPECT_EQ(plain.run_to_exit(), "exited with status 1");
  EXPECT_THAT(plain.log(), HasSubstr("another guest.max_processes"));
}

}  // namespace
}  // namespace abreast::launch
