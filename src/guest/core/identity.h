// The user and the groups that the server runs as. They are in the image, and so stay those of the
// machine on which the service started, although another may have other numbers for guest.user.
#pragma once

#include <sys/stat.h>

namespace abreast::guest {

void start_identity();

// Real, effective and saved alike.
uid_t own_user();
gid_t own_group();
bool is_own_group(gid_t wanted);  // that, or one of its others

// For a status from this machine's disk. What belongs to the guest there then seems to belong to
// the server, and nothing else does.
void translate_owner(struct stat& status);

long sys_getresuid(uid_t* real, uid_t* effective, uid_t* saved);
long sys_getresgid(gid_t* real, gid_t* effective, gid_t* saved);
long sys_getgroups(int capacity, gid_t* groups);

}  // namespace abreast::guest
