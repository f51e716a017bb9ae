find_package(PkgConfig REQUIRED)
pkg_check_modules(MNL REQUIRED IMPORTED_TARGET libmnl)

abreast_library(net
  SOURCES
    interface.cc overlay.cc frame_receiver.cc frame_sender.cc packet_port.cc pcap_writer.cc
    sockets.cc framing.cc tls_context.cc tls_cipher.cc tls_stream.cc
    link_dial.cc link_reception.cc link_broker.cc
    http_client.cc etcd_messages.cc etcd.cc etcd_worker.cc
  USES config PkgConfig::MNL CURL::libcurl OpenSSL::SSL nlohmann_json::nlohmann_json)

abreast_test(packet_port_test SOURCES packet_port_test.cc pcap_writer_test.cc USES net)
abreast_test(link_test SOURCES framing_test.cc tls_stream_test.cc link_broker_test.cc USES net)
abreast_test(etcd_test SOURCES etcd_test.cc USES net)
