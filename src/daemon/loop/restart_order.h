// How `abreast restart` reaches every machine: by an order in etcd. That names the record's
// count of restarts, and so is void once it has been carried out.
//
// Machines read it at different times. So a replica first leaves the record as it is for long
// enough that all have, and only then ends its guest. None can then take over from another that has
// ended.
//
// `abreast rewind` ends the guests by such an order too. No machine then changes the record until
// the command has replaced that, or given up. If the command dies, the old state comes back.
#pragma once

#include "config/config.h"
#include "io/etcd/etcd_worker.h"
#include "protocol/roles/node.h"

namespace abreast::daemon {

struct RestartChoices {
  bool as_configured = false;  // the command is the one in the machine's file
  bool drops_store = false;    // the new server gets none of systemd's store of descriptors
};

inline constexpr const char* kRestartWouldDropStore =
    "The server has the runtime of Abreast 0.2.0 or earlier, which can't pass systemd's store of "
    "descriptors on in a restart, so nothing was restarted. `abreast deploy` keeps the store, and "
    "takes the new runtime. If the server needs nothing from the store, run `abreast restart "
    "--drop-store`.";

inline constexpr Duration kRewindEndsWithin = 20s;

// A running machine's side.
class RestartWatch {
 public:
  // Both must outlive it.
  RestartWatch(const config::Config& config, io::EtcdWorker& etcd) : config_(config), etcd_(etcd) {}

  // Says when to call again.
  Time advance(Time now);
  // The guest is about to be ended for an order.
  bool is_ending() const { return quiet_until_.has_value(); }
  // Says whether it has kept that write back.
  bool holds_back(uint64_t id, const io::EtcdRequest& request);
  // Of the order that is to be carried out.
  RestartChoices choices() const { return choices_; }
  // Says whether the reply was to one of its requests.
  bool on_reply(uint64_t id, const io::EtcdReply& reply, replica::Node& node);

 private:
  void end_quiet();
  bool heed_rewind(const std::string& text, replica::Node& node);
  void end_rewind();

  const config::Config& config_;
  io::EtcdWorker& etcd_;
  Time next_read_at_{};
  std::optional<Time> quiet_until_;
  std::vector<std::pair<uint64_t, io::EtcdRequest>> held_;  // meanwhile
  replica::Node* node_ = nullptr;                           // from the first reply on
  std::optional<replica::RestartOrder> order_;
  RestartChoices choices_;
  std::optional<std::string> last_text_;  // of the order, once that has been read
  std::optional<Time> rewind_until_;
};

// Such a one keeps its guest, which may be the last copy. It would take over, so none obeys.
std::optional<replica::Member> replica_without_disk(const replica::Record& record);

// The operator's side. These throw Error if etcd can't be reached.
void order_restart(const config::Config& config, const replica::Record& record,
                   RestartChoices choices);
void order_rewind(const config::Config& config, const replica::Record& record);
bool restart_is_ordered(const config::Config& config, const replica::Record& record);
// Or a rewind.
void withdraw_restart(const config::Config& config);

}  // namespace abreast::daemon
