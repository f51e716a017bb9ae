abreast_library(disk SOURCES blanks.cc folder.cc keeper_threads.cc open_files.cc ring_thread.cc store_thread.cc stored_bytes.cc USES store Threads::Threads)

abreast_test(disk_test SOURCES folder_test.cc keeper_threads_test.cc USES disk)
