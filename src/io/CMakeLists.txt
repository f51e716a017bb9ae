find_package(PkgConfig REQUIRED)
pkg_check_modules(MNL REQUIRED IMPORTED_TARGET libmnl)

abreast_library(log SOURCES log/process_log.cc log/spool.cc USES base spdlog::spdlog)
abreast_test(log_test SOURCES log/spool_test.cc USES log)

abreast_library(net
  SOURCES
    etcd/etcd.cc
    etcd/etcd_access.cc
    etcd/etcd_expiry.cc
    etcd/etcd_messages.cc
    etcd/etcd_worker.cc
    etcd/http_client.cc
    etcd/name_book.cc
    link/framing.cc
    link/idle_watch.cc
    link/link_broker.cc
    link/link_dial.cc
    link/link_passes.cc
    link/link_reception.cc
    link/seat_lines.cc
    link/tail_lines.cc
    link/tls_cipher.cc
    link/tls_context.cc
    link/tls_stream.cc
    packet/datagram_receiver.cc
    packet/frame.cc
    packet/frame_receiver.cc
    packet/frame_sender.cc
    packet/interface.cc
    packet/interface_watch.cc
    packet/overlay.cc
    packet/packet_port.cc
    packet/pcap_writer.cc
    socket/sockets.cc
  USES config digest log PkgConfig::MNL CURL::libcurl OpenSSL::SSL nlohmann_json::nlohmann_json)

abreast_test(packet_port_test
  SOURCES packet/frame_receiver_test.cc packet/packet_port_test.cc packet/pcap_writer_test.cc
  USES net)
abreast_test(link_test
  SOURCES link/framing_test.cc link/tls_stream_test.cc link/link_broker_test.cc link/seat_lines_test.cc
  USES net)
abreast_test(etcd_test
  SOURCES etcd/etcd_test.cc USES net)
