// What getrandom() gives must never come again, whatever happens to the guest.
#include <gtest/gtest.h>

#include <set>

#include "client.h"

namespace abreast::launch {
namespace {

TEST(Entropy, AClientThatRepeatsItselfOnOneTupleGetsNewDraws) {
  Session session;
  std::set<std::string> draws;
  for (uint32_t life = 2; life < 22; ++life) {
    draws.insert(session.client.ask("random"));
    draws.insert(session.client.ask("random"));
    session.client.send({}, wire::kRst);
    session.client = Client(session.guest, 1);
    session.client.record.incarnation = life;
    session.client.connect();
  }
  EXPECT_EQ(draws.size(), 40U);
}

struct EntropyOfTwins : testing::Test {
  EntropyOfTwins() { other.become(one); }

  Session one;
  Session other;
};

TEST_F(EntropyOfTwins, IsAgreedWhileTheKeyChanges) {
  std::set<std::string> draws;
  for (int round = 0; round < 10; ++round) {
    for (Session* twin : {&one, &other}) {
      twin->guest.skip(7s);
      draws.insert(twin->client.ask("random"));
    }
  }
  EXPECT_EQ(draws.size(), 10U);
}

TEST_F(EntropyOfTwins, PartsWhenOneTakesOverFromAStateThatTheOtherHasLeft) {
  std::string drawn = one.client.ask("random");
  other.guest.skip(150ms);
  other.client.run(wire::Batch::kResend);
  EXPECT_NE(other.client.ask("random"), drawn);
}

TEST(Entropy, TheImageForgetsItsSeed) {
  Driver guest(sample_options());
  Secret seed;
  std::ranges::copy(letters(seed.size()), seed.rbegin());
  guest.process().set_secret(seed);
  guest.run();
  guest.skip(11s);
  guest.run(wire::Batch::kCut);
  guest.for_each_extent([&](uint64_t offset, Bytes bytes) {
    // Ciphers keep a key in halves.
    for (Bytes half : {Bytes(seed).first(16), Bytes(seed).last(16)}) {
      EXPECT_EQ(memmem(bytes.data(), bytes.size(), half.data(), half.size()), nullptr)
          << "after offset " << offset;
    }
  });
}

}  // namespace
}  // namespace abreast::launch
