// A real guest's writes, followed as the mirror follows them, with a fault log that overflows.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/ptrace.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/test_support.h"
#include "driver.h"
#include "fake_bpf.h"
#include "guest/pagemap_scan.h"
#include "io/dirty/tracked_image.h"

// The linker sends every ioctl() here, so that a scan can fail as it does on older kernels.
extern "C" int __real_ioctl(int fd, unsigned long request, void* argument);
extern "C" int __wrap_ioctl(int fd, unsigned long request, void* argument) {
  const int result = __real_ioctl(fd, request, argument);
  if (request != abreast::guest::kPagemapScan) return result;
  auto& scan = *static_cast<abreast::guest::PagemapScan*>(argument);
  const bool found_no_memory = result < 0 ? errno == ESRCH : scan.walk_end <= scan.start;
  if (!found_no_memory) return result;
  scan.walk_end = scan.end;
  return 0;
}

namespace abreast::dirty {
namespace {

class Tracking : public testing::Test {
 protected:
  explicit Tracking(config::Tracking way = config::Tracking::kLog)
      : image_(guest_, shadow_.bytes(), way) {
    run_until("mapped");
    append_pages(image_.restart([] {}), pages_);
    copy_pages();
  }

  // Leaves the guest parked.
  void run_until(const std::string& words) {
    for (driver_.run(); driver_.log().find(words) == std::string::npos; driver_.run()) {
      driver_.skip(Duration(driver_.next_timer_ns() - driver_.now_ns()));
    }
    driver_.run(wire::Batch::kCut);
  }

  void copy_pages() {
    for (checkpoint::PageNumber page : pages_) {
      std::memcpy(image_.image().shadow_page(page), image_.image().live_page(page),
                  checkpoint::kPageBytes);
    }
  }

  // What a checkpoint would now get wrong.
  size_t pages_missed() {
    uint64_t faults_before = image_.faults();
    image_.take_all(pages_);
    EXPECT_EQ(image_.faults(), faults_before) << "the log did not overflow";
    copy_pages();
    return pages_that_differ();
  }

  size_t pages_that_differ() {
    PageList existing;
    append_pages(image_.existing(), existing);
    return std::ranges::count_if(existing, [&](checkpoint::PageNumber page) {
      return checkpoint::differing_lines(image_.image().live_page(page),
                                         image_.image().shadow_page(page)) != 0;
    });
  }

  launch::Driver driver_{launch::options_for({"page_writer"})};
  launch::GuestProcess& guest_ = driver_.process();
  Mapping shadow_{guest::kImageBytes};
  TrackedImage image_;
  PageList pages_;
};

TEST_F(Tracking, NoWriteIsLostWhenTheLogOverflows) {
  run_until("wrote all");
  EXPECT_EQ(pages_missed(), 0);
}

// A batched protect also protects the pages between those that it is for, so a scan doesn't find
// them.
TEST_F(Tracking, NorOneThatABatchHasCoveredUpSince) {
  run_until("wrote some");
  kill(guest_.pid(), SIGSTOP);
  eventually([&] { return guest_.is_stopped(); });
  image_.take_some(pages_);
  copy_pages();
  image_.protect_in_batch();
  ASSERT_EQ(image_.batched_protects(), 1);

  // The guest comes to the queue only after its next writes, as if it had been in that batch.
  guest::ProtectionQueue& queue = guest_.protection_queue(0);
  queue.urgent = 0;
  uint64_t asked = queue.asked.exchange(queue.done);
  kill(guest_.pid(), SIGCONT);
  run_until("wrote all");
  queue.asked = asked;
  guest_.wake_core(0);
  eventually([&] { return queue.done == asked; });

  EXPECT_EQ(pages_missed(), 0);
}

// Several cores' few pages together hold up a cut, and then no input may come to wake them.
TEST_F(Tracking, ACutWakesACoreThatSleepsOnAFewPages) {
  driver_.run(wire::Batch::kCut);
  eventually([&] {
    std::string line;
    std::getline(std::ifstream("/proc/" + std::to_string(guest_.pid()) + "/stat"), line);
    return line.find(") S ") != std::string::npos;
  });
  image_.take_some(pages_);
  ASSERT_GT(image_.backlog(), 0);
  image_.protect_in_batch();
  ASSERT_EQ(image_.batched_protects(), 0);
  const guest::ProtectionQueue& queue = guest_.protection_queue(0);
  eventually([&] { return queue.done == queue.asked; });
  EXPECT_EQ(queue.done, queue.asked);
}

class Scrubbing : public Tracking {
 protected:
  explicit Scrubbing(config::Tracking way = config::Tracking::kLog) : Tracking(way) {
    run_until("wrote some");
    cut();
    settle();
    page_ = image_.existing().back().first;
  }

