// A fleet's machine answers no question about a service that it has left, though its disk may have
// the only record of that service's latest epoch. So when etcd shows an earlier one, the agent
// posts the kept record as a notice, where a stale replica will look before it goes on.
// But an earlier record that stays in use has been revived, and then the notice is taken back.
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
  struct Posted {
    std::string kept;  // the file's text
    io::EtcdRequest notice;
    int64_t version = 0;  // of the record, as last seen
    int times_written = 0;
  };

  config::Config config_of(const std::string& service) const;
  // False if etcd didn't answer.
  bool testify(io::Etcd& etcd, const config::Path& kept_file);
  bool withdraw_if_in_use(io::Etcd& etcd, const std::string& service, Posted& posted) const;

  const config::Config& config_;
  std::map<std::string, Posted> posted_;  // by service
  io::EtcdReply last_;
  bool is_due_ = true;
};

}  // namespace abreast::daemon
