#include "protocol/mount/client.h"

#include <gmock/gmock.h>

#include <random>

#include "protocol/wire/mount_address.h"

namespace abreast::mount {
namespace {

using testing::ElementsAre;
using wire::FileCall;
using Kind = FileCall::Kind;

// The least of TCP that a file server needs, behind a tunnel that may lose things. Its reply to
// each call is the number of calls that it has applied.
class MountClient : public testing::Test {
 protected:
  void take(const wire::Segment& segment) {
    if (segment.destination_port == wire::kSignOfLifePort) return void(++signs_of_life_);
    if (is_lost()) return;
    if (segment.has(wire::kRst)) return void(port_ = 0);
    if (segment.has(wire::kSyn) && segment.source_port != port_) {
      port_ = segment.source_port;
      expected_ = segment.sequence + 1;
      input_ = {};
      output_ = {};
      acknowledged_ = {};
    }
    if (segment.source_port != port_) {
      return replies_.push_back({.source_port = wire::kFileServerPort,
                                 .destination_port = segment.source_port,
                                 .flags = wire::kRst});
    }
    if (segment.has(wire::kSyn)) return answer(wire::kSyn);
    if (size_t count = segment.ack.distance_from(acknowledged_); count <= output_.size()) {
      output_.consume(count);
      acknowledged_ = segment.ack;
    }
    const size_t known = expected_.distance_from(segment.sequence);
    if (known < segment.payload.size() && window_ > 0) {
      input_.append(segment.payload.subspan(known));
      expected_ = segment.sequence + segment.payload.size();
    }
    apply_calls();
    if (!segment.payload.empty()) answer(0);
  }

  void apply_calls() {
    for (;;) {
      Reader reader(input_.bytes());
      const auto call = reader.take<FileCall>();
      if (!call || !reader.take_bytes(call->payload_bytes)) return;
      input_.consume(sizeof *call + call->payload_bytes);
      if (call->kind == Kind::kLock) continue;  // it waits for ever
      const bool counts = call->kind != Kind::kHello && call->kind != Kind::kPing;
      output_.append(bytes_of(wire::FileReply{0, counts ? ++applied_ : 0, call->number}));
    }
  }

  void answer(uint8_t flags) {
    replies_.push_back({.source_port = wire::kFileServerPort,
                        .destination_port = port_,
                        .sequence = acknowledged_ - (flags == wire::kSyn ? 1 : 0),
                        .ack = expected_,
                        .flags = static_cast<uint8_t>(flags | wire::kAck),
                        .window = window_});
  }

  bool is_lost() { return std::bernoulli_distribution(loss_)(random_); }

  void pass(Duration duration) {
    for (const Time end = now_ + duration; now_ < end; now_ += 1ms) {
      client_.advance(now_);
      if (!output_.empty() && port_ != 0) answer(0);
      for (wire::Segment reply : std::exchange(replies_, {})) {
        const Buffer bytes(output_.bytes().begin(), output_.bytes().end());
        if (reply.flags == wire::kAck && reply.sequence == acknowledged_) reply.payload = bytes;
        if (!is_lost()) client_.on_segment(reply);
      }
    }
  }

  void call(FileCall call, size_t bytes = 0) {
    client_.call(call, Buffer(bytes), [this](long result, Bytes) { results_.push_back(result); });
  }

  uint64_t open() {
    uint64_t handle = 0;
    client_.call({.kind = Kind::kOpen}, {}, [&](long, Bytes) { handle = client_.keep(1); });
    pass(10ms);
    return handle;
  }

