// replica::Environment for a machine that only votes and keeps commits.
#pragma once

#include "daemon/loop/seat_environment.h"

namespace abreast::daemon {

class KeeperEnvironment final : public SeatEnvironment {
 public:
  explicit KeeperEnvironment(const config::Config& config) : SeatEnvironment(config, {}) {}

  bool may_start_empty(uint64_t /*lineage*/) override { return false; }
  void started_empty() override {}
  void keep_record(const std::string& /*text*/) override {}
  std::string kept_record() override { return {}; }

  // A keeper's Node has no guest, no frames, no link and no image.

  void start_guest() override { never(); }
  replica::Fingerprint guest_fingerprint() override { never(); }
  void seed_guest() override { never(); }
  void resume_guest() override { never(); }
  void guard_cut(uint64_t /*batch*/, uint8_t /*runaways*/, uint8_t /*locks*/) override { never(); }
  bool guest_has_room(size_t /*records*/, size_t /*bytes*/) override { never(); }
  void write_to_guest(std::initializer_list<Bytes> /*record*/) override { never(); }
  void publish_to_guest() override { never(); }

  void speak_until(Time /*deadline*/) override { never(); }
  void pace_frames(double /*per_second*/) override { never(); }
  bool has_room_for_frames() override { never(); }
  void send_frame(Bytes /*frame*/, uint32_t /*flow*/) override { never(); }
  bool frames_have_left() override { never(); }
  void send_probe(Bytes /*frame*/) override { never(); }
  void hear_shared_mac(bool /*hears*/) override { never(); }

  void dial(const std::string& /*address*/) override { never(); }
  void hang_up() override { never(); }
  void send(replica::Channel /*channel*/, std::initializer_list<Bytes> /*parts*/) override {
    never();
  }
  uint64_t control_acknowledged() override { never(); }

  void start_sending_image(uint64_t /*epoch*/) override { never(); }
  void throttle_resync(checkpoint::Throttle /*throttle*/) override { never(); }
  void prepare_cut() override { never(); }
  void capture_image(uint64_t /*checkpoint*/) override { never(); }
  uint64_t guest_faults() override { never(); }
  uint64_t resynced_bytes() override { never(); }
  uint64_t delivered_image_bytes() override { never(); }
  bool copier_has_work() override { never(); }
  Duration copier_processor_time() override { never(); }
  void start_receiving_image(uint64_t /*epoch*/) override { never(); }
  void start_receiving_beside_guest(uint64_t /*epoch*/) override { never(); }
  void review_image() override { never(); }
  void set_twin_rests(bool /*rests*/) override { never(); }
  void install_image() override { never(); }
  size_t stale_image_bytes() override { never(); }
  void discard_shadow() override { never(); }
  void expect_warm_joiner(bool /*expects*/) override { never(); }
  void reverse_image(uint64_t /*epoch*/) override { never(); }
  void start_feeding(uint64_t /*epoch*/) override { never(); }
  void pace_feed(checkpoint::FeedPace /*pace*/) override { never(); }
  replica::Warmth fed_spare() override { never(); }

 private:
  [[noreturn]] static void never(const char* call = __builtin_FUNCTION()) {
    throw std::logic_error(std::string("A keeper was asked to ") + call +
                           ". That is a bug in Abreast: please report it.");
  }
};

}  // namespace abreast::daemon
