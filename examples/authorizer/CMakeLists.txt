# An ordinary server: it uses nothing from src/.
set(core_sources cards.cc churn.cc iso8583.cc service.cc)
add_library(authorizer_core STATIC ${core_sources})  # for tests and fuzzers
target_include_directories(authorizer_core PUBLIC ${PROJECT_SOURCE_DIR}/examples)

# The program runs as a guest, where no sanitizer can.
add_library(authorizer_main OBJECT ${core_sources} entropy.cc handover.cc main.cc server.cc)
target_include_directories(authorizer_main PRIVATE ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(authorizer_main PUBLIC CLI11::CLI11 PkgConfig::SYSTEMD)
target_compile_options(authorizer_main PRIVATE -fno-sanitize=all)
target_link_options(authorizer_main INTERFACE -fno-sanitize=all)
# The second has other addresses, and so stands for a new build in a deploy.
foreach(program authorizer authorizer-moved)
  add_executable(${program})
  target_link_libraries(${program} PRIVATE authorizer_main)
endforeach()
set_target_properties(authorizer-moved PROPERTIES POSITION_INDEPENDENT_CODE OFF)
target_link_options(authorizer-moved PRIVATE -no-pie)

abreast_test(authorizer_test
  SOURCES cards_test.cc churn_test.cc iso8583_test.cc service_fuzz.cc service_test.cc
  USES authorizer_core)
if(ABREAST_TESTS)
  add_test(NAME authorizer_server_test
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/server_test.py
    WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
  add_test(NAME authorizer_handover_test
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/handover_test.py
    WORKING_DIRECTORY ${PROJECT_BINARY_DIR})
  set_tests_properties(authorizer_server_test authorizer_handover_test PROPERTIES
    ENVIRONMENT PYTHONPATH=${PROJECT_SOURCE_DIR}/tools/load)
endif()
