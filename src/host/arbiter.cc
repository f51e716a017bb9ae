#include "host/arbiter.h"

#include <fmt/core.h>

#include <fstream>
#include <random>
#include <thread>

#include "base/error.h"
#include "net/etcd.h"

namespace abreast::host {
namespace {

using Kind = net::EtcdRequest::Kind;
using Outcome = net::EtcdReply::Outcome;

constexpr Duration kWaitForArbiter = 5s;
constexpr Duration kRetryAfter = 100ms;

std::string key(const config::Config& config) { return "/abreast/pairs/" + config.service.name; }

config::Path permit_path(const config::Config& config) {
  return config::Path(config.machine.admin_socket).concat(".start-empty");
}

// Only for requests that may be repeated.
net::EtcdReply insist(const config::Config& config, const net::EtcdRequest& request) {
  net::Etcd etcd(config.arbiter, kArbiterTimeout);
  for (Time deadline = Clock::now() + kWaitForArbiter;; std::this_thread::sleep_for(kRetryAfter)) {
    net::EtcdReply reply = etcd.execute(request);
    if (reply.outcome != Outcome::kUnknown) return reply;
    if (Clock::now() > deadline) throw Error(fmt::format("Cannot reach etcd: {}.", reply.error));
  }
}

}  // namespace

net::EtcdRequest to_etcd(const config::Config& config, const replica::ArbiterRequest& request) {
  using Asked = replica::ArbiterRequest::Kind;
  Kind kind = request.kind == Asked::kRead   ? Kind::kRead
              : request.kind == Asked::kSwap ? Kind::kSwap
                                             : Kind::kCreate;
  return {key(config), kind, request.expected, request.least_version, request.next};
}

replica::ArbiterReply from_etcd(uint64_t id, net::EtcdReply reply) {
  using Told = replica::ArbiterReply::Outcome;
  Told outcome = reply.outcome == Outcome::kDone      ? Told::kDone
                 : reply.outcome == Outcome::kRefused ? Told::kRefused
                                                      : Told::kUnknown;
  return {id, outcome, std::move(reply.value), reply.version};
}

void wait_for_arbiter(const config::Config& config) { insist(config, {.key = key(config)}); }

void create_record(const config::Config& config, bool discard_state) {
  std::optional<std::string> old = insist(config, {.key = key(config)}).value;
  if (old && !discard_state) {
    throw Error(fmt::format(
        "The service {} has a record already; only --discard-state replaces it, with all it holds.",
        config.service.name));
  }
  std::random_device entropy;
  replica::Record record{.lineage = std::uniform_int_distribution<uint64_t>()(entropy),
                         .primary = {config.machine.name, config.link.address.text()},
                         .reason = "an operator created the record"};

  config::Path permit = permit_path(config);
  std::error_code ignored;
  std::filesystem::create_directories(permit.parent_path(), ignored);
  if (!(std::ofstream(permit) << record.lineage << std::endl)) {
    throw Error(fmt::format("Cannot write {}.", permit.string()));
  }
  // Conditional, so that a late copy of this request can't undo what has happened since.
  net::EtcdReply reply = insist(config, {key(config), old ? Kind::kSwap : Kind::kCreate,
                                         old.value_or(""), 0, encode_record(record)});
  auto found = replica::decode_record(reply.value.value_or(""));
  if (!found || found->lineage != record.lineage) {
    throw Error("The record changed meanwhile, so some replica of this service is still running.");
  }
}

bool may_start_empty(const config::Config& config, uint64_t lineage) {
  uint64_t permitted = 0;
  return (std::ifstream(permit_path(config)) >> permitted) && permitted == lineage;
}

void forget_may_start_empty(const config::Config& config) {
  config::Path permit = permit_path(config);
  if (unlink(permit.c_str()) != 0 && errno != ENOENT) or_throw(-1, "remove " + permit.string());
}

}  // namespace abreast::host
