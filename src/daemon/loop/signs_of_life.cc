#include "daemon/loop/signs_of_life.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/error.h"
#include "base/poll.h"
#include "base/random.h"
#include "daemon/admin/admin_socket.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/kept_record.h"
#include "io/etcd/etcd.h"
#include "io/link/link_broker.h"
#include "io/packet/packet_port.h"
#include "protocol/fleet/overview.h"
#include "protocol/wire/ethernet.h"

namespace abreast::daemon {
namespace {

using Listing = std::map<std::string, std::string>;

constexpr Duration kLeastWatch = 1s;
constexpr int kTouchesWatched = 2;
constexpr Duration kReadEvery = 100ms;
constexpr size_t kMaxAsked = 32;
constexpr int kProbes = 3;
constexpr Duration kProbeAnsweredWithin = 100ms;

bool holds_state_here(const config::Config& config) {
  try {
    auto status = nlohmann::json::parse(admin::ask(config.machine.admin_socket, "status"));
    return status["service"] == config.service.name &&
           (status["role"] == "primary" || status["role"] == "backup" ||
            status["role"] == "standby");
  } catch (const Error&) {
    return false;  // It isn't running.
  }
}

// A healthy pair goes on serving without etcd, and then only the network can tell.
bool address_is_answered(const config::Service& service) {
  wire::MacAddress mac = wire::local_mac(random_number());
  std::optional<io::PacketPort> port;
  try {
    port.emplace(service, io::PacketPort::Options{mac});
  } catch (const Error&) {
    return false;  // An overlay's interface isn't there until the replica has run.
  }
  Buffer probe;
  wire::append_frame(probe, {wire::kBroadcastMac, mac, wire::kEtherTypeArp});
  wire::append_arp(probe, {.sender_mac = mac, .target = service.address});
  for (int sent = 0; sent < kProbes; ++sent) {
    port->send_unfenced(probe);
    std::this_thread::sleep_for(kProbeAnsweredWithin);
    while (auto received = port->receive()) {
      auto frame = wire::parse_frame(received->bytes);
      if (!frame || frame->type != wire::kEtherTypeArp) continue;
      auto arp = wire::parse_arp(frame->payload);
      if (arp && arp->sender == service.address) return true;
    }
  }
  return false;
}

// In this time any living replica or agent writes to an etcd that it can reach.
Duration watch_for(const config::Config& config, int touches_lost = 0) {
  return std::max(kLeastWatch, (kTouchesWatched + touches_lost) * config.arbiter.touch_interval);
}

std::optional<std::string> sign_of_writer(const config::Config& config,
                                          const StoredRecord& before) {
  const Time until = Clock::now() + watch_for(config);
  while (before.record && Clock::now() < until) {
    std::this_thread::sleep_for(kReadEvery);
    if (read_record(config).version > before.version) {
      const auto& backup = before.record->backup;
      return fmt::format("{}{} is still writing to its record", before.record->primary.name,
                         backup ? " or " + backup->name : "");
    }
  }
  return std::nullopt;
}

std::optional<std::string> sign_of_server(const config::Config& config) {
  if (!address_is_answered(config.service)) return std::nullopt;
  return fmt::format("something answers for {}", config.service.address.text());
}

std::string sign_of(const replica::Testimony& holder) {
  return fmt::format("{} is alive, and holds a state of it in epoch {}", holder.witness.name,
                     holder.record.value().epoch);
}

std::optional<std::string> sign_of_other(const config::Config& config, const Census& census) {
  if (auto sign = sign_of_writer(config, read_record(config))) return sign;
  if (auto sign = sign_of_server(config)) return sign;
  if (!census.holders.empty()) return sign_of(census.holders.front());
  return std::nullopt;
}

std::set<std::string> addresses_in(const std::optional<replica::Record>& record) {
  std::set<std::string> addresses;
  for (const auto& [name, address] : record.value_or(replica::Record{}).machines())
    addresses.insert(address);
  return addresses;
}

void note_disks(const std::optional<replica::Record>& record, Census& census) {
  if (!record) return;
  for (const replica::Disk& disk : record->disks) census.disks.insert(disk.machine);
}

// Gives the addresses of the machines that the members know of.
std::set<std::string> ask_members(const config::Config& config, Census& census) {
  io::Etcd etcd(config.arbiter, config.arbiter.timeout);
  std::vector<io::EtcdReply> replies = etcd.recall_everywhere(record_key(config));
  // Those that answered before most had were not all believed.
  if (std::ranges::count(replies, io::EtcdReply::Outcome::kUnknown, &io::EtcdReply::outcome) != 0)
    replies = etcd.recall_everywhere(record_key(config));
  for (size_t member = 0; member < replies.size(); ++member) {
    if (replies[member].outcome == io::EtcdReply::Outcome::kUnknown)
      census.silent.push_back(config.arbiter.endpoints.at(member));
    for (const auto& [key, text] : replies[member].listing) {
      if (!is_notice(key)) {
        if (auto record = replica::decode_record(text)) census.remembered.push_back(*record);
      } else if (auto notice = replica::decode_testimony(text); notice && notice->record) {
        census.remembered.push_front(*notice->record);
      }
    }
  }
  std::set<std::string> addresses;
  for (const replica::Record& record : census.remembered) addresses.merge(addresses_in(record));
  return addresses;
}

// A fleet's spare knows nobody. But the agents say what they work for, even to an etcd that the
// replicas don't use yet.
void add_fleets_machines(const config::Config& config, std::set<std::string>& addresses) {
  const std::string folder = etcd_folder(config) + fleet::kMachinesFolder;
  const io::EtcdReply reply =
      insist(config, {folder, io::EtcdRequest::Kind::kList}, kListingTimeout);
  for (const auto& [key, text] : reply.listing) {
    const std::optional<fleet::Presence> presence = fleet::decode_presence(text);
    if (presence && presence->service == config.service.name) addresses.insert(presence->address);
  }
}

io::Answered next_answer(io::LinkBroker& broker, const Doorbell& doorbell) {
  while (true) {
    if (std::optional<io::LinkEvent> event = broker.poll()) return std::get<io::Answered>(*event);
    std::array waits = {pollfd{doorbell.fd(), POLLIN}};
    poll_until(waits, Clock::now() + kReadEvery);
    doorbell.clear();
  }
}

// Of all services, with their notices. Empty if this machine's user may not list them.
Listing list_records(const config::Config& config) try {
  const std::string folder = etcd_folder(config) + fleet::kRecordsFolder;
  return insist(config, {folder, io::EtcdRequest::Kind::kList}, kListingTimeout, kTryEachMember)
      .listing;
} catch (const Error&) {
  return {};
}

// Those of the records' machines that work at this service's address. Others' silence says nothing.
std::set<std::string> find_at_same_address(const config::Config& config, const Listing& records) {
  std::set<std::string> all;
  for (const auto& [key, text] : records) {
    const auto notice = replica::decode_testimony(text);
    const auto record = notice ? notice->record : replica::decode_record(text);
    if (record && record->epoch > 0) all.merge(addresses_in(record));
  }
  const std::vector<std::string> addresses(all.begin(), all.end());
  const Doorbell doorbell;
  io::LinkBroker broker(config.link, &doorbell, /*listens=*/false);
  std::set<std::string> found;
  for (size_t next = 0, unanswered = 0; next < addresses.size() || unanswered > 0;) {
    if (next < addresses.size() && unanswered < kMaxAsked) {
      if (const auto parsed = config::SocketAddress::parse(addresses[next])) {
        broker.ask(*parsed, next);
        ++unanswered;
      }
      ++next;
      continue;
    }
    const auto [index, text, nothing_listens] = next_answer(broker, doorbell);
    --unanswered;
    const auto testimony = replica::decode_testimony(text.value_or(""));
    if (testimony && testimony->service_address == config.service.address.value)
      found.insert(addresses[index]);
  }
  return found;
}

// Those that answer name further machines, which are asked too.
void ask_machines(const config::Config& config, const std::set<std::string>& first,
                  Census& census) {
  const Doorbell doorbell;
  io::LinkBroker broker(config.link, &doorbell, /*listens=*/false);
  std::vector<std::string> asked;
  std::vector<std::string> silent;
  size_t answered = 0;
  auto ask = [&](const std::string& address) {
    auto parsed = config::SocketAddress::parse(address);
    if (!parsed || asked.size() == kMaxAsked || std::ranges::count(asked, address) != 0) return;
    broker.ask(*parsed, asked.size());
    asked.push_back(address);
  };
  ask(config.link.address.text());
  std::ranges::for_each(first, ask);
  while (answered < asked.size()) {
    const auto [index, text, nothing_listens] = next_answer(broker, doorbell);
    ++answered;
    const bool is_here = index == 0;
    auto testimony = replica::decode_testimony(text.value_or(""));
    if (!testimony && !nothing_listens && !is_here) silent.push_back(asked[index]);
    if (!testimony || testimony->service_address != config.service.address.value) continue;
    std::ranges::for_each(testimony->acquaintances, ask);
    std::ranges::for_each(addresses_in(testimony->latest_seen), ask);
    note_disks(testimony->latest_seen, census);
    if (!testimony->record && testimony->last_commit != store::Position{})
      census.disks.insert(testimony->witness.name);
    if (!testimony->record) {
      census.spares.push_back(*testimony);
    } else if (is_here) {
      census.own = testimony;
    } else {
      census.holders.push_back(*testimony);
    }
  }
  census.silent_machines = !silent.empty();
  census.silent.insert(census.silent.end(), silent.begin(), silent.end());
}

Census take_census_from(const config::Config& config, std::set<std::string> addresses) {
  Census census;
  addresses.merge(ask_members(config, census));
  // After a reboot and a loss of etcd, only the disk may know of the others.
  census.kept = replica::decode_record(read_kept_record(kept_record_file(config)));
  addresses.merge(addresses_in(census.kept));
  note_disks(census.kept, census);
  for (const replica::Record& record : census.remembered) note_disks(record, census);
  if (config.service.keeper) addresses.insert(config.service.keeper->text());
  if (config.in_fleet()) add_fleets_machines(config, addresses);
  ask_machines(config, addresses, census);
  return census;
}

}  // namespace

std::vector<replica::Record> Census::records() const {
  std::vector<replica::Record> all(remembered.rbegin(), remembered.rend());
  if (kept) all.push_back(*kept);
  return all;
}

std::optional<replica::Testimony> ask_machine(const config::Config& config,
                                              const std::string& address) {
  const auto parsed = config::SocketAddress::parse(address);
  if (!parsed) return std::nullopt;
  const Doorbell doorbell;
  io::LinkBroker broker(config.link, &doorbell, /*listens=*/false);
  broker.ask(*parsed, 0);
  const auto [index, text, nothing_listens] = next_answer(broker, doorbell);
  return replica::decode_testimony(text.value_or(""));
}

Census take_census(const config::Config& config) {
  wait_for_arbiter(config);
  return take_census_from(config, {});
}

Census take_wide_census(const config::Config& config) {
  wait_for_arbiter(config);
  Listing records = list_records(config);
  if (std::ranges::all_of(records, [](const auto& entry) { return is_notice(entry.first); })) {
    // A replica loses a touch on its dead connection to each member. An agent tries again sooner.
    const int touches_lost =
        config.in_fleet() ? 0 : static_cast<int>(config.arbiter.endpoints.size());
    std::this_thread::sleep_for(watch_for(config, touches_lost));
    records = list_records(config);
  }
  return take_census_from(config, find_at_same_address(config, records));
}

std::optional<std::string> sign_of_life(const config::Config& config, const Census& census) {
  if (holds_state_here(config)) return "this machine holds it";
  return sign_of_other(config, census);
}

std::optional<std::string> sign_of_rival(const config::Config& config, const Census& census,
                                         bool revives) {
  // Without this replica's own word, no other can be shown to be its partner, or older.
  if (!census.own) return sign_of_other(config, census);
  const replica::Member& self = census.own->witness;
  const replica::Record& ours = census.own->record.value();
  bool pair_serves = census.own->serves;
  for (const replica::Testimony& holder : census.holders) {
    const replica::Record& theirs = holder.record.value();
    // A joiner may have read its enrolment, whose answer this primary never had.
    const bool is_enrolled = theirs.primary == self && ours.primary == self &&
                             theirs.backup == holder.witness && theirs.epoch == ours.epoch;
    const bool is_partner = is_enrolled || (theirs.names(self) && ours.names(holder.witness));
    if (is_partner ? revives && theirs.primary != self && ours.primary != self
                   : holder.serves || !ours.is_later_than(theirs)) {
      return sign_of(holder);
    }
    pair_serves |= is_partner && holder.serves;
  }
  const StoredRecord stored = read_record(config);
  if (stored.record && !stored.record->names(self) && !ours.is_later_than(*stored.record)) {
    if (auto sign = sign_of_writer(config, stored)) return sign;
  }
  return pair_serves ? std::nullopt : sign_of_server(config);
}

}  // namespace abreast::daemon
