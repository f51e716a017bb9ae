// A fleet's machine answers no question about a service that it has left, though its disk may have
// the only record of that service's latest epoch. So when etcd shows an earlier one, the agent
// posts the kept record as a notice, where a stale replica will look before it goes on.
#pragma once

#include "io/etcd/etcd.h"

namespace abreast::daemon {

class FleetWitness {
 public:
  // `config` must outlive it.
  explicit FleetWitness(const config::Config& config) : config_(config) {}

  // Takes the reply to each write of the machine's presence. Records are compared only when that
  // shows that etcd may have gone back. A replica with the state of `own_service` speaks for
  // itself.
  void on_presence_written(io::Etcd& etcd, const io::EtcdReply& reply,
                           const std::string& own_service);

 private:
  // False if etcd didn't answer.
  bool testify(io::Etcd& etcd, const config::Path& kept_file) const;

  const config::Config& config_;
  io::EtcdReply last_;
  bool is_due_ = true;
};

}  // namespace abreast::daemon
