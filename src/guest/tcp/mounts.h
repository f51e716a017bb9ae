// The listener for the machines' mounts: see wire/mount_address.h. The server has no descriptor for
// it, and a mount can reach no listener of the server's.
#pragma once

#include "guest/tcp/listener.h"
#include "protocol/wire/mount_address.h"

namespace abreast::guest::tcp::mounts {

// `on_segment` is called for each segment of a mount's.
void listen(void (*on_segment)(const wire::Tuple&));
// The caller must release() it.
Connection* accept();

// These two are for tuples whose client is a mount.
Listener* listener_for(const Ports& ports, const wire::Tuple& tuple);
// Says whether the segment is for TCP.
bool note_segment(const Ports& ports, const wire::Tuple& tuple);

}  // namespace abreast::guest::tcp::mounts
