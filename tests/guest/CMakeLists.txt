# Programs that run as guests, where no sanitizer can.
set(programs coherence_checks small_differences lock_checks process_checks sqlite_checks memory_checks memory_server
    clock_server cloned_program debian_linux older_linux linux_without_scan
    signal_checks thread_checks threaded_server
    file_checks file_server library_checks page_writer racing_server register_checks sharing_server
    drawing_server scattering_server fork_checks forking_server
    sample_dialler sample_server posix_checks storing_server patching_server waiting_checks
    network_checks inotify_checks mapping_server)
foreach(program ${programs})
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE base)
  target_compile_options(${program} PRIVATE -fno-sanitize=all)
  target_link_options(${program} PRIVATE -fno-sanitize=all)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
find_package(SQLite3 REQUIRED)
target_link_libraries(sqlite_checks PRIVATE SQLite::SQLite3)
target_link_libraries(mapping_server PRIVATE PkgConfig::SYSTEMD)
target_link_libraries(storing_server PRIVATE PkgConfig::SYSTEMD)
set_target_properties(library_checks PROPERTIES ENABLE_EXPORTS ON)

# The four ways in which a program can be linked. Its copies share one compilation.
add_library(exec_checks OBJECT exec_checks.cc)
target_link_libraries(exec_checks PUBLIC base)
target_compile_options(exec_checks PRIVATE -fno-sanitize=all)
foreach(linking dynamic:-pie fixed:-no-pie static:-static static_pie:-static-pie)
  string(REPLACE ":" ";" linking ${linking})
  list(POP_FRONT linking name)
  add_executable(exec_checks_${name})
  target_link_libraries(exec_checks_${name} PRIVATE exec_checks)
  target_link_options(exec_checks_${name} PRIVATE ${linking})
  list(APPEND executed exec_checks_${name})
endforeach()
add_executable(static_server sample_server.cc)
target_link_libraries(static_server PRIVATE base)
target_compile_options(static_server PRIVATE -fno-sanitize=all)
target_link_options(static_server PRIVATE -static)
# With OpenSSL as a shared library, and inside the program.
add_library(keying OBJECT keying_server.cc)
target_link_libraries(keying PUBLIC base)
target_compile_options(keying PRIVATE -fno-sanitize=all)
add_executable(keying_server)
target_link_libraries(keying_server PRIVATE keying OpenSSL::Crypto)
add_executable(embedded_keying_server)
target_link_libraries(embedded_keying_server PRIVATE keying -l:libcrypto.a)
foreach(program ${executed} static_server keying_server embedded_keying_server)
  target_link_options(${program} PRIVATE -fno-sanitize=all)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

set(modules cloned_plugin lazy_plugin lsl_plugin namesake_plugin sealing_plugin shifted_clock stack_plugin
    untrapped_plugin untrapped_tableless_plugin wrapper_plugin)
foreach(module ${modules})
  string(REPLACE _tableless "" source ${module}.cc)
  add_library(${module} MODULE ${source})
  target_compile_options(${module} PRIVATE -fno-sanitize=all)
  target_link_options(${module} PRIVATE -fno-sanitize=all)
  set_target_properties(${module} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()
target_compile_options(untrapped_tableless_plugin PRIVATE -fno-exceptions -fno-asynchronous-unwind-tables)

abreast_library(guest_driver SOURCES client.cc driver.cc note_checker.cc USES launch mirror)
target_compile_definitions(guest_driver PUBLIC BUILD_FOLDER="${PROJECT_BINARY_DIR}")
add_dependencies(guest_driver authorizer ${programs} ${modules})

abreast_test(guest_test SHARDS 6
  SOURCES clock_test.cc cores_test.cc sharing_test.cc libraries_test.cc memory_test.cc names_test.cc
          buffers_test.cc bulk_test.cc dial_test.cc entropy_test.cc files_test.cc hostile_test.cc launch_test.cc
          processor_test.cc servers_test.cc tcp_test.cc threads_test.cc twins_test.cc
          patching_test.cc real_clients_test.cc succession_test.cc volumes_test.cc
  USES digest guest_driver)

abreast_test(exec_test SOURCES exec_test.cc USES guest_driver)
if(TARGET exec_test)
  add_dependencies(exec_test ${executed} static_server)
endif()

abreast_test(processes_test SHARDS 2 SOURCES processes_test.cc USES guest_driver)
if(TARGET processes_test)
  add_dependencies(processes_test keying_server embedded_keying_server)
endif()

abreast_test(mappings_test SHARDS 2 SOURCES mappings_test.cc USES guest_driver)

abreast_test(chance_test SOURCES chance_test.cc USES guest_driver)

abreast_test(scavenger_test
  SOURCES scavenger_test.cc ${PROJECT_SOURCE_DIR}/src/guest/core/scavenger.cc USES base)
if(TARGET scavenger_test)
  # The runtime's addresses are among those that the sanitizers take.
  target_compile_options(scavenger_test PRIVATE -fno-sanitize=all)
  target_link_options(scavenger_test PRIVATE -fno-sanitize=all LINKER:-z,now)
endif()

abreast_test(tracking_test CORES 8
  SOURCES fake_bpf.cc page_hashes_test.cc patched_stores_test.cc tracking_test.cc
  USES guest_driver mirror)
if(TARGET tracking_test)
  target_link_options(tracking_test PRIVATE LINKER:--wrap=ioctl LINKER:--wrap=syscall)
endif()

foreach(program guest_cost tracking_cost)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE guest_driver)
  set_target_properties(${program} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
endforeach()

target_link_options(stack_plugin PRIVATE LINKER:-z,execstack)
target_link_options(sealing_plugin PRIVATE LINKER:-z,now)

add_executable(race_cost race_cost.cc)
set_target_properties(race_cost PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
