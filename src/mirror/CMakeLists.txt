abreast_library(mirror
  SOURCES receiver.cc sender.cc tracked_image.cc worker.cc write_protection.cc
  USES config launch memory net replica spdlog::spdlog)
