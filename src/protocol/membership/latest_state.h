// The one judge of whether a stored state may have all that clients were told. A recovery asks it,
// and so does `abreast save`. journal/one-judge-of-the-latest-state.md
//
// It finds what speaks against a state. That none is later takes a second seat's word besides.
#pragma once

#include "protocol/membership/record.h"

namespace abreast::replica {

struct StoredState {
  std::string machine;       // that wrote it
  store::Position position;  // with the input that is logged after its checkpoint
  bool is_archive = false;
};

// An operator has given up what came after this state, and no checkpoint has been stored since.
bool is_revival(const StoredState& state, const Record& record);
// Why `machine` may not serve that state. It is a sentence without its subject, which is the disk.
// `floor` is the last commit that any seat knows to have been cleared.
std::optional<std::string> flaw_of(const StoredState& state, const std::string& machine,
                                   const Record& record, const store::Position& floor);

}  // namespace abreast::replica
