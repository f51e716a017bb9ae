// The link to the other replica, from dialling to hanging up, with the thread that mirrors the
// image.
#pragma once

#include <poll.h>

#include "mirror/receiver.h"
#include "mirror/sender.h"
#include "net/link_broker.h"
#include "replica/node.h"

namespace abreast::host {

class Link {
 public:
  Link(const config::Config& config, const Doorbell& doorbell);

  void dial(const std::string& address);
  void hang_up();
  void send(replica::Channel channel, std::initializer_list<Bytes> message);

  // `image` must last until hang_up().
  void start_sending(mirror::TrackedImage& image, uint64_t epoch);
  void start_receiving(mirror::TrackedImage& image, uint64_t epoch);
  void turn(uint64_t epoch);
  void command_image(mirror::Worker::Command command) { worker()->command(command); }
  size_t stale_bytes() const { return receiver_ ? receiver_->stale_bytes() : 0; }
  uint64_t guest_sweeps() const { return sender_ ? sender_->guest_sweeps() : 0; }
  mirror::Fill fill() const {
    return sender_ ? sender_->fill() : receiver_ ? receiver_->fill() : mirror::Fill{};
  }
  const mirror::Verdicts& verdicts() const { return verdicts_; }

  // How long clients' packets should gather, so that they cross the link together.
  Duration gather() const { return gather_; }

  // What to poll, and whether there is more to deliver even if nothing is ready.
  pollfd watch(replica::Channel channel) const;
  bool has_more() const { return more_[0] || more_[1]; }

  // These tell `node` what has happened. The first says whether there was any message.
  bool deliver_messages(replica::Channel channel, bool readable, replica::Node& node);
  void deliver_events(replica::Node& node);
  void flush(replica::Node& node);

 private:
  mirror::Worker* worker();
  mirror::Worker::Setup worker_setup(mirror::TrackedImage& image, uint64_t epoch);
  net::TlsStream& connection(replica::Channel channel);
  void connect(net::PeerLink peer, replica::Node& node);
  void report_down(const std::string& reason, replica::Node& node);

  const config::Config& config_;
  const Doorbell& doorbell_;
  net::LinkBroker broker_;
  uint64_t attempt_ = 0;  // the dial whose outcome is wanted
  std::optional<net::PeerLink> peer_;
  std::optional<net::PeerLink> hung_up_;  // kept until the node has done with its last message
  Duration gather_{};
  bool down_ = false;
  std::array<bool, 2> more_{};
  mirror::Verdicts verdicts_;
  std::optional<mirror::Sender> sender_;
  std::optional<mirror::Receiver> receiver_;
};

}  // namespace abreast::host
