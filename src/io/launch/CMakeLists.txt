find_library(ZYDIS Zydis REQUIRED)
# It goes into the library: see starter.h.
add_executable(abreast-starter starter_main.cc)
target_include_directories(abreast-starter PRIVATE ${PROJECT_SOURCE_DIR}/src)
set_target_properties(abreast-starter PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(abreast-starter PRIVATE -fno-sanitize=all -fno-exceptions)
target_link_options(abreast-starter PRIVATE -fno-sanitize=all -s -pie LINKER:--as-needed,--build-id=none)
set(starter ${CMAKE_CURRENT_BINARY_DIR}/abreast-starter)
set_source_files_properties(starter.cc PROPERTIES
  OBJECT_DEPENDS ${starter} COMPILE_DEFINITIONS ABREAST_STARTER="${starter}")

abreast_library(launch
  SOURCES file_store.cc guest_files.cc guest_process.cc loading.cc log_files.cc polling_governor.cc
          processor.cc program.cc runtime_interface.cc site_judge.cc spawn.cc starter.cc tracee.cc
          update_watch.cc volumes.cc
          old_runtimes/old_runtimes.cc old_runtimes/release_0_1_0.cc old_runtimes/release_0_2_0.cc
  USES log digest replica ${ZYDIS})
abreast_test(site_judge_test SOURCES site_judge_test.cc USES launch)
abreast_test(old_runtimes_test SOURCES old_runtimes/old_runtimes_test.cc USES launch)
add_dependencies(launch abreast-guest abreast-starter)

include(${PROJECT_SOURCE_DIR}/src/guest/interface.cmake)
set_source_files_properties(runtime_interface.cc PROPERTIES
  COMPILE_DEFINITIONS GUEST_INTERFACE="${interface}")
