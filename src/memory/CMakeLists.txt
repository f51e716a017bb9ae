abreast_library(memory
  SOURCES delta.cc extent.cc open_pages.cc packed_line.cc page.cc page_hash_avx2.cc restorer.cc
  USES base)
target_compile_definitions(memory PRIVATE XXH_INLINE_ALL)
set_source_files_properties(page_hash_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)

abreast_test(memory_test
  SOURCES extent_test.cc open_pages_test.cc restorer_test.cc
  USES memory planted_by_name rapidcheck)
