// The body of an answer from etcd, into each of its decoders. None may throw.
#include <algorithm>

#include "fuzz/entry.h"
#include "io/etcd/etcd_messages.h"

void abreast::fuzz(Bytes input) {
  using Kind = io::EtcdRequest::Kind;
  std::string_view body(reinterpret_cast<const char*>(input.data()), input.size());
  for (Kind kind : {Kind::kRead, Kind::kSwap, Kind::kList}) {
    io::EtcdReply reply = io::decode_reply(kind, body);
    // What it says goes into the next request.
    io::encode_request({"key", Kind::kSwap, reply.value.value_or(""), reply.version});
  }
  io::decode_token(body);
  ABREAST_CHECK(std::ranges::all_of(io::decode_error(body),
                                    [](char letter) { return letter >= ' ' && letter <= '~'; }));
}
