// The part of replica::Environment that every machine has, whether or not it runs a guest: the
// other seats, what it keeps for them, the arbiter, and the process itself.
#pragma once

#include "daemon/loop/file_courier.h"
#include "daemon/loop/stop_order.h"
#include "daemon/loop/upkeep.h"
#include "daemon/loop/wall_clock_reader.h"
#include "io/disk/keeper_threads.h"
#include "io/disk/store_thread.h"
#include "io/etcd/etcd_worker.h"
#include "io/link/tail_lines.h"
#include "protocol/roles/node.h"

namespace abreast::daemon {

class SeatEnvironment : public replica::Environment {
 public:
  ~SeatEnvironment() override { tail_lines_.stop(); }

  const Doorbell& doorbell() const { return doorbell_; }  // rung by every other thread
  io::LinkBroker& broker() { return broker_; }
  io::EtcdWorker& etcd() { return etcd_; }
  FileCourier& courier() { return courier_; }
  StopWatch& stop_watch() { return stop_watch_; }
  const StopWatch& stop_watch() const { return stop_watch_; }
  const Upkeep& upkeep() const { return upkeep_; }
  uint64_t keeping_limit_bytes() const { return keeping_limit_bytes_; }

  // What a loop does for the other seats in each round. See io::SeatLines.
  const io::SeatLines& seat_lines() const { return seat_lines_; }
  void deliver_seat_messages(bool readable, replica::Node& node);
  Time flush_seat_messages(Time now) { return seat_lines_.flush(now); }
  // The next of etcd's replies that StopWatch has no use for.
  std::optional<std::pair<uint64_t, io::EtcdReply>> take_arbiters_reply(replica::Node& node);
  // For the status: the sentences on etcd, on the certificates, and on seats that can't be called.
  std::vector<std::string> advice(const replica::Node& node) const;

  void set_seat_addresses(const std::vector<std::string>& addresses) override;
  void send_to_seat(const std::string& address, Bytes message) override;
  void ask_machine(uint64_t id, const std::string& address) override;
  bool certificate_has_expired() const override { return upkeep_.certificate_has_expired(); }

  void write_promise(const store::Promise& promise) override { keeping().write_promise(promise); }
  const store::KeeperStatus& keeper_status() override { return keeping().keeper_status(); }
  void discard_held(const store::Position& commit) override { keeping().discard_held(commit); }

  void ask_arbiter(const replica::ArbiterRequest& request) override;

  void random_bytes(MutableBytes out) override;
  uint32_t keyed_hash(const replica::Secret& secret, uint64_t value) override;
  int64_t wall_clock_ns() override { return wall_clock().count(); }
  replica::WallClock read_wall_clock() override { return wall_clock_.read(); }
  void log(const std::string& sentence) override;
  void fail(const std::string& sentence) override { throw Error(sentence); }

  // See store::Store::note_paired().
  void note_pairing(const replica::Node& node);
  // These two are for restore points. There are none without storage, nor on a keeper.
  void take_point(disk::Occasion occasion);
  disk::PointTaker* points() { return store_thread_ ? &store_thread_->points() : nullptr; }

 protected:
  // Throws Error if anything that the configuration names can't be had. `config` must outlive it.
  SeatEnvironment(const config::Config& config, const config::StorageKey& key)
      : SeatEnvironment(config, key, io::EtcdAccess(config.arbiter)) {}

  store::Keeping& keeping() { return keeper_threads_.keeping(); }
  // Null without storage, and on a keeper.
  store::Store* own_store() { return store_thread_ ? &store_thread_->store() : nullptr; }

  // Says whether it has kept back a request that would change the record.
  virtual bool holds_back(uint64_t /*id*/, const io::EtcdRequest& /*request*/) { return false; }

 private:
  SeatEnvironment(const config::Config& config, const config::StorageKey& key,
                  const io::EtcdAccess& access);

  void dial_seats();
  void post_notice(const replica::Node& node);

  const config::Config& config_;
  Doorbell doorbell_;
  WallClockReader wall_clock_;
  io::EtcdWorker etcd_;
  StopWatch stop_watch_{config_, etcd_};
  Time notice_posted_at_ = Time::min();
  io::LinkBroker broker_;
  replica::Node* hearer_ = nullptr;  // during deliver_seat_messages()
  io::SeatLines seat_lines_;
  std::vector<std::string> wanted_by_node_;
  std::optional<config::SocketAddress> keeper_ = config_.service.keeper;
  Mailbox<std::optional<config::SocketAddress>> new_keepers_{SIZE_MAX, &doorbell_};
  std::vector<config::SocketAddress> seats_;  // all of those
  io::TailLines tail_lines_{broker_};
  const std::unique_ptr<disk::StoreThread> store_thread_;
  const uint64_t keeping_limit_bytes_;
  disk::KeeperThreads keeper_threads_;
  FileCourier courier_{config_, doorbell_};
  Upkeep upkeep_;  // after all that it renews
};

}  // namespace abreast::daemon
