abreast_library(host
  SOURCES arbiter.cc fleet_status.cc intake.cc link.cc loop.cc real_machine.cc replica_process.cc
          settings.cc steward_loop.cc
  USES admin fleet mirror web OpenSSL::Crypto)

abreast_test(host_test SOURCES settings_test.cc USES host planted_never)
