// Connections that the server opens. The test is both its client and the issuer that it dials.
#include <gmock/gmock.h>

#include <set>

#include "client.h"

namespace abreast::launch {
namespace {

using testing::Contains;
using testing::HasSubstr;

const std::string kConnect = "connect 8583 198.19.0.1";

GuestProcess::Options dialler(std::vector<std::string> command = {"sample_dialler"}) {
  GuestProcess::Options options = options_for(std::move(command));
  options.destinations = {{{{0xc6130000}, 0xffffff00}, 8583}};
  return options;
}

struct Dial : testing::Test, Session {
  Dial() : Session(dialler()) {
    guest.check_notes();
    call("socket");
  }

  // Gives what the server has answered since the last look, and keeps what it sent the issuer.
  std::string look(const Output& output) {
    for (const Sent& sent : output.packets) {
      client.take(sent);
      if (sent.record.incarnation == client.record.incarnation || sent.quiet()) continue;
      if (sent.segment.dials() && sent.record.incarnation != issuer.record.incarnation) {
        issuer = Client(guest, 2);
        issuer.record.incarnation = sent.record.incarnation;
        issuer.tuple = {sent.segment.destination, 8583, sent.segment.source_port};
      }
      to_issuer.push_back(sent);
      issuer.take(sent);
    }
    client.acknowledge();
    return client.received.substr(std::exchange(seen_, client.received.size()));
  }
  std::string run(uint8_t flags = 0) { return look(guest.run(flags)); }
  std::string wait(Duration duration) {
    std::string first = run();
    return first + look(guest.wait(duration));
  }
  std::string call(const std::string& line) {
    client.send(line + "\n");
    return run();
  }
  std::string answer(uint8_t flags = wire::kSyn) {
    issuer.send({}, flags | wire::kAck);
    return run();
  }
  void establish() {
    ASSERT_EQ(call(kConnect), "");
    ASSERT_EQ(answer(), "0");
    to_issuer.clear();
  }

  Client issuer{guest, 2};
  std::vector<Sent> to_issuer;

