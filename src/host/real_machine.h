// replica::Machine, on real sockets and a real process. The loop that drives it is in loop.h.
#pragma once

#include "host/link.h"
#include "launch/guest_process.h"
#include "net/etcd_worker.h"
#include "net/packet_port.h"

namespace abreast::host {

class RealMachine final : public replica::Machine {
 public:
  // Throws Error if anything that the configuration names can't be had. `config` must outlive it.
  explicit RealMachine(const config::Config& config);

  const Doorbell& doorbell() const { return doorbell_; }  // rung by every other thread
  net::PacketPort& port() { return port_; }
  Link& link() { return link_; }
  net::EtcdWorker& etcd() { return etcd_; }
  launch::GuestProcess& guest() { return *guest_; }

  void start_guest() override;
  replica::Fingerprint guest_fingerprint() override { return guest_->fingerprint(); }
  void seed_guest() override;
  void resume_guest() override { guest_->resume(); }
  void guard_cut(uint64_t batch, uint8_t troubles) override { guest_->guard_cut(batch, troubles); }
  bool guest_has_room(size_t records, size_t bytes) override;
  void write_to_guest(std::initializer_list<Bytes> record) override;
  void publish_to_guest() override { guest_->publish(); }

  void speak_until(Time deadline) override { port_.allow_until(deadline); }
  bool has_room_for_frames() override;
  void send_frame(Bytes frame, uint32_t flow) override { port_.send(frame, flow); }
  bool frames_have_left() override { return port_.is_drained(); }
  void send_probe(Bytes frame) override { port_.send_unfenced(frame); }

  void dial(const std::string& address) override { link_.dial(address); }
  void hang_up() override;
  void send(replica::Channel channel, std::initializer_list<Bytes> message) override {
    link_.send(channel, message);
  }

  void start_sending_image(uint64_t epoch) override { link_.start_sending(image(), epoch); }
  void prepare_cut() override { link_.command_image({Order::kPrepare}); }
  void capture_image(uint64_t number) override { link_.command_image({Order::kCapture, number}); }
  uint64_t guest_faults() override { return image_ ? image_->faults() : 0; }
  void start_receiving_image(uint64_t epoch) override { link_.start_receiving(image(), epoch); }
  void review_image() override { link_.command_image({Order::kReview}); }
  void install_image() override { link_.command_image({Order::kInstall}); }
  size_t stale_image_bytes() override { return link_.stale_bytes(); }
  void turn_image(uint64_t epoch) override { link_.turn(epoch); }

  void ask_arbiter(const replica::ArbiterRequest& request) override;
  bool may_start_empty(uint64_t lineage) override;
  void started_empty() override;

  void random_bytes(MutableBytes out) override;
  uint32_t keyed_hash(const replica::Secret& secret, uint64_t value) override;
  int64_t wall_clock_ns() override { return wall_clock().count(); }
  void log(const std::string& sentence) override;
  void fail(const std::string& sentence) override { throw Error(sentence); }

 private:
  using Order = mirror::Worker::Order;

  mirror::TrackedImage& image();

  const config::Config& config_;
  Doorbell doorbell_;
  net::PacketPort port_;
  net::EtcdWorker etcd_;
  std::optional<launch::GuestProcess> guest_;
  // Outlives any one guest, so a replica that rejoins is sent only what has changed since.
  std::optional<mirror::Mapping> shadow_;
  std::optional<mirror::TrackedImage> image_;  // made when first needed
  Link link_;                                  // last, because its thread uses the image
};

}  // namespace abreast::host
