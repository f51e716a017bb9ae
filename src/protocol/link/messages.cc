#include "protocol/link/messages.h"

#include <fmt/core.h>

#include "base/json_text.h"
#include "protocol/link/own_versions.h"
#include "protocol/link/service_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Welcome, record, version, secret, fingerprint, mode, history,
                                   terms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Hello, member, terms)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FeedOffer, record, fingerprint, mode)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReleaseOffer, fingerprint)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReleaseAnswer, release, failure)

namespace {

// A number is never changed, nor used again.
template <typename T>
constexpr uint16_t kKind = 0;
// clang-format off
template <> constexpr uint16_t kKind<Welcome> = 1;
template <> constexpr uint16_t kKind<Heartbeat> = 2;
template <> constexpr uint16_t kKind<Input> = 3;
template <> constexpr uint16_t kKind<Offsets> = 4;
template <> constexpr uint16_t kKind<Cut> = 5;
template <> constexpr uint16_t kKind<Hello> = 6;
template <> constexpr uint16_t kKind<HeartbeatAck> = 7;
template <> constexpr uint16_t kKind<Progress> = 8;
template <> constexpr uint16_t kKind<Divergences> = 9;
template <> constexpr uint16_t kKind<Confirm> = 10;
template <> constexpr uint16_t kKind<Withdraw> = 11;
template <> constexpr uint16_t kKind<Summaries> = 12;
template <> constexpr uint16_t kKind<Demoted> = 13;
template <> constexpr uint16_t kKind<Promoted> = 14;
template <> constexpr uint16_t kKind<Relay> = 15;
template <> constexpr uint16_t kKind<Reports> = 16;
template <> constexpr uint16_t kKind<Detour> = 17;
template <> constexpr uint16_t kKind<GuestLost> = 18;
template <> constexpr uint16_t kKind<FeedOffer> = 19;
template <> constexpr uint16_t kKind<Ping> = 20;
template <> constexpr uint16_t kKind<Knock> = 21;
template <> constexpr uint16_t kKind<wire::FileQuestion> = 22;
template <> constexpr uint16_t kKind<wire::FileAnswer> = 23;
template <> constexpr uint16_t kKind<Clearance> = 26;
template <> constexpr uint16_t kKind<Saved> = 27;
template <> constexpr uint16_t kKind<BatchFacts> = 32;
template <> constexpr uint16_t kKind<ReleaseOffer> = 40;
template <> constexpr uint16_t kKind<ReleaseAnswer> = 41;
template <> constexpr uint16_t kKind<CrashSuspects> = 32786;
template <> constexpr uint16_t kKind<Convictions> = 32790;
// clang-format on

constexpr uint16_t kFirstOptionalKind = 0x8000;

// The sender's LinkVersions.
struct Spoken {
  static Spoken own() {
    const auto [oldest, newest] = own_link_versions();
    return {static_cast<uint16_t>(oldest), static_cast<uint16_t>(newest - oldest)};
  }
  LinkVersions versions() const { return {oldest, uint32_t{oldest} + later_count}; }
  bool is_understood() const { return versions().overlaps(own_link_versions()); }

