# abreast_library(NAME SOURCES a.cc ... [USES library ...])
function(abreast_library name)
  cmake_parse_arguments(ARG "" "" "SOURCES;USES" ${ARGN})
  add_library(${name} STATIC ${ARG_SOURCES})
  target_include_directories(${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(${name} PUBLIC ${ARG_USES})
endfunction()

# All GoogleTest programs. Their tests have the label "gtest".
add_custom_target(gtests)

# abreast_test(NAME SOURCES a_test.cc ... [USES library ...]): one GoogleTest program, run by CTest.
function(abreast_test name)
  if(NOT ABREAST_TESTS)
    return()
  endif()
  cmake_parse_arguments(ARG "" "" "SOURCES;USES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_USES} GTest::gmock GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  add_test(NAME ${name} COMMAND ${name} WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
  set_tests_properties(${name} PROPERTIES LABELS gtest)
  add_dependencies(gtests ${name})
endfunction()