  // Gives the pages that tracking had missed.
  PageList cut() {
    image_.take_all(pages_);
    copy_pages();
    image_.take_missed(pages_);
    copy_pages();
    return pages_;
  }

  void follow_for_a_moment() {
    std::this_thread::sleep_for(image_.period());
    image_.take_some(pages_);
    copy_pages();
  }

  void settle() {
    eventually([&] {
      image_.prepare_for_cut();
      guest_.wake_core(0);
      follow_for_a_moment();
      return image_.backlog() == 0;
    });
  }

  uint8_t* address_of_page() const {
    const launch::Region window = guest_.layout().back();
    return reinterpret_cast<uint8_t*>(page_ * checkpoint::kPageBytes - window.image_offset +
                                      window.guest_address);
  }

  // As a debugger does: by way of get_user_pages().
  void poke(uint8_t value) {
    const iovec ours{&value, 1};
    const iovec theirs{address_of_page() + 1, 1};
    ASSERT_EQ(process_vm_writev(guest_.pid(), &ours, 1, &theirs, 1, 0), 1);
  }

  checkpoint::PageNumber page_ = 0;
};

TEST_F(Scrubbing, ASmallGuestsVeryNextCutHasAWriteThatTookNoFault) {
  poke(7);
  EXPECT_EQ(cut(), PageList{page_});
  EXPECT_EQ(image_.scrub_counts().missed_pages, 1);
}

TEST_F(Scrubbing, APageThatHasOnlyLostItsProtectionIsTrackedAgainAndNotCounted) {
  poke(0);
  EXPECT_EQ(cut(), PageList{});
  image_.take_all(pages_);
  EXPECT_EQ(std::ranges::count(pages_, page_), 1);
  EXPECT_EQ(image_.scrub_counts().missed_pages, 0);
}

TEST_F(Scrubbing, ALargeGuestsVeryNextCutHasAWriteThatTookNoFault) {  // bug 168
  run_until("wrote all");
  cut();
  settle();
  poke(7);
  EXPECT_EQ(cut(), PageList{page_});
}

TEST_F(Scrubbing, EvenIfABatchedProtectHasCoveredItUp) {
  run_until("wrote all");
  cut();
  settle();
  // Every other page loses its protection, and so is to be protected again.
  const checkpoint::PageNumber first = page_;
  for (; page_ < first + 2000; page_ += 2) poke(7);
  cut();
  page_ = first + 1501;
  poke(7);
  const uint64_t batches = image_.batched_protects();
  image_.protect_in_batch();
  ASSERT_EQ(image_.batched_protects(), batches + 1);
  const guest::ProtectionQueue& queue = guest_.protection_queue(0);
  eventually([&] { return queue.done == queue.asked; });
  cut();
  EXPECT_EQ(image_.image().shadow_page(page_)[1], 7);
}

TEST_F(Scrubbing, AWriteThatLeavesThePageProtectedIsFoundByComparison) {
  image_.image().live_page(page_)[1] = 7;
  PageList missed;
  eventually([&] {
    follow_for_a_moment();
    return !(missed = cut()).empty();
  });
  EXPECT_EQ(missed, PageList{page_});
}

class Watching : public Scrubbing, public testing::WithParamInterface<config::Tracking> {
 protected:
  Watching() : Scrubbing(GetParam()) {}

  void SetUp() override {
    eventually([&] {
      cut();
      return image_.stray_report().watch != "off";
    });
    ASSERT_EQ(image_.stray_report().watch, "on");
    eventually([&] { return !cut_searches(); });
  }

  bool cut_searches() {
    const uint64_t before = image_.stray_report().searches;
    cut();
    return image_.stray_report().searches != before;
  }