 private:
  size_t seen_ = 0;
};

TEST(Dialler, ThatHasWorkedOverItsLinkIsOnlyRefusedAHelper) {
  Driver guest(dialler({"sample_dialler", "socket", kConnect}));
  const Sent syn = guest.run().packets.at(0);
  Client issuer(guest, 2);
  issuer.record.incarnation = syn.record.incarnation;
  issuer.tuple = {syn.segment.destination, 8583, syn.segment.source_port};
  issuer.take(syn);
  issuer.send({}, wire::kSyn | wire::kAck);
  issuer.run();
  EXPECT_EQ(issuer.ask("fork"), "ENOSYS");
  EXPECT_EQ(guest.process().unprotectable(), std::nullopt);
}

TEST_F(Dial, BlocksUntilAnsweredAndThenCarriesBytesBothWays) {
  EXPECT_EQ(call(kConnect), "");
  EXPECT_TRUE(wire::is_dialled(issuer.record.incarnation));
  EXPECT_EQ(to_issuer.back().record.next_hop, wire::MacAddress{});
  EXPECT_EQ(issuer.written(), 0U);
  EXPECT_EQ(answer(), "0");
  EXPECT_EQ(to_issuer.back().segment.ack, issuer.next);
  EXPECT_EQ(to_issuer.back().record.next_hop, issuer.record.next_hop);
  EXPECT_EQ(to_issuer.back().record.client_mss, 1460);
  EXPECT_EQ(call("write 0 PAY"), "3");
  EXPECT_EQ(issuer.received, "PAY");
  issuer.send("YES");
  EXPECT_EQ(call("read"), "YES");
  EXPECT_EQ(call(kConnect), "EISCONN");
  EXPECT_EQ(call("close"), "0");
  EXPECT_TRUE(issuer.finished);
}

TEST_F(Dial, WithoutBlockingWakesTheEpollThatWatchedItBeforeAndKeepsItsDuplicates) {
  for (const char* line : {"nonblocking", "watch", "dup 40"}) call(line);
  EXPECT_EQ(call(kConnect), "EINPROGRESS");
  call("use 40");
  EXPECT_EQ(call(kConnect), "EALREADY");
  EXPECT_EQ(call("write 0 PAY"), "EAGAIN");
  EXPECT_EQ(call("peer"), "ENOTCONN");
  EXPECT_EQ(call("wait"), "");
  EXPECT_EQ(answer(), "writable");
  EXPECT_EQ(call("error"), "0");
  EXPECT_EQ(call("write 0 PAY"), "3");
}

TEST_F(Dial, IsNotConnectedAfterBothFins) {  // bug 984
  establish();
  EXPECT_EQ(call("finish"), "0");
  EXPECT_EQ(call("peer"), "0");
  issuer.send("BYE", wire::kAck | wire::kFin);
  EXPECT_EQ(call("peer"), "ENOTCONN");
  EXPECT_EQ(call("finish"), "ENOTCONN");
  EXPECT_EQ(call("read"), "BYE");
}

// That is also what a blocking call comes to, when it is restarted after a signal's handler.
TEST_F(Dial, TheFirstCallToFindItAnsweredSucceeds) {
  call("nonblocking");
  EXPECT_EQ(call(kConnect), "EINPROGRESS");
  answer();
  EXPECT_EQ(call(kConnect), "0");
  EXPECT_EQ(call(kConnect), "EISCONN");
}

TEST_F(Dial, ARefusalIsReportedOnceAndTheSocketMayTryAgain) {
  call(kConnect);
  EXPECT_EQ(answer(wire::kRst), "ECONNREFUSED");
  for (const char* line : {"nonblocking", "watch"}) call(line);
  EXPECT_EQ(call(kConnect), "EINPROGRESS");
  call("wait");
  EXPECT_EQ(answer(wire::kRst), "failed");
  EXPECT_EQ(call("error"), "ECONNREFUSED");
  EXPECT_EQ(call("error"), "0");
}

TEST_F(Dial, ARejectionByIcmpEndsItAtOnceIfItQuotesTheSynAndNeverEndsAConnection) {
  auto reject = [&](uint32_t place) {
    wire::Segment notice = issuer.segment(wire::kTooBigFlags);
    notice.sequence = {EHOSTUNREACH};
    notice.ack = issuer.server_start + place;
    notice.window = 0;
    issuer.queue(notice);
    return run();
  };
  call(kConnect);
  EXPECT_EQ(reject(1000), "");
  ASSERT_EQ(reject(0), "EHOSTUNREACH");
  establish();
  call("write 0 PAY");
  reject(1);
  EXPECT_EQ(call("write 0 UP"), "2");
  EXPECT_EQ(to_issuer.back().record.client_mss, 1460);
}

TEST_F(Dial, RepeatsItsSynSoonAndGivesUpAfterAMinute) {
  call(kConnect);
  EXPECT_EQ(wait(250ms), "");
  EXPECT_EQ(to_issuer.size(), 2U);
  EXPECT_EQ(wait(55s), "");
  EXPECT_THAT(wait(20s), "ETIMEDOUT");
  for (const Sent& sent : to_issuer) EXPECT_TRUE(sent.segment.dials());
}

TEST_F(Dial, ASendTimeoutEndsTheWaitAndClosingEndsTheDial) {
  call("timeout 2");
  call(kConnect);
  EXPECT_EQ(wait(2100ms), "EINPROGRESS");
  client.send("close\n");
  EXPECT_THAT(guest.run().closed, Contains(issuer.record.incarnation));
}

TEST_F(Dial, GoesOnlyWhereItIsAllowed) {
  for (const char* line : {"connect 22 198.19.0.1", "connect 8583 198.19.1.1"}) {
    EXPECT_EQ(call(line), "ENETUNREACH");
  }
  EXPECT_TRUE(to_issuer.empty());
  EXPECT_THAT(guest.log(), HasSubstr("not in outbound.allow"));
}

TEST_F(Dial, KeepsAPortThatItWasBoundToUnlessTheTupleIsTaken) {
  call("bind 5555");
  establish();
  EXPECT_EQ(issuer.tuple.service_port, 5555);
  for (const char* line : {"socket", "bind 5555"}) call(line);
  EXPECT_EQ(call(kConnect), "EADDRNOTAVAIL");
}

TEST_F(Dial, KeepsAPortThatTheServerNamedWhenItTriesAgain) {
  ASSERT_EQ(call("bind 7001 0.0.0.0"), "0");
  for (int attempt = 0; attempt < 3; ++attempt) {
    call(kConnect);
    EXPECT_EQ(issuer.tuple.service_port, 7001);
    ASSERT_EQ(answer(wire::kRst), "ECONNREFUSED");
  }
}

TEST_F(Dial, TwinsChooseTheSamePortsAndNamesInEitherOrderAndDoNotRepeatThem) {
  auto dial_all = [](const std::vector<int>& hosts) {
    Session twin(dialler());
    for (int host : hosts) {
      twin.client.send("socket\nnonblocking\nconnect 8583 198.19.0." + std::to_string(host) +
                       "\nclose\n");
    }
    std::map<wire::Tuple, wire::Incarnation> dials;
    for (const Sent& sent : twin.guest.run().packets) {
      if (!sent.segment.dials()) continue;
      dials[{sent.segment.destination, 8583, sent.segment.source_port}] = sent.record.incarnation;
    }
    return dials;
  };
  auto dials = dial_all({1, 1, 2, 1, 2});
  EXPECT_EQ(dials, dial_all({2, 2, 1, 1, 1}));
  std::set<wire::Incarnation> names;
  for (const auto& [tuple, name] : dials) names.insert(name);
  EXPECT_EQ(names.size(), 5U);
}

TEST_F(Dial, ResetsAnEarlierLifeOfItsTupleAndTriesAgainAtOnce) {
  call(kConnect);
  wire::Segment stale = issuer.segment();
  stale.ack = stale.ack + 12345;
  issuer.queue(stale);
  run();
  EXPECT_EQ(to_issuer.at(1).record.flags, wire::OutPacket::kStray);
  EXPECT_EQ(to_issuer.at(1).segment.sequence, stale.ack);
  to_issuer.clear();
  wait(30ms);
  ASSERT_FALSE(to_issuer.empty());
  EXPECT_TRUE(to_issuer.back().segment.dials());
  EXPECT_EQ(answer(), "0");
}

TEST_F(Dial, LeapsPastAnEarlierLifeThatIgnoresTheReset) {
  // With a distance of 1, the earlier life's ACK looks like an answer to the SYN.
  for (uint32_t distance : {0U, 1U, 12345U, 1U << 27, (1U << 31) - 1}) {
    call("socket");
    call(kConnect);
    Client earlier = issuer;
    wire::Segment stale = issuer.segment();
    stale.ack = issuer.server_start + distance;
    issuer.queue(stale);
    Output output = guest.run();
    look(output);
    EXPECT_THAT(output.closed, Contains(earlier.record.incarnation));
    EXPECT_EQ(issuer.tuple, earlier.tuple);
    uint32_t leap =
        wire::lead_of(issuer.record.incarnation) - wire::lead_of(earlier.record.incarnation);
    EXPECT_LT(leap - distance - 1, wire::kDialLeapBytes) << distance;
    EXPECT_EQ(answer(), "0");
  }
}

TEST(DialAnywhere, AnAddressThatIsNoOtherHostIsRefusedByName) {
  GuestProcess::Options options = dialler();
  options.destinations = {{{{0}, 0}, 8583}};
  Session session(options);
  for (std::string address : {"127.0.0.1", "0.0.0.0", "224.0.0.1", "255.255.255.255"}) {
    for (const char* line : {"socket", "nonblocking"}) session.client.ask(line);
    const bool is_own = address == "127.0.0.1" || address == "0.0.0.0";
    EXPECT_EQ(session.client.ask("connect 8583 " + address),
              is_own ? "ECONNREFUSED" : "ENETUNREACH");
  }
  EXPECT_THAT(session.guest.log(), HasSubstr("own addresses lead to no other program"));
  EXPECT_THAT(session.guest.log(), HasSubstr("no multicast or broadcast"));
}

TEST_F(Dial, IgnoresABlindResetAndASynOfThePeersOwn) {
  call(kConnect);
  wire::Segment blind = issuer.segment(wire::kRst | wire::kAck);
  blind.ack = blind.ack + 1;
  issuer.queue(blind);
  issuer.queue(issuer.segment(wire::kRst));
  issuer.queue(issuer.segment(wire::kSyn));
  EXPECT_EQ(run(), "");
  EXPECT_EQ(to_issuer.size(), 1U);
  EXPECT_EQ(answer(), "0");
}

TEST_F(Dial, ATakeoverRepeatsWhicheverStepOfTheHandshakeWasLast) {
  call(kConnect);
  run(wire::Batch::kResend);
  ASSERT_EQ(to_issuer.size(), 2U);
  EXPECT_TRUE(to_issuer.back().segment.dials());
  wire::Segment syn_ack = issuer.segment(wire::kSyn | wire::kAck);
  answer();
  to_issuer.clear();
  run(wire::Batch::kResend);
  issuer.queue(syn_ack);
  run();
  ASSERT_EQ(to_issuer.size(), 2U);
  for (const Sent& sent : to_issuer) EXPECT_EQ(sent.segment.ack, issuer.next);
}

TEST_F(Dial, AsksForANewNextHopWhenThePeerFallsSilent) {
  establish();
  call("write 0 PAY");
  wait(2s);
  EXPECT_EQ(to_issuer.back().record.next_hop, wire::MacAddress{});
}

TEST_F(Dial, KeepaliveFindsADeadPeerAndSparesALiveOne) {
  call("keepalive 5");
  establish();
  call("read");
  for (int second = 0; second < 20; ++second) {
    EXPECT_EQ(wait(1s), "");
    if (!std::exchange(to_issuer, {}).empty()) issuer.acknowledge();
  }
  EXPECT_EQ(wait(15s), "ETIMEDOUT");
  EXPECT_EQ(to_issuer.size(), 4U);  // three probes and a RST
}

// A peer's RST may have died with the primary, and it sends another only if it is spoken to.
TEST_F(Dial, AfterAResendEachPeerThatStaysSilentIsProbedOnceAndNotAllAtOnce) {
  constexpr uint32_t kSilent = 900;
  for (uint32_t links = 0; links <= kSilent; ++links) {
    call("socket");
    establish();
    issuer.send("x");
    wait(50ms);
  }
  run(wire::Batch::kResend | wire::Batch::kTableIsKnown);
  wait(10ms);
  issuer.acknowledge();
  run();
  std::multiset<wire::Incarnation> probed;
  for (int tenth = 0; tenth < 50; ++tenth) {
    const Output output = guest.wait(100ms);
    EXPECT_LT(output.packets.size(), 600U);
    for (const Sent& sent : output.packets) probed.insert(sent.record.incarnation);
  }
  EXPECT_EQ(probed.size(), kSilent);
  EXPECT_EQ(std::set(probed.begin(), probed.end()).size(), kSilent);
  EXPECT_FALSE(probed.contains(issuer.record.incarnation));
}

// A single failure may swallow all probes, or their answers, for up to 2 s.
TEST_F(Dial, KeepaliveOutlastsAFailureHoweverFewProbesItAllows) {
  using Calls = std::vector<std::string>;
  for (const Calls& calls : {Calls{"probes 1"}, Calls{"probes 2"}, Calls{"probes 1", "interval 6"},
                             Calls{"patience 5500", "interval 3"}}) {
    SCOPED_TRACE(calls.back());
    for (const char* line : {"socket", "keepalive 5"}) call(line);
    for (const std::string& line : calls) ASSERT_EQ(call(line), "0");
    establish();
    call("read");
    while (to_issuer.empty()) wait(10ms);
    ASSERT_EQ(wait(1950ms), "");
    for (to_issuer.clear(); to_issuer.empty();) ASSERT_EQ(wait(10ms), "");
    issuer.acknowledge();
    ASSERT_EQ(wait(7s), "");
    ASSERT_EQ(wait(6s), "ETIMEDOUT");
  }
}

TEST_F(Dial, AUserTimeoutCountsFromTheFinAndNotFromTheSilenceBeforeIt) {
  call("patience 10000");
  establish();
  wait(20s);
  call("finish");
  call("read");
  EXPECT_EQ(wait(9s), "");
  EXPECT_EQ(wait(4s), "ETIMEDOUT");
}

TEST_F(Dial, AUserTimeoutWaitsForAnAckThatABacklogMayHoldButNotForEver) {  // bug 934
  call("patience 2000");
  establish();
  call("write 0 PAY");
  int seconds = 0;
  for (; seconds < 300 && guest.run(wire::Batch::kBacklog).closed.empty(); ++seconds)
    guest.skip(1s);
  EXPECT_GT(seconds, 100);
  EXPECT_LT(seconds, 300);
}

TEST_F(Dial, LingeringWaitsForTheLastAckButNoLongerThanItsTime) {
  for (bool acknowledged : {true, false}) {
    for (const char* line : {"socket", "linger 3"}) call(line);
    establish();
    call("write 0 PAY");
    EXPECT_EQ(call("close"), "");
    EXPECT_EQ(wait(2s), "");
    EXPECT_TRUE(issuer.finished);
    if (acknowledged) issuer.acknowledge();
    EXPECT_EQ(acknowledged ? run() : wait(1100ms), "0");
    EXPECT_FALSE(issuer.reset);
  }
}

}  // namespace
}  // namespace abreast::launch
