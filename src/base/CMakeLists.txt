add_library(base INTERFACE)
target_include_directories(base INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(base INTERFACE Threads::Threads)

add_library(digest INTERFACE)
target_link_libraries(digest INTERFACE base PkgConfig::SODIUM)

abreast_test(ring_test SOURCES fine_histogram_test.cc ring_test.cc sharded_map_test.cc vigil_test.cc
  USES base rapidcheck)
