#include "support/scripted_environment.h"

#include <utility>

#include "base/check.h"
#include "protocol/wire/ping.h"
#include "support/messages.h"

namespace abreast::support {
namespace {

using replica::ImageEvent;

constexpr size_t kSmallFrameBytes = 100;

template <typename T>
T take_front(std::deque<T>& queue) {
  T front = std::move(queue.front());
  queue.pop_front();
  return front;
}

}  // namespace

ScriptedEnvironment::ScriptedEnvironment(replica::Settings settings, uint32_t seed,
                                         ScriptedArbiter& arbiter, Time now,
                                         std::string kept_record)
    : gateway(settings.probed_gateway),
      name_(settings.name.at(0)),
      random_(seed),
      arbiter_(&arbiter),
      kept_record_(std::move(kept_record)),
      now_(now) {
  node_.emplace(*this, std::move(settings), now);
}

ScriptedEnvironment::~ScriptedEnvironment() {
  if (peer_ != nullptr) peer_->peer_ = nullptr;
}

void ScriptedEnvironment::step(Time now, ScriptedEnvironment* other) {
  if (frozen || failure) return;
  node_->set_time(now, is_only_busy ? now - now_ : Duration{});
  now_ = now;
  step_seat();
  step_link(other);
  step_image();
  if (guest_) step_guest();
  if (failure) return;
  for (const replica::ArbiterRequest& request : std::exchange(requests, {})) {
    ScriptedArbiter& arbiter = stray_arbiter ? *stray_arbiter : *arbiter_;
    const replica::ArbiterReply unknown{.id = request.id, .error = "no route"};
    node_->on_arbiter_reply(arbiter_cut ? unknown : arbiter.answer(request));
  }
  while (!frames_in.empty() && node_->reads_frames()) node_->on_frame(take_front(frames_in), false);
  while (!slow_answers_.empty() && slow_answers_.front().first <= now) {
    const auto [arrived_at, answer] = take_front(slow_answers_);
    node_->on_frame(answer, false, now - arrived_at);
  }
  node_->advance();
}

void ScriptedEnvironment::step_link(ScriptedEnvironment* other) {
  const bool is_reached = other != nullptr && !other->frozen && !other->failure && !control_held &&
                          !other->control_held;
  for (uint64_t id : std::exchange(questions_, {}))
    node_->on_testimony(id, is_reached ? std::optional(other->node().testimony()) : std::nullopt);
  if (std::exchange(dialling_, false)) {
    if (other == nullptr || other->frozen || other->failure || !other->node().accepts_link()) {
      return node_->on_link_down("it refused");
    }
    peer_ = other;
    other->peer_ = this;
    node_->on_link_up();
    other->node().on_link_up();
  }
  while (!failure && !control_held && !control_.empty() && control_.front().first <= now_)
    node_->on_message(take_front(control_).second);
  while (!failure && !reports_held && !reports_.empty()) node_->on_message(take_front(reports_));
  while (!failure && !stream_held && !stream_.empty()) node_->on_message(take_front(stream_));
  if (!control_held && std::exchange(peer_hung_up_, false)) node_->on_link_down("it hung up");
}

// A tail here is only its reach, so nothing can be loaded from it.
void ScriptedEnvironment::step_seat() {
  if (!promise_held) keeping_.promise = promise_;
  while (!words_in.empty()) node_->on_seat_message(take_front(words_in));
  if (keeper == nullptr || !keeper->promise_) return;
  const store::Term& promised = keeper->promise_->term;
  kept_.state = store::KeptStatus::State::kKeeping;
  if (!unkept_ || tail_held) return;
  if (*unkept_ < store::Position{promised.restoration, promised.epoch, 0}) {
    kept_.state = store::KeptStatus::State::kRefused;
    return;
  }
  store::Holding& holding = keeper->keeping_.holding;
  if (*unkept_ < holding.last()) return;
  if (kept_.kept == store::Position{} || holding.is_empty())
    holding.reach = store::Reach::only(anchor_);
  kept_.kept = *std::exchange(unkept_, std::nullopt);
  holding.reach.extend(kept_.kept);
  holding.is_whole = kept_.is_whole |= (grows_tail_ && tail_grows) || anchor_ == store::Position{};
  ++kept_.delivered_bytes;
}

store::KeptStatus ScriptedEnvironment::kept_status() {
  if (anchor_ != store::Position{}) kept_.bytes_since_anchor = 0;
  return kept_;
}

void ScriptedEnvironment::start_keeping(const std::string& address, const store::Term& /*term*/) {
  if (std::exchange(keeper_address, address) == address) return;
  using State = store::KeptStatus::State;
  kept_ = {.state = address.empty() ? State::kOff : State::kStarting};
  unkept_.reset();
}

void ScriptedEnvironment::save_image() {
  if (!keeper_address.empty()) unkept_ = described_;
  image_events_.push_back(ImageEvent::kCaptured);
}

void ScriptedEnvironment::step_image() {
  while (!copy_held && !image_events_.empty()) node_->on_image(take_front(image_events_), 0);
  if (installing && !install_held) {
    ABREAST_CHECK(shadow_);
    installing = false;
    guest_->image = *std::exchange(shadow_, std::nullopt);
    node_->on_image(ImageEvent::kInstalled, 0);
  }
  if (image_held || shadow_ || images_.empty()) return;
  auto [checkpoint, image] = take_front(images_);
  shadow_ = std::move(image);
  node_->on_image(ImageEvent::kArrived, checkpoint);
}

void ScriptedEnvironment::step_guest() {
  if (!guest_hung) guest_->run();
  while (!failure && !guest_->outbox.empty()) node_->on_guest_record(take_front(guest_->outbox));
}

void ScriptedEnvironment::start_guest() {
  ++guests_started;
  guest_.emplace(name_, random_());
}

void ScriptedEnvironment::write_to_guest(std::initializer_list<Bytes> record) {
  guest_->inbox.push_back(joined(record));
}

void ScriptedEnvironment::send_frame(Bytes frame, uint32_t /*flow*/) {
  frames_leave_at_ = std::max(frames_leave_at_, now_ + sending_takes);
  if (now_ + sending_takes >= speak_until_ || frames_lost) return;
  frames_out.emplace_back(frame.begin(), frame.end());
  play_gateway(wire::parse_frame(frame).value());
  pass_to_neighbour(frame);
}

// The last byte of a machine's MAC address is its name.
void ScriptedEnvironment::pass_to_neighbour(Bytes frame) {
  const wire::Frame sent = wire::parse_frame(frame).value();
  if (!is_neighbour || peer_ == nullptr ||
      sent.destination.back() != static_cast<uint8_t>(peer_->name_))
    return;
  if (sent.type == wire::kEtherTypeArp || random_() % 100 >= peer_->neighbours_ip_lost_percent)
    peer_->frames_in.emplace_back(frame.begin(), frame.end());
}

void ScriptedEnvironment::play_gateway(const wire::Frame& sent) {
  if (sent.type != wire::kEtherTypeIpv4 || sent.destination != kClientMac ||
      !wire::parse_echo(sent.payload))
    return;
  Buffer packet(sent.payload.begin(), sent.payload.end());
  wire::IpHeader header = wire::parse_ip_header(packet).value();
  if (header.destination == kServiceAddress) {
    if (!gateway_forwards || random_() % 100 < neighbours_ip_lost_percent) return;
  } else {
    if (pings_lost_percent == 100 || random_() % 100 < pings_lost_percent) return;
    std::swap(header.source, header.destination);
    wire::store_ip_header(packet.data(), header, false);
    packet.at(wire::kIpHeaderBytes) = wire::Echo::kReply;
  }
  wire::append_frame(frames_in.emplace_back(), {sent.source, kClientMac, sent.type, packet});
  if (peer_ != nullptr) peer_->frames_in.push_back(frames_in.back());  // it may be the primary
}

void ScriptedEnvironment::send_probe(Bytes frame) {
  pass_to_neighbour(frame);
  const wire::Frame sent = wire::parse_frame(frame).value();
  const Duration takes = card_takes_per_frame + card_takes_per_byte * frame.size();
  if (sent.type != wire::kEtherTypeArp) {
    ballast_takes_ += takes;
    return;
  }
  auto probe = wire::parse_arp(sent.payload);
  if (!probe || probe->target != gateway || random_() % 100 < probes_lost_percent) return;
  if (frame.size() > kSmallFrameBytes && random_() % 100 < large_probes_lost_percent) return;
  const Time begins = (slow_answers_.empty() ? now_ : slow_answers_.back().first) +
                      std::exchange(ballast_takes_, {});
  Buffer& answer = takes == Duration{}
                       ? frames_in.emplace_back()
                       : slow_answers_.emplace_back(begins + takes, Buffer{}).second;
  wire::append_frame(answer, {probe->sender_mac, kClientMac, wire::kEtherTypeArp});
  wire::append_arp(answer, {true, kClientMac, probe->target, probe->sender_mac, probe->sender});
}

void ScriptedEnvironment::hang_up() {
  if (ScriptedEnvironment* peer = std::exchange(peer_, nullptr)) {
    peer->peer_ = nullptr;
    peer->peer_hung_up_ = true;
  }
  dialling_ = peer_hung_up_ = installing = false;
  control_.clear();
  stream_.clear();
  reports_.clear();
  images_.clear();
  image_events_.clear();
  shadow_.reset();
}

void ScriptedEnvironment::send(replica::Channel channel, std::initializer_list<Bytes> message) {
  if (peer_ == nullptr) return;
  Buffer bytes = joined(message);
  auto decoded = replica::decode_message(bytes);
  if (forged_checkpoint && decoded && std::holds_alternative<replica::Reports>(decoded->body)) {
    decoded->checkpoint = *forged_checkpoint;
    bytes = encode(*decoded);
  }
  if (peer_->reports_held && decoded && std::holds_alternative<replica::Reports>(decoded->body))
    return peer_->reports_.push_back(bytes);
  if (channel == replica::Channel::kControl && !control_held && !peer_->control_held &&
      (!peer_->frozen || peer_->kernel_runs)) {
    ++acknowledged_;
  }
  if (channel != replica::Channel::kControl) return peer_->stream_.push_back(bytes);
  const Duration delay = peer_->control_delay;
  peer_->control_.emplace_back(delay == Duration{} ? Time::min() : peer_->now_ + delay, bytes);
}

void ScriptedEnvironment::capture_image(uint64_t checkpoint) {
  captures.push_back(now_);
  if (peer_ != nullptr) peer_->images_.emplace_back(checkpoint, guest_->image);
  save_image();
}

void ScriptedEnvironment::random_bytes(MutableBytes out) {
  for (uint8_t& byte : out) byte = static_cast<uint8_t>(random_() >> 8);
}

uint32_t ScriptedEnvironment::keyed_hash(const replica::Secret& secret, uint64_t value) {
  return static_cast<uint32_t>((value + secret[0]) * 0x9e3779b97f4a7c15 >> 32);
}

}  // namespace abreast::support
