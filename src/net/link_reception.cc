#include "net/link_reception.h"

#include <map>

namespace abreast::net {
namespace {

// Few enough that a flood can't push a caller out before it has had several turns.
constexpr size_t kMaxAcceptsPerTurn = 8;

}  // namespace

std::vector<PeerLink> LinkReception::advance(Time now) {
  accept_callers(now);
  for (auto caller = callers_.begin(); caller != callers_.end();) {
    bool stays = now < caller->deadline && hear(*caller);
    caller = stays ? std::next(caller) : callers_.erase(caller);
  }
  std::vector<PeerLink> links;
  while (std::optional<PeerLink> link = take_link()) links.push_back(std::move(*link));
  return links;
}

void LinkReception::accept_callers(Time now) {
  for (size_t count = 0; count < kMaxAcceptsPerTurn; ++count) {
    wire::Ipv4Address from;
    Descriptor socket = accept_connection(*listener_, from);
    can_accept_ = socket || (errno != EMFILE && errno != ENFILE);
    if (!socket) return;
    if (callers_.size() == kMaxCallers) evict_one();
    callers_.push_back({TlsStream(*context_, std::move(socket), TlsStream::Side::kListener), from,
                        now + kSetUpTimeout});
  }
}

// Drops the oldest stranger from the address that has most, so a flood pushes out only its own.
void LinkReception::evict_one() {
  std::map<wire::Ipv4Address, size_t> strangers;
  for (const Caller& caller : callers_) strangers[caller.from] += caller.greeting ? 0 : 1;
  callers_.erase(std::ranges::max_element(callers_, {}, [&](const Caller& caller) {
    return caller.greeting ? 0 : strangers[caller.from];
  }));
}

// Returns whether the caller is still worth waiting for.
bool LinkReception::hear(Caller& caller) {
  if (caller.greeting) return true;
  std::optional<Bytes> message = caller.stream.handshake() ? caller.stream.receive() : std::nullopt;
  if (!message) return !caller.stream.broken();
  Reader reader(*message);
  caller.greeting = reader.take<Greeting>();
  return caller.greeting && reader.done() && caller.greeting->protocol == Greeting::kProtocol &&
         caller.greeting->channel < kChannels;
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
  for (const Caller& caller : callers_) {
    if (!caller.greeting) waits.push_back({.fd = caller.stream.fd(), .events = POLLIN});
  }
}

}  // namespace abreast::net
