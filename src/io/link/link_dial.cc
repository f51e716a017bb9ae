#include "io/link/link_dial.h"

#include <openssl/rand.h>

#include <system_error>

#include "base/check.h"

namespace abreast::io {

// Questions come four times a second, and a machine that is frozen must not use up their places.
constexpr Duration kAnswerWithin = 1500ms;

LinkDial::LinkDial(const TlsContext* context, config::SocketAddress address, uint64_t attempt_id,
                   Time now, Duration connect_timeout, Purpose purpose, Greeting greeting)
    : context_(context),
      address_(address),
      attempt_id_(attempt_id),
      started_at_(now),
      connect_timeout_(connect_timeout),
      greeting_(greeting),
      purpose_(purpose),
      channels_(purpose == Purpose::kLink ? kChannels : 1) {
  if (purpose == Purpose::kLink)
    ABREAST_CHECK(RAND_bytes(greeting_.session.data(), greeting_.session.size()) == 1);
  if (purpose == Purpose::kQuestion) greeting_.channel = kQuestionChannel;
  for (Channel& channel : channels_) {
    channel.connecting = start_connecting(address);
    if (!channel.connecting) fail_with(errno);
  }
}

void LinkDial::fail_with(int error) {
  failure_ = std::generic_category().message(error);
  was_refused_ = error == ECONNREFUSED;
}

std::optional<LinkEvent> LinkDial::advance(Time now) {
  for (size_t index = 0; index < channels_.size() && failure_.empty(); ++index) {
    Channel& channel = channels_[index];
    if (!channel.stream) advance_connecting(channel, now);
    if (channel.stream && !channel.welcomed) advance_greeting(channel, index);
  }
  if (answer_) return Answered{attempt_id_, answer_};
  if (std::ranges::all_of(channels_, &Channel::welcomed)) {
    if (purpose_ == Purpose::kSeat) return SeatCall{address_, true, std::move(channels_[0].stream)};
    std::vector<TlsStream> streams;
    for (Channel& channel : channels_) streams.push_back(std::move(*channel.stream));
    return Dialled{attempt_id_, join_channels(std::move(streams))};
  }
  const Duration patience = purpose_ == Purpose::kQuestion ? kAnswerWithin : kSetUpTimeout;
  if (failure_.empty() && now - started_at_ >= patience) failure_ = "the handshake timed out";
  if (failure_.empty()) return std::nullopt;
  if (purpose_ == Purpose::kQuestion) return Answered{attempt_id_, std::nullopt, was_refused_};
  if (purpose_ == Purpose::kSeat) return SeatCall{address_, true, std::nullopt, failure_};
  return DialFailed{attempt_id_, failure_};
}

void LinkDial::advance_connecting(Channel& channel, Time now) {
  pollfd connected{.fd = channel.connecting.get(), .events = POLLOUT};
  if (poll(&connected, 1, 0) != 1) {
    if (now - started_at_ >= connect_timeout_) failure_ = "there was no answer";
  } else if (int error = take_socket_error(connected.fd); error != 0) {
    fail_with(error);
  } else {
    channel.stream.emplace(*context_, std::move(channel.connecting), TlsStream::Side::kDialler);
  }
}

void LinkDial::advance_greeting(Channel& channel, uint8_t index) {
  TlsStream& stream = *channel.stream;
  if (!channel.greeted && stream.handshake()) {
    if (purpose_ == Purpose::kLink) greeting_.channel = index;
    stream.send({bytes_of(greeting_)});
    channel.greeted = true;
  }
  if (channel.greeted) {
    stream.flush();
    std::optional<Bytes> welcome = stream.receive();
    if (welcome && purpose_ == Purpose::kQuestion) {
      answer_.emplace(welcome->begin(), welcome->end());
      return;
    }
    channel.welcomed = welcome && welcome->empty();
    if (welcome && !channel.welcomed) failure_ = "the peer speaks another protocol";
  }
  if (stream.broken()) failure_ = stream.broken_reason();
}

void LinkDial::add_waits(std::vector<pollfd>& waits) const {
  for (const Channel& channel : channels_) {
    if (!channel.stream) {
      waits.push_back({.fd = channel.connecting.get(), .events = POLLOUT});
    } else if (!channel.welcomed) {
      waits.push_back({.fd = channel.stream->fd(), .events = POLLIN});
    }
  }
}

}  // namespace abreast::io
