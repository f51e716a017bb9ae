abreast_library(lockstep
  SOURCES comparator.cc connection.cc rewriter.cc stray_resets.cc
  USES wire Boost::headers)
