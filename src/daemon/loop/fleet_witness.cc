#include "daemon/loop/fleet_witness.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "daemon/loop/arbiter.h"
#include "daemon/loop/kept_record.h"
#include "protocol/membership/testimony.h"

namespace abreast::daemon {

using Outcome = io::EtcdReply::Outcome;

// A stale replica may get a write or two in before it has read the notice.
constexpr int kWritesThatShowUse = 3;

void FleetWitness::on_presence_written(io::Etcd& etcd, const io::EtcdReply& reply,
                                       const std::string& own_service) {
  is_due_ |= reply.cluster != last_.cluster || reply.term != last_.term ||
             reply.version != last_.version + 1;
  last_ = reply;
  if (reply.outcome == Outcome::kUnknown) return;
  for (auto each = posted_.begin(); each != posted_.end();)
    each =
        withdraw_if_in_use(etcd, each->first, each->second) ? posted_.erase(each) : std::next(each);
  if (!is_due_) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kept_records_folder(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().filename() != own_service && !testify(etcd, entry->path())) return;
  }
  is_due_ = false;
}

config::Config FleetWitness::config_of(const std::string& service) const {
  config::Config its = config_;
  its.service.name = service;
  return its;
}

bool FleetWitness::testify(io::Etcd& etcd, const config::Path& kept_file) {
  const std::string text = read_kept_record(kept_file);
  const auto kept = replica::decode_record(text);
  if (!kept) return true;
  const config::Config its = config_of(kept_file.filename());
  const io::EtcdReply reply = etcd.execute({.key = record_key(its)});
  const auto found = replica::decode_record(reply.value.value_or(""));
  if (!found || !kept->is_later_than(*found)) return reply.outcome != Outcome::kUnknown;
  const replica::Testimony notice{.witness = {its.machine.name, its.link.address.text()},
                                  .record = kept};
  const replica::ArbiterRequest post{.kind = replica::ArbiterRequest::Kind::kPostNotice,
                                     .next = encode_testimony(notice)};
  const Posted& posted = posted_[its.service.name] = {text, to_etcd(its, post), reply.version};
  if (etcd.execute(posted.notice).outcome == Outcome::kUnknown) return false;
  spdlog::warn("etcd has an earlier record of {} than this machine has seen, and has been told so.",
               its.service.name);
  return true;
}

bool FleetWitness::withdraw_if_in_use(io::Etcd& etcd, const std::string& service,
                                      Posted& posted) const {
  const config::Config its = config_of(service);
  const io::EtcdReply reply = etcd.execute({.key = record_key(its)});
  if (reply.outcome == Outcome::kUnknown) return false;
  if (reply.version > std::exchange(posted.version, reply.version)) ++posted.times_written;
  if (posted.times_written < kWritesThatShowUse) return false;
  // Either may have been replaced since, by a replica of this machine's.
  const io::EtcdRequest removal{posted.notice.key, io::EtcdRequest::Kind::kRemove,
                                posted.notice.new_value};
  if (etcd.execute(removal).outcome == Outcome::kUnknown) return false;
  std::error_code ignored;
  if (read_kept_record(kept_record_file(its)) == posted.kept)
    std::filesystem::remove(kept_record_file(its), ignored);
  spdlog::info("The record of {} is in use, so this machine has taken back its notice.", service);
  return true;
}

}  // namespace abreast::daemon
