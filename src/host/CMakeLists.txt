abreast_library(host
  SOURCES arbiter.cc intake.cc link.cc loop.cc real_machine.cc settings.cc
  USES admin mirror OpenSSL::Crypto)
