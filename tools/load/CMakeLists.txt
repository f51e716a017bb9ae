abreast_library(load_core
  SOURCES codec.cc ledger.cc options.cc report.cc timeline.cc workload.cc
  USES base CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
target_include_directories(load_core PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(abreast-load connections.cc dialer.cc main.cc supervisor.cc worker.cc)
target_link_libraries(abreast-load PRIVATE load_core)
