#include "protocol/fleet/overview.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "protocol/membership/record.h"

namespace abreast::fleet {
namespace {

constexpr int64_t kNowMs = 1'800'000'000'000;
constexpr int64_t kHourMs = 3'600'000;

class OverviewTest : public testing::Test {
 protected:
  OverviewTest() {
    reading.records["pay"] =
        encode_record(replica::Record{.epoch = 3, .primary = {"a"}, .backup = {{"b"}}});
    write("a", "primary", kNowMs);
    write("b", "backup", kNowMs);
  }
  void write(const std::string& name, const std::string& role, int64_t unix_ms) {
    reading.machines[name] =
        encode_presence({"rack-" + name, "pay", role, true, true, 3, "", 40, 2000, unix_ms});
  }
  nlohmann::json read(Duration after) {
    overview.read(reading, Time(after), kNowMs + after / 1ms);
    return nlohmann::json::parse(overview.json());
  }

  Overview::Reading reading;
  Overview overview{"stores", {"pay"}};
};

TEST(KeptFilesInUse, AreKnownOnlyIfEachServicesPrimaryHasNamedItsOwn) {
  auto machine = [](const char* service, const char* role, const char* kept_files) {
    return encode_presence({.service = service, .role = role, .kept_files = kept_files});
  };
  Listing machines{{"a", machine("pay", "primary", "old")}, {"b", machine("bank", "spare", "new")}};
  EXPECT_EQ(kept_files_in_use(machines, {"pay"}), (std::set<std::string>{"old", "new"}));
  EXPECT_EQ(kept_files_in_use(machines, {"pay", "bank"}), std::nullopt);
  machines["c"] = machine("bank", "primary", "");  // of an older release
  EXPECT_EQ(kept_files_in_use(machines, {"pay", "bank"}), std::nullopt);
}

TEST_F(OverviewTest, AHealthyFleetTakesOneReading) {
  EXPECT_EQ(read(0s)["protected"], true);
  EXPECT_TRUE(overview.is_settled());
  EXPECT_EQ(overview.table(),
            R"(SERVICE  STATE      EPOCH  PRIMARY  BACKUP  CLAIMANT  WARM_SPARE  CONNECTIONS  NOTE
pay      protected  3      a        b       -         -           40

MACHINE  HOST    ROLE     SERVICE  NOTE
a        rack-a  primary  pay
b        rack-b  backup   pay

stores: 1 of 1 pairs protected. Spares: 0. Silent machines: 0.)");
}

TEST_F(OverviewTest, OnlyALivingSpareThatHasCaughtUpIsWarm) {
  auto keep_copy = [&](const char* name, const char* state, int64_t unix_ms) {
    reading.machines[name] = encode_presence({.role = "spare",
                                              .interval_ms = 2000,
                                              .written_unix_ms = unix_ms,
                                              .copies = {{"pay", state}}});
  };
  keep_copy("c", "warming", kNowMs);
  keep_copy("dead", kWarm, kNowMs - kHourMs);
  EXPECT_EQ(read(0s)["pairs"]["pay"]["warm_spare"], nullptr);
  keep_copy("c", kWarm, kNowMs + 1000);
  EXPECT_EQ(read(1s)["pairs"]["pay"]["warm_spare"], "c");
}

TEST_F(OverviewTest, AServiceWhoseRecordIsLostIsShownThoughItsFileIsElsewhere) {
  reading.machines["c"] = encode_presence(
      {.service = "ship", .role = "primary", .interval_ms = 2000, .written_unix_ms = kNowMs});
  const nlohmann::json all = read(0s);
  EXPECT_EQ(all["protected"], false);
  EXPECT_TRUE(all["pairs"].contains("ship"));
}

TEST_F(OverviewTest, AServiceIsRetiredOnceNoMachineHasItsFile) {
  reading.records["old"] = encode_record(replica::Record{.epoch = 1, .primary = {"a"}});
  auto give_files = [&](const char* name, const std::set<std::string>& files) {
    Presence presence = decode_presence(reading.machines[name]).value();
    presence.files = files;
    reading.machines[name] = encode_presence(presence);
  };
  give_files("a", {"pay"});
  give_files("b", {"pay", "old"});
  EXPECT_EQ(read(0s)["protected"], false);
  give_files("b", {"pay"});
  EXPECT_EQ(read(0s)["protected"], true);
}

TEST_F(OverviewTest, AWrongClockIsNotTakenForSilence) {
  write("b", "backup", kNowMs - kHourMs);
  read(0s);
  EXPECT_FALSE(overview.is_settled());
  write("b", "backup", kNowMs - kHourMs + 2000);
  EXPECT_EQ(read(2s)["protected"], true);
  EXPECT_TRUE(overview.is_settled());
}

TEST_F(OverviewTest, WhatDeadMachinesLastSaidDoesNotCount) {
  write("a", "primary", kNowMs + kHourMs);
  write("dropped", "backup", kNowMs);
  read(0s);
  nlohmann::json all = read(3s);
  EXPECT_TRUE(overview.is_settled());
  EXPECT_EQ(all["pairs"]["pay"]["state"], "down");
  EXPECT_EQ(all["machines"]["a"]["role"], "silent");
  EXPECT_EQ(all["machines"]["dropped"]["role"], "silent");
}

}  // namespace
}  // namespace abreast::fleet
