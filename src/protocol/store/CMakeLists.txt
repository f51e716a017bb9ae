abreast_library(store
  SOURCES archive.cc descent.cc entries.cc holding.cc input_ring.cc job_queue.cc journal.cc
          journals.cc keeper.cc
          keeper_messages.cc keeper_reader.cc keeping.cc loader.cc log_reader.cc memory_disk.cc
          promise_file.cc segment.cc store.cc survey.cc tail_sender.cc trail.cc writer.cc
  USES memory fmt::fmt OpenSSL::Crypto)

abreast_test(store_test SOURCES archive_test.cc input_ring_test.cc store_test.cc USES store)
abreast_test(keeper_test SOURCES keeper_test.cc USES store)
if(ABREAST_TESTS)
  foreach(test store_test keeper_test)
    target_compile_definitions(${test} PRIVATE SAMPLES="${CMAKE_CURRENT_SOURCE_DIR}/samples")
  endforeach()
  add_custom_target(store-sample VERBATIM
    COMMAND store_test --gtest_also_run_disabled_tests --gtest_filter=*WritesTheSampleOfThisVersion
    COMMAND keeper_test --gtest_also_run_disabled_tests --gtest_filter=*WritesTheSampleOfThisVersion)
endif()
