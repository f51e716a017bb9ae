abreast_library(load_core
  SOURCES codec.cc ledger.cc options.cc report.cc timeline.cc workload.cc
  USES base CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
target_include_directories(load_core PUBLIC ${PROJECT_SOURCE_DIR}/tools)

add_executable(abreast-load connections.cc dialer.cc main.cc supervisor.cc worker.cc)
target_link_libraries(abreast-load PRIVATE load_core)
add_executable(cas-chains cas_chains.cc)
target_link_libraries(cas-chains PRIVATE load_core)

abreast_test(load_test
  SOURCES clock_check_test.cc codec_test.cc ledger_test.cc report_test.cc workload_test.cc
  USES load_core authorizer_core)
if(ABREAST_TESTS)
  add_test(NAME load_clients_test
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/clients_test.py
    WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
endif()