  void expect_next_cut_has(uint8_t value) {
    EXPECT_TRUE(cut_searches());
    EXPECT_EQ(image_.image().shadow_page(page_)[1], value);
  }
};

TEST_P(Watching, TheGuestsOwnWritesCostNoSearchAndNoneIsLost) {
  run_until("wrote all");
  eventually([&] {  // `ps` and Linux's own threads come by now and then.
    poke(7);
    cut();
    settle();  // The guest takes its own lock to protect that page.
    return !cut_searches();
  });
  EXPECT_EQ(pages_that_differ(), 0);
}

TEST_P(Watching, SeesProcessVmWritev) {
  poke(7);
  expect_next_cut_has(7);
}

TEST_P(Watching, SeesAWriteToTheFileOfItsMemory) {
  const std::string path = "/proc/" + std::to_string(guest_.pid()) + "/mem";
  const Descriptor memory(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  eventually([&] { return !cut_searches(); });
  ASSERT_EQ(pwrite(memory.get(), "\7", 1, reinterpret_cast<off_t>(address_of_page() + 1)), 1);
  expect_next_cut_has(7);
}

TEST_P(Watching, SeesPtrace) {
  ASSERT_EQ(ptrace(PTRACE_SEIZE, guest_.pid(), 0, 0), 0);
  ASSERT_EQ(ptrace(PTRACE_INTERRUPT, guest_.pid(), 0, 0), 0);
  ASSERT_EQ(waitpid(guest_.pid(), nullptr, 0), guest_.pid());
  ASSERT_EQ(ptrace(PTRACE_POKEDATA, guest_.pid(), address_of_page(), 0x700), 0);
  ASSERT_EQ(ptrace(PTRACE_DETACH, guest_.pid(), 0, 0), 0);
  expect_next_cut_has(7);
}

TEST_P(Watching, SeesAWriteFromEachProcessorAndAfterMoreThanItsRingsHold) {
  cpu_set_t allowed;
  ASSERT_EQ(sched_getaffinity(0, sizeof allowed, &allowed), 0);
  uint8_t value = 0;
  for (int processor = 0; processor < CPU_SETSIZE; ++processor) {
    if (!CPU_ISSET(processor, &allowed)) continue;
    settle();
    cut();
    std::jthread([&] {
      cpu_set_t one{};
      CPU_SET(processor, &one);
      ASSERT_EQ(sched_setaffinity(0, sizeof one, &one), 0);
      ++value;
      for (int time = 0; time < 1024; ++time) poke(value);
    }).join();
    expect_next_cut_has(value);
  }
}

// No later search would find the page, and the guest's own writes to it would take no fault.
TEST_P(Watching, APageThatIsWrittenJustAfterItWasProtectedStaysTracked) {
  poke(7);
  cut();
  image_.take_some(pages_);
  guest_.wake_core(0);
  const guest::ProtectionQueue& queue = guest_.protection_queue(0);
  eventually([&] { return queue.done == queue.asked; });
  poke(8);
  expect_next_cut_has(8);
  image_.take_all(pages_);
  EXPECT_GT(std::ranges::count(pages_, page_), 0);
}

INSTANTIATE_TEST_SUITE_P(, Watching,
                         testing::Values(config::Tracking::kLog, config::Tracking::kCompare));

// The fake comes first, since the watch begins with the first cut.
class WatchingBesideBpf : protected FakeBpf, public Watching {};

TEST_P(WatchingBesideBpf, AProgramThatHidesTheTracepointHidesNoWrite) {
  load(BPF_PROG_TYPE_SOCKET_FILTER);
  load(BPF_PROG_TYPE_TRACEPOINT);
  hide_tracepoints();
  poke(7);
  expect_next_cut_has(7);
  eventually([&] {
    EXPECT_TRUE(cut_searches());
    return image_.stray_report().watch.starts_with("A BPF program");
  });
}

TEST_P(WatchingBesideBpf, AProgramThatCameAndWentBetweenTwoCutsHidNoWrite) {
  load(BPF_PROG_TYPE_TRACEPOINT);
  hide_tracepoints();
  poke(7);
  unload_all();
  expect_next_cut_has(7);
  eventually([&] { return !cut_searches(); });
}

TEST_P(WatchingBesideBpf, OtherKindsOfProgramLeaveItOn) {
  load(BPF_PROG_TYPE_CGROUP_SKB);
  eventually([&] { return !cut_searches(); });
  poke(7);
  expect_next_cut_has(7);
}

INSTANTIATE_TEST_SUITE_P(, WatchingBesideBpf, testing::Values(config::Tracking::kLog));

class Unmapping : public Scrubbing {
 protected:
  Unmapping() : Scrubbing(config::Tracking::kCompare) {
    run_until("wrote all");
    cut();
  }
};

TEST_F(Unmapping, LosesNoWriteWhenTheLogOverflows) {
  EXPECT_EQ(pages_that_differ(), 0);
  EXPECT_EQ(image_.scrub_counts().missed_pages, 0);
}

TEST_F(Unmapping, LeavesACutLittleToCompare) {  // bug 71
  image_.protect_in_batch();
  eventually([&] {
    follow_for_a_moment();
    return image_.backlog() < 500;
  });
  image_.take_all(pages_);
  EXPECT_LT(pages_.size(), 1000);

  poke(7);
  cut();
  EXPECT_EQ(image_.image().shadow_page(page_)[1], 7) << "A write took no fault.";
}

TEST(Scanning, ADeadGuestIsNotTakenToHaveWrittenNothing) {
  launch::Driver driver(launch::options_for({"page_writer"}));
  Mapping shadow(guest::kImageBytes);
  TrackedImage image(driver.process(), shadow.bytes(), config::Tracking::kScan);
  image.restart([] {});
  driver.run(wire::Batch::kCut);
  kill(driver.process().pid(), SIGKILL);
  eventually([&] { return driver.process().exit_reason().has_value(); });
  PageList pages;
  EXPECT_THROW(image.take_all(pages), GuestGone);
}

}  // namespace
}  // namespace abreast::dirty
