// How `abreast restart` reaches every machine: by an order in etcd. It needs no withdrawing, since
// it names the record's count of restarts, and so is void once it has been carried out.
#pragma once

#include "config/config.h"
#include "io/etcd/etcd_worker.h"
#include "protocol/replica/node.h"

namespace abreast::daemon {

// A running machine's side.
class RestartWatch {
 public:
  // Both must outlive it.
  RestartWatch(const config::Config& config, io::EtcdWorker& etcd) : config_(config), etcd_(etcd) {}

  // Says when to call again.
  Time advance(Time now);
  // Says whether the reply was to one of its requests.
  static bool on_reply(uint64_t id, const io::EtcdReply& reply, replica::Node& node);

 private:
  const config::Config& config_;
  io::EtcdWorker& etcd_;
  Time next_read_at_{};
};

// The operator's side. Throws Error if etcd can't be reached.
void order_restart(const config::Config& config, const replica::Record& record);

}  // namespace abreast::daemon
