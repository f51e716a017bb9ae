abreast_library(scripted
  SOURCES echo_guest.cc messages.cc scripted_arbiter.cc scripted_environment.cc scripted_pair.cc scripted_seats.cc twins.cc
  USES replica)
target_include_directories(scripted PUBLIC ${PROJECT_SOURCE_DIR}/tests)
