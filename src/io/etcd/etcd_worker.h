// Talks to etcd on a thread of its own, so the main loop never waits for it.
#pragma once

#include <atomic>
#include <thread>

#include "base/mailbox.h"
#include "io/etcd/etcd.h"

namespace abreast::io {

// Each request starts at once, whatever older ones are waiting for, so they take effect and are
// answered in no particular order. Destruction abandons those in flight without waiting.
class EtcdWorker {
 public:
  // So many requests may wait for the thread, and as many replies for poll(). Any more are lost, as
  // on a network. The thread may be stuck for minutes, as in looking up a name.
  static constexpr size_t kMaxUnanswered = 4096;

  // Rings `doorbell`, which must outlive it, when there is a reply. The rest is as for Etcd.
  EtcdWorker(const EtcdAccess& access, Duration timeout, const Doorbell* doorbell);
  EtcdWorker(const config::Arbiter& arbiter, Duration timeout, const Doorbell* doorbell)
      : EtcdWorker(EtcdAccess(arbiter), timeout, doorbell) {}
  ~EtcdWorker();

  // Leads to one reply, unless it is lost.
  void submit(uint64_t id, EtcdRequest request);

  // For any thread.
  void take_up(EtcdAccess access);
  bool is_locked_out() const { return etcd_.is_locked_out(); }

  // Costs one atomic load when there is nothing.
  std::optional<std::pair<uint64_t, EtcdReply>> poll() { return replies_.take(); }

 private:
  void run();

  Etcd etcd_;
  Mailbox<std::pair<uint64_t, EtcdRequest>> requests_{kMaxUnanswered};
  Mailbox<EtcdAccess> renewals_{kMaxUnanswered};
  Mailbox<Etcd::Finished> replies_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace abreast::io
