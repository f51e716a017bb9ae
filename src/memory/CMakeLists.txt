abreast_library(memory SOURCES delta.cc open_pages.cc page.cc restorer.cc USES base)

abreast_test(memory_test SOURCES restorer_test.cc USES memory planted_by_name rapidcheck)
