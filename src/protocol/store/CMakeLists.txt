abreast_library(store
  SOURCES archive.cc entries.cc holding.cc input_ring.cc journal.cc loader.cc log_reader.cc memory_disk.cc segment.cc store.cc survey.cc writer.cc
  USES memory fmt::fmt OpenSSL::Crypto)

abreast_test(store_test SOURCES archive_test.cc input_ring_test.cc store_test.cc USES store)
if(ABREAST_TESTS)
  target_compile_definitions(store_test PRIVATE
    SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/samples")
  add_custom_target(store-sample VERBATIM
    COMMAND store_test --gtest_also_run_disabled_tests --gtest_filter=*WritesTheSampleOfThisVersion)
endif()
