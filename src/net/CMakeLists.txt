abreast_library(net
  SOURCES
    interface.cc frame_receiver.cc frame_sender.cc packet_port.cc pcap_writer.cc
    sockets.cc framing.cc tls_context.cc tls_cipher.cc tls_stream.cc
    link_dial.cc link_reception.cc link_broker.cc
    http_client.cc etcd_messages.cc etcd.cc etcd_worker.cc
  USES config CURL::libcurl OpenSSL::SSL nlohmann_json::nlohmann_json)
