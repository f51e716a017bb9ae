#include "config/config.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/test_support.h"
#include "config/text_file.h"

namespace abreast::config {
namespace {

using testing::ElementsAre;
using testing::StartsWith;

constexpr std::string_view kLeast = R"([machine]
name = "a"
admin_socket = "admin.sock"
[service]
name = "tollbridge"
address = "198.18.0.10"
interface = "eth0"
[link]
address = "198.18.1.1:7400"
certificate = "a.pem"
key = "/keys/a.key"
authority = "ca.pem"
[arbiter]
endpoints = ["http://198.18.2.1:2379"]
[guest]
command = ["bin/server", "--port", "1"]
)";

std::string changed(std::string_view old_text, std::string_view new_text) {
  std::string text(kLeast);
  return text.replace(text.find(old_text), old_text.size(), new_text);
}

std::string with(std::string_view more) { return std::string(kLeast) + std::string(more); }

std::string mistake_in(const std::string& text) {
  return error_from([&] { parse_config({text, "/etc/a.toml"}); });
}

TEST(Config, AGuestMayConnectOnlyWhereItIsToldThatItMay) {
  EXPECT_TRUE(parse_config({kLeast, "/etc/a.toml"}).outbound.allow.empty());
  Config config =
      parse_config({with("[outbound]\nallow = ['198.19.0.0/16:443']\n"), "/etc/a.toml"});
  EXPECT_TRUE(wire::is_among(config.outbound.allow, {0xc6130001}, 443));
  EXPECT_TRUE(wire::is_among(
      parse_config({with("[outbound]\nname_servers = ['198.19.0.53']\n"), "/etc/a.toml"})
          .outbound.allow,
      {0xc6130035}, 53));
  EXPECT_THAT(mistake_in(with("[outbound]\nname_servers = ['127.0.0.53']\n")),
              testing::HasSubstr("outbound.name_servers must be other hosts"));
  EXPECT_THAT(mistake_in(with("[outbound]\nallow = ['issuer:443']\n")),
              testing::HasSubstr("outbound.allow must hold only items like"));
}

TEST(Config, ResolvesPathsAndFillsInDefaults) {
  Config config = parse_config({kLeast, "/etc/a.toml"});
  EXPECT_EQ(config.machine.admin_socket, "/etc/admin.sock");
  EXPECT_EQ(config.link.key, "/keys/a.key");
  EXPECT_EQ(config.link.address.text(), "198.18.1.1:7400");
  EXPECT_THAT(config.guest.command, ElementsAre("/etc/bin/server", "--port", "1"));
  EXPECT_EQ(config.service.gateway, std::nullopt);
  EXPECT_EQ(config.timing.peer_timeout, 100ms);
  EXPECT_TRUE(config.debug.capture.empty());
}

TEST(Config, AKeeperNeedsNoServerNoInterfaceAndNoKey) {
  std::string text = changed("[service]", "role = 'keeper'\n[service]");
  text.erase(text.find("interface"), text.find("[link]") - text.find("interface"));
  text.replace(text.find("[guest]"), std::string::npos, "[storage]\nmode = 'checkpoint'\n");
  const Config config = parse_config({text + "keeper_mib = 100", "/etc/k.toml"});
  EXPECT_TRUE(config.is_keeper() && config.storage.is_on() && !config.needs_key());
  EXPECT_EQ(config.storage.keeper_mib, 100U);
  EXPECT_THAT(mistake_in(text.replace(text.find("'keeper'"), 8, "'replica'")),
              testing::HasSubstr("service.interface"));
}

TEST(Config, AReplicaIsNotItsOwnKeeper) {
  const Config config =
      parse_config({changed("[service]", "[service]\nkeeper = '198.18.2.1:7400'"), "/etc/a.toml"});
  EXPECT_EQ(config.service.keeper, SocketAddress::parse("198.18.2.1:7400"));
  EXPECT_THAT(mistake_in(changed("[service]", "[service]\nkeeper = '198.18.1.1:7400'")),
              testing::HasSubstr("service.keeper must differ from link.address"));
}

TEST(Config, ReadsChoicesAndUnits) {
  Config config = parse_config({changed("[service]", "spin_us = 7\n[service]\nmode = 'solo'") +
                                    "inject = 'all'\n[checkpoint]\nperiod_ms = 25\nverify = true",
                                "/etc/a.toml"});
  EXPECT_EQ(config.machine.spin, 7us);
  EXPECT_EQ(config.service.mode, Mode::kSolo);
  EXPECT_EQ(config.guest.inject, Inject::kAll);
  EXPECT_EQ(config.checkpoint.period, 25ms);
  EXPECT_TRUE(config.checkpoint.verify);
}

TEST(Config, TheFastProfileGivesDefaultsThatKeysOverride) {
  Config config =
      parse_config({with("[timing]\npeer_timeout_ms = 33\nprofile = 'fast'"), "/etc/a.toml"});
  EXPECT_EQ(config.timing.heartbeat, replica::kFastHeartbeat);
  EXPECT_EQ(config.timing.peer_timeout, 33ms);
}

TEST(Config, APeersTimeoutMustLeaveTimeForSelfDoubt) {
  const std::string text = with("[timing]\npeer_timeout_ms = 700");
  EXPECT_THROW(parse_config({text, "/etc/a.toml"}), Error);
}

TEST(Config, SelfDoubtGetsWhatTheTimeoutsLeave) {
  const auto doubt_with = [](const std::string& line) {
    return self_doubt(parse_config({with("[timing]\n" + line), "/etc/a.toml"}));
  };
  EXPECT_EQ(doubt_with(""), 600ms);
  EXPECT_EQ(doubt_with("peer_timeout_ms = 400"), 600ms);
  EXPECT_EQ(doubt_with("peer_timeout_ms = 640"), 360ms);
  EXPECT_THROW(doubt_with("peer_timeout_ms = 641"), Error);
  EXPECT_THROW(doubt_with("peer_timeout_ms = 600\nheartbeat_ms = 50"), Error);
}

TEST(Config, StorageIsOnOnlyWithOneKey) {
  EXPECT_FALSE(parse_config({kLeast, "/etc/a.toml"}).storage.is_on());
  const std::string on = with("[storage]\nmode = 'checkpoint'\n");
  const Storage storage = parse_config({on + "key_file = 'k'", "/etc/a.toml"}).storage;
  EXPECT_TRUE(storage.is_on());
  EXPECT_EQ(storage.key_file, "/etc/k");
  EXPECT_THAT(mistake_in(on), testing::HasSubstr("18: storage.mode must be \"none\" unless"));
  EXPECT_THAT(mistake_in(on + "key_file = 'k'\nkey_command = ['c']"),
              testing::HasSubstr("20: storage.key_command must be left out"));
  EXPECT_THAT(mistake_in(with("[storage]\nkey_file = 'k'")),
              testing::HasSubstr("storage.mode must be given together with a storage key"));
}

TEST(Config, TheDocumentedExampleIsValid) {
  std::string page = read_text_file(ABREAST_CONFIGURATION_PAGE, "the page");
  size_t start = page.find("[machine]\n");
  EXPECT_EQ(mistake_in(page.substr(start, page.find("```", start) - start)), "");
}

TEST(Config, EachMistakeGetsOneSentenceWithItsLine) {
  const std::pair<std::string, std::string> cases[] = {
      {changed("interface", "interfase"), "7: there is no key called service.interfase."},
      {with("[timings]"), "17: there is no section called [timings]."},
      {changed("interface = \"eth0\"", ""), "4: service.interface must be given."},
      {"", "1: machine.name must be given."},
      {"timing = 3\n" + with(""), "1: timing must be a section, [timing]."},
      {changed("\"a\"", "4"), "2: machine.name must be a string in quotes."},
      {changed("\"a\"", "'" + std::string(32, 'a') + "'"),
       "2: machine.name must be at most 31 bytes long."},
      {changed("\"a\"", "'a b'"), "2: machine.name must be made of letters"},
      {changed("0.10", "0.256"), "6: service.address must be an IPv4 address"},
      {changed(":7400", ":70000"), "9: link.address must be an IPv4 address and a port"},
      {changed("198.18.1.1", "198.18.0.10"), "9: link.address must differ from service.address."},
      {changed("http://", "http://a,http://"), "14: arbiter.endpoints must each be one URL"},
      {changed("http://", ""), "14: arbiter.endpoints must each start with http:// or https://."},
      {changed("[guest]", "user = 'u'\npassword_file = 'p'\n[guest]"),
       "14: arbiter.endpoints must all start with https://"},
      {changed("[guest]", "key = 'k'\n[guest]"),
       "15: arbiter.key must be given together with arbiter.certificate."},
      {changed(R"("bin/server", "--port", "1")", ""),
       "16: guest.command must start with a program."},
      {changed("\"1\"]", "1]"), "16: guest.command must be a list of strings."},
      {with("environment = ['A']"), "17: guest.environment must hold only items like"},
      {with("inject = 'some'"), R"(17: guest.inject must be "none" or "stack" or "all".)"},
      {with("memory_mib = 64.0"), "17: guest.memory_mib must be a whole number from 16 to"},
      {with("[checkpoint]\nverify = 1"), "18: checkpoint.verify must be true or false."},
      {with("[timing]\npeer_timeout_ms = 2000"),
       "18: timing.peer_timeout_ms must be a whole number"},
      {with("[timing]\nheartbeat_ms = 50"), "17: timing.peer_timeout_ms must be at least 3 times"},
      {with("[timing]\npeer_timeout_ms = 600\nguest_timeout_ms = 600"),
       "19: timing.guest_timeout_ms must come to at most 1100"},
      {with("[checkpoint]\nspacing_ms = 51"), "18: checkpoint.spacing_ms must be a whole number"},
      {with("[checkpoint]\nperiod_ms = 51"), "18: checkpoint.period_ms must be a whole number"},
      {changed("[link]", "mode = 'periodic'\n[link]") + "[timing]\nguest_timeout_ms = 999",
       "1: checkpoint.period_ms must come to at most 1400"},
      {with("[timing]\nlag_limit_ms = 351"), "18: timing.lag_limit_ms must be a whole number"},
      {with("[timing]\nhold_limit_ms = 701"), "18: timing.hold_limit_ms must be a whole number"},
      {changed("[guest]", "timeout_ms = 401\n[guest]"),
       "15: arbiter.timeout_ms must come to at most 1000"},
      {with("user = "), "17: this is not TOML"},
  };
  for (const auto& [text, sentence] : cases) {
    EXPECT_THAT(mistake_in(text), StartsWith("/etc/a.toml:" + sentence));
  }
}

constexpr std::string_view kServiceFile = R"([service]
address = "198.18.0.11"
[guest]
command = ["bin/own"]
)";

