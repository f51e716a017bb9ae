if(NOT ABREAST_FUZZ)
  return()
endif()

# abreast_fuzzer(NAME SOURCE library ...) makes fuzz/NAME_fuzz. tools/fuzz runs them.
add_custom_target(fuzzers)
function(abreast_fuzzer name source)
  add_executable(${name}_fuzz ${source})
  target_include_directories(${name}_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_fuzz PRIVATE ${ARGN} planted_by_name)
  target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  set_target_properties(${name}_fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/fuzz)
  add_dependencies(fuzzers ${name}_fuzz)
endfunction()

foreach(name packet client_frames message peer_messages guest_ring streams reports record)
  abreast_fuzzer(${name} ${name}_fuzz.cc scripted)
endforeach()
abreast_fuzzer(delta delta_fuzz.cc memory)
abreast_fuzzer(etcd etcd_fuzz.cc net)
abreast_fuzzer(framing framing_fuzz.cc net)
abreast_fuzzer(config config_fuzz.cc config)
abreast_fuzzer(iso8583 ${PROJECT_SOURCE_DIR}/examples/authorizer/service_fuzz.cc authorizer_core)

add_executable(write_seeds write_seeds.cc)
target_link_libraries(write_seeds PRIVATE scripted memory net authorizer_core planted_never)
target_compile_definitions(write_seeds PRIVATE
  ABREAST_CONFIGURATION_PAGE="${PROJECT_SOURCE_DIR}/docs/configuration.md")
add_dependencies(fuzzers write_seeds)
