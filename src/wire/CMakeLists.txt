abreast_library(wire SOURCES address.cc USES base)
