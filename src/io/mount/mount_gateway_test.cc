#include "io/mount/mount_gateway.h"

#include <gtest/gtest.h>

#include "io/socket/test_network.h"
#include "protocol/wire/mount_address.h"

namespace abreast::io {
namespace {

constexpr wire::Ipv4Address kService{0xc612000a};
constexpr wire::Ipv4Address kMount{wire::kMountNetwork | 1};

// The machine is "a". A mount has given it one sign of life, and is not heard again.
class SilentMount : public testing::Test {
 protected:
  static void SetUpTestSuite() { enter_private_network(); }

  SilentMount() {
    auto& [mounts_end, own_end] = streams_;
    tunnel::send(mounts_end, tunnel::Kind::kHello,
                 bytes_of(tunnel::Hello{.mount = kMount, .service = kService}));
    Buffer scratch;
    tunnel::send(mounts_end,
                 {.source = kMount,
                  .destination = kService,
                  .source_port = 1,
                  .destination_port = wire::kSignOfLifePort,
                  .flags = wire::kAck},
                 scratch);
    mounts_end.flush();
    gateway_.adopt(std::move(own_end), now_);
    eventually([&] { return passes_sign(); });
  }

  bool passes_sign() {
    bool has_passed = false;
    gateway_.read(true, now_, [&](const wire::Packet&) { has_passed = true; });
    return has_passed;
  }

  // In the next second, as the file server would find it.
  Duration longest_silence(bool hears_partner) {
    Duration longest{};
    Time passed_at = now_;
    for (const Time end = now_ + 1s; now_ < end;) {
      now_ += 10ms;
      gateway_.flush(&record_, now_);
      if (hears_partner) gateway_.note_partner_heard(now_);
      longest = std::max(longest, now_ - passed_at);
      if (passes_sign()) passed_at = now_;
    }
    return longest;
  }

  TestAuthority authority_;
  std::pair<TlsStream, TlsStream> streams_ = connect_streams(TlsContext(authority_.issue("a")));
  MountGateway gateway_{"a", kService};
  replica::Record record_{.primary = {"a"}, .backup = replica::Member{"b"}};
  Time now_ = Clock::now();
};

TEST_F(SilentMount, IsVouchedForByAPrimaryThatDoesNotHearItsBackupEither) {  // bug 675
  EXPECT_LE(longest_silence(false), 200ms);
}

TEST_F(SilentMount, StaysSilentForAPrimaryThatHearsItsBackup) {
  EXPECT_EQ(longest_silence(true), 1s);
}

TEST_F(SilentMount, StaysSilentForALonePrimary) {
  record_.backup.reset();
  EXPECT_EQ(longest_silence(false), 1s);
}

}  // namespace
}  // namespace abreast::io
