#include "daemon/loop/link.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "io/socket/sockets.h"
#include "protocol/flow/tuning.h"

namespace abreast::daemon {
namespace {

using replica::Channel;

// So that a flood on the link can't keep the loop from its heartbeats.
constexpr size_t kMaxMessagesAtOnce = 1024;
constexpr size_t kMaxFlushBytes = 1 << 20;

}  // namespace

bool deliver_testimony(io::LinkEvent& event, replica::Node& node) {
  if (auto* asked = std::get_if<io::Asked>(&event)) {
    const std::string testimony = node.testimony();
    asked->stream.send({Buffer(testimony.begin(), testimony.end())});
    asked->stream.flush();
    return true;
  }
  const auto* answered = std::get_if<io::Answered>(&event);
  if (answered != nullptr) node.on_testimony(answered->question_id, answered->answer);
  return answered != nullptr;
}

void Link::dial(const std::string& address) {
  broker_.dial(config::SocketAddress::parse(address).value_or(config::SocketAddress{}), ++attempt_);
}

void Link::hang_up() {
  ++attempt_;
  if (peer_) {
    // The other side should hear of it now, and why, even if we are about to spend a while tidying
    // up.
    peer_->control.flush();
    shutdown(peer_->control.fd(), SHUT_WR);
  }
  stop_feed();
  if (image_) retire_image_thread();
  image_failure_.reset();
  more_ = {};
  gather_ = {};
  down_ = false;
  if (peer_) hung_up_ = std::exchange(peer_, std::nullopt);
}

// To close its connections and free its buffers takes 3 ms, for which clients would be waiting.
void Link::retire_image_thread() {
  image_->stop();
  try {
    retiring_ = std::jthread([image = std::move(image_)]() mutable { image.reset(); });
  } catch (const std::system_error&) {  // It has been done on this thread, then.
  }
}

void Link::send(Channel channel, std::initializer_list<Bytes> message) {
  if (channel != Channel::kFeed) {
    if (peer_) connection(channel).send(message);
  } else if (spare_) {
    spare_->stream.send(message);
  } else if (feed_) {
    feed_->send(message);
  }
}

uint64_t Link::control_acknowledged() const {
  return peer_ ? io::acknowledged_bytes(peer_->control.fd()) : 0;
}

bool Link::has_ended(Channel channel) const {
  return !peer_ || (down_ && (channel != Channel::kControl || peer_->control.broken()));
}

io::TlsStream& Link::connection(Channel channel) {
  return channel == Channel::kControl ? peer_->control : peer_->stream;
}

dirty::ImageThread::Setup Link::image_setup(dirty::TrackedImage& image) {
  return {.image = image,
          .bulk = std::move(peer_->bulk),
          .parallel = std::move(peer_->parallel),
          .verdicts = config_.checkpoint.verify ? &verdicts_ : nullptr,
          .backup_runs = config_.service.mode == config::Mode::kLockstep,
          .spin = config_.machine.spin,
          .doorbell = doorbell_};
}

void Link::start_image(const MakeImage& image, dirty::ImageThread::Role role, uint64_t epoch) {
  end_feed();
  if (image_) retire_image_thread();
  try {
    image_ = std::make_unique<dirty::ImageThread>(image_setup(image()), role, epoch);
  } catch (const std::exception& error) {
    give_up_image(error);
  }
}

void Link::start_image_alone(const MakeImage& image, dirty::ImageThread::Role role,
                             const std::function<store::Journals&()>& journals,
                             const std::optional<store::LoadPlan>& plan) {
  if (image_ || image_failure_) return;
  end_feed();
  while (!image_) {
    try {
      image_ = std::make_unique<dirty::ImageThread>(
          dirty::ImageThread::Setup{.image = image(),
                                    .spin = config_.machine.spin,
                                    .doorbell = doorbell_,
                                    .journals = &journals(),
                                    .plan = plan},
          role, 0);
    } catch (const std::exception& error) {
      // No answer leaves without this thread, and what the last one gives back is enough for it.
      if (!retiring_.joinable()) return give_up_image(error);
      retiring_.join();
    }
  }
}

// A spare must not be fed what a sender puts in the shadow, which the other replica may never get.
void Link::turn(uint64_t epoch) {
  if (feed_) feed_->let_go_of_shadow();
  try {
    image_->switch_over(epoch);
  } catch (const std::exception& error) {
    give_up_image(error);
  }
}

void Link::give_up_image(const std::exception& error) {
  std::string_view what = error.what();
  if (what.ends_with('.')) what.remove_suffix(1);
  fail(fmt::format("this machine could not start the image's thread ({})", what));
}

void Link::fail(std::string reason) {
  stop_image();
  image_failure_ = std::move(reason);
  doorbell_.ring();
}

void Link::start_feeding(dirty::TrackedImage& image, uint64_t epoch) {
  end_feed();
  try {
    feed_.emplace(image, std::exchange(spare_, std::nullopt).value(), epoch);
  } catch (const std::exception& error) {  // The pair can do without a warm spare.
    spdlog::warn("Cannot feed the spare: {}.", error.what());
  }
}

void Link::end_feed() {
  fed_earlier_bytes_ = fed_bytes();
  feed_.reset();
}

replica::Warmth Link::fed_spare() const {
  if (!feed_ || feed_->has_ended()) return replica::Warmth::kNone;
  return feed_->spare_is_warm() ? replica::Warmth::kWarm : replica::Warmth::kWarming;
}

pollfd Link::watch(Channel channel) const {
  if (has_ended(channel)) return {-1};
  const io::TlsStream& stream = channel == Channel::kControl ? peer_->control : peer_->stream;
  return {stream.fd(), static_cast<short>(POLLIN | (stream.wants_write() ? POLLOUT : 0))};
}

bool Link::deliver_messages(Channel channel, bool readable, replica::Node& node) {
  bool& more = more_[static_cast<size_t>(channel)];
  more |= readable;
  size_t count = 0;
  if (!more) return false;
  // The control channel is short, and the other side's last words must not be left in it.
  const Time until = Clock::now() + replica::tuning::kLongestReading;
  for (; count < kMaxMessagesAtOnce && (channel == Channel::kControl || Clock::now() < until);
       ++count) {
    auto message = has_ended(channel) ? std::nullopt : connection(channel).receive();
    more = message.has_value();
    if (!message) break;
    node.on_message(*message);
  }
  return count > 0;
}

void Link::deliver_events(replica::Node& node) {
  while (auto event = broker_.poll()) {
    if (deliver_testimony(*event, node)) continue;
    if (auto* accepted = std::get_if<io::Accepted>(&*event)) {
      if (!peer_ && node.accepts_link()) {
        connect(std::move(accepted->link), node);
      } else if (node.accepts_feed()) {
        spare_ = std::move(accepted->link);
        node.on_feed_up();
      }
    } else if (auto* dialled = std::get_if<io::Dialled>(&*event)) {
      if (dialled->attempt_id == attempt_) connect(std::move(dialled->link), node);
    } else if (auto* tunnelled = std::get_if<io::Tunnelled>(&*event)) {
      mounts_.adopt(std::move(tunnelled->stream), Clock::now());
    } else if (auto* asker = std::get_if<io::AskedForFiles>(&*event)) {
      file_askers_.push_back(std::move(asker->stream));
    } else if (auto& failed = std::get<io::DialFailed>(*event); failed.attempt_id == attempt_) {
      node.on_link_down(failed.reason);
    }
  }
  if (auto failure = std::exchange(image_failure_, std::nullopt)) report_down(*failure, node);
  while (auto news = image_ ? image_->poll() : std::nullopt) {
    if (news->guest_gone) {
      node.on_guest_lost("died");
    } else if (news->failure) {
      report_down(*news->failure, node);
    } else {
      node.on_image(news->event, news->checkpoint);
    }
  }
}

void Link::connect(io::PeerLink peer, replica::Node& node) {
  peer_ = std::move(peer);
  distance_ = io::least_round_trip(peer_->control.fd());
  gather_ = config_.link.gather.value_or(
      std::min(distance_ / replica::tuning::kGathersInRoundTrip, replica::tuning::kLongestGather));
  more_ = {true, true};
  node.on_link_up();
}

void Link::flush(replica::Node& node) {
  hung_up_.reset();
  for (Channel channel : {Channel::kStream, Channel::kControl}) {
    if (!peer_) return;
    io::TlsStream& stream = connection(channel);
    stream.flush(kMaxFlushBytes);
    if (stream.broken()) report_down(std::string(stream.broken_reason()), node);
  }
}

void Link::report_down(const std::string& reason, replica::Node& node) {
  const uint64_t attempt = attempt_;
  deliver_messages(Channel::kControl, true, node);  // the other side's last words
  if (attempt != attempt_) return;
  if (!std::exchange(down_, true)) node.on_link_down(reason);
}

}  // namespace abreast::daemon
