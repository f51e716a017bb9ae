// Threads, signals and protected memory: as on Linux, alike in twins, and carried by a checkpoint.
#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "client.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;
using wire::Batch;

struct Threaded {
  explicit Threaded(Inject inject = Inject::kStack)
      : guest(options_for({"threaded_server"}, inject)) {
    guest.run();
    clients = connect_clients(guest, 6);
  }

  // Every client sends it in the same batch.
  std::string ask_all(const std::string& command) {
    for (Client& client : clients) client.send(command + "\n");
    Output output = guest.run();
    std::string answers;
    for (Client& client : clients) {
      size_t before = client.received.size();
      client.take(output);
      answers += client.received.substr(before);
    }
    return answers;
  }

  std::string ask(const std::string& command) { return clients[0].ask(command); }

  void become(Threaded& other) {
    guest.run(Batch::kCut);
    other.guest.run(Batch::kCut);
    guest.overwrite_with(other.guest);
    clients = moved_to(guest, other.clients);
  }

  Driver guest;
  std::vector<Client> clients;
};

TEST(Threads, TakeTheSameTurnsInTwinsUnlessInjectionIsAll) {
  auto history = [](Inject inject) {
    Threaded server(inject);
    std::string answers;
    for (int round = 0; round < 20; ++round) answers += server.ask_all("count");
    EXPECT_THAT(answers, HasSubstr("120 20\n"));
    return answers;
  };
  EXPECT_EQ(history(Inject::kStack), history(Inject::kStack));
  EXPECT_NE(history(Inject::kAll), history(Inject::kAll));
}

TEST(Threads, CarryOnInATwinThatHadOthers) {
  std::array<Threaded, 2> twins;
  for (int round = 1; round <= 30; ++round) {
    Threaded& kept = twins[round % 2];
    Threaded& lost = twins[1 - round % 2];
    Client stranger(lost.guest, 100);
    stranger.connect();
    stranger.ask("count");
    lost.become(kept);
    std::string answers = kept.ask_all("count");
    ASSERT_THAT(answers, HasSubstr(std::to_string(6 * round) + " " + std::to_string(round) + "\n"));
    ASSERT_EQ(lost.ask_all("count"), answers);
  }
}

TEST(Threads, ThatSpinHoldUpNeitherOthersNorACutAndKeepTheirRegistersInTheTwin) {
  std::array<Threaded, 2> twins;
  twins[0].ask("spin");
  twins[0].ask("spin");
  uint64_t spins = 0;
  for (int round = 0; round < 30; ++round) {
    Threaded& restored = twins[1 - round % 2];
    restored.become(twins[round % 2]);
    // A busy machine may give a short turn no time at all.
    for (uint64_t before = spins; spins == before; restored.guest.wait(3ms)) {
      spins = std::stoull(restored.ask("spins"));
      ASSERT_GE(spins, before);
    }
    ASSERT_EQ(restored.guest.runaway_threads(), 2);
  }
  twins[0].ask("stop");
  while (twins[0].guest.runaway_threads() > 0) twins[0].guest.run();
  EXPECT_GT(twins[0].guest.next_timer_ns(), twins[0].guest.now_ns());
}

TEST(Threads, OneThatFindsAnotherRequestLongAfterItsPreemptionIsOutrun) {  // bug 982
  for (size_t cores : {1, 2}) {
    GuestProcess::Options options = sample_options();
    options.cores = cores;
    Session server(options);
    Client next(server.guest, 2);
    next.connect();
    server.client.send("toil\n");
    server.guest.run();
    ASSERT_EQ(server.guest.runaway_threads(), 1);
    server.guest.skip(1s);
    EXPECT_FALSE(server.guest.process().is_outrun());
    next.send("count\n");
    while (next.received.empty()) next.run();
    EXPECT_TRUE(server.guest.process().is_outrun());
  }
}

TEST(Threads, ButNoneIsBesideOneThatOnlyComputes) {
  Threaded server;
  server.ask("spin");
  server.ask("count");
  server.guest.skip(1s);
  server.ask("count");
  EXPECT_FALSE(server.guest.process().is_outrun());
}

