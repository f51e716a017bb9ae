find_package(PkgConfig REQUIRED)
pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3)

abreast_library(mount
  SOURCES cache_watch.cc cached_file.cc caller.cc file_system.cc mount_loop.cc mount_point.cc
          read_denier.cc read_hook.cc
  USES host mount_client PkgConfig::FUSE)