  Time now_ = Time{} + 1h;
  double loss_ = 0;
  std::mt19937 random_{1};
  uint16_t port_ = 0;
  uint16_t window_ = 16 << 10;
  wire::Sequence expected_;
  wire::Sequence acknowledged_;
  ByteQueue input_;
  ByteQueue output_;
  std::vector<wire::Segment> replies_;
  int applied_ = 0;
  int signs_of_life_ = 0;
  std::vector<long> results_;
  // Its sequence numbers wrap within the first 64 KiB.
  Client client_{{.random = 0xffff0000'00000000, .hello = {.kind = Kind::kHello}},
                 [this](const wire::Segment& segment) { take(segment); }};
};

TEST_F(MountClient, AppliesEachCallOnceAndInOrderWhateverIsLost) {
  loss_ = 0.2;
  std::vector<long> expected;
  for (long count = 1; count <= 100; ++count) {
    call({.kind = Kind::kWrite}, count * 211);
    expected.push_back(count);
  }
  pass(120s);
  EXPECT_EQ(results_, expected);
}

TEST_F(MountClient, SendsAgainAtOnceToANewPrimary) {
  open();
  loss_ = 1;
  call({.kind = Kind::kUnlink});
  pass(1s);
  loss_ = 0;
  client_.on_new_primary();
  pass(2ms);
  EXPECT_THAT(results_, ElementsAre(2));
}

TEST_F(MountClient, FindsThatAWindowHasOpenedUnannounced) {
  window_ = 0;
  call({.kind = Kind::kWrite}, 100);
  pass(1s);
  window_ = 1000;
  pass(1s);
  EXPECT_THAT(results_, ElementsAre(1));
}

TEST_F(MountClient, FailsLoudlyWhileTheServiceIsSilentAndThenForgetsItsHandles) {
  const uint64_t handle = open();
  loss_ = 1;
  call({.kind = Kind::kRead, .handle = handle});
  pass(Client::kPatience - 10ms);
  EXPECT_THAT(results_, ElementsAre());
  pass(20ms);
  call({.kind = Kind::kStatus});
  pass(Client::kPatienceInOutage + 10ms);
  EXPECT_THAT(results_, ElementsAre(-EIO, -EIO));
  EXPECT_THAT(client_.trouble(), testing::HasSubstr("doesn't answer"));
  loss_ = 0;
  open();
  call({.kind = Kind::kRead, .handle = handle});
  EXPECT_THAT(results_, ElementsAre(-EIO, -EIO, -EIO));
  EXPECT_EQ(client_.trouble(), "");
}

TEST_F(MountClient, TakesNoPauseOfItsOwnForTheServicesSilence) {
  const uint64_t handle = open();
  call({.kind = Kind::kRead, .handle = handle});
  now_ += 60s;
  pass(10ms);
  EXPECT_THAT(results_, ElementsAre(2));
}

TEST_F(MountClient, WaitsForALockForAsLongAsTheServiceLives) {
  call({.kind = Kind::kLock, .handle = open()});
  pass(60s);
  EXPECT_THAT(results_, ElementsAre());
  EXPECT_GE(signs_of_life_, 60s / Client::kSignOfLifeEvery - 1);
  loss_ = 1;
  pass(Client::kPatience);
  EXPECT_THAT(results_, ElementsAre(-EIO));
}

TEST_F(MountClient, RepeatsOnlyLookingWhenItsConnectionHasGone) {
  open();
  port_ = 0;
  call({.kind = Kind::kLookUp}, 5);
  call({.kind = Kind::kUnlink}, 5);
  pass(10ms);
  EXPECT_THAT(results_, ElementsAre(-EIO, 2));
}

TEST_F(MountClient, HangsUpOnlyOnceNothingIsOpen) {
  const uint64_t handle = open();
  pass(60s);
  EXPECT_TRUE(client_.is_in_use());
  call({.kind = Kind::kRelease, .handle = handle});
  pass(Client::kHangUpWhenIdleFor + 100ms);
  EXPECT_FALSE(client_.is_in_use());
  EXPECT_EQ(port_, 0);
}

TEST_F(MountClient, ACallThatNoProgramAwaitsOutlastsAnOutageAndSoDoOpenFiles) {
  const uint64_t handle = open();
  loss_ = 1;
  client_.call(
      {.kind = Kind::kStatus}, {}, [this](long result, Bytes) { results_.push_back(result); },
      false);
  pass(2 * Client::kPatience);
  loss_ = 0;
  call({.kind = Kind::kRead, .handle = handle});
  pass(1s);
  EXPECT_THAT(results_, ElementsAre(2, 3));
}

}  // namespace
}  // namespace abreast::mount
