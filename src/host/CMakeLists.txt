abreast_library(host
  SOURCES arbiter.cc link.cc loop.cc real_machine.cc settings.cc
  USES admin mirror OpenSSL::Crypto)
