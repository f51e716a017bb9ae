// Where the pair's record is in etcd, and what an operator does to it.
#pragma once

#include <deque>

#include "base/error.h"
#include "config/config.h"
#include "io/etcd/etcd_messages.h"
#include "protocol/environment/environment.h"
#include "protocol/membership/record.h"

namespace abreast::daemon {

inline constexpr Duration kWaitForArbiter = 5s;
inline constexpr Duration kTryEachMember = 1s;  // the patience of one who can do without
inline constexpr Duration kListingTimeout = 2s;

// What all keys start with: a fleet's own folder, or the one that lone pairs share.
std::string etcd_folder(const config::Config& config);
std::string record_key(const config::Config& config);
std::string presence_key(const config::Config& config);  // of a fleet's machine
// Beside a record stand the notices of machines that know a record which this etcd lacks, one key
// for each. Earlier releases have left other keys there too.
std::string notice_key(const config::Config& config);
bool is_notice(const std::string& key);

io::EtcdRequest to_etcd(const config::Config& config, const replica::ArbiterRequest& request);
replica::ArbiterReply from_etcd(uint64_t id, io::EtcdReply reply);

struct StoredRecord {
  std::optional<replica::Record> record;
  int64_t version = 0;  // rises whenever a replica writes the record, even unchanged
};

// These throw Error unless etcd answers within `patience`. The request may be repeated.
// Each try has `timeout`, or else the configured one.
io::EtcdReply insist(const config::Config& config, const io::EtcdRequest& request,
                     std::optional<Duration> timeout = {}, Duration patience = kWaitForArbiter);
StoredRecord read_record(const config::Config& config, Duration patience = kWaitForArbiter);
void wait_for_arbiter(const config::Config& config);

void refuse_if_recorded(const config::Config& config);
class RecordChanged : public Error {
 public:
  using Error::Error;
};
// Writes the first record of a new history. Throws RecordChanged if etcd no longer has `old`.
void replace_record(const config::Config& config, const std::optional<std::string>& old,
                    const replica::Record& record);
// Starts a new history, which this machine may begin with an empty guest. Throws Error if there is
// a record already, unless it is to be discarded. `ended` are the earlier records that are known.
void create_record(const config::Config& config, const std::optional<std::string>& old,
                   bool discard_state, const std::deque<replica::Record>& ended);

// The operator's word is also kept in a file on this machine, and is used up by starting. Otherwise
// an etcd that was rolled back to a new record would let the machine start empty a second time.
struct Permit {
  uint64_t lineage = 0;
  std::string service;
  std::vector<config::Path> filled_volumes{};  // those in which the operator's command saw files

  bool operator==(const Permit&) const = default;
};
std::optional<Permit> read_permit(const config::Config& config);
// Throws Error if one of those would start empty all the same, since a sandbox hides its folder.
void refuse_hidden_volumes(const config::Config& config, const Permit& permit);
void forget_permit(const config::Config& config);

}  // namespace abreast::daemon
