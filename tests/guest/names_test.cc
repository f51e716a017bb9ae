// UDP and names. The test is the name server, and no packet reaches a network.
#include <gmock/gmock.h>

#include "driver.h"

namespace abreast::launch {
namespace {

using testing::HasSubstr;
using namespace std::string_literals;

constexpr wire::Ipv4Address kFirstServer{0xc6130035};
constexpr wire::Ipv4Address kSecondServer{0xc6130036};

GuestProcess::Options with_name_servers(const std::string& check) {
  GuestProcess::Options options = options_for({"network_checks", check, "and wait"});
  options.destinations = {{{kFirstServer}}, {{kSecondServer}}};
  options.name_servers = {kFirstServer, kSecondServer};
  options.environment = {"RES_OPTIONS=timeout:5 attempts:2"};  // whatever this machine's are
  return options;
}

// With no address, it is ICMP's "port unreachable".
void answer(Driver& guest, const Sent& query, const std::string& address) {
  const size_t question_end = query.payload.find('\0', 12) + 5;
  const std::string text = query.payload.substr(0, 2) + "\x81\x80\0\1\0\1\0\0\0\0"s +
                           query.payload.substr(12, question_end - 12) +
                           "\xc0\x0c\0\1\0\1\0\0\0\1\0\4"s + address;
  const Buffer payload(text.begin(), address.empty() ? text.begin() : text.end());
  guest.queue({}, {.source = query.segment.destination,
                   .destination = kService,
                   .source_port = query.segment.destination_port,
                   .destination_port = query.segment.source_port,
                   .flags = wire::kDatagramFlags,
                   .window = static_cast<uint16_t>(address.empty() ? ECONNREFUSED : 0),
                   .payload = payload});
}

struct Names : testing::Test {
  Driver guest{with_name_servers("look-up")};
  Sent query = guest.wait(100ms).packets.at(0);
};

TEST_F(Names, LibcAsksTheConfiguredServerAndTwinsAskAlike) {
  EXPECT_TRUE(query.segment.is_datagram());
  EXPECT_THAT(query.segment.destination, testing::AnyOf(kFirstServer, kSecondServer));
  const Sent twins = Driver(with_name_servers("look-up")).wait(100ms).packets.at(0);
  EXPECT_EQ(twins.segment.source_port, query.segment.source_port);
  EXPECT_EQ(twins.payload, query.payload);
  answer(guest, query, "\xc6\x13\0\7"s);
  guest.run();
  EXPECT_EQ(guest.log(), "198.19.0.7\n");
}

TEST_F(Names, ATakeoverRepeatsAQueryUntilItIsAnswered) {
  EXPECT_TRUE(guest.wait(1s).packets.empty());
  guest.run(wire::Batch::kCut);
  Driver twin(with_name_servers("look-up"));
  twin.overwrite_with(guest);
  EXPECT_EQ(twin.run(wire::Batch::kResend).packets.at(0).payload, query.payload);
  EXPECT_EQ(twin.wait(400ms).packets.size(), 1U);
  answer(twin, query, "\xc6\x13\0\7"s);
  twin.run();
  EXPECT_EQ(twin.log(), "198.19.0.7\n");
  EXPECT_TRUE(twin.run(wire::Batch::kResend).packets.empty());
  EXPECT_TRUE(twin.wait(2s).packets.empty());
}

TEST_F(Names, AQueryIsRepeatedAfterASwitchover) {  // bug 926
  EXPECT_EQ(guest.run(wire::Batch::kSwitchedOver).packets.at(0).payload, query.payload);
}

TEST_F(Names, AClosedPortSendsLibcToTheNextServerAtOnce) {
  answer(guest, query, "");
  EXPECT_NE(guest.run().packets.at(0).segment.destination, query.segment.destination);
}

TEST(Udp, AServerThatIsNotAllowedIsSentNothingAndTheCureIsNamed) {
  GuestProcess::Options options = with_name_servers("look-up");
  options.destinations.clear();
  Driver guest(options);
  EXPECT_TRUE(guest.wait(30s).packets.empty());
  EXPECT_THAT(guest.log(), HasSubstr("or set outbound.name_servers"));
}

TEST(Udp, AFloodIsSlowedButLosesNothingAndIsNeverRepeated) {
  Driver guest(with_name_servers("flood"));
  const size_t at_once = guest.run().packets.size();
  EXPECT_LT(at_once, 2000U);
  EXPECT_TRUE(guest.run(wire::Batch::kResend).packets.empty());
  EXPECT_EQ(at_once + guest.wait(1s).packets.size(), 10'000U);
}

TEST(Udp, AConnectedSocketHearsOnlyItsPeerAndAClosedPortOfTheServersOwnIsNamed) {
  ASSERT_EQ(std::system(BUILD_FOLDER "/tests/network_checks connected"), 0);
  Driver guest(options_for({"network_checks", "connected"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_THAT(guest.log(), HasSubstr("the server's own addresses lead to no other program"));
}

TEST(Host, ItsLoopbackDoesAsOnLinux) {
  ASSERT_EQ(std::system(BUILD_FOLDER "/tests/network_checks >/dev/null"), 0);
  for (size_t cores : {1, 3}) {
    GuestProcess::Options options = options_for({"network_checks"});
    options.cores = cores;
    Driver guest(options);
    EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
    EXPECT_THAT(guest.log(), testing::Not(HasSubstr("refused")));
  }
}

TEST(Host, HasTheServicesAddressUnderItsOwnNameAndCanBeDialledAtEachOfItsOwn) {
  Driver guest(options_for({"network_checks", "host"}));
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0");
  EXPECT_EQ(guest.log(), "abreast is 198.18.0.10\nlo 127.0.0.1\neth0 198.18.0.10\nlo ::1\n");
}

}  // namespace
}  // namespace abreast::launch
