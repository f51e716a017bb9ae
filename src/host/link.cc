#include "host/link.h"

#include <sys/socket.h>

#include "net/sockets.h"

namespace abreast::host {
namespace {

using replica::Channel;

// So that a flood on the link can't keep the loop from its heartbeats.
constexpr size_t kMaxMessagesAtOnce = 1024;
constexpr size_t kMaxFlushBytes = 1 << 20;

// Each answer waits for a round trip anyway, and each packet on a slow network costs more than its
// bytes do: see journal/gathering-input.md.
constexpr int kGathersInRoundTrip = 2;
constexpr Duration kLongestGather = 500us;

}  // namespace

Link::Link(const config::Config& config, const Doorbell& doorbell)
    : config_(config), doorbell_(doorbell), broker_(config.link, &doorbell) {}

void Link::dial(const std::string& address) {
  broker_.dial(config::SocketAddress::parse(address).value_or(config::SocketAddress{}), ++attempt_);
}

void Link::hang_up() {
  ++attempt_;
  sender_.reset();
  receiver_.reset();
  more_ = {};
  gather_ = {};
  down_ = false;
  if (!peer_) return;
  // The other side should hear of it now, even if we are about to spend a while tidying up.
  shutdown(peer_->control.fd(), SHUT_RDWR);
  hung_up_ = std::exchange(peer_, std::nullopt);
}

void Link::send(Channel channel, std::initializer_list<Bytes> message) {
  if (peer_) connection(channel).send(message);
}

net::TlsStream& Link::connection(Channel channel) {
  return channel == Channel::kControl ? peer_->control : peer_->stream;
}

mirror::Worker::Setup Link::worker_setup(mirror::TrackedImage& image, uint64_t epoch) {
  return {.image = image,
          .bulk = std::move(peer_->bulk),
          .lanes = std::move(peer_->lanes),
          .epoch = epoch,
          .verify = config_.checkpoint.verify,
          .backup_runs = config_.service.mode == config::Mode::kLockstep,
          .spin = config_.machine.spin,
          .doorbell = doorbell_};
}

void Link::start_sending(mirror::TrackedImage& image, uint64_t epoch) {
  sender_.emplace(worker_setup(image, epoch));
}

void Link::start_receiving(mirror::TrackedImage& image, uint64_t epoch) {
  receiver_.emplace(worker_setup(image, epoch), verdicts_);
}

void Link::turn(uint64_t epoch) {
  mirror::Worker::Setup setup = worker()->turn(epoch);
  if (sender_) {
    sender_.reset();
    receiver_.emplace(std::move(setup), verdicts_);
  } else {
    receiver_.reset();
    sender_.emplace(std::move(setup));
  }
}

mirror::Worker* Link::worker() {
  if (sender_) return &*sender_;
  return receiver_ ? &*receiver_ : nullptr;
}

pollfd Link::watch(Channel channel) const {
  if (!peer_ || down_) return {-1};
  const net::TlsStream& stream = channel == Channel::kControl ? peer_->control : peer_->stream;
  return {stream.fd(), static_cast<short>(POLLIN | (stream.wants_write() ? POLLOUT : 0))};
}

bool Link::deliver_messages(Channel channel, bool readable, replica::Node& node) {
  bool& more = more_[static_cast<size_t>(channel)];
  more |= readable;
  size_t count = 0;
  for (; more && count < kMaxMessagesAtOnce; ++count) {
    auto message = peer_ && !down_ ? connection(channel).receive() : std::nullopt;
    more = message.has_value();
    if (!message) break;
    node.on_message(*message);
  }
  return count > 0;
}

void Link::deliver_events(replica::Node& node) {
  while (auto event = broker_.poll()) {
    if (auto* accepted = std::get_if<net::Accepted>(&*event)) {
      if (!peer_ && node.accepts_link()) connect(std::move(accepted->link), node);
    } else if (auto* dialled = std::get_if<net::Dialled>(&*event)) {
      if (dialled->attempt_id == attempt_) connect(std::move(dialled->link), node);
    } else if (auto& failed = std::get<net::DialFailed>(*event); failed.attempt_id == attempt_) {
      node.on_link_down(failed.reason);
    }
  }
  while (auto news = worker() != nullptr ? worker()->poll() : std::nullopt) {
    if (news->guest_gone) {
      node.on_guest_lost("died or was stopped");
    } else if (news->failure) {
      report_down(*news->failure, node);
    } else {
      node.on_image(news->event, news->checkpoint);
    }
  }
}

void Link::connect(net::PeerLink peer, replica::Node& node) {
  peer_ = std::move(peer);
  gather_ = config_.link.gather.value_or(
      std::min(net::least_round_trip(peer_->control.fd()) / kGathersInRoundTrip, kLongestGather));
  more_ = {true, true};
  node.on_link_up();
}

void Link::flush(replica::Node& node) {
  hung_up_.reset();
  if (sender_) sender_->give_way(node.clients_are_crowded());
  for (Channel channel : {Channel::kStream, Channel::kControl}) {
    if (!peer_) return;
    net::TlsStream& stream = connection(channel);
    stream.flush(kMaxFlushBytes);
    if (stream.broken()) report_down(std::string(stream.broken_reason()), node);
  }
}

void Link::report_down(const std::string& reason, replica::Node& node) {
  if (!std::exchange(down_, true)) node.on_link_down(reason);
}

}  // namespace abreast::host
