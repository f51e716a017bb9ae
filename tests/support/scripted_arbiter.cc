#include "support/scripted_arbiter.h"

namespace abreast::support {

replica::ArbiterReply ScriptedArbiter::answer(const replica::ArbiterRequest& request) {
  using Kind = replica::ArbiterRequest::Kind;
  using Outcome = replica::ArbiterReply::Outcome;
  if (request.kind == Kind::kRead) return {request.id, Outcome::kDone, text, version};
  const bool writes = request.kind == Kind::kCreate
                          ? !text
                          : request.kind == Kind::kSwap && text == request.expected;
  if (writes) {
    text = request.next;
    ++version;
  }
  return {request.id, writes ? Outcome::kDone : Outcome::kRefused, text, version};
}

void ScriptedArbiter::write(const replica::Record& record) {
  text = replica::encode_record(record);
  ++version;
}

replica::Record ScriptedArbiter::record() const {
  return replica::decode_record(text.value()).value();
}

}  // namespace abreast::support
