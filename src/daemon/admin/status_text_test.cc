#include "daemon/admin/status_text.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "daemon/admin/status_json.h"

namespace abreast::admin {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

nlohmann::json status_of(replica::Status status, MachineStatus machine, bool with_backup) {
  status.record = {.epoch = 2, .primary = {"a"}, .reason = "b was silent"};
  if (with_backup) status.record->backup = {"b"};
  machine.service = "cards";
  return nlohmann::json::parse(status_json(status, machine));
}

TEST(StatusText, ABackupShowsBothReplicas) {
  replica::Status status{.role = "backup", .is_protected = true, .spare = replica::Warmth::kWarm};
  status.storage = {.state = replica::DiskState::kCounts, .disks_that_count = {"a", "b"}};
  EXPECT_EQ(status_text(status_of(status, {.name = "b"}, true)),
            "Service cards: protected\n"
            "Epoch 2: b was silent\n\n"
            "MACHINE   ROLE     STATE\n"
            "a         primary  serving\n"
            "b (this)  backup   in step\n"
            "-         spare    warm\n\n"
            "This disk: counts, 0 MiB stored. Disks that count: a, b\n");
}

TEST(StatusText, AReplicaSaysWhatTheServiceWouldNotSurvive) {
  replica::Status status{.role = "backup", .is_protected = true};
  auto said = [&] { return status_text(status_of(status, {.name = "b"}, true)); };
  EXPECT_THAT(said(), HasSubstr("At risk: Storage is off"));
  status.storage = {
      .state = replica::DiskState::kFailing, .note = "It is full.", .disks_that_count = {"a"}};
  EXPECT_THAT(said(), Not(HasSubstr("Storage is off")));
  EXPECT_THAT(said(),
              ContainsRegex("This disk: failing.*\nIt is full.\nAt risk: Only the disk of a"));
  status.role = "spare";
  EXPECT_THAT(said(), Not(HasSubstr("At risk")));
}

TEST(StatusText, TheThirdSeatHasARowOfItsOwn) {
  replica::Status status{.role = "primary", .serving = true};
  status.seats = {{.name = "b", .runs_guest = true},
                  {.name = "etcd-machine", .counts = true, .is_heard = true}};
  status.keeper = "etcd-machine";
  EXPECT_THAT(status_text(status_of(status, {.name = "a"}, false)),
              HasSubstr("b             spare    out of touch\n"
                        "etcd-machine  keeper   keeping\n"));
}

TEST(StatusText, AKeeperSaysWhatItKeepsOrWhyItCannot) {
  MachineStatus machine{.name = "k", .keeping_limit_bytes = 8 << 20};
  auto said = [&] { return status_text(status_of({.role = "keeper"}, machine, false)); };
  EXPECT_THAT(said(), HasSubstr("k (this)  keeper   ready"));
  machine.keeping = {.holding = {.reach = store::Reach::only({})}, .stored_bytes = 1};
  EXPECT_THAT(said(), HasSubstr("keeps the latest changes: 1 MiB, of at most 8."));
  machine.keeping.trouble = "It is full.";
  EXPECT_THAT(said(), HasSubstr("can keep nothing: It is full."));
}

TEST(StatusText, AFullNetworkIsInTheFirstLine) {
  auto status =
      status_of({.role = "primary", .serving = true, .is_protected = true, .congested = true},
                {.name = "a"}, true);
  EXPECT_EQ(status_line(status), "primary, protected, CONGESTED");
  EXPECT_THAT(status_text(status), HasSubstr("Service cards: protected, CONGESTED\n"));
}

TEST(StatusText, APrimarySaysWhatAnswersWaitFor) {
  replica::Status status{.role = "primary"};
  EXPECT_THAT(status_text(status_of(status, {.name = "a"}, true)), Not(HasSubstr("Answers wait")));
  status.waits.lately = {{{100us, 1ms}, {}, {2ms, 3ms}, {40ms, 80ms}, {42ms, 83ms}}};
  EXPECT_THAT(status_text(status_of(status, {.name = "a"}, true)),
              HasSubstr("Answers wait 42.0/83.0 ms (p50/p99): server 0.1/1.0, twin 0.0/0.0, "
                        "checkpoint 2.0/3.0, disks 40.0/80.0\n"));
}

TEST(StatusText, AFillIsABar) {
  auto status = status_of(
      {.role = "primary", .serving = true},
      {.name = "a", .resync_done_bytes = 1 << 30, .resync_total_bytes = 4ULL << 30}, false);
  const std::string bar = "[######..................] 25%, 1024 of 4096 MiB";
  EXPECT_EQ(status_line(status), "primary, NOT PROTECTED: resyncing " + bar);
  EXPECT_THAT(status_text(status), HasSubstr("joining  resyncing " + bar));
}

TEST(StatusText, ARestartedMachineIsNotThePrimaryThatItWas) {
  std::string text = status_text(status_of({.role = "spare"}, {.name = "a"}, true));
  EXPECT_THAT(text, ContainsRegex("a +primary +lost\nb +backup +by the record\na .this. +spare"));
  EXPECT_THAT(text, Not(HasSubstr("protected")));
}

}  // namespace
}  // namespace abreast::admin
