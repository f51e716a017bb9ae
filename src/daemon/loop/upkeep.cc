#include "daemon/loop/upkeep.h"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include "base/error.h"
#include "config/text_file.h"
#include "daemon/loop/arbiter.h"
#include "daemon/loop/signs_of_life.h"
#include "io/etcd/etcd_expiry.h"
#include "protocol/fleet/overview.h"

namespace abreast::daemon {
namespace {

using Outcome = io::EtcdReply::Outcome;

constexpr Duration kLookEvery = 500ms;
constexpr Duration kEtcdIsGoneAfter = 60s;
constexpr Duration kLongestElection = 4s;
constexpr Duration kFirstPauseAfterRefusal = 10s;
constexpr Duration kLongestPauseAfterRefusal = 60s;
// The endpoints in use may fall silent, which can't be told from an overload.
constexpr Duration kPauseAtNewEndpoints = 2s;
constexpr Duration kRenewNoticeEvery = 2s;  // that etcd may be built anew once more
// Parts of a certificate's life. One that lasts only days is renewed by a program, before then.
constexpr int kNoticeIsOneIn = 5;

// The other sources can't change while the process runs, or are too costly to ask so often. A pipe
// gives its key only once.
std::optional<config::StorageKey> key_in_file(const config::Storage& storage) {
  std::error_code unknown;
  if (!storage.is_on() || storage.key_file.empty() || is_other(storage.key_file, unknown))
    return std::nullopt;
  return config::load_storage_key(storage);
}

}  // namespace

Upkeep::Upkeep(const config::Config& config, io::EtcdAccess access, Users users)
    : config_(config),
      users_(std::move(users)),
      storage_key_(config.needs_key() ? key_in_file(config.storage) : std::nullopt),
      latest_(config),
      in_use_{.etcd = std::move(access), .settings = config.machine.text},
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

std::vector<std::string> Upkeep::advice() const {
  const std::lock_guard lock(mutex_);
  return advice_;
}

Credentials Upkeep::credentials() const {
  const std::lock_guard lock(mutex_);
  return in_use_;
}

void Upkeep::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "abreast-upkeep");
  while (!stop.stop_requested()) {
    std::vector<std::string> found = look(stop);
    // Their words may differ with each try, such as by the member that was asked.
    if (found.size() > advice().size() && !stop.stop_requested()) {
      for (const std::string& sentence : found) spdlog::warn(sentence);
    }
    std::unique_lock lock(mutex_);
    advice_ = std::move(found);
    pause_.wait_for(lock, stop, kLookEvery, [] { return false; });
  }
}

std::vector<std::string> Upkeep::look(const std::stop_token& stop) {
  std::vector<std::string> found;
  auto attempt = [&](const char* what_stays, const auto& step) {
    try {
      step();
    } catch (const std::exception& error) {
      found.push_back(fmt::format("{} stay in use. {}", what_stays, error.what()));
    }
  };
  // A mistake elsewhere in the machine's file must not keep a renewed certificate out.
  attempt("The earlier settings", [&] {
    latest_ = config::load_config(config_.machine.file);
    const std::lock_guard lock(mutex_);
    in_use_.settings = latest_.machine.text;
  });
  renew_keeper();
  attempt("The link's earlier certificates", [&] { renew_link(latest_.link); });
  attempt("The earlier settings for etcd", [&] { renew_etcd(latest_.arbiter, stop); });
  attempt("The store and its earlier key", [&] { check_storage_key(latest_.storage); });
  std::ranges::move(watch_expiry(), std::back_inserter(found));
  return found;
}

