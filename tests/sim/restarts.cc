#include "sim/restarts.h"

#include "sim/client.h"
#include "sim/faults.h"
#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

constexpr uint64_t kMostOrders = 3;
constexpr Duration kOrderIsReadWithin = 1200ms;

void Restarts::advance() {
  if (!world_.scenario.restarts) return;
  const Time now = world_.now();
  const replica::Record& record = world_.oracle->record();
  if (is_ordered() || !world_.oracle->may_lose_primary()) {
    next_order_at_ = now + world_.random.up_to(2s);
  } else if (now >= next_order_at_ && orders_ < kMostOrders && !world_.winding_down) {
    world_.trace("RESTART is ordered");
    order_ = {record.lineage, record.restarts};
    ++orders_;
  }
  // It stays at the arbiter after it has been carried out.
  for (const auto& host : world_.hosts) {
    Time& due = next_read_at_.at(host->index());
    if (now < due || !host->running() || world_.arbiter_cuts.at(host->index()) > 0) continue;
    due = now + world_.random.up_to(kOrderIsReadWithin);
    host->operate([order = order_](replica::Node& node) { node.on_restart_order(order); });
  }
}

bool Restarts::is_ordered() const { return order_ && order_->applies_to(world_.oracle->record()); }

// No simulated state crashes by itself.
uint64_t Restarts::start_server(const Host& host) {
  world_.require(orders_ > 0, "rule 26: {} started the server anew, though its state was sound",
                 host.name());
  return ++started_;
}

void Restarts::on_heard(const Host& sender) {
  const uint64_t last = std::exchange(serving_, sender.server());
  if (serving_ == last) return;
  world_.require(serving_ > last, "restart: {} brought back a server that had been replaced",
                 sender.name());
  world_.require(++served_ <= orders_, "restart: one order was carried out twice");
  world_.count("servers that were started anew");
  for (const auto& client : world_.clients) client->expect_reset();
}

// A fault may take a new server before any client has heard of it.
void Restarts::check_each_was_obeyed() const {
  world_.require(served_ == orders_ || world_.scenario.weather != Weather::kCalm,
                 "restart: the old server went on");
}

}  // namespace abreast::sim
