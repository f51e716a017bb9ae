#include "daemon/loop/arbiter.h"

#include <fmt/core.h>

#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/random.h"
#include "daemon/loop/settings.h"
#include "io/etcd/etcd.h"
#include "protocol/fleet/overview.h"

namespace abreast::daemon {
namespace {

using Kind = io::EtcdRequest::Kind;
using Outcome = io::EtcdReply::Outcome;

constexpr Duration kRetryAfter = 100ms;
constexpr char kBeforeNoticesMachine = ' ';  // no name has one: see Kind::kRecall

config::Path permit_path(const config::Config& config) {
  return config::Path(config.machine.admin_socket).concat(".start-empty");
}

io::EtcdReply insist(io::Etcd& etcd, const io::EtcdRequest& request, Duration patience) {
  etcd.identify_cluster(request.key);
  for (Time deadline = Clock::now() + patience;; std::this_thread::sleep_for(kRetryAfter)) {
    io::EtcdReply reply = etcd.execute(request);
    if (reply.outcome != Outcome::kUnknown) return reply;
    if (Clock::now() > deadline) throw Error(fmt::format("Cannot reach etcd: {}.", reply.error));
  }
}

Error already_recorded(const config::Config& config) {
  return Error(fmt::format(
      "The service {} has a record already; only --discard-state replaces it, with all it holds.",
      config.service.name));
}

}  // namespace

std::string etcd_folder(const config::Config& config) {
  return config.in_fleet() ? "/abreast/fleets/" + config.fleet.name + "/" : "/abreast/";
}

std::string record_key(const config::Config& config) {
  return etcd_folder(config) + fleet::kRecordsFolder + config.service.name;
}

std::string presence_key(const config::Config& config) {
  return etcd_folder(config) + fleet::kMachinesFolder + config.machine.name;
}

std::string notice_key(const config::Config& config) {
  return record_key(config) + kBeforeNoticesMachine + config.machine.name;
}

bool is_notice(const std::string& key) {
  return key.find(kBeforeNoticesMachine) != std::string::npos;
}

io::EtcdReply insist(const config::Config& config, const io::EtcdRequest& request,
                     std::optional<Duration> timeout, Duration patience) {
  io::Etcd etcd(config.arbiter, timeout.value_or(config.arbiter.timeout));
  return insist(etcd, request, patience);
}

io::EtcdRequest to_etcd(const config::Config& config, const replica::ArbiterRequest& request) {
  using Asked = replica::ArbiterRequest::Kind;
  const Kind kind = request.kind == Asked::kRead     ? Kind::kRead
                    : request.kind == Asked::kCreate ? Kind::kCreate
                                                     : Kind::kSwap;
  io::EtcdRequest asked{record_key(config), kind, request.expected};
  asked.new_value = request.next;
  if (request.kind == Asked::kLook) asked.most_version = 0;  // so it can't succeed
  return asked;
}

replica::ArbiterReply from_etcd(uint64_t id, io::EtcdReply reply) {
  using Told = replica::ArbiterReply::Outcome;
  Told outcome = reply.outcome == Outcome::kDone      ? Told::kDone
                 : reply.outcome == Outcome::kRefused ? Told::kRefused
                                                      : Told::kUnknown;
  return {id,           outcome, std::move(reply.value), reply.version, std::move(reply.error),
          reply.is_late};
}

StoredRecord read_record(const config::Config& config, Duration patience) {
  io::EtcdReply reply = insist(config, {.key = record_key(config)}, {}, patience);
  return {replica::decode_record(reply.value.value_or("")), reply.version};
}

void wait_for_arbiter(const config::Config& config) { read_record(config); }

void refuse_if_recorded(const config::Config& config) {
  if (read_record(config).version > 0) throw already_recorded(config);
}

// Conditional, so that a late copy of this request can't undo what has happened since.
void replace_record(const config::Config& config, const std::optional<std::string>& old,
                    const replica::Record& record) {
  io::EtcdReply reply = insist(config, {record_key(config), old ? Kind::kSwap : Kind::kCreate,
                                        old.value_or(""), 0, encode_record(record)});
  auto found = replica::decode_record(reply.value.value_or(""));
  if (!found || found->lineage != record.lineage) {
    throw RecordChanged(
        "The record changed meanwhile, so some replica of this service is still running.");
  }
}

void create_record(const config::Config& config, const std::optional<std::string>& old,
                   bool discard_state, const std::deque<replica::Record>& ended) {
  if (old && !discard_state) throw already_recorded(config);
  if (auto other = read_permit(config);
      config.in_fleet() && other && other->service != config.service.name) {
    throw Error(fmt::format("This machine is to start {}. If that is no longer so, remove {}.",
                            other->service, permit_path(config).string()));
  }
  replica::Record record{.lineage = random_number(),
                         .primary = {config.machine.name, config.link.address.text()},
                         .reason = "an operator created the record"};
  for (const replica::Record& each : ended) record.end(each);

  const config::Path permit = permit_path(config).concat(".new");
  std::error_code ignored;
  std::filesystem::create_directories(permit.parent_path(), ignored);
  std::ofstream file(permit);
  file << record.lineage << ' ' << config.service.name;
  for (const launch::Volume& volume : volumes_at(config.guest.volumes)) {
    if (launch::has_names(volume)) file << ' ' << volume.path;
  }
  if (!(file << std::endl)) throw Error(fmt::format("Cannot write {}.", permit.string()));
  replace_record(config, old, record);
  // Only now, so that whoever sees the permit, and then another record, knows it to be void.
  or_throw(rename(permit.c_str(), permit_path(config).c_str()), "rename " + permit.string());
}

std::optional<Permit> read_permit(const config::Config& config) {
  Permit permit;
  std::ifstream file(permit_path(config));
  if (!(file >> permit.lineage >> permit.service)) return std::nullopt;
  for (config::Path path; file >> path;) permit.filled_volumes.push_back(path);
  return permit;
}

void refuse_hidden_volumes(const config::Config& config, const Permit& permit) {
  for (const launch::Volume& volume : volumes_at(config.guest.volumes)) {
    if (std::ranges::count(permit.filled_volumes, volume.path) == 0 || launch::has_names(volume))
      continue;
    throw Error(fmt::format(
        "`abreast create` saw files in the volume {}, but this process sees none. Its unit hides "
        "home folders and /tmp: move the volume out of those, and run `abreast create` again.",
        volume.path.string()));
  }
}

void forget_permit(const config::Config& config) {
  config::Path permit = permit_path(config);
  if (unlink(permit.c_str()) != 0 && errno != ENOENT) or_throw(-1, "remove " + permit.string());
}

}  // namespace abreast::daemon