// Connections that are up stay up, so nothing else would show it before a failure.
std::vector<std::string> Upkeep::watch_expiry() {
  std::vector<std::string> advice;
  bool has_expired = false;
  const auto watch = [&](std::string_view what, std::string_view loss,
                         std::chrono::seconds lifetime, const auto& is_valid_in) {
    if (!is_valid_in(0s)) {
      has_expired = true;
      advice.push_back(
          fmt::format("{} or its authority has expired, so this machine can't {}. Renew "
                      "it, or set the machine's clock right.",
                      what, loss));
      if (!certificate_has_expired_) spdlog::warn(advice.back());
    } else if (!is_valid_in(
                   std::min<std::chrono::seconds>(io::kWarnOfExpiry, lifetime / kNoticeIsOneIn))) {
      advice.push_back(
          fmt::format("{} or its authority expires soon, and then this machine can't {}. Renew it.",
                      what, loss));
    }
  };
  if (link_context_) {
    watch("The link's certificate", "pair", link_context_->lifetime(),
          [&](std::chrono::seconds wait) { return link_context_->is_valid_in(wait); });
  }
  if (const std::optional<io::Expiry> expiry = io::first_expiry(in_use_.etcd)) {
    watch("The certificate for etcd", "connect to etcd again", expiry->lifetime,
          [&](std::chrono::seconds wait) { return expiry->left > wait; });
  }
  certificate_has_expired_ = has_expired;
  return advice;
}

void Upkeep::check_storage_key(const config::Storage& storage) const {
  if (!storage_key_) return;
  const std::optional<config::StorageKey> latest = key_in_file(storage);
  if (!latest || latest->bytes == storage_key_->bytes) return;
  throw Error(fmt::format(
      "{} now has another key, which won't open the store at the next start: put the old one back.",
      storage.key_file.string()));
}

// A fleet's service has it in a file of its own, of whose mistakes the agent warns.
void Upkeep::renew_keeper() {
  try {
    const auto named =
        config_.in_fleet()
            ? config::load_config(config_.machine.file, config_.service.name).service.keeper
            : latest_.service.keeper;
    if (std::exchange(keeper_, named) != named) users_.keeper(named);
  } catch (const Error&) {  // The earlier one stays in use.
  }
}

void Upkeep::renew_link(const config::Link& link) {
  auto read = [](const config::Path& file) {
    return config::read_text_file(file, "the link's file");
  };
  const Credentials::LinkFiles files{read(link.authority), read(link.certificate), read(link.key)};
  if (files == in_use_.link) return;
  const io::TlsContext context(link);
  if (users_.link) users_.link(context);
  link_context_ = context;
  if (in_use_.link) spdlog::info("The link has new certificates.");
  const std::lock_guard lock(mutex_);
  in_use_.link = files;
}

void Upkeep::renew_etcd(const config::Arbiter& arbiter, const std::stop_token& stop) {
  io::EtcdAccess access(arbiter);
  if (access == in_use_.etcd) {
    etcd_answered_at_ = Clock::now();  // for all that is known
    refusal_.reset();
    return;
  }
  if (refusal_ && refusal_->access != access) refusal_.reset();
  if (refusal_ && Clock::now() < refusal_->retry_at && !users_.is_locked_out())
    throw Error(refusal_->error);
  // A fleet's agent has no pair, so its presence stands in for the record.
  const std::string key =
      config_.service.name.empty() ? presence_key(config_) : record_key(config_);
  if (access.endpoints == in_use_.etcd.endpoints) {
    try_out(access, key, stop);
  } else {
    refuse_another_etcd(access, key, stop);
  }
  if (stop.stop_requested()) return;
  users_.etcd(access);
  spdlog::info("etcd is now reached by new settings.");
  const std::lock_guard lock(mutex_);
  in_use_.etcd = std::move(access);
}

// By a swap that can't succeed, which takes the right to write all the same.
io::EtcdReply Upkeep::try_out(const io::EtcdAccess& access, const std::string& key,
                              const std::stop_token& stop) {
  io::EtcdReply reply =
      ask(access, {.key = key, .kind = io::EtcdRequest::Kind::kSwap, .most_version = 0}, stop);
  if (reply.outcome != Outcome::kUnknown) return reply;
  const std::string error = fmt::format("The new ones don't work yet: {}.", reply.error);
  if (reply.is_bad_password) {
    const Duration pause = refusal_ ? std::min(2 * refusal_->pause, kLongestPauseAfterRefusal)
                                    : kFirstPauseAfterRefusal;
    const bool moves = access.endpoints != in_use_.etcd.endpoints;
    refusal_ = {access, error, pause, Clock::now() + (moves ? kPauseAtNewEndpoints : pause)};
  }
  throw Error(error);
}

