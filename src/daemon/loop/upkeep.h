// Takes up renewed certificates, passwords, members of etcd and keepers while the process runs,
// since the last replica can't be restarted for them. It rereads the machine's file, and those that
// it names, on a thread of its own. What is new is tried first, and the old stays in use until it
// works.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "config/storage_key.h"
#include "daemon/loop/credentials.h"
#include "io/etcd/etcd.h"
#include "io/link/tls_context.h"

namespace abreast::daemon {

class Upkeep {
 public:
  // They are called on Upkeep's thread. A fleet's agent has no link of its own.
  struct Users {
    std::function<void(io::TlsContext)> link;
    std::function<void(io::EtcdAccess)> etcd;
    std::function<bool()> is_locked_out;  // of etcd, by what is in use
    std::function<void(std::optional<config::SocketAddress>)> keeper = [](auto) {};  // a new one
  };

  // `config` must outlive it. `access` is what its user has now.
  Upkeep(const config::Config& config, io::EtcdAccess access, Users users);

  // For any thread: a sentence for each new file that can't be used, and for a certificate that
  // expires.
  std::vector<std::string> advice() const;
  // For any thread: those that are in use.
  Credentials credentials() const;
  bool certificate_has_expired() const { return certificate_has_expired_; }  // likewise

 private:
  // Each login costs etcd a slow hash, and a fleet has dozens of processes that would try. So a
  // password that was refused is tried seldom, until the one in use is refused too.
  struct Refusal {
    io::EtcdAccess access;
    std::string error;
    Duration pause;
    Time retry_at;
  };

  void run(const std::stop_token& stop);
  std::vector<std::string> look(const std::stop_token& stop);
  std::vector<std::string> watch_expiry();
  void renew_keeper();
  // These throw Error.
  void check_storage_key(const config::Storage& storage) const;
  void renew_link(const config::Link& link);
  void renew_etcd(const config::Arbiter& arbiter, const std::stop_token& stop);
  io::EtcdReply try_out(const io::EtcdAccess& access, const std::string& key,
                        const std::stop_token& stop);
  void refuse_another_etcd(const io::EtcdAccess& access, const std::string& key,
                           const std::stop_token& stop);
  void post_notice(const io::EtcdAccess& access, const std::stop_token& stop);
  bool has_records(const std::stop_token& stop) const;
  io::EtcdReply ask(const io::EtcdAccess& access, const io::EtcdRequest& request,
                    const std::stop_token& stop) const;

  const config::Config& config_;
  const Users users_;
  const std::optional<config::StorageKey> storage_key_;  // in use, if it came from a file
  config::Config latest_;  // that could be read. Only its files and its arbiter count
  std::optional<config::SocketAddress> keeper_ = config_.service.keeper;
  // Changed only under the mutex. The link's are missing at first, as its files may have changed
  // since it read them.
  Credentials in_use_;
  std::optional<io::TlsContext> link_context_;
  std::atomic<bool> certificate_has_expired_ = false;
  Time etcd_answered_at_ = Clock::now();
  std::optional<Refusal> refusal_;
  std::optional<Time> notice_posted_at_;  // at an etcd that is not in use

  mutable std::mutex mutex_;
  std::vector<std::string> advice_;
  std::condition_variable_any pause_;
  std::jthread thread_;
};

}  // namespace abreast::daemon
