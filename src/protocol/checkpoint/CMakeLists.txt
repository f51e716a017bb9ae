pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET GLOBAL libzstd)

abreast_library(memory
  SOURCES deferred_pages.cc delta.cc delta_format.cc dirty_pages.cc extent.cc feed_sender.cc
          image_endpoint.cc image_receiver.cc image_sender.cc old_lines.cc page.cc page_hash.cc
          restorer.cc resync_window.cc shadow_log.cc
  USES base OpenSSL::Crypto PkgConfig::ZSTD)

abreast_test(memory_test
  SOURCES deferred_pages_test.cc dirty_pages_test.cc feed_sender_test.cc image_sender_test.cc
          rejoin_test.cc restorer_test.cc resync_window_test.cc
  USES memory rapidcheck)
