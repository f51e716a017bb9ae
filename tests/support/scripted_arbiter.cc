#include "support/scripted_arbiter.h"

#include <algorithm>

namespace abreast::support {

replica::ArbiterReply ScriptedArbiter::answer(const replica::ArbiterRequest& request) {
  const size_t member = is_behind_one_address || request.member >= kMembers ? 0 : request.member;
  replica::ArbiterReply reply{.id = request.id, .is_complaint = true};
  if (request.kind == replica::ArbiterRequest::Kind::kInspect) {
    reply = {.id = request.id, .life = lives.at(member)};
  } else if (!only_complains && request.kind != replica::ArbiterRequest::Kind::kPing) {
    reply = apply(request);
  }
  reply.member_id = std::to_string(member);
  if (request.member == kMembers - 1 && lacks_member) reply = {.id = request.id};
  if (request.member == kMembers - 1 && last_member_recalls) reply.text = last_member_recalls;
  reply.members = has_one_address ? 1 : kMembers + more_addresses;
  reply.cluster_size = kMembers;
  reply.term = term;
  if (!request.writer.empty()) reply.tally = tallies[request.writer];
  return reply;
}

replica::ArbiterReply ScriptedArbiter::apply(const replica::ArbiterRequest& request) {
  using Kind = replica::ArbiterRequest::Kind;
  using Outcome = replica::ArbiterReply::Outcome;
  if (request.kind == Kind::kRecall || request.wants_notices)
    return {request.id, Outcome::kDone, text, version, notices};
  if (request.kind == Kind::kRead) return {request.id, Outcome::kDone, text, version};
  if (request.kind == Kind::kPostNotice) {
    if (std::ranges::count(notices, request.next) == 0) notices.push_back(request.next);
    return {request.id, Outcome::kDone};
  }
  bool allowed = request.kind == Kind::kCreate
                     ? !text
                     : text == request.expected && version >= request.least_version &&
                           version <= request.most_version.value_or(version);
  allowed &= tallies[request.writer] <= request.most_tally.value_or(INT64_MAX);
  allowed &= !request.most_tally || tallies[request.writer] >= request.least_tally;
  if (allowed) {
    if (request.most_tally) ++tallies[request.writer];
    text = request.next;
    ++version;
  }
  return {request.id, allowed ? Outcome::kDone : Outcome::kRefused, text, version};
}

void ScriptedArbiter::write(const replica::Record& record) {
  text = replica::encode_record(record);
  ++version;
}

replica::Record ScriptedArbiter::record() const {
  return replica::decode_record(text.value()).value();
}

}  // namespace abreast::support
