abreast_library(mirror
  SOURCES copy_window.cc existing_extents.cc fault_log.cc lanes.cc populator.cc receiver.cc
          sender.cc sender_link.cc thread_crew.cc tracked_image.cc verifier.cc worker.cc
          write_log.cc write_protection.cc
  USES config launch memory net replica spdlog::spdlog)

abreast_test(mirror_test
  SOURCES copy_window_test.cc lanes_test.cc populator_test.cc thread_crew_test.cc
  USES mirror planted_never)
