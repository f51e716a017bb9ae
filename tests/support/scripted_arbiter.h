// One key of an arbiter, with the meaning that etcd gives to its versions.
#pragma once

#include "protocol/environment/environment.h"
#include "protocol/membership/record.h"

namespace abreast::support {

// A test wipes it by assigning a new one, and rolls it back by assigning an earlier copy.
struct ScriptedArbiter {
  std::optional<std::string> text;
  int64_t version = 0;

  replica::ArbiterReply answer(const replica::ArbiterRequest& request);
  void write(const replica::Record& record);
  // There must be one.
  replica::Record record() const;
};

}  // namespace abreast::support
