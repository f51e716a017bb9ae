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