  uint16_t oldest = 0;
  uint16_t later_count = 0;
};

struct Envelope {
  Spoken spoken;
  uint16_t kind = 0;
  uint16_t head_bytes = 0;  // of the structure that comes first, or of each item of a list
  uint64_t epoch = 0;
  uint64_t checkpoint = 0;
};

template <typename T, typename... Others>
constexpr bool kIsOneOf = (std::is_same_v<T, Others> || ...);
template <typename T>
constexpr bool kIsJson = kIsOneOf<T, Welcome, Hello, FeedOffer, ReleaseOffer, ReleaseAnswer>;
template <typename T>
constexpr bool kEndsInBytes = kIsOneOf<T, Input, Reports, Relay, Detour, BatchFacts, CrashSuspects>;
template <typename T>
constexpr bool kIsList = kIsOneOf<T, Offsets, Summaries, Divergences, Convictions>;

// Where a structure's health section begins, or else its end.
template <typename T>
constexpr size_t kHeadBytes = sizeof(T);
template <>
constexpr size_t kHeadBytes<Heartbeat> = offsetof(Heartbeat, gateway);
template <>
constexpr size_t kHeadBytes<HeartbeatAck> = offsetof(HeartbeatAck, vitals);

template <typename T>
void send_body(LinkPort& link, const Message& message, const T& body, Channel usual) {
  const auto send = [&](Channel channel, size_t head_bytes, auto... parts) {
    const Envelope envelope{.spoken = Spoken::own(),
                            .kind = kKind<T>,
                            .head_bytes = static_cast<uint16_t>(head_bytes),
                            .epoch = message.epoch,
                            .checkpoint = message.checkpoint};
    link.send(channel, {bytes_of(envelope), parts...});
  };
  if constexpr (std::is_same_v<T, Promoted>) send(Channel::kStream, sizeof body, bytes_of(body));
  Channel channel = kIsOneOf<T, Heartbeat, HeartbeatAck, Withdraw, Promoted, GuestLost,
                             CrashSuspects, Ping, Knock>
                        ? Channel::kControl
                        : usual;
  if constexpr (kIsJson<T>) {
    const std::string text = json_text(nlohmann::json(body));
    send(channel, 0, Buffer(text.begin(), text.end()));
  } else if constexpr (kEndsInBytes<T>) {
    const auto& [head, bytes] = body;
    send(channel, sizeof head, bytes_of(head), bytes);
  } else if constexpr (kIsList<T>) {
    const auto& [items] = body;
    send(channel, sizeof items.front(), bytes_of_all(items));
  } else if constexpr (std::is_empty_v<T>) {
    send(channel, 0);
  } else {
    send(channel, kHeadBytes<T>, bytes_of(body));
  }
}

// Overwrites as much of `section` as was sent.
void fill(MutableBytes section, Bytes sent) {
  copy_bytes(sent.first(std::min(sent.size(), section.size())), section.data());
}

template <Plain T>
MutableBytes room_in(T& value) {
  return {reinterpret_cast<uint8_t*>(&value), sizeof value};
}

template <typename T>
std::optional<T> decode_body(Reader reader, size_t head_bytes) {
  T body{};
  if constexpr (kIsJson<T>) {
    return parse_json<T>(reader.rest());
  } else if constexpr (kIsList<T>) {
    auto& [items] = body;
    // Or a short message could ask for a great deal of memory.
    if (2 * head_bytes < sizeof items.front()) return std::nullopt;
    while (auto item = reader.take_bytes(head_bytes)) fill(room_in(items.emplace_back()), *item);
  } else {
    const std::optional<Bytes> sent = reader.take_bytes(head_bytes);
    if (!sent) return std::nullopt;
    if constexpr (kEndsInBytes<T>) {
      auto& [head, bytes] = body;
      fill(room_in(head), *sent);
      bytes = reader.rest();
      return body;
    } else if constexpr (kHeadBytes<T> < sizeof(T)) {
      fill(room_in(body).first(kHeadBytes<T>), *sent);
      fill(room_in(body).subspan(kHeadBytes<T>), reader.rest());
      return body;
    } else if constexpr (!std::is_empty_v<T>) {
      fill(room_in(body), *sent);
    }
  }
  return reader.done() ? std::optional(std::move(body)) : std::nullopt;
}

template <size_t kIndex = 0>
std::optional<Message> decode_kind(const Envelope& envelope, Reader reader) {
  if constexpr (kIndex == std::variant_size_v<Body>) {
    return std::nullopt;
  } else {
    using T = std::variant_alternative_t<kIndex, Body>;
    static_assert(kKind<T> != 0, "Give the message the next number.");
    if (envelope.kind != kKind<T>) return decode_kind<kIndex + 1>(envelope, reader);
    auto body = decode_body<T>(reader, envelope.head_bytes);
    if (!body) return std::nullopt;
    return Message{envelope.epoch, envelope.checkpoint, std::move(*body)};
  }
}

}  // namespace

void send_message(LinkPort& link, const Message& message) {
  std::visit([&](const auto& body) { send_body(link, message, body, Channel::kStream); },
             message.body);
}

void send_to_spare(LinkPort& link, const Message& message) {
  std::visit([&](const auto& body) { send_body(link, message, body, Channel::kFeed); },
             message.body);
}

std::optional<Message> decode_message(Bytes bytes) {
  Reader reader(bytes);
  auto envelope = reader.take<Envelope>();
  if (!envelope || !envelope->spoken.is_understood()) return std::nullopt;
  return decode_kind(*envelope, reader);
}

bool is_optional(Bytes bytes) {
  const auto envelope = Reader(bytes).take<Envelope>();
  return envelope && envelope->spoken.is_understood() && envelope->kind >= kFirstOptionalKind;
}

std::optional<std::string> version_mismatch(Bytes bytes) {
  const auto spoken = Reader(bytes).take<Spoken>();
  if (!spoken || spoken->is_understood()) return std::nullopt;
  return fmt::format(
      "its abreast speaks {} of the link's messages, and this one {}; `abreast check --join` says "
      "which step of the upgrade is missing",
      spoken->versions().text(), own_link_versions().text());
}

}  // namespace abreast::replica
