abreast_library(wire SOURCES address.cc destination.cc ethernet.cc ingress.cc ipv4.cc
  reassembler.cc resegment.cc tcp.cc udp.cc USES base)

abreast_test(wire_test
  SOURCES destination_test.cc ethernet_test.cc ingress_test.cc sequence_test.cc tcp_test.cc udp_test.cc
  USES wire scripted rapidcheck)
