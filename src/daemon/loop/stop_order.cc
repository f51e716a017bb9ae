#include "daemon/loop/stop_order.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "base/json_text.h"
#include "base/random.h"
#include "daemon/loop/arbiter.h"
#include "protocol/membership/record_json.h"
#include "protocol/roles/node.h"

namespace abreast::daemon {
namespace {

using Kind = io::EtcdRequest::Kind;

// The protocol counts its own requests up from 1.
constexpr uint64_t kReadId = UINT64_MAX;
constexpr uint64_t kConfirmationId = UINT64_MAX - 1;

// No service has been stopped and started again in less.
constexpr Duration kFreshFor = StopWatch::kEndAfter;

// Beside the record, like a notice, and so open to the same user of etcd. No name has a space.
std::string order_key(const config::Config& config) { return record_key(config) + "  stop"; }

struct LastWord {
  uint64_t incarnation = 0;
  store::Position floor;
  store::Position disk;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LastWord, incarnation, floor, disk)

std::string last_words_key(const config::Config& config) { return record_key(config) + "  ended"; }

std::vector<replica::Member> replicas_of(const replica::Record& record) {
  std::vector<replica::Member> replicas{record.primary};
  if (record.backup) replicas.push_back(*record.backup);
  return replicas;
}

bool applies_to(const std::string& order, const std::optional<replica::Record>& record) {
  uint64_t lineage = 0;
  uint64_t epoch = 0;
  if (!(std::istringstream(order) >> lineage >> epoch)) return false;
  return record && record->lineage == lineage && record->epoch <= epoch;
}

}  // namespace

Time StopWatch::advance(Time now) {
  if (config_.in_fleet()) return Time::max();
  if (now >= next_request_at_) {
    next_request_at_ = now + kReadEvery;
    if (is_stopping()) {
      etcd_.submit(kConfirmationId, {.key = order_key(config_) + " " + config_.machine.name,
                                     .kind = Kind::kOverwrite,
                                     .new_value = order_ + " " + config_.link.address.text()});
    } else {
      etcd_.submit(kReadId, {record_key(config_), Kind::kReadAround});
    }
  }
  return std::min(next_request_at_, ends_at_);
}

bool StopWatch::on_reply(uint64_t id, const io::EtcdReply& reply, const replica::Record* record,
                         Time now) {
  if (id != kReadId) return id == kConfirmationId;
  if (reply.outcome == io::EtcdReply::Outcome::kUnknown || is_stopping()) return true;
  const auto value_of = [&](const std::string& key) {
    return reply.listing.contains(key) ? reply.listing.at(key) : "";
  };
  const Reading before = std::exchange(
      last_,
      {replica::decode_record(value_of(record_key(config_))), value_of(order_key(config_)), now});
  const std::string& order = last_.order;
  if (order == before.order || !applies_to(order, before.record)) return true;
  // A fresh order outlasts a switchover, or only some of the machines would end.
  const bool holds =
      now < before.at + kFreshFor ||
      (applies_to(order, last_.record) && (record == nullptr || applies_to(order, *record)));
  if (holds && last_.record && !last_.record->disks.empty()) {
    spdlog::info("An operator stops the service. It carries on when its machines next start.");
    order_ = order;
    next_request_at_ = now;
    ends_at_ = now + kEndAfter;
  }
  return true;
}

void StopWatch::leave_last_word(const replica::Node& node) const {
  if (node.record() == nullptr) return;
  for (const replica::Member& each : replicas_of(*node.record())) {
    if (each.name != config_.machine.name) continue;
    const LastWord word{each.incarnation, node.seats().floor(), node.standing().log};
    try {
      insist(config_,
             {.key = last_words_key(config_) + " " + each.name,
              .kind = Kind::kOverwrite,
              .new_value = json_text(nlohmann::json(word))},
             {}, kTryEachMember);
    } catch (const Error& error) {
      spdlog::warn("`abreast save` will refuse until the service is started. {}", error.what());
    }
  }
}

std::optional<SavedAtStop> saved_at_stop(const config::Config& config,
                                         const replica::Record& record) {
  auto words = insist(config, {last_words_key(config), Kind::kReadAround}).listing;
  SavedAtStop saved;
  for (const replica::Member& each : replicas_of(record)) {
    const auto word =
        replica::parse_json<LastWord>(words[last_words_key(config) + " " + each.name]);
    if (!word || word->incarnation != each.incarnation) return std::nullopt;
    saved.floor = std::max(saved.floor, word->floor);
    saved.disks[each.name] = word->disk;
  }
  return saved;
}

void order_stop(const config::Config& config, const replica::Record& record) {
  insist(config,
         {.key = order_key(config),
          .kind = Kind::kOverwrite,
          .new_value = fmt::format("{} {} {}", record.lineage, record.epoch, random_number())});
}

std::map<std::string, StopConfirmation> stop_confirmations(const config::Config& config) {
  const std::string key = order_key(config);
  std::map<std::string, StopConfirmation> confirmations;
  for (const auto& [name, text] : insist(config, {key, Kind::kReadAround}).listing) {
    const size_t gap = text.rfind(' ');
    if (name != key && gap != std::string::npos)
      confirmations[name.substr(key.size() + 1)] = {text.substr(0, gap), text.substr(gap + 1)};
  }
  return confirmations;
}

}  // namespace abreast::daemon
