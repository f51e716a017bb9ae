#include "daemon/loop/restart_order.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "base/random.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/mount_advice.h"
#include "daemon/loop/releases.h"
#include "daemon/loop/settings.h"

namespace abreast::daemon {
namespace {

constexpr Duration kReadEvery = 400ms;
constexpr Duration kQuietFor = 2 * kReadEvery;
constexpr const char* kAsConfigured = "as-configured";
constexpr const char* kDropsStore = "drop-store";
constexpr const char* kRewind = "rewind";
constexpr Duration kReadEveryInRewind = 50ms;
constexpr uint64_t kReadId = UINT64_MAX - 2;  // below those of stop_order.cc

// Beside the record, as the order to stop is.
std::string order_key(const config::Config& config) { return record_key(config) + "  restart"; }

std::optional<replica::RestartOrder> take_order(std::istream& words) {
  replica::RestartOrder order;
  return words >> order.lineage >> order.restarts ? std::optional(order) : std::nullopt;
}

// Any machine may be the one to fill them, and the others hear of that only afterwards.
void expect_new_volumes(const config::Config& config) {
  const std::vector<std::string> paths = release_as_configured(config).volumes;
  try {
    note_new_volumes(config, volumes_at({paths.begin(), paths.end()}), {}, false);
  } catch (const Error& error) {
    spdlog::warn(error.what());
  }
}

}  // namespace

Time RestartWatch::advance(Time now) {
  if (!config_.storage.is_on()) return Time::max();
  if (now >= next_read_at_) {
    next_read_at_ = now + (rewind_until_ ? kReadEveryInRewind : kReadEvery);
    etcd_.submit(kReadId, {.key = order_key(config_)});
  }
  if (quiet_until_ && now >= *quiet_until_) {
    end_quiet();
    return now;
  }
  if (rewind_until_ && now >= *rewind_until_) end_rewind();
  return std::min(next_read_at_, quiet_until_.value_or(Time::max()));
}

bool RestartWatch::holds_back(uint64_t id, const io::EtcdRequest& request) {
  if (!quiet_until_ && (!rewind_until_ || node_->record() != nullptr)) return false;
  if (!quiet_until_) held_.clear();  // a recovery repeats its claim
  held_.emplace_back(id, request);
  return true;
}

void RestartWatch::end_quiet() {
  quiet_until_.reset();
  auto held = std::exchange(held_, {});
  node_->on_restart_order(order_);
  if (rewind_until_) node_->on_restart_order(order_ = std::nullopt);
  if (node_->record() == nullptr) return;
  for (auto& [id, request] : held) etcd_.submit(id, std::move(request));
}

// Says whether one is under way. An order may stay in etcd for ever, so it counts only if it has
// appeared while this process ran. It is safe to obey any: that costs no more than a crash.
bool RestartWatch::heed_rewind(const std::string& text, replica::Node& node) {
  const std::optional<std::string> before = std::exchange(last_text_, text);
  if (!before || text == *before) return rewind_until_.has_value();
  if (rewind_until_) end_rewind();
  std::istringstream words(text);
  std::string first;
  const auto order = words >> first && first == kRewind ? take_order(words) : std::nullopt;
  const std::optional<replica::Record> latest = node.status().record;
  if (!order || !latest || !order->applies_to(*latest) || replica_without_disk(*latest))
    return false;
  spdlog::info("An operator takes the service back to an earlier state.");
  order_ = order;
  rewind_until_ = Clock::now() + kRewindEndsWithin;
  if (node.record() != nullptr) quiet_until_ = Clock::now() + kQuietFor;
  return true;
}

void RestartWatch::end_rewind() {
  rewind_until_.reset();
  quiet_until_.reset();
  order_.reset();
  for (auto& [id, request] : std::exchange(held_, {})) etcd_.submit(id, std::move(request));
}

bool RestartWatch::on_reply(uint64_t id, const io::EtcdReply& reply, replica::Node& node) {
  if (id != kReadId) return false;
  if (reply.outcome == io::EtcdReply::Outcome::kUnknown) return true;
  node_ = &node;
  if (heed_rewind(reply.value.value_or(""), node)) return true;
  std::istringstream words(reply.value.value_or(""));
  order_ = take_order(words);
  const replica::Record* record = node.record();
  const RestartChoices earlier = std::exchange(choices_, {});
  for (std::string word; order_ && words >> word;) {
    const auto latest = node.status().record;
    if (latest && !order_->applies_to(*latest)) break;
    choices_.as_configured |= word == kAsConfigured;
    choices_.drops_store |= word == kDropsStore;
  }
  if (choices_.as_configured && !earlier.as_configured) expect_new_volumes(config_);
  if (quiet_until_) return true;
  if (!order_ || record == nullptr || !order_->applies_to(*record)) {
    node.on_restart_order(order_);
  } else if (!replica_without_disk(*record)) {
    quiet_until_ = Clock::now() + kQuietFor;
  }
  return true;
}

std::optional<replica::Member> replica_without_disk(const replica::Record& record) {
  if (record.disk_of(record.primary.name) == nullptr) return record.primary;
  if (record.backup && record.disk_of(record.backup->name) == nullptr) return record.backup;
  return std::nullopt;
}

void order_restart(const config::Config& config, const replica::Record& record,
                   RestartChoices choices) {
  insist(config, {.key = order_key(config),
                  .kind = io::EtcdRequest::Kind::kOverwrite,
                  .new_value = fmt::format("{} {} {} {}", record.lineage, record.restarts,
                                           choices.as_configured ? kAsConfigured : "",
                                           choices.drops_store ? kDropsStore : "")});
}

void order_rewind(const config::Config& config, const replica::Record& record) {
  insist(config, {.key = order_key(config),
                  .kind = io::EtcdRequest::Kind::kOverwrite,
                  .new_value = fmt::format("{} {} {} {}", kRewind, record.lineage, record.restarts,
                                           random_number())});
}

bool restart_is_ordered(const config::Config& config, const replica::Record& record) {
  std::istringstream words(insist(config, {.key = order_key(config)}).value.value_or(""));
  const std::optional<replica::RestartOrder> order = take_order(words);
  return order && order->applies_to(record);
}

void withdraw_restart(const config::Config& config) {
  insist(config, {.key = order_key(config),
                  .kind = io::EtcdRequest::Kind::kOverwrite,
                  .new_value = "withdrawn"});
}

}  // namespace abreast::daemon
