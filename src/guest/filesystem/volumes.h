// The folders that guest.volumes names. Each is filled from the disk once, when the service starts
// empty, and from then on the runtime never looks at the disk there.
#pragma once

#include "guest/filesystem/node.h"

namespace abreast::guest::volumes {

// Call once, before the server's first instruction. If a volume can't be read whole, or has no
// room, the guest ends and says why.
// `take_state` is given each block of state_records.h's that comes with them.
void fill(void (*take_state)(Bytes));

// Null beyond the last. A root is never removed or renamed.
Node* root(size_t index);
bool is_root(const Node& node);
// Whether `folder` is a volume, or lies in one.
bool include(Node& folder);

}  // namespace abreast::guest::volumes
