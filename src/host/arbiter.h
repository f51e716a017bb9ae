// Where the pair's record is in etcd, and what an operator does to it.
#pragma once

#include "config/config.h"
#include "net/etcd_messages.h"
#include "replica/record.h"

namespace abreast::host {

inline constexpr Duration kArbiterTimeout = 300ms;

net::EtcdRequest to_etcd(const config::Config& config, const replica::ArbiterRequest& request);
replica::ArbiterReply from_etcd(uint64_t id, net::EtcdReply reply);

// Throws Error unless etcd answers within a few seconds.
void wait_for_arbiter(const config::Config& config);

// Starts a new history, which this machine may begin with an empty guest. Throws Error if there is
// a record already, unless it is to be discarded.
void create_record(const config::Config& config, bool discard_state);

// The operator's word is also kept in a file on this machine, and is used up by starting. Otherwise
// an etcd that was rolled back to a new record would let the machine start empty a second time.
bool may_start_empty(const config::Config& config, uint64_t lineage);
void forget_may_start_empty(const config::Config& config);

}  // namespace abreast::host
