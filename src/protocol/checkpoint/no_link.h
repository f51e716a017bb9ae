// The link of a sender that has no backup, and sends checkpoints only to its tracker's sink. To the
// sender it is a joiner that has yet to speak.
#pragma once

#include "protocol/checkpoint/image_link.h"

namespace abreast::checkpoint {

class NoLink final : public ImageLink {
 public:
  void send(std::initializer_list<Bytes> /*message*/) override {}
  void send_in_parallel(size_t /*stream*/, Bytes /*part*/) override {}
  void flush(std::optional<size_t> /*window_bytes*/) override {}
  uint64_t sent_bytes() const override { return 0; }
  size_t unsent_bytes() const override { return 0; }
  size_t undelivered_bytes() override { return 0; }
  bool would_await_window(size_t /*bytes*/) override { return false; }
  Duration least_round_trip() const override { return {}; }
  std::optional<Bytes> receive() override { return std::nullopt; }
  void await_parts(StreamSet /*streams*/) override {}
  std::optional<std::vector<Bytes>> receive_parts() override { return std::nullopt; }
};

}  // namespace abreast::checkpoint
