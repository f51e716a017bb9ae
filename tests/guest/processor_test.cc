// A guest knows only of the processor features that its service started with.
#include <asm/prctl.h>
#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <iostream>

#include "client.h"

namespace abreast::launch {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

GuestProcess::Options sample(std::vector<std::string> hidden = {}) {
  auto options = sample_options();
  options.hidden_features = std::move(hidden);
  return options;
}

// Allowing CPUID, as it is already, fails where it can't be forbidden.
bool can_trap_cpuid() { return syscall(SYS_arch_prctl, ARCH_SET_CPUID, 1) == 0; }

TEST(Processor, GlibcAvoidsAHiddenFeature) {
  auto levels = [](std::vector<std::string> hidden) {
    auto options = sample(std::move(hidden));
    options.command = {"env"};
    options.environment = {"LD_DEBUG=libs",
                           "LD_LIBRARY_PATH=/absent"};  // it lists those that it tries
    return Driver(options).log();
  };
  EXPECT_THAT(levels({}), HasSubstr("x86-64-v2"));
  EXPECT_THAT(levels({"sse4_2"}), Not(HasSubstr("x86-64-v2")));
}

TEST(Processor, AnUnknownFeatureIsRefused) {
  EXPECT_THAT([] { GuestProcess guest(sample({"avx9"})); },
              testing::ThrowsMessage<Error>(HasSubstr("avx9")));
}

TEST(Processor, AFeatureTakesThoseThatBuildOnItAlong) {
  EXPECT_THAT(names_of(ProcessorMask(false, {"avx"}).offered),
              testing::Each(Not(testing::AnyOf(HasSubstr("avx"), "fma", "vaes"))));
}

TEST(Processor, ARicherMachineIsMaskedByTheImageThatItIsGiven) {
  Session poor(sample({"sse4_2"}));
  Session rich(sample());
  EXPECT_EQ(rich.client.ask("sse4_2"), "yes\n");
  Fingerprint poor_print = poor.guest.process().fingerprint();
  EXPECT_EQ(obstacle_to_joining(rich.guest.process().fingerprint(), poor_print), std::nullopt);
  EXPECT_THAT(obstacle_to_joining(poor_print, rich.guest.process().fingerprint()),
              testing::Optional(HasSubstr("hidden_features = [\"sse4_2\"]")));

  rich.become(poor);
  // Without the trap the server may learn of the feature at any time, so from now on it counts.
  EXPECT_EQ(rich.client.ask("sse4_2"), can_trap_cpuid() ? "no\n" : "yes\n");
  EXPECT_EQ(rich.guest.process().fingerprint().features_used.contains("sse4_2"), !can_trap_cpuid());
}

TEST(Processor, APortableGuestUsesNoRecentFeatureUnlessItChoseTooEarly) {
  Fingerprint cloned = Driver(options_for({"cloned_program"})).process().fingerprint();
  EXPECT_EQ(cloned.features_used, cloned.features_offered);
  if (!can_trap_cpuid()) GTEST_SKIP() << "This processor can't trap CPUID.";
  EXPECT_THAT(
      Driver(sample()).process().fingerprint().features_used,
      testing::AllOf(Contains("sse4_2"), Not(Contains("avx512f")), Not(Contains("sha_ni"))));
}

TEST(Processor, RegistersThatAGuestWasNotShownKeepTheirValuesToo) {
  auto options = options_for({"register_checks"});
  ASSERT_EQ(std::system(("'" + options.command.front() + "' >/dev/null").c_str()), 0);
  options.hidden_features = {"avx"};
  Driver guest(options);
  EXPECT_EQ(guest.run_to_exit(), "exited with status 0") << guest.log();
  std::cout << "The widest registers here are those of " << guest.log();
}

TEST(Processor, ARealFaultStillEndsTheGuest) {
  Session session;
  EXPECT_THAT([&] { session.client.ask("fault"); },
              testing::ThrowsMessage<Error>(HasSubstr("killed by signal 11")));
}

}  // namespace
}  // namespace abreast::launch
