#include "guest/filesystem/access.h"

#include <unistd.h>

#include <cstdio>

#include "guest/control.h"
#include "guest/core/identity.h"
#include "guest/core/refusals.h"

namespace abreast::guest {
namespace {

// It names no file, since a client may have chosen that name.
long advise_volume(const char* call, const char* trouble, std::string_view folder, int error) {
  if (folder.empty()) folder = "/";
  Sentence reason;
  std::snprintf(reason.data(), reason.size(), "%s. Add %.*s to guest.volumes", trouble,
                static_cast<int>(folder.size()), folder.data());
  return refuse(call, reason.data(), error);
}

}  // namespace

long check_mode(const struct stat& status, int wanted) {
  mode_t granted = status.st_mode >> (status.st_uid == own_user()   ? 6
                                      : is_own_group(status.st_gid) ? 3
                                                                    : 0);
  if (own_user() == 0) {
    const bool runs = S_ISDIR(status.st_mode) || (status.st_mode & (S_IXUSR | S_IXGRP | S_IXOTH));
    granted = R_OK | W_OK | (runs ? X_OK : 0);
  }
  return (wanted & ~granted) == 0 ? 0 : -EACCES;
}

bool acts_as_owner(const struct stat& status) {
  return own_user() == 0 || status.st_uid == own_user();
}

long check_change_of_name(const char* call, const Place& place) {
  if (place.holder == Place::kDisk) return refuse_change(call, folder_of(place.path.view()));
  return refusal_by_mode(place);
}

long refusal_by_mode(const Place& place) {
  if (place.holder == Place::kDisk || place.is_in_machines_folder()) return 0;
  const struct stat& folder = place.folder->attributes();
  if (long failure = check_mode(folder, W_OK | X_OK)) return failure;
  const bool is_guarded = place.exists() && (folder.st_mode & S_ISVTX) != 0;
  return is_guarded && !acts_as_owner(folder) && !acts_as_owner(place.status) ? -EPERM : 0;
}

long refuse_change(const char* call, std::string_view folder) {
  return advise_volume(call, "the server can only read the machine's files", folder, EROFS);
}

long refuse_watch(std::string_view folder) {
  return advise_volume("inotify_add_watch", "the server can't watch the machine's files", folder,
                       EOPNOTSUPP);
}

long refuse_contested(std::string_view folder) {
  return advise_volume("open", "another program has made a path that the server had made", folder,
                       ESTALE);
}

}  // namespace abreast::guest