void Upkeep::refuse_another_etcd(const io::EtcdAccess& access, const std::string& key,
                                 const std::stop_token& stop) {
  const bool is_agent = config_.service.name.empty();
  const io::EtcdReply present = ask(in_use_.etcd, {.key = key}, stop);
  const io::EtcdReply reply = try_out(access, key, stop);
  // Another etcd may take the place of one that is gone, but not of one that lives: the other
  // replica may still be using that. A copy may have the same ID, but it misses the latest writes.
  const bool is_another = reply.cluster != present.cluster || reply.version < present.version;
  if (present.value && is_another && (!is_agent || has_records(stop))) {
    if (!is_agent) post_notice(access, stop);
    throw Error("The new ones lead to another etcd, and the old one still answers.");
  }
  // An empty one may have been built anew, or be a mistake that meets a brief outage.
  if (present.outcome != Outcome::kUnknown) etcd_answered_at_ = Clock::now();
  const bool may_be_back =
      present.outcome == Outcome::kUnknown && Clock::now() < etcd_answered_at_ + kEtcdIsGoneAfter;
  // But an agent must show itself there at once, or `create` would not know whom to ask. It is free
  // to leave again while that etcd has no records.
  if (may_be_back && !reply.value && !is_agent) {
    post_notice(access, stop);
    throw Error(
        "The new ones lead to an etcd without this pair's record, and the old one may yet come "
        "back.");
  }
  if (may_be_back && !is_agent && Clock::now() < etcd_answered_at_ + kLongestElection)
    throw Error("The new ones may lead to a copy of etcd, and the old one may yet come back.");
}

// Other machines may be using that etcd already, and `create` there must learn whom to ask.
void Upkeep::post_notice(const io::EtcdAccess& access, const std::stop_token& stop) {
  if (stop.stop_requested() ||
      (notice_posted_at_ && Clock::now() < *notice_posted_at_ + kRenewNoticeEvery))
    return;
  // By way of its link, which is how any other thread or machine asks the main loop.
  const ConfigWithCredentials present(config_, in_use_);
  const auto own = ask_machine(present.get(), config_.link.address.text());
  if (!own || !own->record) return;
  const io::EtcdRequest notice{.key = notice_key(config_),
                               .kind = io::EtcdRequest::Kind::kOverwrite,
                               .new_value = encode_testimony(*own)};
  if (ask(access, notice, stop).outcome == Outcome::kUnknown) return;
  if (!std::exchange(notice_posted_at_, Clock::now()))
    spdlog::info(
        "The etcd that the new settings lead to has been told that this replica has a state.");
}

// Of a fleet's, in the etcd that is in use. Also if that doesn't say.
bool Upkeep::has_records(const std::stop_token& stop) const {
  const io::EtcdReply reply =
      ask(in_use_.etcd,
          {etcd_folder(config_) + fleet::kRecordsFolder, io::EtcdRequest::Kind::kList}, stop);
  return reply.outcome == Outcome::kUnknown ||
         !std::ranges::all_of(reply.listing,
                              [](const auto& entry) { return is_notice(entry.first); });
}

// Gives the reply of the first member that answers.
io::EtcdReply Upkeep::ask(const io::EtcdAccess& access, const io::EtcdRequest& request,
                          const std::stop_token& stop) const {
  io::Etcd etcd(access, config_.arbiter.timeout);
  io::EtcdReply reply;
  for (size_t tries = access.endpoints.size(); tries > 0 && !stop.stop_requested(); --tries) {
    reply = etcd.execute(request);
    if (reply.outcome != Outcome::kUnknown || reply.is_bad_password) break;
  }
  return reply;
}

}  // namespace abreast::daemon
