#include "load/workload.h"

#include <gtest/gtest.h>

#include <set>

namespace abreast::load {
namespace {

constexpr int kDraws = 200'000;

TEST(Zipf, DrawsEachRankWithItsWeight) {
  constexpr size_t kRanks = 20;
  for (double exponent : {0.0, 0.8, 0.99, 1.0, 2.0}) {
    Zipf zipf(kRanks, exponent);
    Random random(1);
    std::array<int, kRanks> counts{};
    for (int i = 0; i < kDraws; ++i) ++counts.at(zipf.draw(random));
    double total = 0;
    for (size_t rank = 1; rank <= kRanks; ++rank) total += std::pow(rank, -exponent);
    for (size_t rank = 1; rank <= kRanks; ++rank) {
      double expected = kDraws * std::pow(rank, -exponent) / total;
      EXPECT_NEAR(counts[rank - 1], expected, 5 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(Workload, EachShapeHasItsShare) {
  Options options{
      .cards = 1, .pipelined_share = 0.2, .split_share = 0.1, .large_share = 0.05, .workers = 1};
  Workload workload(options, 0);
  double requests = 0, pipelined = 0, split = 0, large = 0;
  for (int i = 0; i < kDraws; ++i) {
    Workload::Write write = workload.draw_write();
    requests += write.requests;
    pipelined += write.requests > 1 ? write.requests : 0;
    split += write.cut_at ? 1 : 0;
    large += workload.draw_request(0s).is_large ? 1 : 0;
  }
  EXPECT_NEAR(pipelined / requests, 0.2, 0.01);
  EXPECT_NEAR(split / kDraws, 0.1, 0.005);
  EXPECT_NEAR(large / kDraws, 0.05, 0.005);
}

TEST(Workload, TheWorkersRatesAddUpAndTheirGapsAreExponential) {
  Options options{.cards = 1, .requests_per_second = 9000, .workers = 3};
  double total_rate = 0;
  for (uint32_t worker = 0; worker < options.workers; ++worker) {
    Workload workload(options, worker);
    std::vector<double> gaps(kDraws);
    for (double& gap : gaps) gap = to_seconds(workload.draw_gap());
    double mean = std::accumulate(gaps.begin(), gaps.end(), 0.0) / kDraws;
    total_rate += 1 / mean;
    auto longer = std::ranges::count_if(gaps, [&](double gap) { return gap > mean; });
    EXPECT_NEAR(longer, kDraws / std::numbers::e, kDraws / 100.0);
  }
  EXPECT_NEAR(total_rate, 9000, 90);
}

TEST(Workload, ReachesEveryCardOfItsRangeAndNoOther) {
  Options options{.first_card = 50, .cards = 360, .seed = 12345, .workers = 1};
  Workload workload(options, 0);
  std::set<uint64_t> cards;
  for (int i = 0; i < kDraws; ++i) cards.insert(workload.draw_request(0s).card);
  EXPECT_EQ(cards.size(), 360);
  EXPECT_EQ(*cards.begin(), 50);
  EXPECT_EQ(*cards.rbegin(), 409);
}

TEST(Workload, HardwareCodesFallBackToTheCalmShare) {
  Options options{
      .cards = 1000, .hardware = {.share = 1, .until = 5s, .calm_share = 0.1}, .workers = 1};
  Workload workload(options, 0);
  int count = 0;
  for (int i = 0; i < 5000; ++i) count += workload.draw_request(5s).hardware_code ? 1 : 0;
  EXPECT_NEAR(count, 500, 100);
}

TEST(Workload, TheRateRisesInSteps) {
  Options options{.cards = 1, .requests_per_second = 1000, .rate_step = 500, .workers = 1};
  Workload workload(options, 0);
  for (auto [elapsed, rate] : {std::pair{-4s, 1000}, {2s, 1000}, {3s, 1500}, {7s, 2000}}) {
    Duration total{};
    for (int i = 0; i < kDraws; ++i) total += workload.draw_gap(elapsed);
    EXPECT_NEAR(kDraws / to_seconds(total), rate, 0.05 * rate);
  }
}

TEST(Workload, HardwareCodesKeepToTheirBurstsAndTheirCards) {
  Options options{.cards = 1000, .hardware = {0.1, 5s, 20s, 1s, 3s, 4}, .workers = 1};
  Workload workload(options, 0);
  std::set<uint64_t> cards;
  for (Duration elapsed = -2s; elapsed < 30s; elapsed += 1s) {
    int count = 0;
    for (int i = 0; i < 5000; ++i) {
      Exchange request = workload.draw_request(elapsed);
      if (!request.hardware_code) continue;
      ++count;
      cards.insert(request.card);
    }
    bool in_burst = elapsed == 5s || elapsed == 9s || elapsed == 13s || elapsed == 17s;
    EXPECT_NEAR(count, in_burst ? 500 : 0, in_burst ? 100 : 0) << elapsed / 1s;
  }
  EXPECT_EQ(cards.size(), 4);
}

}  // namespace
}  // namespace abreast::load
