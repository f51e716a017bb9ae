#include "daemon/loop/seat_environment.h"

#include <openssl/rand.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include "base/check.h"
#include "config/machine_memory.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/second_address.h"

namespace abreast::daemon {

constexpr uint64_t kNoticeId = UINT64_MAX - 3;  // below that of restart_order.cc
constexpr Duration kPostNoticeEvery = 500ms;    // `create` waits for twice as long
// A seat says everything again and again, so what would only queue is dropped.
constexpr size_t kMaxUnsentToSeatBytes = 64 << 10;

static uint64_t room_for_keeping(const config::Storage& storage) {
  if (storage.keeper_mib) return uint64_t{*storage.keeper_mib} << 20;
  if (!storage.is_on()) return config::machine_memory().limit / 2;
  std::error_code unknown;
  config::Path folder = storage.folder;
  while (folder.has_relative_path() && !exists(folder, unknown)) folder = folder.parent_path();
  return space(folder, unknown).capacity / 2;
}

static disk::PointRules point_rules(const config::Storage& storage) {
  disk::PointRules rules{storage.point_every, storage.points_age};
  if (storage.points_mib) rules.budget_bytes = uint64_t{*storage.points_mib} << 20;
  return rules;
}

void SeatEnvironment::note_pairing(const replica::Node& node) {
  const std::optional<replica::Record>& record = node.seats().record();
  if (store::Store* store = own_store())
    store->note_paired(record && record->backup ? record->lineage : 0);
}

void SeatEnvironment::take_point(disk::Occasion occasion) {
  if (store_thread_) store_thread_->take_point(occasion);
}

SeatEnvironment::SeatEnvironment(const config::Config& config, const config::StorageKey& key,
                                 const io::EtcdAccess& access)
    : config_(config),
      etcd_(access, config.arbiter.timeout, &doorbell_),
      broker_(with_second_address(config), &doorbell_, config.fleet.copy_socket.empty()),
      seat_lines_(broker_, io::Lane::kMessages,
                  [this](const auto&, Bytes message) { hearer_->on_seat_message(message); }),
      store_thread_(config.storage.is_on() && !config.is_keeper()
                        ? std::make_unique<disk::StoreThread>(config.storage.folder, key.bytes,
                                                              point_rules(config.storage),
                                                              config.machine.spin, doorbell_)
                        : nullptr),
      keeping_limit_bytes_(room_for_keeping(config.storage)),
      keeper_threads_(
          {.folder = config.storage.is_on() ? std::optional(config.storage.folder) : std::nullopt,
           .key = key.bytes,
           .store = own_store(),
           .own_address = config.link.address.text(),
           .room_bytes = keeping_limit_bytes_,
           .send = std::bind_front(&io::TailLines::send, &tail_lines_),
           .doorbell = doorbell_}),
      upkeep_(config, access,
              {.link = [this](io::TlsContext context) { broker_.take_up(std::move(context)); },
               .etcd = [this](io::EtcdAccess renewed) { etcd_.take_up(std::move(renewed)); },
               .is_locked_out = [this] { return etcd_.is_locked_out(); },
               .keeper = [this](auto address) { new_keepers_.post(address); }}) {
  if (broker_.warning()) spdlog::warn(*broker_.warning());
  tail_lines_.start(std::bind_front(&store::Keeping::deliver, &keeping()));
}

void SeatEnvironment::deliver_seat_messages(bool readable, replica::Node& node) {
  while (const auto renewed = new_keepers_.take()) {
    keeper_ = *renewed;
    dial_seats();
  }
  hearer_ = &node;
  seat_lines_.read(readable);
}

void SeatEnvironment::set_seat_addresses(const std::vector<std::string>& addresses) {
  wanted_by_node_ = addresses;
  dial_seats();
}

// A keeper that has been called speaks first, so the node need not know of it beforehand.
void SeatEnvironment::dial_seats() {
  seats_.clear();
  for (const std::string& text : wanted_by_node_) {
    if (const auto address = config::SocketAddress::parse(text)) seats_.push_back(*address);
  }
  if (keeper_ && !config_.is_keeper() && std::ranges::count(seats_, *keeper_) == 0)
    seats_.push_back(*keeper_);
  seat_lines_.keep_dialled(seats_);
  if (!config_.is_keeper()) tail_lines_.keep_dialled(seats_);
}

void SeatEnvironment::send_to_seat(const std::string& address, Bytes message) {
  if (const auto seat = config::SocketAddress::parse(address))
    seat_lines_.send(*seat, message, kMaxUnsentToSeatBytes);
}

void SeatEnvironment::ask_machine(uint64_t id, const std::string& address) {
  broker_.ask(config::SocketAddress::parse(address).value_or(config::SocketAddress{}), id);
}

std::optional<std::pair<uint64_t, io::EtcdReply>> SeatEnvironment::take_arbiters_reply(
    replica::Node& node) {
  while (auto reply = etcd_.poll()) {
    const auto& [id, answer] = *reply;
    if (id == kNoticeId || stop_watch_.on_reply(id, answer, node.record(), Clock::now())) continue;
    if (id < kNoticeId && answer.outcome != io::EtcdReply::Outcome::kUnknown && !answer.value)
      post_notice(node);
    return reply;
  }
  return std::nullopt;
}

// etcd has lost the record, and `create` on a machine with a new disk may know nobody to ask. In
// a fleet it asks whichever agents say that they work for the service.
void SeatEnvironment::post_notice(const replica::Node& node) {
  if (config_.in_fleet() || Clock::now() < notice_posted_at_ + kPostNoticeEvery) return;
  notice_posted_at_ = Clock::now();
  replica::Testimony own = replica::decode_testimony(node.testimony()).value();
  const bool has_state = own.record || own.last_commit != store::Position{};
  if (!own.record) own.record = own.latest_seen;
  if (!own.record || (!has_state && own.record->disks.empty())) return;
  etcd_.submit(kNoticeId, {.key = notice_key(config_),
                           .kind = io::EtcdRequest::Kind::kOverwrite,
                           .new_value = encode_testimony(own)});
}

std::vector<std::string> SeatEnvironment::advice(const replica::Node& node) const {
  std::vector<std::string> advice = upkeep_.advice();
  if (!node.arbiter_trouble().empty()) advice.push_back(node.arbiter_trouble());
  // A keeper may have no route to the replicas, and waits to be called.
  if (config_.is_keeper()) return advice;
  for (const config::SocketAddress& seat : seats_) {
    if (seat == config_.service.keeper && seat != keeper_) continue;  // it has been replaced
    if (const std::string trouble = seat_lines_.trouble_with(seat); !trouble.empty()) {
      advice.push_back(fmt::format("The seat at {} can't be called: {}.", seat.text(), trouble));
    } else if (const std::string second = seat_lines_.trouble_with(seat, io::SeatPath::kSecond);
               !second.empty()) {
      advice.push_back(
          fmt::format("The seat at {} can't be called at its link.second_address, so a failure of "
                      "the link's network would stop the service: {}.",
                      seat.text(), second));
    }
  }
  return advice;
}

// An order to stop or restart lets touches pass. They tell how far the disks have come, and a
// recovery that missed that would take etcd to have forgotten something.
void SeatEnvironment::ask_arbiter(const replica::ArbiterRequest& request) {
  io::EtcdRequest asked = to_etcd(config_, request);
  const bool is_touch =
      request.kind == replica::ArbiterRequest::Kind::kSwap && request.next == request.expected;
  if (!is_touch && !asked.only_reads() &&
      (holds_back(request.id, asked) || stop_watch_.is_stopping()))
    return;
  etcd_.submit(request.id, std::move(asked));
}

void SeatEnvironment::random_bytes(MutableBytes out) {
  ABREAST_CHECK(RAND_bytes(out.data(), static_cast<int>(out.size())) == 1);
}

uint32_t SeatEnvironment::keyed_hash(const replica::Secret& secret, uint64_t value) {
  struct {
    replica::Secret secret;
    uint64_t value;
  } input{secret, value};
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  SHA256(bytes_of(input).data(), sizeof input, digest.data());
  return Reader(digest).take<uint32_t>().value_or(0);
}

// A fleet's keeper has one log for all of its seats.
void SeatEnvironment::log(const std::string& sentence) {
  const bool is_shared = config_.is_keeper() && config_.in_fleet();
  spdlog::info(is_shared ? fmt::format("For {}: {}", config_.service.name, sentence) : sentence);
}

}  // namespace abreast::daemon
