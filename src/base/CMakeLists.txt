add_library(base INTERFACE)
target_include_directories(base INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(base INTERFACE Threads::Threads)

# A program links exactly one of these two.
foreach(variant planted_never planted_by_name)
  add_library(${variant} OBJECT ${variant}.cc)
  target_link_libraries(${variant} PUBLIC base)
endforeach()

abreast_test(ring_test SOURCES ring_test.cc USES base rapidcheck)
