find_library(ZYDIS Zydis REQUIRED)
abreast_library(store_rewriter SOURCES store_rewriter.cc USES base ${ZYDIS})
abreast_test(store_rewriter_test SOURCES store_rewriter_test.cc USES store_rewriter)

abreast_library(mirror
  SOURCES existing_extents.cc fault_events.cc fault_log.cc feed_thread.cc image_thread.cc lock_watch.cc parallel_streams.cc
          populator.cc scrubber.cc stand_in.cc stray_search.cc thread_pool.cc tls_image_link.cc tracked_image.cc trial_image.cc verifier.cc
          write_log.cc write_protection.cc note_reader.cc patch_ledger.cc store_patcher.cc
          stage.cc vessel_scan.cc
  USES config launch memory net replica store_rewriter spdlog::spdlog)

abreast_test(mirror_test CORES 8
  SOURCES note_reader_test.cc parallel_streams_test.cc patch_ledger_test.cc populator_test.cc thread_pool_test.cc
  USES mirror)
