#include "guest/core/identity.h"

#include <algorithm>
#include <array>
#include <climits>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

uid_t user = 0;
gid_t group = 0;
std::array<gid_t, NGROUPS_MAX> other_groups;
int other_group_count = 0;

unsigned with_swapped(unsigned id, unsigned first, unsigned second) {
  return id == first ? second : id == second ? first : id;
}

}  // namespace

void start_identity() {
  user = machine().user = kernel(SYS_geteuid);
  group = machine().group = kernel(SYS_getegid);
  other_group_count =
      or_die(kernel(SYS_getgroups, other_groups.size(), other_groups.data()), "list its groups");
}

uid_t own_user() { return user; }
gid_t own_group() { return group; }

bool is_own_group(gid_t wanted) {
  return wanted == group ||
         std::count(other_groups.begin(), other_groups.begin() + other_group_count, wanted) != 0;
}

void translate_owner(struct stat& status) {
  status.st_uid = with_swapped(status.st_uid, machine().user, user);
  status.st_gid = with_swapped(status.st_gid, machine().group, group);
}

long sys_getresuid(uid_t* real, uid_t* effective, uid_t* saved) {
  *real = *effective = *saved = user;
  return 0;
}

long sys_getresgid(gid_t* real, gid_t* effective, gid_t* saved) {
  *real = *effective = *saved = group;
  return 0;
}

long sys_getgroups(int capacity, gid_t* groups) {
  if (capacity == 0) return other_group_count;
  if (capacity < other_group_count) return -EINVAL;
  std::copy_n(other_groups.begin(), other_group_count, groups);
  return other_group_count;
}

}  // namespace abreast::guest
