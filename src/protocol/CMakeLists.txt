# The folders that make up a replica. Every source in them is built, and every test is run.
foreach(folder environment membership seats flow health egress link guards datapath durable deploy roles)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  list(APPEND replica_sources ${sources})
endforeach()
set(replica_tests ${replica_sources})
list(FILTER replica_sources EXCLUDE REGEX "_test.cc$")
list(FILTER replica_tests INCLUDE REGEX "_test.cc$")

abreast_library(replica SOURCES ${replica_sources}
  USES lockstep memory store fmt::fmt nlohmann_json::nlohmann_json)
set_source_files_properties(link/own_versions.cc PROPERTIES
  COMPILE_DEFINITIONS ABREAST_VERSION="${PROJECT_VERSION}")
abreast_test(replica_test SOURCES ${replica_tests} USES scripted rapidcheck SHARDS 2)

# A patch of tests/planted whose header has a line `Test: NAME` must make that test fail.
# It is one of replica_test, unless a line `Program: NAME` follows.
file(GLOB patches CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/planted/*.patch)
foreach(patch ${patches})
  file(READ ${patch} text)
  if(text MATCHES "\nTest: ([^\n]+)\n(Program: ([^\n]+)\n)?")
    set(program replica_test)
    if(CMAKE_MATCH_3)
      set(program ${CMAKE_MATCH_3})
    endif()
    get_filename_component(bug ${patch} NAME_WE)
    add_test(NAME replica_catches_${bug} COMMAND ${PROJECT_SOURCE_DIR}/tools/plant ${bug}
      $<TARGET_FILE:${program}> --gtest_filter=${CMAKE_MATCH_1})
    set_tests_properties(replica_catches_${bug} PROPERTIES
      LABELS planted REQUIRED_FILES ${patch} PASS_REGULAR_EXPRESSION "1 FAILED TEST")
  endif()
endforeach()
