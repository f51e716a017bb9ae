abreast_library(disk SOURCES blanks.cc folder.cc open_files.cc store_thread.cc USES store Threads::Threads)

abreast_test(disk_test SOURCES folder_test.cc USES disk)
