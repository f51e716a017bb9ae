abreast_library(lockstep
  SOURCES comparator.cc connection.cc datagrams.cc rewriter.cc stray_resets.cc
  USES wire Boost::headers)

abreast_test(lockstep_test
  SOURCES comparator_test.cc connection_test.cc datagrams_test.cc dialled_test.cc
          repeat_filter_test.cc rewriter_test.cc sack_test.cc
          small_writes_test.cc timestamp_echo_test.cc
  USES scripted rapidcheck)
