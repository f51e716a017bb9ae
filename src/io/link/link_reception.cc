#include "io/link/link_reception.h"

#include <spdlog/spdlog.h>

namespace abreast::io {
namespace {

// Few enough that a flood can't push a caller out of the lobby before it has had several turns.
constexpr size_t kMaxAcceptsPerTurn = 32;
constexpr Duration kBetweenWarnings = 10s;
constexpr size_t kMaxHelloBytes = 2048;
// For strangers: a hundred handshakes a second, which can take half a core.
constexpr Duration kRation = 10ms;
constexpr Duration kRationsSavedUp = 640ms;

}  // namespace

std::vector<PeerLink> LinkReception::advance(Time now) {
  look_in_lobby(now);
  bool has_caught_up = accept_callers(now);
  hear_callers(now, has_caught_up);
  std::vector<PeerLink> links;
  while (std::optional<PeerLink> link = take_link()) links.push_back(std::move(*link));
  return links;
}

// Returns whether it has taken all that the kernel would give.
bool LinkReception::accept_callers(Time now) {
  for (size_t count = 0; count < kMaxAcceptsPerTurn; ++count) {
    Silent silent{accept_connection(*listener_), now + kSetUpTimeout};
    can_accept_ = silent.socket || (errno != EMFILE && errno != ENFILE);
    if (!can_accept_ && now >= quiet_until_) {
      quiet_until_ = now + kBetweenWarnings;
      spdlog::warn("No replica can join this one while it has too many open files.");
    }
    if (!silent.socket) return true;
    if (sort(silent, now)) continue;
    if (lobby_.size() == kMaxInLobby) lobby_.pop_front();
    lobby_.push_back(std::move(silent));
  }
  return false;
}

void LinkReception::look_in_lobby(Time now) {
  std::vector<pollfd> states;
  for (const Silent& silent : lobby_)
    states.push_back({.fd = silent.socket.get(), .events = POLLIN});
  poll(states.data(), states.size(), 0);
  auto state = states.begin();
  for (Silent& silent : std::exchange(lobby_, {})) {
    bool sorted = (state++)->revents != 0 && sort(silent, now);
    if (!sorted && now < silent.deadline) lobby_.push_back(std::move(silent));
  }
}

// Makes a caller of it, or finds it not worth one. Returns false if it has yet to say anything.
bool LinkReception::sort(Silent& silent, Time now) {
  std::array<char, kMaxHelloBytes> hello;
  ssize_t count = recv(silent.socket.get(), hello.data(), hello.size(), MSG_PEEK);
  if (count <= 0) return count == 0 || errno != EAGAIN;
  bool has_pass = passes_.take_pass({hello.data(), static_cast<size_t>(count)});
  if (!has_pass && !take_ration(now)) return true;
  make_room(has_pass);
  tune_for_link(silent.socket.get());
  callers_.push_back({TlsStream(*context_, std::move(silent.socket), TlsStream::Side::kListener),
                      has_pass, silent.deadline});
  return true;
}

bool LinkReception::take_ration(Time now) {
  if (now < rationed_until_) return false;
  rationed_until_ = std::max(rationed_until_, now - kRationsSavedUp) + kRation;
  return true;
}

void LinkReception::make_room(bool has_pass) {
  auto alike = static_cast<size_t>(std::ranges::count(callers_, has_pass, &Caller::has_pass));
  if (alike < (has_pass ? kMaxCallers : kMaxStrangers)) return;
  callers_.erase(std::ranges::find(callers_, has_pass, &Caller::has_pass));
}

// A step of a handshake can take milliseconds, in which a flood adds a hundred callers to the
// kernel's queue. So one stranger uses up a turn's spare time by being answered or refused, or by
// saying much. Saying little doesn't, or a trickle of bytes would take every turn.
void LinkReception::hear_callers(Time now, bool has_time_to_spare) {
  for (auto caller = callers_.begin(); caller != callers_.end();) {
    bool stays = now < caller->deadline;
    if (stays && caller->has_pass) {
      stays = hear(*caller);
    } else if (stays && has_time_to_spare) {
      const TlsStream& stream = caller->stream;
      uint64_t said_before = stream.sent_bytes();
      uint64_t heard_before = stream.received_bytes();
      stays = hear(*caller);
      has_time_to_spare = stays && stream.sent_bytes() == said_before &&
                          stream.received_bytes() - heard_before <= kMaxHelloBytes;
    }
    caller = stays ? std::next(caller) : callers_.erase(caller);
  }
}

// Returns whether the caller is still worth waiting for.
bool LinkReception::hear(Caller& caller) {
  if (caller.greeting) return true;
  std::optional<Bytes> message = caller.stream.handshake() ? caller.stream.receive() : std::nullopt;
  if (!message) return !caller.stream.broken();
  Reader reader(*message);
  caller.greeting = reader.take<Greeting>();
  return caller.greeting && reader.done() && caller.greeting->protocol == Greeting::kProtocol &&
         is_known_channel(caller.greeting->channel);
}

std::optional<LinkReception::Lone> LinkReception::take_lone(uint8_t channel) {
  auto asker = std::ranges::find_if(callers_, [&](const Caller& caller) {
    return caller.greeting && caller.greeting->channel == channel;
  });
  if (asker == callers_.end()) return std::nullopt;
  Lone lone{std::move(asker->stream), asker->greeting.value_or(Greeting{})};
  callers_.erase(asker);
  return lone;
}

std::optional<PeerLink> LinkReception::take_link() {
  for (const Caller& first : callers_) {
    if (!first.greeting || first.greeting->channel != 0) continue;
    std::vector<Position> found;
    for (size_t channel = 0; channel < kChannels; ++channel) {
      auto sibling = std::ranges::find_if(callers_, [&](const Caller& other) {
        return other.greeting && other.greeting->channel == channel &&
               other.greeting->session == first.greeting->session &&
               other.stream.peer_fingerprint() == first.stream.peer_fingerprint();
      });
      if (sibling != callers_.end()) found.push_back(sibling);
    }
    if (found.size() < kChannels) continue;

    std::vector<TlsStream> streams;
    for (Position caller : found) {
      caller->stream.send({});
      caller->stream.flush();
      streams.push_back(std::move(caller->stream));
      callers_.erase(caller);
    }
    return join_channels(std::move(streams));
  }
  return std::nullopt;
}

void LinkReception::add_waits(std::vector<pollfd>& waits) const {
  if (can_accept_) waits.push_back({.fd = listener_->get(), .events = POLLIN});
  for (const Silent& silent : lobby_)
    waits.push_back({.fd = silent.socket.get(), .events = POLLIN});
  for (const Caller& caller : callers_) {
    if (!caller.greeting) waits.push_back({.fd = caller.stream.fd(), .events = POLLIN});
  }
}

}  // namespace abreast::io
