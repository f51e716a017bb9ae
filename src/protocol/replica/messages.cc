#include "protocol/replica/messages.h"

#include <fmt/core.h>

#include "base/json_text.h"
#include "protocol/membership/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fingerprint, hashes, features_used, features_offered, files)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Event, unix_ms, kind, epoch, primary, backup, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Welcome, record, version, secret, fingerprint, mode, history,
                                   terms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Hello, member, terms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FeedOffer, record, fingerprint, mode)

namespace {

struct Envelope {
  uint32_t version = kLinkVersion;
  uint32_t kind = 0;  // the index in Body
  uint64_t epoch = 0;
  uint64_t checkpoint = 0;
};

template <typename T, typename... Others>
constexpr bool kIsOneOf = (std::is_same_v<T, Others> || ...);
template <typename T>
constexpr bool kEndsInBytes = kIsOneOf<T, Input, Reports, Relay, Detour>;
template <typename T>
constexpr bool kIsList = kIsOneOf<T, Offsets, Summaries, Divergences>;

template <typename T>
void send_body(LinkPort& link, Bytes envelope, const T& body) {
  if constexpr (std::is_same_v<T, Promoted>)
    link.send(Channel::kStream, {envelope, bytes_of(body)});
  Channel channel = kIsOneOf<T, Heartbeat, HeartbeatAck, Withdraw, Promoted, GuestLost, Ping, Knock>
                        ? Channel::kControl
                    : std::is_same_v<T, FeedOffer> ? Channel::kFeed
                                                   : Channel::kStream;
  if constexpr (kIsOneOf<T, Welcome, Hello, FeedOffer>) {
    std::string text = json_text(nlohmann::json(body));
    link.send(channel, {envelope, Buffer(text.begin(), text.end())});
  } else if constexpr (kEndsInBytes<T>) {
    const auto& [head, bytes] = body;
    link.send(channel, {envelope, bytes_of(head), bytes});
  } else if constexpr (kIsList<T>) {
    const auto& [items] = body;
    link.send(channel, {envelope, bytes_of_all(items)});
  } else if constexpr (std::is_empty_v<T>) {
    link.send(channel, {envelope});
  } else {
    link.send(channel, {envelope, bytes_of(body)});
  }
}

template <typename T>
std::optional<T> decode_body(Reader reader) {
  if constexpr (kIsOneOf<T, Welcome, Hello, FeedOffer>) {
    return parse_json<T>(reader.rest());
  } else if constexpr (kEndsInBytes<T>) {
    T body;
    auto& [head, bytes] = body;
    auto taken = reader.take<std::remove_reference_t<decltype(head)>>();
    if (!taken) return std::nullopt;
    head = *taken;
    bytes = reader.rest();
    return body;
  } else if constexpr (kIsList<T>) {
    T body;
    auto& [items] = body;
    using Item = typename std::remove_reference_t<decltype(items)>::value_type;
    while (auto item = reader.take<Item>()) items.push_back(*item);
    return reader.done() ? std::optional(std::move(body)) : std::nullopt;
  } else if constexpr (std::is_empty_v<T>) {
    return reader.done() ? std::optional(T{}) : std::nullopt;
  } else {
    auto body = reader.take<T>();
    return reader.done() ? body : std::nullopt;
  }
}

template <size_t kKind = 0>
std::optional<Message> decode_kind(const Envelope& envelope, Reader reader) {
  if constexpr (kKind == std::variant_size_v<Body>) {
    return std::nullopt;
  } else {
    if (envelope.kind != kKind) return decode_kind<kKind + 1>(envelope, reader);
    auto body = decode_body<std::variant_alternative_t<kKind, Body>>(reader);
    if (!body) return std::nullopt;
    return Message{envelope.epoch, envelope.checkpoint, std::move(*body)};
  }
}

}  // namespace

void send_message(LinkPort& link, const Message& message) {
  Envelope envelope{.kind = static_cast<uint32_t>(message.body.index()),
                    .epoch = message.epoch,
                    .checkpoint = message.checkpoint};
  std::visit([&](const auto& body) { send_body(link, bytes_of(envelope), body); }, message.body);
}

std::optional<Message> decode_message(Bytes bytes) {
  Reader reader(bytes);
  auto envelope = reader.take<Envelope>();
  if (!envelope || envelope->version != kLinkVersion) return std::nullopt;
  return decode_kind(*envelope, reader);
}

std::optional<std::string> version_mismatch(Bytes bytes) {
  uint32_t version = Reader(bytes).take<uint32_t>().value_or(kLinkVersion);
  if (version == kLinkVersion) return std::nullopt;
  return fmt::format(
      "its abreast speaks version {} of the link's messages, and this one version {}", version,
      kLinkVersion);
}

}  // namespace abreast::replica
