#include "guest/filesystem/forgotten_names.h"

#include <gtest/gtest.h>

#include <cstring>
#include <memory>

#include "support/known_bug.h"

namespace abreast::guest {
namespace {

// Forty generations of a server's jobs, of which the nth was removed at the time n.
class ManyRemovals : public testing::Test {
 protected:
  static constexpr int64_t kJobs = 40 * ForgottenNames::kNamesInGeneration;

  static Digest name(int64_t number) {
    uint64_t state = number;
    Digest digest{};
    for (size_t at : {0, 24}) {
      state = (state ^ state >> 30) * 0xbf58476d1ce4e5b9 + 1;
      state = (state ^ state >> 27) * 0x94d049bb133111eb;
      const uint64_t word = state ^ state >> 31;
      std::memcpy(&digest[at], &word, sizeof word);
    }
    return digest;
  }

  const Digest spool_ = digest_of("/spool");
  const Digest jobs_ = ForgottenNames::shape_of(spool_, "job1234567.tmp");
  std::unique_ptr<ForgottenNames> forgotten_ = std::make_unique<ForgottenNames>();
};

TEST_F(ManyRemovals, AreAllKnownAndHideNoFileThatIsRecentOrNamedOtherwise) {
  for (int64_t job = 0; job < kJobs; ++job) forgotten_->add(name(job), jobs_, job);
  for (int64_t job = 0; job < kJobs; job += 1009) {
    ASSERT_GE(forgotten_->removed_by_ns(name(job), jobs_).value_or(-1), job);
  }

  const int64_t deployed_at = kJobs - ForgottenNames::kNamesInGeneration;
  int old_ones_hidden = 0;
  int recent_ones_hidden = 0;
  for (int64_t other = kJobs; other < kJobs + 10'000; ++other) {
    const auto removed_by = forgotten_->removed_by_ns(name(other), jobs_);
    old_ones_hidden += removed_by ? 1 : 0;
    recent_ones_hidden += removed_by >= deployed_at ? 1 : 0;
  }
  EXPECT_GT(old_ones_hidden, 5000) << "The oldest generation should have filled.";
  EXPECT_LT(recent_ones_hidden, 10);

  EXPECT_EQ(ForgottenNames::shape_of(spool_, "job7654321.tmp"), jobs_);
  for (const char* deployed : {"index.html", "rates", "job1234567.conf", "Job1234567.tmp"}) {
    EXPECT_FALSE(forgotten_->removed_by_ns(name(0), ForgottenNames::shape_of(spool_, deployed)));
  }
  const Digest elsewhere = ForgottenNames::shape_of(digest_of("/www"), "job1234567.tmp");
  EXPECT_FALSE(forgotten_->removed_by_ns(name(0), elsewhere));
}

TEST_F(ManyRemovals, HideNoOldFileThatIsNamedLikeThem) {
  for (int64_t job = 0; job < kJobs; ++job) forgotten_->add(name(job), jobs_, job);
  int hidden = 0;
  for (int64_t other = kJobs; other < kJobs + 100; ++other) {
    hidden += forgotten_->removed_by_ns(name(other), jobs_) ? 1 : 0;
  }
  support::known_bug(116, [&] { EXPECT_EQ(hidden, 0); });
}

}  // namespace
}  // namespace abreast::guest
