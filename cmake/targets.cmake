# abreast_library(NAME SOURCES a.cc ... [USES library ...])
function(abreast_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;USES" ${ARGN})
  add_library(${name} STATIC ${ARG_SOURCES})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${name} PUBLIC ${ARG_USES})
  # `abreast` is made of the libraries in src/. It reads strangers' bytes, and has privileges.
  string(FIND "${CMAKE_CURRENT_SOURCE_DIR}" "${PROJECT_SOURCE_DIR}/src/" place)
  if(place EQUAL 0 AND NOT ABREAST_SANITIZE)
    target_compile_options(${name} PRIVATE -fstack-protector-strong -fstack-clash-protection
      "$<$<CONFIG:Release>:-U_FORTIFY_SOURCE;-D_FORTIFY_SOURCE=2>")
  endif()
endfunction()

# A test that runs under this gets the seed of all draws.
set(seeded ${PROJECT_SOURCE_DIR}/tools/seed)
# The tests in these folders do no I/O, and have one thread and no deadline. They get the label "units",
# by which `./run test` keeps their passes, and runs them beside compilers.
set(computing_folders "^(src/protocol|tests/sim|tests/prior_art)(/|$)")

# abreast_test(NAME SOURCES a_test.cc ... [USES library ...] [SHARDS count] [CORES count]): one GoogleTest
# program, run by CTest with the label "gtest". A slow one is run in shards, side by side, which are named
# NAME.0, NAME.1 and so on. One that runs in real time is pinned to four cores, or to CORES.
function(abreast_test name)
  if(NOT ABREAST_TESTS)
    return()
  endif()
  cmake_parse_arguments(ARG "" "SHARDS;CORES" "SOURCES;USES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_USES} GTest::gmock GTest::gtest_main)
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  if(ABREAST_SANITIZE)
    # That compiles in 70% of the time. The plain build answers for the warnings.
    target_compile_options(${name} PRIVATE -O1 -Wno-error)
  endif()
  set(properties LABELS gtest)
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR} ${CMAKE_CURRENT_SOURCE_DIR})
  if(folder MATCHES "${computing_folders}")
    set(properties LABELS "gtest\;units")
  elseif(guest_driver IN_LIST ARG_USES)
    set(properties LABELS "gtest\;guests")
  endif()
  if(ARG_CORES)
    list(APPEND properties PROCESSORS ${ARG_CORES})
  endif()
  set(command COMMAND ${seeded} $<TARGET_FILE:${name}> WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
  if(NOT ARG_SHARDS)
    add_test(NAME ${name} ${command})
    set_tests_properties(${name} PROPERTIES ${properties})
    return()
  endif()
  math(EXPR last "${ARG_SHARDS} - 1")
  foreach(shard RANGE ${last})
    add_test(NAME ${name}.${shard} ${command})
    set_tests_properties(${name}.${shard} PROPERTIES ${properties}
      ENVIRONMENT "GTEST_TOTAL_SHARDS=${ARG_SHARDS};GTEST_SHARD_INDEX=${shard}")
  endforeach()
endfunction()
