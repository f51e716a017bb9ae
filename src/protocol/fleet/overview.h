// A whole fleet as an operator sees it, worked out from what is in etcd. No role depends on it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <set>

#include "base/time.h"
#include "protocol/fleet/vacancy_registry.h"
#include "protocol/membership/record.h"

namespace abreast::fleet {

// Within a fleet's folder in etcd.
inline constexpr char kRecordsFolder[] = "pairs/";
inline constexpr char kMachinesFolder[] = "machines/";
inline constexpr char kRegistryFolder[] = "vacancies/";

using Listing = std::map<std::string, std::string>;

// By service, the `spare` of each copy's status: kWarm, "warming", or empty while it isn't fed.
using Copies = std::map<std::string, std::string>;
inline constexpr char kWarm[] = "warm";

// What a machine says of itself, whenever it changes and at every interval.
struct Presence {
  std::string host;
  std::string service;
  std::string role;
  bool serving = false;
  bool is_protected = false;
  uint64_t epoch = 0;
  std::string note;
  uint64_t connections = 0;
  int64_t interval_ms = 0;
  int64_t written_unix_ms = 0;
  std::string spare;  // as a pair's replica sees that
  uint64_t image_bytes = 0;
  Copies copies;                // of a spare's
  std::string address;          // of its link
  std::set<std::string> files;  // the services that it has a file for
  std::string kept_files;   // the name of the set that its guest was started from, if it is known
  uint64_t room_bytes = 0;  // of a spare's, for one more copy

  // From an answer of the admin socket's.
  void take_status(const std::string& status);
  // Counters and times aside.
  bool is_like(const Presence& other) const;
};

std::string encode_presence(const Presence& presence);
std::optional<Presence> decode_presence(const std::string& text);

// The sets of files that a joiner could need: all that machines have named, even dead ones.
// Nothing, unless each of `services` has a primary, and every primary has named its set.
std::optional<std::set<std::string>> kept_files_in_use(const Listing& machines,
                                                       const std::set<std::string>& services);

class Overview {
 public:
  struct Reading {
    Listing records;   // by service
    Listing machines;  // by name
    VacancyRegistry registry;
  };

  // `services` are shown even if they have no record.
  Overview(std::string fleet, std::set<std::string> services);

  // A machine is alive if its entry is recent by its own clock, or is seen to change. So a wrong
  // clock only makes it take more readings until all is settled.
  void read(Reading reading, Time now, int64_t unix_ms);
  bool is_settled() const;
  std::optional<replica::Record> record_of(const std::string& service) const;

  // docs/fleet.md describes both.
  std::string json() const;
  std::string table() const;

 private:
  using Json = nlohmann::ordered_json;

  struct Machine {
    Presence presence;
    bool alive = false;
    Time doubted_until;
  };

  bool is_retired(const std::string& service) const;
  Json describe() const;
  Json describe_pair(const std::string& service) const;
  const Presence* working_for(const std::string& service, const std::string& machine) const;

  std::string fleet_;
  std::set<std::string> own_files_;
  std::set<std::string> services_;  // those that are shown
  Reading reading_;
  Time read_at_{};
  std::map<std::string, Machine> machines_;
};

}  // namespace abreast::fleet