TEST(Threads, AGuardedCutWaitsUntilTheHostAllowsForOneThatSpins) {
  Threaded server;
  server.ask("spin");
  GuestProcess& process = server.guest.process();
  process.guard_cut(server.guest.last_batch() + 1, 0);
  std::atomic<bool> allowed = false;
  std::jthread host([&, cut = server.guest.last_batch() + 1] {
    std::this_thread::sleep_for(200ms);
    allowed = true;
    process.guard_cut(cut, 1);
  });
  server.guest.run(Batch::kCut);
  EXPECT_TRUE(allowed);
}

TEST(Threads, ThatWatchTheClockStopAtTheSameReadingInTwins) {
  auto history = [] {
    Threaded server;
    server.ask("watch");
    // Its first turn is long, and on a busy machine a timer may end that.
    do {
      server.guest.run();
    } while (server.guest.runaway_threads() > 0);
    uint64_t before = std::stoull(server.ask("spins"));
    for (int round = 0; round < 10; ++round) server.guest.run();
    return std::stoull(server.ask("spins")) - before;
  };
  uint64_t readings = history();
  EXPECT_EQ(history(), readings);
  EXPECT_THAT(readings, testing::AllOf(testing::Gt(10U), testing::Lt(10'000U)));
}

TEST(Threads, OneThatIsHandlingAFaultCountsAsARunaway) {
  Threaded server;
  for (const char* command : {"linger", "guard"}) server.ask(command);
  EXPECT_EQ(server.guest.runaway_threads(), 0);
  EXPECT_EQ(server.ask("touch"), "");
  EXPECT_EQ(server.guest.runaway_threads(), 1);
}

// Or a twin whose helpers spin just then would seem to have hung.
TEST(Threads, ThatAreParkedAtAMutexEachCountAsIfTheySpun) {
  Threaded server;
  server.ask("park");
  // On a busy machine a timer may end a first turn.
  for (int round = 0; round < 20; ++round) server.guest.wait(3ms);
  server.guest.run(Batch::kMirrored);
  EXPECT_EQ(server.guest.runaway_threads(), 3 + 1);  // all the workers count as one
}

TEST(Threads, ThatWaitOnlyForTheirClientsCannotHaveHung) {
  Threaded server;
  for (const char* command : {"count", "reread"}) server.ask(command);
  EXPECT_FALSE(server.guest.has_inner_waits());
  server.ask("delegate");
  EXPECT_TRUE(server.guest.has_inner_waits());
}

// Or a twin that works on would in the end look like one that has hung.
TEST(Threads, ThatGoOnWakingEachOtherNeverHaveTheSameDigestAgain) {
  Threaded server;
  server.ask("hire");
  std::set<uint64_t> digests;
  for (int job = 0; job < 300; ++job) {
    server.ask("order");
    server.guest.run(Batch::kCut);
    ASSERT_TRUE(digests.insert(server.guest.process().digests().waits).second);
  }
}

TEST(Threads, ThatNothingCanWakeAreADeadlock) {
  auto runaways_after = [](std::vector<std::string> command, const std::string& first) {
    Driver guest(options_for(std::move(command)));
    guest.run();
    Client client = connect_clients(guest, 1).front();
    client.ask(first);
    EXPECT_EQ(client.ask("await"), "");
    return guest.runaway_threads();
  };
  EXPECT_EQ(runaways_after({"threaded_server", "alone"}, "hello"), 1);
  EXPECT_EQ(runaways_after({"threaded_server", "alone"}, "set alarm"), 0);
  EXPECT_EQ(runaways_after({"threaded_server"}, "hello"), 0);  // another client may post
}

TEST(GuardPages, ComeAndGoWithACheckpoint) {
  Threaded guarded;
  Threaded open;
  Threaded spare;
  EXPECT_EQ(guarded.ask("touch"), "1\n");
  guarded.ask("guard");
  spare.become(guarded);
  guarded.become(open);
  EXPECT_EQ(guarded.ask("touch"), "1\n");

  open.become(spare);
  open.ask("unguard");
  EXPECT_EQ(open.ask("touch"), "2\n");
  EXPECT_THAT([&] { spare.ask("touch"); }, testing::ThrowsMessage<Error>(HasSubstr("signal 11")));
}

TEST(GuardPages, EndAThreadThatOverflowsItsStack) {
  Driver guest(options_for({"signal_checks", "overflow"}));
  EXPECT_THAT(guest.run_to_exit(), HasSubstr("killed by signal 11"));
}

TEST(Signals, FromOutsideAreReportedAndNeitherReachTheServerNorEndIt) {
  Threaded server;
  server.ask("catch");  // the server would exit if it saw one of those
  for (int signal = 1; signal < NSIG; ++signal) {
    if (signal == SIGKILL || signal == SIGSTOP || signal == SIGCONT) continue;
    SCOPED_TRACE(signal);
    kill(server.guest.process().pid(), signal);
    ASSERT_EQ(server.ask("hello"), "hello\n");
    EXPECT_THAT(server.guest.process().take_stray_signals(),
                testing::ElementsAre(testing::FieldsAre(signal, getpid())));
  }
}

TEST(Signals, FromOutsideInAFloodDisturbNoCallAndNoRestore) {
  Threaded first;
  Threaded second;
  std::jthread flood([&](const std::stop_token& stop) {
    for (int signal = 1; !stop.stop_requested(); signal = signal % (NSIG - 1) + 1) {
      if (signal == SIGKILL || signal == SIGSTOP) continue;
      for (Threaded* server : {&first, &second}) kill(server->guest.process().pid(), signal);
      if (signal == 1) std::this_thread::sleep_for(1ms);
    }
  });
  for (int round = 1; round <= 20; ++round) {
    Threaded& server = round % 2 == 1 ? first : second;
    ASSERT_THAT(server.ask_all("count"), HasSubstr(std::to_string(6 * round) + " "));
    (round % 2 == 1 ? second : first).become(server);
  }
}

TEST(Signals, NeitherReadNorWriteTheImageOfAParkedGuest) {
  Threaded twin;
  twin.guest.run(Batch::kCut);
  // It polls, so that signals meet it as it returns from system calls, and its watchdog ticks.
  GuestProcess::Options options = options_for({"threaded_server"});
  options.spin = 600s;
  Driver guest(options);
  guest.run(Batch::kCut);
  guest.erase_image();

  const pid_t pid = guest.process().pid();
  clockid_t clock{};
  ASSERT_EQ(clock_getcpuclockid(pid, &clock), 0);
  auto time_used = [&] {
    timespec used{};
    clock_gettime(clock, &used);
    return used.tv_sec * 1s + used.tv_nsec * 1ns;
  };
  for (Duration end = time_used() + 200ms; time_used() < end;) {
    for (int signal = 1; signal < NSIG; ++signal) {
      if (signal != SIGKILL && signal != SIGSTOP) kill(pid, signal);
      std::this_thread::sleep_for(10us);
    }
    ASSERT_EQ(guest.process().exit_reason(), std::nullopt);
  }
  guest.for_each_extent([](uint64_t offset, Bytes bytes) {
    EXPECT_EQ(std::ranges::count(bytes, 0), std::ssize(bytes)) << "It wrote after " << offset;
  });
  guest.overwrite_with(twin.guest);
  EXPECT_EQ(moved_to(guest, twin.clients)[0].ask("hello"), "hello\n");
}

TEST(Signals, ASigsysFromOutsideSwallowsNoCallAndRepeatsNone) {
  Driver guest(options_for({"process_checks", "many_calls"}));
  std::jthread flood([pid = guest.process().pid()](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      tgkill(pid, pid, SIGSYS);
      for (Time end = Clock::now() + 20us; Clock::now() < end;) continue;
    }
  });
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << guest.log();
}

}  // namespace
}  // namespace abreast::launch