std::string fleet_machine() {
  return changed("name = \"tollbridge\"\naddress = \"198.18.0.10\"\n", "") +
         "user = 'cards'\n[fleet]\nname = 'stores'\nservices = 'services'\n";
}

TEST(Config, AServicesFileIsLaidOverTheMachines) {
  Config config = parse_config({fleet_machine(), "/etc/a.toml"},
                               Source{kServiceFile, "/etc/services/north.toml"});
  EXPECT_EQ(config.service.name, "north");
  EXPECT_EQ(config.service.interface, "eth0");
  EXPECT_THAT(config.guest.command, ElementsAre("/etc/services/bin/own"));
  EXPECT_EQ(config.guest.user, "cards");
  EXPECT_EQ(config.link.authority, "/etc/ca.pem");
}

TEST(Config, AServicesMistakesAreItsOwnFiles) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "1: service.address must be given."},
      {"[service]\nname = 'x'", "2: service.name must be left out in a fleet"},
      {"[link]", "1: this file may have only the sections [service], [overlay], [guest]"},
      {std::string(kServiceFile) + "usr = 'x'", "5: there is no key called guest.usr."},
  };
  for (const auto& each : cases) {
    auto parse = [&] { parse_config({fleet_machine(), "/a.toml"}, Source{each.first, "/n.toml"}); };
    EXPECT_THAT(error_from(parse), StartsWith("/n.toml:" + each.second));
  }
}

TEST(Config, TwoServicesMayNotShareAnAddress) {
  TemporaryFolder folder;
  Path file = folder.path() / "a.toml";
  std::ofstream(file) << fleet_machine();
  std::filesystem::create_directory(folder.path() / "services");
  std::ofstream(folder.path() / "services/north.toml") << kServiceFile;
  EXPECT_EQ(error_from([&] { check_services(file); }), "");
  EXPECT_NE(load_config(file).machine.host, "");
  std::ofstream(folder.path() / "services/south.toml") << kServiceFile;
  EXPECT_EQ(error_from([&] { check_services(file); }),
            "The services north and south have the same address, 198.18.0.11.");
}

TEST(Config, LoadsAFileOrSaysWhyNot) {
  TemporaryFolder folder;
  Path file = folder.path() / "a.toml";
  EXPECT_EQ(error_from([&] { load_config(file); }),
            "Cannot read the configuration " + file.string() + ": No such file or directory.");
  std::ofstream(file) << kLeast;
  EXPECT_EQ(load_config(file).link.authority, folder.path() / "ca.pem");
}

}  // namespace
}  // namespace abreast::config
