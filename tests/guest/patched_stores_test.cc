// A real guest whose stores are patched, followed line by line as the mirror follows it.
#include <gtest/gtest.h>

#include "base/test_support.h"
#include "driver.h"
#include "io/dirty/tracked_image.h"

namespace abreast::dirty {
namespace {

using checkpoint::PageNumber;

struct Case {
  std::string mode;
  size_t cores = 1;
};

launch::GuestProcess::Options options_for(const Case& chosen) {
  auto options = launch::options_for({"scattering_server", chosen.mode});
  options.cores = chosen.cores;
  return options;
}

class Followed {
 public:
  explicit Followed(const Case& chosen) : driver(options_for(chosen)) {
    image.patch_stores();
    start_over();
  }

  void start_over() {
    pages_.clear();
    append_pages(image.restart([] {}), pages_);
    copy({pages_});
  }

  void run(uint8_t flags = 0) {
    driver.skip(1ms);
    driver.run(flags);
  }

  void run_and_follow() {
    run();
    image.prepare_for_cut();
    image.take_some(pages_);
    copy({pages_, image.lines_taken()});
    image.protect_in_batch();
  }

  // Makes a cut, and says how many pages its checkpoint would get wrong.
  size_t pages_missed() {
    run(wire::Batch::kCut);
    image.take_all(pages_);
    copy({pages_, image.lines_taken()});
    pages_.clear();
    append_pages(image.existing(), pages_);
    return std::ranges::count_if(pages_, [both = image.image()](PageNumber page) {
      return checkpoint::differing_lines(both.live_page(page), both.shadow_page(page)) != 0;
    });
  }

  uint64_t notes() {
    uint64_t count = 0;
    for (size_t core = 0; core < driver.process().core_count(); ++core)
      count += driver.process().store_patches(core).published;
    return count;
  }

  int pages_lately_opened() {
    int count = 0;
    for (size_t core = 0; core < driver.process().core_count(); ++core) {
      for (const guest::StoreNote note : driver.process().store_patches(core).notes)
        count += note.opens_page;
    }
    return count;
  }

  void check_while_noting(uint64_t more_notes) {
    const uint64_t enough = notes() + more_notes;
    for (int cuts = 0; cuts < 8 || notes() < enough; ++cuts) {
      ASSERT_LT(cuts, 1000) << "too few stores were noted";
      for (int batch = 0; batch < 6; ++batch) run_and_follow();
      ASSERT_EQ(pages_missed(), 0);
    }
  }

  launch::Driver driver;
  Mapping shadow{guest::kImageBytes};
  TrackedImage image{driver.process(), shadow.bytes(), config::Tracking::kLog};

 private:
  void copy(checkpoint::Writes writes) const {
    for (size_t index = 0; index < writes.pages.size(); ++index) {
      const PageNumber page = writes.pages[index];
      checkpoint::copy_lines(image.image().shadow_page(page), image.image().live_page(page),
                             writes.lines_at(index));
    }
  }

  PageList pages_;
};

constexpr uint64_t kRing = guest::Workspace::kNotes;

class PatchedGuest : public testing::TestWithParam<Case> {};

TEST_P(PatchedGuest, HasEveryWriteInEachCheckpoint) {
  Followed(GetParam()).check_while_noting(2 * kRing);
}

TEST_P(PatchedGuest, ExchangesImagesWithATwinThatHasNoPatches) {
  Followed patched(GetParam());
  launch::Driver twin(options_for(GetParam()));
  patched.check_while_noting(kRing);
  for (int exchange = 0; exchange < 10; ++exchange) {
    twin.overwrite_with(patched.driver);
    for (const uint8_t flags : {uint8_t{0}, uint8_t{wire::Batch::kCut}}) {
      patched.run(flags);
      twin.skip(Duration(patched.driver.now_ns() - twin.now_ns()));
      twin.run(flags);
    }
    patched.driver.overwrite_with(twin);
    patched.start_over();
    patched.run_and_follow();
    ASSERT_EQ(patched.pages_missed(), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(, PatchedGuest,
                         testing::Values(Case{"plain"}, Case{"protecting"}, Case{"aliasing"},
                                         Case{"freeing"}, Case{"spinning"}, Case{"freeing", 2},
                                         Case{"spinning", 2}, Case{"loading"}, Case{"loading", 2}),
                         [](const auto& each) {
                           return each.param.mode + std::to_string(each.param.cores);
                         });

TEST(PatchedStores, TakeNoMoreFaults) {
  Followed guest({"plain"});
  eventually([&] {
    const uint64_t faults = guest.image.faults();
    const uint64_t notes = guest.notes();
    guest.run_and_follow();
    return guest.image.faults() - faults < 25 && guest.notes() - notes > 2000;
  });
}

TEST(PatchedStores, NoteEachPageOnceIfTheyFillIt) {
  for (const size_t cores : {1, 2}) {
    Followed guest({"filling", cores});
    for (int pages = 0, cuts = 0; pages < 10'000; ++cuts) {
      ASSERT_LT(cuts, 1000) << "too few pages were noted whole";
      for (int batch = 0; batch < 20; ++batch) guest.run_and_follow();
      ASSERT_EQ(guest.pages_missed(), 0);
      pages += guest.pages_lately_opened();
    }
  }
}

TEST(PatchedStores, AreMadeAndCheckedThoughCutsLeaveNoTimeForARound) {
  Followed guest({"plain"});
  PageList missed;
  eventually([&] {
    guest.image.expect_cut();
    EXPECT_EQ(guest.pages_missed(), 0);
    guest.image.take_missed(missed);
    return guest.notes() > 0 && guest.image.scrub_counts().scrubbed_pages > 0;
  });
  EXPECT_EQ(guest.image.scrub_counts().missed_pages, 0);
}

TEST(PatchedStores, FaultAgainWhileTheHostTakesNoNotes) {
  Followed guest({"plain"});
  guest.check_while_noting(kRing);
  const uint64_t before = guest.notes();
  for (int batch = 0; batch < 300; ++batch) guest.run();
  EXPECT_EQ(guest.notes() - before, kRing);
  EXPECT_EQ(guest.pages_missed(), 0);
}

}  // namespace
}  // namespace abreast::dirty
