#include "replica/messages.h"

#include <fmt/core.h>

#include "replica/record_json.h"

namespace abreast::replica {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Fingerprint, hashes, features_used, features_offered)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Event, unix_ms, kind, epoch, primary, backup, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Welcome, record, version, secret, fingerprint, mode, history)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Hello, member)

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
void send_body(Machine& machine, Bytes envelope, const T& body) {
  Channel channel =
      kIsOneOf<T, Heartbeat, Echo, Withdraw, Turned> ? Channel::kControl : Channel::kStream;
  if constexpr (kIsOneOf<T, Welcome, Hello>) {
    std::string text = nlohmann::json(body).dump();
    machine.send(channel, {envelope, Buffer(text.begin(), text.end())});
  } else if constexpr (kIsOneOf<T, Input>) {
    machine.send(channel, {envelope, body.bytes});
  } else if constexpr (kIsOneOf<T, Offsets>) {
    machine.send(channel, {envelope, bytes_of_all(body.offsets)});
  } else if constexpr (kIsOneOf<T, Summaries>) {
    machine.send(channel, {envelope, bytes_of_all(body.summaries)});
  } else if constexpr (kIsOneOf<T, Relay>) {
    machine.send(channel, {envelope, body.next_hop, body.packet});
  } else if constexpr (kIsOneOf<T, Output>) {
    machine.send(channel, {envelope, bytes_of(body.report), body.payload});
  } else if constexpr (std::is_empty_v<T>) {
    machine.send(channel, {envelope});
  } else {
    machine.send(channel, {envelope, bytes_of(body)});
  }
}

template <typename T, typename Item>
std::optional<T> decode_list(Reader reader) {
  std::vector<Item> items;
  items.reserve(reader.rest().size() / sizeof(Item));
  while (auto item = reader.take<Item>()) items.push_back(*item);
  return reader.done() ? std::optional(T{std::move(items)}) : std::nullopt;
}

template <typename T>
std::optional<T> decode_body(Reader reader) {
  if constexpr (kIsOneOf<T, Welcome, Hello>) {
    return parse_json<T>(reader.rest());
  } else if constexpr (kIsOneOf<T, Input>) {
    return Input{reader.rest()};
  } else if constexpr (kIsOneOf<T, Offsets>) {
    return decode_list<T, lockstep::Offset>(reader);
  } else if constexpr (kIsOneOf<T, Summaries>) {
    return decode_list<T, lockstep::Summary>(reader);
  } else if constexpr (kIsOneOf<T, Relay>) {
    auto next_hop = reader.take<wire::MacAddress>();
    return next_hop ? std::optional(Relay{*next_hop, reader.rest()}) : std::nullopt;
  } else if constexpr (kIsOneOf<T, Output>) {
    auto report = reader.take<lockstep::Report>();
    if (!report || report->window_shift > wire::kMaxWindowShift) return std::nullopt;
    return Output{*report, reader.rest()};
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

const char* describe(Sickness sickness) {
  return sickness == Sickness::kGuestStuck ? "the primary's guest was stuck"
                                           : "the primary could not reach the clients";
}

void send_message(Machine& machine, const Message& message) {
  Envelope envelope{.kind = static_cast<uint32_t>(message.body.index()),
                    .epoch = message.epoch,
                    .checkpoint = message.checkpoint};
  std::visit([&](const auto& body) { send_body(machine, bytes_of(envelope), body); }, message.body);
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
