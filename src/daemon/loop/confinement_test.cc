#include "daemon/loop/confinement.h"

#include <grp.h>
#include <gtest/gtest.h>
#include <linux/capability.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "base/check.h"
#include "io/dirty/fault_events.h"

namespace abreast::daemon {
namespace {

constexpr uid_t kService = 60'001;
constexpr launch::User kGuest{60'002, 60'003};

// Another user than root, with all capabilities.
void start_as_service() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  ABREAST_CHECK(syscall(SYS_capget, &header, sets.data()) == 0 && prctl(PR_SET_KEEPCAPS, 1) == 0);
  ABREAST_CHECK(setresuid(kService, kService, kService) == 0);
  ABREAST_CHECK(syscall(SYS_capset, &header, sets.data()) == 0);
  ABREAST_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
}

// The parent has other addresses, so a read that is allowed may still fail.
bool is_refused_parents_memory() {
  static char byte = 0;
  const iovec both{&byte, 1};
  return process_vm_readv(getppid(), &both, 1, &both, 1, 0) < 0 && errno == EPERM;
}

template <typename Checks>
void check_as_service(Checks checks) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((start_as_service(), checks(), _exit(0)), testing::ExitedWithCode(0), "");
}

TEST(Confinement, LeavesOnlyTheFaultEventsOfWhatAnAdministratorMayDo) {  // bug 743
  check_as_service([] {
    ABREAST_CHECK(unshare(CLONE_NEWUTS) == 0);
    confine_replica(kGuest);
    ABREAST_CHECK(unshare(CLONE_NEWUTS) != 0);
    ABREAST_CHECK(dirty::open_fault_event(getpid(), dirty::FaultKind::kMinor) >= 0);
    ABREAST_CHECK(dirty::open_fault_event(INT32_MAX, dirty::FaultKind::kMinor) < 0 &&
                  errno == ESRCH);
  });
}

TEST(Confinement, LeadsToNoUserButTheGuests) {
  check_as_service([] {
    confine_replica(kGuest);
    ABREAST_CHECK(setuid(0) != 0 && setreuid(-1, 0) != 0 && setresuid(kGuest.id, -1, 0) != 0);
    const gid_t disk = 6;
    ABREAST_CHECK(setgid(disk) != 0 && setresgid(-1, disk, -1) != 0 && setgroups(1, &disk) != 0);
    ABREAST_CHECK(syscall(SYS_setfsuid, 0) < 0 && syscall(SYS_setfsuid, -1) == kService);
    ABREAST_CHECK(setgroups(0, nullptr) == 0 && setresgid(kGuest.group, kGuest.group, -1) == 0);
    ABREAST_CHECK(setresuid(kGuest.id, kGuest.id, kGuest.id) == 0);
  });
}

TEST(Confinement, AKeeperCanBecomeNobodyAndTraceNobody) {
  check_as_service([] {
    ABREAST_CHECK(!is_refused_parents_memory());
    confine_keeper();
    ABREAST_CHECK(unshare(CLONE_NEWUTS) != 0 && setuid(0) != 0 && is_refused_parents_memory());
  });
}

TEST(Confinement, ReachesTheMemoryOfNoOlderProcess) {
  if (syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION) < 2)
    GTEST_SKIP() << "This kernel lacks Landlock.";
  check_as_service([] {
    ABREAST_CHECK(!is_refused_parents_memory());
    confine_replica(kGuest);
    ABREAST_CHECK(is_refused_parents_memory());
  });
}

}  // namespace
}  // namespace abreast::daemon
