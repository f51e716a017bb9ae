find_package(PkgConfig REQUIRED)
pkg_check_modules(SYSTEMD REQUIRED IMPORTED_TARGET GLOBAL libsystemd)

abreast_library(host
  SOURCES arbiter.cc credentials.cc fleet_status.cc intake.cc link.cc loop.cc real_environment.cc releases.cc replica_process.cc
          settings.cc signs_of_life.cc fleet_agent_loop.cc stray_signals.cc
          fleet_files.cc fleet_keeper_loop.cc guest_origin.cc hold_up_log.cc kept_record.cc limit_log.cc memory_watch.cc mount_advice.cc
          confinement.cc keeper_loop.cc preloader.cc questions.cc seat_environment.cc second_address.cc
          machine_advice.cc server_probe.cc
          resident_code.cc supervisor.cc upkeep.cc warm_copies.cc
          file_courier.cc guests.cc restart_order.cc stop_order.cc watchdog.cc
  USES admin disk fleet mirror tunnels web OpenSSL::Crypto PkgConfig::SYSTEMD)

abreast_test(host_test
  SOURCES confinement_test.cc frame_ages_test.cc gathering_test.cc memory_watch_test.cc settings_test.cc supervisor_test.cc watchdog_test.cc
  USES host)

if(ABREAST_SANITIZE)
  # GCC 12 then takes a member of <regex>'s own for uninitialized.
  set_source_files_properties(second_address.cc PROPERTIES COMPILE_OPTIONS -Wno-maybe-uninitialized)
endif()
