abreast_library(memory SOURCES delta.cc page.cc restorer.cc USES base)
