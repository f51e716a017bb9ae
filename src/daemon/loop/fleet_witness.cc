#include "daemon/loop/fleet_witness.h"

#include <spdlog/spdlog.h>

#include "daemon/loop/arbiter.h"
#include "daemon/loop/kept_record.h"
#include "protocol/membership/testimony.h"

namespace abreast::daemon {

using Outcome = io::EtcdReply::Outcome;

void FleetWitness::on_presence_written(io::Etcd& etcd, const io::EtcdReply& reply,
                                       const std::string& own_service) {
  is_due_ |= reply.cluster != last_.cluster || reply.term != last_.term ||
             reply.version != last_.version + 1;
  last_ = reply;
  if (!is_due_ || reply.outcome == Outcome::kUnknown) return;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kept_records_folder(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().filename() != own_service && !testify(etcd, entry->path())) return;
  }
  is_due_ = false;
}

bool FleetWitness::testify(io::Etcd& etcd, const config::Path& kept_file) const {
  const auto kept = replica::decode_record(read_kept_record(kept_file));
  if (!kept) return true;
  config::Config its = config_;
  its.service.name = kept_file.filename();
  const io::EtcdReply reply = etcd.execute({.key = record_key(its)});
  const auto found = replica::decode_record(reply.value.value_or(""));
  if (!found || !kept->is_later_than(*found)) return reply.outcome != Outcome::kUnknown;
  const replica::Testimony notice{.witness = {its.machine.name, its.link.address.text()},
                                  .record = kept};
  const replica::ArbiterRequest post{.kind = replica::ArbiterRequest::Kind::kPostNotice,
                                     .next = encode_testimony(notice)};
  if (etcd.execute(to_etcd(its, post)).outcome == Outcome::kUnknown) return false;
  spdlog::warn("etcd has an earlier record of {} than this machine has seen, and has been told so.",
               its.service.name);
  return true;
}

}  // namespace abreast::daemon
