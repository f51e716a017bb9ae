abreast_library(disk SOURCES appender.cc blanks.cc folder.cc keeper_threads.cc open_files.cc point.cc point_taker.cc ring_thread.cc store_thread.cc stored_bytes.cc USES store spdlog::spdlog Threads::Threads)

abreast_test(disk_test SOURCES folder_test.cc keeper_threads_test.cc point_taker_test.cc USES disk)
