// How `abreast stop` ends a service on every machine: by an order in etcd, which spares read too.
//
// With storage, all that clients know is on the disks at every moment, so ending is safe at any
// time and in any order. The order only keeps it tidy. A machine that has read it no longer changes
// the record, and ends once the others have had the time to read it. So no survivor takes over, and
// every disk goes on counting. journal/stopping-is-a-planned-power-cut.md
#pragma once

#include "config/config.h"
#include "io/etcd/etcd_worker.h"
#include "protocol/membership/record.h"

namespace abreast::replica {
class Node;
}

namespace abreast::daemon {

// The exit status of a process that was ordered to stop, after which systemd doesn't restart it.
inline constexpr int kStoppedStatus = 3;

// A running machine's side, whether or not that has storage. An order stays in etcd for ever, so it
// is obeyed only if it has appeared beside a record that the machine had read before.
class StopWatch {
 public:
  static constexpr Duration kReadEvery = 400ms;
  static constexpr Duration kEndAfter = 3 * kReadEvery;

  // Both must outlive it.
  StopWatch(const config::Config& config, io::EtcdWorker& etcd) : config_(config), etcd_(etcd) {}

  // Says when to call again.
  Time advance(Time now);
  // Says whether the reply was to one of its requests. `record` is the last that the machine knows.
  bool on_reply(uint64_t id, const io::EtcdReply& reply, const replica::Record* record, Time now);

  bool is_stopping() const { return ends_at_ != Time::max(); }
  bool must_end(Time now) const { return now >= ends_at_; }
  // For a machine that will release no more: see SavedAtStop. It waits for etcd, but not for long.
  void leave_last_word(const replica::Node& node) const;

 private:
  struct Reading {
    std::optional<replica::Record> record;
    std::string order;
    Time at{};
  };

  const config::Config& config_;
  io::EtcdWorker& etcd_;
  Time next_request_at_{};
  Reading last_;
  std::string order_;  // that it obeys
  Time ends_at_ = Time::max();
};

// The operator's side. These throw Error if etcd can't be reached.

// The order is void for a machine that reads it late, in an epoch after `record`'s.
void order_stop(const config::Config& config, const replica::Record& record);

struct StopConfirmation {
  std::string order;
  std::string address;  // of the machine's link

  bool operator==(const StopConfirmation&) const = default;
};
// The last that each machine has written, however long ago, by its name.
std::map<std::string, StopConfirmation> stop_confirmations(const config::Config& config);

struct SavedAtStop {
  store::Position floor;                         // the last commit that was cleared
  std::map<std::string, store::Position> disks;  // how far each replica's had come
};
// Nothing unless each replica of that record has been stopped, and has said.
std::optional<SavedAtStop> saved_at_stop(const config::Config& config,
                                         const replica::Record& record);

}  // namespace abreast::daemon
