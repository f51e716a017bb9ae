abreast_library(wire SOURCES address.cc ethernet.cc tcp.cc USES base)
