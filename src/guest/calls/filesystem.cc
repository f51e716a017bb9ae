#include "guest/calls/filesystem.h"

#include "guest/calls/call.h"
#include "guest/core/kernel.h"
#include "guest/core/syncs.h"
#include "guest/files/descriptors.h"
#include "guest/filesystem/attributes.h"
#include "guest/filesystem/changes.h"
#include "guest/filesystem/inotify.h"
#include "guest/filesystem/paths.h"
#include "guest/filesystem/stored_file.h"

namespace abreast::guest {
namespace {

// The calls from before there were descriptors for folders.
std::optional<long> serve_older_call(long number, const long* arguments) {
  auto as = [](auto function, auto... words) {
    return call(function, std::array<long, 6>{words...}.data());
  };
  long first = arguments[0];
  long second = arguments[1];
  switch (number) {
    case SYS_open:
      return as(sys_openat, AT_FDCWD, first, second, arguments[2]);
    case SYS_stat:
      return as(sys_newfstatat, AT_FDCWD, first, second);
    case SYS_lstat:
      return as(sys_newfstatat, AT_FDCWD, first, second, AT_SYMLINK_NOFOLLOW);
    case SYS_access:
      return as(sys_faccessat, AT_FDCWD, first, second);
    case SYS_readlink:
      return as(sys_readlinkat, AT_FDCWD, first, second, arguments[2]);
    case SYS_mkdir:
      return as(sys_mkdirat, AT_FDCWD, first, second);
    case SYS_rmdir:
      return as(sys_unlinkat, AT_FDCWD, first, AT_REMOVEDIR);
    case SYS_unlink:
      return as(sys_unlinkat, AT_FDCWD, first);
    case SYS_symlink:
      return as(sys_symlinkat, first, AT_FDCWD, second);
    case SYS_link:
      return as(sys_linkat, AT_FDCWD, first, AT_FDCWD, second);
    case SYS_rename:
      return as(sys_renameat2, AT_FDCWD, first, AT_FDCWD, second);
    case SYS_renameat:
      return as(sys_renameat2, first, second, arguments[2], arguments[3]);
    case SYS_chmod:
      return as(sys_fchmodat, AT_FDCWD, first, second);
    case SYS_chown:
      return as(sys_fchownat, AT_FDCWD, first, second, arguments[2]);
    case SYS_lchown:
      return as(sys_fchownat, AT_FDCWD, first, second, arguments[2], AT_SYMLINK_NOFOLLOW);
    default:
      return std::nullopt;
  }
}

}  // namespace

std::optional<long> serve_filesystem_call(long number, const long* arguments) {
  switch (number) {
    ABREAST_SERVE(openat);
    ABREAST_SERVE(creat);
    ABREAST_SERVE(memfd_create);
    ABREAST_SERVE(newfstatat);
    ABREAST_SERVE(faccessat);
    ABREAST_SERVE(faccessat2);
    ABREAST_SERVE(readlinkat);
    ABREAST_SERVE(statfs);
    ABREAST_SERVE(fstatfs);
    ABREAST_SERVE(getcwd);
    ABREAST_SERVE(chdir);
    ABREAST_SERVE(fchdir);
    ABREAST_SERVE(umask);
    ABREAST_SERVE(inotify_init);
    ABREAST_SERVE(inotify_init1);
    ABREAST_SERVE(inotify_add_watch);
    ABREAST_SERVE(inotify_rm_watch);

    ABREAST_SERVE(lseek);
    ABREAST_SERVE(pread64);
    ABREAST_SERVE(preadv);
    ABREAST_SERVE(pwrite64);
    ABREAST_SERVE(pwritev);
    ABREAST_SERVE(ftruncate);
    ABREAST_SERVE(fallocate);
    ABREAST_SERVE(fsync);
    ABREAST_SERVE(fadvise64);
    ABREAST_SERVE(getdents64);

    ABREAST_SERVE(mkdirat);
    ABREAST_SERVE(symlinkat);
    ABREAST_SERVE(linkat);
    ABREAST_SERVE(unlinkat);
    ABREAST_SERVE(renameat2);
    ABREAST_SERVE(truncate);
    ABREAST_SERVE(fchmodat);
    ABREAST_SERVE(fchmod);
    ABREAST_SERVE(fchownat);
    ABREAST_SERVE(fchown);
    ABREAST_SERVE(utimensat);

    case SYS_statx:  // libc then uses newfstatat
      return -ENOSYS;

    case SYS_getxattr:
    case SYS_lgetxattr:
    case SYS_fgetxattr:
    case SYS_listxattr:
    case SYS_llistxattr:
    case SYS_flistxattr:  // as on any file system that has no extended attributes
      return -EOPNOTSUPP;

    // A file in the image is as safe, and as near, as it will ever be.
    case SYS_fdatasync:
    case SYS_sync_file_range:
    case SYS_readahead:
      return call(sys_fsync, arguments);
    case SYS_syncfs:
      syncs::note();
      return find_file(arguments[0]) == nullptr ? -EBADF : 0;
    case SYS_sync:
      syncs::note();
      return 0;

    default:
      return serve_older_call(number, arguments);
  }
}

}  // namespace abreast::guest
