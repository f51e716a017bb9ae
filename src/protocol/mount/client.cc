#include "protocol/mount/client.h"

#include <cerrno>
#include <utility>

namespace abreast::mount {
namespace {

using wire::FileCall;
using Kind = FileCall::Kind;

// A longer step of the clock means that this process stood still, and not the service.
constexpr Duration kLongestStep = 2 * Client::kSignOfLifeEvery;

void ignore_reply(long, Bytes) {}

std::string explain_refusal(long result) {
  if (result == -ENODEV) {
    return "The service was started with other volumes than this machine's guest.volumes. Name the "
           "same on every machine.";
  }
  return "The service runs another version of Abreast than this mount. Run the same on both.";
}

}  // namespace

uint64_t Client::call(FileCall call, Bytes payload, OnReply on_reply, bool is_awaited) {
  if (call.handle != 0) {
    if (!stream_ || call.handle >> kHandleBits != connections_) return on_reply(-EIO, {}), 0;
    call.handle &= (uint64_t{1} << kHandleBits) - 1;
  }
  if (call.kind == Kind::kClose && !has_locked_) return on_reply(0, {}), 0;
  if (!stream_) connect();
  has_locked_ |= call.kind == Kind::kLock;
  open_handles_ -= call.kind == Kind::kRelease ? 1 : 0;
  call.number = ++calls_;
  // Any use of a path begins with one of these, and so is what finds an old connection gone.
  const bool may_repeat = has_been_answered_ && call.handle == 0 &&
                          (call.kind == Kind::kStatus || call.kind == Kind::kLookUp);
  send({call, may_repeat ? Buffer(payload.begin(), payload.end()) : Buffer(), std::move(on_reply),
        may_repeat, is_awaited},
       payload);
  return call.number;
}

void Client::send(Pending pending, Bytes payload) {
  pending.call.payload_bytes = payload.size();
  stream_->write(bytes_of(pending.call));
  stream_->write(payload);
  const uint64_t number = pending.call.number;
  pending_.emplace(number, std::move(pending));
}

uint64_t Client::keep(uint64_t handle) {
  ++open_handles_;
  return connections_ << kHandleBits | handle;
}

void Client::connect() {
  ++connections_;
  const uint64_t random = settings_.random + connections_;
  stream_.emplace(settings_.own, 1 + random % UINT16_MAX, settings_.service,
                  wire::Sequence{static_cast<uint32_t>(random >> 32)});
  open_handles_ = 0;
  has_locked_ = has_been_answered_ = false;
  silent_for_ = idle_for_ = {};
  advanced_at_ = Time::max();
  call(settings_.hello, settings_.volumes, [this](long result, Bytes) {
    if (result == -EIO) return;
    has_been_answered_ = true;
    is_in_outage_ = false;
    trouble_ = result == 0 ? "" : explain_refusal(result);
  });
}

void Client::hang_up() {
  const bool was_reset = stream_->was_reset();
  if (!was_reset) send_(stream_->reset());
  stream_.reset();
  for (auto& [number, pending] : std::exchange(pending_, {})) {
    if (!was_reset || !std::exchange(pending.may_repeat, false)) {
      pending.on_reply(-EIO, {});
      continue;
    }
    if (!stream_) connect();
    const Buffer name = std::move(pending.name);
    send(std::move(pending), name);
  }
}

void Client::on_segment(const wire::Segment& segment) {
  if (!stream_ || !stream_->on_segment(segment)) return;
  silent_for_ = {};
  take_replies();
  if (stream_->was_reset()) hang_up();
}

void Client::take_replies() {
  for (ByteQueue& received = stream_->received();;) {
    Reader reader(received.bytes());
    const auto reply = reader.take<wire::FileReply>();
    const auto payload = reply ? reader.take_bytes(reply->payload_bytes) : std::nullopt;
    if (!reply || !payload) return;
    received.consume(sizeof *reply + payload->size());
    if (auto answered = pending_.extract(reply->number))
      answered.mapped().on_reply(reply->result, *payload);
    idle_for_ = {};
  }
}

Time Client::advance(Time now) {
  if (!stream_) return Time::max();
  const Duration step =
      std::min(now - std::min(std::exchange(advanced_at_, now), now), kLongestStep);
  const bool is_awaited =
      std::ranges::any_of(pending_, [](const auto& each) { return each.second.is_awaited; });
  silent_for_ = is_awaited ? silent_for_ + step : Duration{};
  idle_for_ = pending_.empty() && open_handles_ == 0 ? idle_for_ + step : Duration{};
  if (silent_for_ >= (is_in_outage_ ? kPatienceInOutage : kPatience)) {
    is_in_outage_ = true;
    trouble_ = "The service doesn't answer, so its volumes give EIO until it does.";
  } else if (idle_for_ < kHangUpWhenIdleFor) {
    if (stream_->is_open() && silent_for_ >= kPingAfter && now >= ping_at_) {
      ping_at_ = now + kPingAfter;
      call({.kind = Kind::kPing}, {}, ignore_reply);
    }
    if (now >= sign_of_life_at_) {
      sign_of_life_at_ = now + kSignOfLifeEvery;
      if (stream_->is_open()) send_(stream_->sign_of_life());
    }
    return std::min(stream_->advance(now, send_), sign_of_life_at_);
  }
  hang_up();
  return now;
}

}  // namespace abreast::mount
