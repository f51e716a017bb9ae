#include "daemon/loop/restart_order.h"

#include <fmt/core.h>

#include <sstream>

#include "daemon/loop/arbiter.h"

namespace abreast::daemon {
namespace {

constexpr Duration kReadEvery = 400ms;
constexpr uint64_t kReadId = UINT64_MAX - 2;  // below those of stop_order.cc

// Beside the record, as the order to stop is.
std::string order_key(const config::Config& config) { return record_key(config) + "  restart"; }

}  // namespace

Time RestartWatch::advance(Time now) {
  if (!config_.storage.is_on()) return Time::max();
  if (now >= next_read_at_) {
    next_read_at_ = now + kReadEvery;
    etcd_.submit(kReadId, {.key = order_key(config_)});
  }
  return next_read_at_;
}

bool RestartWatch::on_reply(uint64_t id, const io::EtcdReply& reply, replica::Node& node) {
  if (id != kReadId) return false;
  if (reply.outcome == io::EtcdReply::Outcome::kUnknown) return true;
  replica::RestartOrder order;
  const bool is_given =
      !(std::istringstream(reply.value.value_or("")) >> order.lineage >> order.restarts).fail();
  node.on_restart_order(is_given ? std::optional(order) : std::nullopt);
  return true;
}

void order_restart(const config::Config& config, const replica::Record& record) {
  insist(config, {.key = order_key(config),
                  .kind = io::EtcdRequest::Kind::kOverwrite,
                  .new_value = fmt::format("{} {}", record.lineage, record.restarts)});
}

}  // namespace abreast::daemon
