find_package(PkgConfig REQUIRED)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET libsystemd)

abreast_library(host
  SOURCES arbiter.cc fleet_status.cc intake.cc link.cc loop.cc real_machine.cc replica_process.cc
          settings.cc signs_of_life.cc steward_loop.cc supervisor.cc
  USES admin fleet mirror web OpenSSL::Crypto PkgConfig::SYSTEMD)

abreast_test(host_test SOURCES settings_test.cc supervisor_test.cc USES host planted_never)
