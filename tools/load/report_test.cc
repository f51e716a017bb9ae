#include "load/report.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <sstream>

namespace abreast::load {
namespace {

class ReportTest : public testing::Test {
 protected:
  // Each is sent 1 ms late.
  void add(Kind kind, Phase phase, Duration intended, Duration wait) {
    Time due{intended};
    report_.add(Exchange{.intended = due,
                         .sent = due + 1ms,
                         .answered = due + wait,
                         .kind = kind,
                         .phase = phase,
                         .outcome = Outcome::kAnswered});
  }
  nlohmann::ordered_json finish() { return report_.finish(Time{1s}, Time{2s}); }

  Options options_{.cards = 1, .histograms = true};
  std::ostringstream log_;
  std::ostringstream timeline_;
  Report report_{options_, WallClock{}, log_, timeline_};
};

TEST_F(ReportTest, TimesRequestsFromWhenTheyWereDueAndCountsConnectsAsStalls) {
  add(Kind::kEcho, Phase::kWarmUp, 0ms, 900ms);
  add(Kind::kEcho, Phase::kMeasured, 1010ms, 3ms);
  report_.settle(Time{1250ms});
  add(Kind::kRedial, Phase::kMeasured, 1299ms, 700ms);
  auto result = finish();
  EXPECT_EQ(result["ok"], true);
  EXPECT_EQ(result["measured"], 1);
  EXPECT_EQ(result["max_ms"], 3);
  EXPECT_EQ(result["send_lag_max_ms"], 1);
  EXPECT_EQ(result["longest_stall_ms"], 700);
  EXPECT_EQ(result["longest_stall_unix_ms"], 1299);
  EXPECT_EQ(result["longest_setup_stall_ms"], 900);
  EXPECT_EQ(timeline_.str(),
            "unix_ms,count,p50_ms,p99_ms,max_ms,connect_max_ms,answers,histogram\n"
            "1000,1,3.000,3.000,3.000,0.000,1,3.000:1 \n"
            "1100,0,0.000,0.000,0.000,0.000,0,\n"
            "1200,0,0.000,0.000,0.000,700.000,0,\n");
}

TEST_F(ReportTest, TheFiguresFromTheFirstRequestHaveTheWarmUpButNoOpeningOrClosingInquiry) {
  options_.each_second = true;
  report_.begin_load(Time{500ms});
  add(Kind::kEcho, Phase::kOpening, 0ms, 400ms);
  add(Kind::kEcho, Phase::kWarmUp, 500ms, 2ms);
  report_.settle(Time{1499ms});
  add(Kind::kEcho, Phase::kWarmUp, 1499ms, 90ms);
  add(Kind::kEcho, Phase::kMeasured, 3500ms, 3ms);
  add(Kind::kMistypedCard, Phase::kClosing, 4000ms, 400ms);
  auto result = finish();
  EXPECT_EQ(result["max_ms"], 3);
  EXPECT_EQ(result["from_first_request"]["max_ms"], 90);
  ASSERT_EQ(result["seconds"].size(), 2);
  EXPECT_EQ(result["seconds"][0]["max_ms"], 90);
  EXPECT_EQ(result["seconds"][1]["second"], 3);
  EXPECT_EQ(result["seconds"][1]["p50_ms"], 3);
}

TEST_F(ReportTest, EveryConnectionMustAnswerTheClosingEcho) {
  add(Kind::kConnect, Phase::kOpening, 0s, 1ms);
  add(Kind::kConnect, Phase::kMeasured, 1s, 1ms);
  add(Kind::kEcho, Phase::kClosing, 2s, 1ms);
  EXPECT_EQ(finish()["ok"], false);
}

TEST_F(ReportTest, CountsEveryProblemButDescribesOnlyTheFirstFewOfEachKind) {
  for (int i = 0; i < 100; ++i) report_.add(Problem{Failure::kReset, "reset"});
  report_.add(Problem{Failure::kWrong, "wrong"});
  auto result = finish();
  EXPECT_EQ(result["ok"], false);
  EXPECT_EQ(result["resets"], 100);
  EXPECT_LT(result["problems"].size(), 10);
  EXPECT_EQ(result["problems"].back(), "wrong");
}

}  // namespace
}  // namespace abreast::load
