// One guest hands its sockets and its store of descriptors to the next build's.
#include <gtest/gtest.h>

#include <csignal>
#include <deque>
#include <set>

#include "client.h"
#include "guest/state_records.h"
#include "guest/volume_stream.h"
#include "support/known_bug.h"

namespace abreast::launch {
namespace {

using wire::ServerPhase;

GuestProcess::Options storing_options(size_t cores = 1) {
  auto options = options_for({"storing_server"});
  options.cores = cores;
  options.destinations = {*wire::Destination::parse("198.19.0.0:9000")};
  return options;
}

// As release 0.1.0 has written them.
void clear_window_shifts(MutableBytes stream) {
  for (Reader records(stream); !records.done();) {
    const auto header = records.take<guest::VolumeRecord>().value();
    Reader block(records.take_bytes(header.path_bytes + header.bytes).value());
    if (header.kind != guest::VolumeRecord::Kind::kState) continue;
    while (const auto record = guest::state::take_record(block)) {
      if (record->tag != guest::state::Tag::kConnection) continue;
      stream[record->body.data() - stream.data() +
             offsetof(guest::state::Connection, offered_window_shift)] = 0;
    }
  }
}

class Succession : public testing::Test {
 protected:
  void start(const GuestProcess::Options& options = storing_options()) {
    guest_ = std::make_unique<Driver>(options);
    do {
      guest_->run();
    } while (guest_->process().listening_port() == 0);
  }

  Client& new_client() { return clients_.emplace_back(*guest_, clients_.size() + 1); }
  Client& connected() {
    Client& client = new_client();
    client.connect();
    return client;
  }

  void run_until(ServerPhase phase) {
    do {
      guest_->skip(1ms);
      for (const Sent& sent : guest_->run().packets) {
        for (Client& client : clients_) client.take(sent);
      }
    } while (guest_->phase() != phase);
  }

  void end_server() {
    guest_->give({.kind = wire::Order::kEndServer});
    run_until(ServerPhase::kEnded);
  }

  void start_next(GuestProcess::Options options = storing_options(),
                  const std::function<void(MutableBytes)>& alter = {}) {
    guest_->run(wire::Batch::kCut);
    guest_ = guest_->hand_over(std::move(options), alter);
    for (Client& client : clients_) client.guest = guest_.get();
    run_until(ServerPhase::kServing);
  }

  void deploy(GuestProcess::Options options = storing_options()) {
    end_server();
    start_next(std::move(options));
  }

  // As with storage.
  void restart_with_copies(GuestProcess::Options options = storing_options()) {
    guest_->run(wire::Batch::kCut);
    guest_ = guest_->hand_over(std::move(options), {}, guest::HandOver::kCopies);
    guest_->run();
  }

  // As without.
  void restart_in_place(GuestProcess::Options options) {
    guest_->run(wire::Batch::kCut);
    guest_->give({.kind = wire::Order::kEndServer, .signal = SIGKILL});
    run_until(ServerPhase::kEnded);
    start_next(std::move(options));
  }

  // For many clients, whose number is a multiple of 500.
  void let_each(auto act, size_t first = 0) {
    for (size_t index = first; index < clients_.size();) {
      for (const size_t end = index + 500; index < end; ++index) act(clients_[index]);
      for (const Output& output : {guest_->run(), guest_->wait(1ms)}) {
        for (const Sent& sent : output.packets) clients_.at(sent.record.incarnation - 1).take(sent);
      }
    }
  }

  static void receive(Client& client, size_t bytes) {
    for (int round = 0; round < 1000 && client.received.size() < bytes; ++round) {
      client.acknowledge();
      client.run();
      client.wait(50ms);
    }
  }

