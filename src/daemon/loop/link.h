// The link to the other replica, from dialling to hanging up, with the thread that mirrors the
// image. A backup may have a second, to a spare, with the thread that feeds that.
#pragma once

#include <poll.h>

#include "io/dirty/feed_thread.h"
#include "io/dirty/image_thread.h"
#include "io/link/link_broker.h"
#include "io/mount/mount_gateway.h"
#include "protocol/roles/node.h"

namespace abreast::daemon {

// Deals with a question from another machine, or the answer to one. False for any other event.
bool deliver_testimony(io::LinkEvent& event, replica::Node& node);

class Link {
 public:
  // All must outlive it.
  Link(const config::Config& config, io::LinkBroker& broker, const Doorbell& doorbell)
      : config_(config), doorbell_(doorbell), broker_(broker) {}

  io::MountGateway& mounts() { return mounts_; }
  // Other machines' connections, on which they ask for kept files.
  std::vector<io::TlsStream> take_file_askers() { return std::exchange(file_askers_, {}); }
  void dial(const std::string& address);
  void hang_up();
  void send(replica::Channel channel, std::initializer_list<Bytes> message);
  uint64_t control_acknowledged() const;
  bool has_ended(replica::Channel channel) const;

  // What `image` gives must last until hang_up(). If it throws, or this machine lacks anything else
  // that the image needs, the link goes down: this may be the only replica, and must serve on.
  using MakeImage = std::function<dirty::TrackedImage&()>;
  void start_image(const MakeImage& image, dirty::ImageThread::Role role, uint64_t epoch);
  // Likewise for a thread that uses no link: a sender that only saves, or a loader.
  void start_image_alone(const MakeImage& image, dirty::ImageThread::Role role,
                         const std::function<store::Journals&()>& journals,
                         const std::optional<store::LoadPlan>& plan);
  bool carries_image() const { return image_ != nullptr; }
  // Nothing more is done with the image, and nobody is told.
  void stop_image() {
    if (image_) image_->stop();
  }
  // Likewise, but the node is soon told that the link is down, and why.
  void fail(std::string reason);
  void turn(uint64_t epoch);
  void throttle_resync(checkpoint::Throttle throttle) {
    if (image_) image_->throttle_resync(throttle);
  }
  void command_image(dirty::ImageThread::Command command) {
    if (image_) image_->command(command);
  }
  size_t stale_bytes() const { return image_ ? image_->stale_bytes() : 0; }
  uint64_t delivered_image_bytes() const { return image_ ? image_->delivered_bytes() : 0; }
  checkpoint::Effort image_effort() const {
    return image_ ? image_->effort() : checkpoint::Effort{};
  }
  bool copier_has_work() const { return image_ && image_->has_work(); }
  Duration copier_processor_time() const { return image_ ? image_->processor_time() : Duration{}; }
  uint64_t guest_batched_protects() const { return image_ ? image_->guest_batched_protects() : 0; }
  checkpoint::ResyncProgress resync_progress() const {
    return image_ ? image_->resync_progress() : checkpoint::ResyncProgress{};
  }
  const dirty::Verdicts& verdicts() const { return verdicts_; }

  // `image` must last until end_feed(), which waits for the feed's thread. hang_up() only tells
  // that to end, since a takeover must not wait.
  void start_feeding(dirty::TrackedImage& image, uint64_t epoch);
  void end_feed();
  void stop_feed() {
    if (feed_) feed_->stop();
  }
  void pace_feed(checkpoint::FeedPace pace) {
    if (feed_) feed_->set_pace(pace);
  }
  replica::Warmth fed_spare() const;
  std::optional<Buffer> take_spares_message() {
    return feed_ ? feed_->take_message() : std::nullopt;
  }
  uint64_t fed_bytes() const { return fed_earlier_bytes_ + (feed_ ? feed_->sent_bytes() : 0); }

  // How long clients' packets should gather, so that they cross the link together.
  Duration gather(Duration for_load) const {
    return config_.link.gather ? gather_ : std::max(gather_, for_load);
  }
  Duration distance() const { return distance_; }  // see replica::LinkPort

  // What to poll, and whether there is more to deliver even if nothing is ready.
  pollfd watch(replica::Channel channel) const;
  bool has_more() const { return more_[0] || more_[1] || mounts_.has_more(); }

  // These tell `node` what has happened. The first says whether there was any message.
  bool deliver_messages(replica::Channel channel, bool readable, replica::Node& node);
  void deliver_events(replica::Node& node);
  void flush(replica::Node& node);

 private:
  dirty::ImageThread::Setup image_setup(dirty::TrackedImage& image);
  io::TlsStream& connection(replica::Channel channel);
  void retire_image_thread();
  void give_up_image(const std::exception& error);
  void connect(io::PeerLink peer, replica::Node& node);
  void report_down(const std::string& reason, replica::Node& node);

  const config::Config& config_;
  const Doorbell& doorbell_;
  io::LinkBroker& broker_;
  io::MountGateway mounts_{config_.machine.name, config_.service.address};
  std::vector<io::TlsStream> file_askers_;
  uint64_t attempt_ = 0;  // the dial whose outcome is wanted
  std::optional<io::PeerLink> peer_;
  std::optional<io::PeerLink> hung_up_;  // kept until the node has done with its last message
  Duration gather_{};
  Duration distance_{};
  bool down_ = false;
  std::array<bool, 2> more_{};
  dirty::Verdicts verdicts_;
  std::unique_ptr<dirty::ImageThread> image_;
  std::optional<std::string> image_failure_;  // until the node has been told
  std::jthread retiring_;
  std::optional<io::PeerLink> spare_;  // until the feed's thread has it
  std::optional<dirty::FeedThread> feed_;
  uint64_t fed_earlier_bytes_ = 0;
};

}  // namespace abreast::daemon