  std::unique_ptr<Driver> guest_;
  std::deque<Client> clients_;
};

TEST_F(Succession, StoredMemoryStaysInPlaceThroughBuildsWithOtherCores) {
  start();
  Client& client = connected();
  const std::string address = client.ask("address");
  int count = 0;
  for (size_t cores : {2, 1, 1}) {
    EXPECT_EQ(client.ask("count"), std::to_string(++count) + "\n");
    end_server();
    const guest::Bequest bequest = guest_->process().bequest();
    EXPECT_EQ(bequest.stored_sockets, 2);
    EXPECT_EQ(bequest.stored_files, 1);
    EXPECT_EQ(bequest.lost_connections, 0);
    EXPECT_EQ(std::to_string(bequest.kept[0].guest_address) + "\n", address);
    start_next(storing_options(cores));
    EXPECT_TRUE(guest_->process().took_store());
    EXPECT_EQ(client.ask("address"), address);
  }
  EXPECT_EQ(connected().ask("count"), "4\n");
  EXPECT_EQ(client.ask("close"), "close\n");
  EXPECT_TRUE(client.finished);
}

TEST_F(Succession, BytesPassWhetherUnreadUnsentInFlightOrOutOfOrder) {
  start();
  Client& unread = connected();
  unread.send("hel");
  unread.run();

  Client& download = connected();
  download.send("send 100000\n");
  guest_->run();  // all that it sends is lost

  Client& gapped = connected();
  const wire::Segment missing = gapped.segment(wire::kAck, "wor");
  gapped.next = gapped.next + 3;
  gapped.send("ld\n");
  gapped.run();

  deploy();
  deploy();
  EXPECT_EQ(unread.ask("lo"), "hello\n");
  gapped.queue(missing);
  gapped.run();
  EXPECT_EQ(gapped.received, "world\n");
  download.wait(2s);
  EXPECT_FALSE(download.received.empty());  // by the timer alone
  receive(download, 100000);
  EXPECT_EQ(download.received, letters(100000));
}

TEST_F(Succession, ADownloadsHolesAreStillMendedInOneRoundTrip) {
  constexpr size_t kMss = 1460;
  start(options_for({"storing_server"}, Inject::kNone));
  Client& client = new_client();
  wire::Segment syn = client.segment(wire::kSyn);
  syn.options.permits_sack = 1;
  client.queue(syn);
  client.next = client.next + 1;
  client.run();
  client.send("send 200000\n");
  guest_->run();
  deploy(options_for({"storing_server"}, Inject::kNone));

  wire::Segment ack = client.segment();
  ack.sack.add(kMss, 2 * kMss);
  ack.sack.add(3 * kMss, 10 * kMss);
  client.queue(ack);
  std::set<size_t> starts;
  for (const Sent& sent : guest_->run().packets) {
    if (!sent.payload.empty())
      starts.insert(sent.segment.sequence.distance_from(client.server_start + 1));
  }
  EXPECT_TRUE(starts.contains(0));
  EXPECT_TRUE(starts.contains(2 * kMss));
}

TEST_F(Succession, BytesBeyondSeveralGapsPass) {
  start();
  Client& client = connected();
  std::vector<wire::Segment> missing;
  for (const char* early : {"b", "d", "f\n"}) {
    missing.push_back(client.segment(wire::kAck, "-"));
    client.next = client.next + 1;
    client.send(early);
  }
  client.run();
  deploy();
  for (const wire::Segment& segment : missing) client.queue(segment);
  client.run();
  EXPECT_EQ(client.received, "-b-d-f\n");
}

TEST_F(Succession, HandshakesAndClosesGoOn) {
  start();
  Client& closed = connected();
  closed.send("close\n");
  Client& half_open = new_client();
  half_open.send_syn();
  guest_->run();  // the answer, the FIN and the SYN-ACK are lost
  end_server();
  Client& queued = connected();
  queued.send("early\n");
  queued.run();

  start_next();
  EXPECT_EQ(queued.received, "early\n");
  half_open.take(closed.wait(3s));
  EXPECT_EQ(closed.received, "close\n");
  EXPECT_TRUE(closed.finished);
  ASSERT_TRUE(half_open.opened);
  EXPECT_EQ(half_open.ask("late"), "late\n");

  closed.send({}, wire::kAck | wire::kFin);
  closed.run();
  deploy();  // in TIME_WAIT
  EXPECT_EQ(closed.wait(10s).closed, std::vector{closed.record.incarnation});
  EXPECT_FALSE(closed.reset);
}

TEST_F(Succession, AWindowKeepsTheShiftThatItsConnectionBeganWith) {  // bug 1060
  auto shift_of = [](Client& client) -> int {
    client.send("count\n");
    return client.run().packets.at(0).record.window_shift;
  };
  start();
  Client& early = connected();
  Client& half_open = new_client();
  half_open.send_syn();
  guest_->run();  // the SYN-ACK is lost
  end_server();
  start_next(storing_options(), clear_window_shifts);
  const Output repeats = half_open.wait(3s);
  ASSERT_TRUE(half_open.opened);
  EXPECT_EQ(+repeats.packets.at(0).segment.options.window_shift, 3);
  half_open.acknowledge();
  half_open.run();
  Client& late = connected();
  for (int round = 0; round < 2; ++round, deploy()) {
    EXPECT_EQ(shift_of(early), 3);
    EXPECT_EQ(shift_of(half_open), 3);
    EXPECT_EQ(shift_of(late), 6);
  }
}

TEST_F(Succession, ADialGoesOnAndItsNameIsNotUsedAgain) {
  start();
  Client& client = connected();
  auto dial = [&] {
    client.send("dial\n");
    const Output output = client.run();
    return *std::ranges::find_if(output.packets,
                                 [](const Sent& sent) { return sent.segment.has(wire::kSyn); });
  };
  const Sent syn = dial();
  deploy();
  Client& peer = new_client();
  peer.record.incarnation = syn.record.incarnation;
  peer.tuple = {syn.segment.destination, 9000, syn.segment.source_port};
  peer.take(syn);
  peer.send({}, wire::kSyn | wire::kAck);
  EXPECT_EQ(peer.ask("hello"), "hello\n");
  EXPECT_EQ(dial().record.incarnation, syn.record.incarnation + 1);
}

TEST_F(Succession, NoRandomNumberComesTwice) {
  start();
  Client& client = connected();
  std::set<std::string> drawn;
  for (int round = 0; round < 3; ++round, deploy())
    EXPECT_TRUE(drawn.insert(client.ask("random")).second);
}

TEST_F(Succession, NewClientsOfAServerThatStoresNothingWait) {
  start(sample_options());
  Client& old = connected();
  end_server();
  EXPECT_EQ(guest_->process().bequest().exit_status, 128 + SIGTERM);
  EXPECT_EQ(guest_->process().bequest().lost_connections, 1);
  Client& waiting = connected();
  EXPECT_EQ(waiting.ask("count"), "");
  start_next(sample_options());
  EXPECT_TRUE(old.finished);
  EXPECT_EQ(waiting.received, "1\n");
}

TEST_F(Succession, AStoreThatIsDroppedLeavesItsPortToTheNextBuild) {
  start();
  Client& old = connected();
  auto options = sample_options();
  options.drops_store = true;
  deploy(options);
  EXPECT_FALSE(guest_->process().took_store());
  EXPECT_TRUE(old.finished);
  EXPECT_EQ(connected().ask("count"), "1\n");
}

TEST_F(Succession, ARestartPassesOnTheStoreButForItsConnections) {  // bug 1202
  start();
  const std::string address = connected().ask("address");
  EXPECT_EQ(connected().ask("count"), "1\n");
  restart_with_copies();
  EXPECT_EQ(connected().ask("count"), "2\n");
  end_server();  // which stores its connections
  restart_with_copies();
  EXPECT_EQ(guest_->process().gauges()[Limit::kConnections].used, 0);
  EXPECT_EQ(connected().ask("count"), "3\n");
  EXPECT_EQ(connected().ask("address"), address);
  EXPECT_LE(guest_->process().gauges()[Limit::kFiles].used, 4096);  // what was never mapped

  auto options = storing_options();
  options.drops_store = true;
  restart_with_copies(options);
  EXPECT_EQ(connected().ask("count"), "1\n");
}

TEST_F(Succession, AfterARestartAStoredListenerCountsOnceTheServerTurnsToIt) {
  start();
  auto options = storing_options();
  options.environment = {"SLEEP=5"};
  restart_with_copies(options);
  guest_->wait(4s);
  EXPECT_FALSE(guest_->is_listening());
  guest_->wait(2s);
  EXPECT_TRUE(guest_->is_listening());
}

TEST_F(Succession, AGuestOutlastsItsServerAndARestartTakesTheStoreFromItOrFromAHang) {
  const std::pair<std::string, std::string> kEnds[] = {
      {"exit", "exited with status 3"},
      {"abort", "was killed by signal 6 (Aborted)"},
      {"fault", "was killed by signal 11 (Segmentation fault)"},
      {"overflow", "was killed by signal 11 (Segmentation fault)"},
      {"spin", ""},
      {"sleep", ""}};
  for (size_t cores : {1, 2}) {
    start(storing_options(cores));
    int count = 0;
    for (const auto& [command, how] : kEnds) {
      SCOPED_TRACE(command + " on " + std::to_string(cores));
      guest_->process().outlast_server(true);
      Client& culprit = connected();
      EXPECT_EQ(culprit.ask("count"), std::to_string(++count) + "\n");
      culprit.ask("spinner");
      culprit.ask(command);
      for (int round = 0; round < 100 && !how.empty() && guest_->endings().empty(); ++round)
        culprit.wait(1ms);
      Client& queued = connected();
      queued.ask(command);
      EXPECT_EQ(guest_->endings(), how.empty() ? std::vector<std::string>{} : std::vector{how});
      EXPECT_EQ(guest_->runaway_threads() == 0, !how.empty());
      restart_in_place(storing_options(cores));
      EXPECT_TRUE(culprit.reset);
      EXPECT_TRUE(queued.reset);
    }
    EXPECT_EQ(connected().ask("count"), std::to_string(++count) + "\n");
  }
}

TEST_F(Succession, ButNotAServerThatHasServedNobody) {
  auto options = storing_options();
  options.command = {"/bin/false"};
  Driver guest(options);
  guest.process().outlast_server(true);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 1");
}

TEST_F(Succession, RaisedLimitsAndGivenSignalsAreRemembered) {
  start();
  guest_->set_limit(Limit::kTimers, 100'000);
  guest_->run();
  guest_->give({.kind = wire::Order::kSignal, .signal = SIGHUP, .value = 7});
  guest_->run();
  deploy();
  guest_->run();  // a batch is reported before its gauges are published
  EXPECT_EQ(guest_->process().gauges()[Limit::kTimers].limit, 100'000);
  EXPECT_TRUE(guest_->process().has_had_signal(7));
  guest_->give({.kind = wire::Order::kSignal, .signal = SIGHUP, .value = 7});
  EXPECT_EQ(connected().ask("count"), "101\n");
}

TEST_F(Succession, ASignalThatWouldOnlyKillTheServerIsNotGiven) {
  start();
  guest_->give({.kind = wire::Order::kSignal, .signal = SIGUSR1, .value = 7});
  EXPECT_EQ(connected().ask("count"), "1\n");
  EXPECT_EQ(guest_->process().unhandled_signal_id(), 7);
}

TEST(Signals, ARepeatCountsOnceWhetherOrNotTheTwinsCheckpointHadTheFirst) {
  constexpr wire::Order kSignal{.kind = wire::Order::kSignal, .signal = SIGHUP, .value = 7};
  for (bool had_it : {false, true}) {
    Session primary(storing_options());
    Session backup(storing_options());
    if (had_it) primary.guest.give(kSignal);
    backup.become(primary);
    backup.guest.give(kSignal);
    EXPECT_EQ(backup.client.ask("count"), "101\n");
    EXPECT_TRUE(backup.guest.process().has_had_signal(7));
  }
}

TEST_F(Succession, TheAuthorizerKeepsFortyThousandConnections) {
  using namespace std::literals;
  constexpr auto kEcho =
      "\x00\x0c"
      "0800\0\0\0\0\0\0\0\0"sv;
  auto options = options_for({"../authorizer", "--port", "7000", "--cards", "1000"});
  start(options);
  while (clients_.size() < 40'000) new_client();
  let_each([](Client& client) { client.send_syn(); });
  let_each([&](Client& client) {
    client.send(kEcho.substr(0, client.record.incarnation % 100 == 0 ? 5 : 0));
  });
  guest_->wait(100ms);

  const Time began = Clock::now();
  end_server();
  const Time ended = Clock::now();
  options.command.insert(options.command.end(), {"--threads", "3"});
  guest_->run(wire::Batch::kCut);
  guest_ = guest_->hand_over(options);
  for (Client& client : clients_) client.guest = guest_.get();
  const Time launched = Clock::now();
  run_until(ServerPhase::kServing);
  RecordProperty("ending_ms", static_cast<int>((ended - began) / 1ms));
  RecordProperty("starting_ms", static_cast<int>((Clock::now() - launched) / 1ms));

  let_each([&](Client& client) {
    client.send(kEcho.substr(client.record.incarnation % 100 == 0 ? 5 : 0));
  });
  for (const Sent& sent : guest_->wait(100ms).packets)
    clients_.at(sent.record.incarnation - 1).take(sent);
  for (const Client& client : clients_) ASSERT_NE(client.received.find("0810"), std::string::npos);
}

// The stall grows with the connections. With six times the main load's, that shows without any
// backlog, disk or backup.
TEST_F(Succession, ManyConnectionsPassWithinHalfASecond) {
  const auto options = options_for({"../authorizer", "--port", "7000", "--cards", "1000"});
  start(options);
  for (size_t first = 0; first < 240'000; first = clients_.size()) {
    while (clients_.size() < first + 40'000) new_client();
    let_each([](Client& client) { client.send_syn(); }, first);
    let_each([](Client& client) { client.send(""); }, first);
  }
  const Time began = Clock::now();
  end_server();
  EXPECT_GT(guest_->process().bequest().stored_sockets, clients_.size());
  clients_.clear();
  start_next(options);
  const int64_t took_ms = (Clock::now() - began) / 1ms;
  support::known_bug(335, [&] { EXPECT_LT(took_ms, 500); });
}

TEST(StateRecords, ABodyMayBeShorterOrLongerThanTheReaders) {
  using namespace guest::state;
  const std::array<int64_t, 5> fields{1, 2, 3, 4, 5};
  const auto earlier = Record{Tag::kClock, bytes_of(fields).first(16)}.as<guest::state::Clock>();
  EXPECT_EQ(earlier.started_ns, 2);
  EXPECT_EQ(earlier.time_of_day_ns, 0);
  EXPECT_EQ((Record{Tag::kClock, bytes_of(fields)}.as<guest::state::Clock>().tai_offset_ns), 4);
}

}  // namespace
}  // namespace abreast::launch
