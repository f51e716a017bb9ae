// Answers the machines' mounts of the volumes: see wire/file_calls.h.
//
// A mount is a TCP connection to a listener that the server can't see. So its calls are numbered
// input, and its replies are compared and released like any client's. The file server is no thread:
// it runs between the server's, and never waits.
#pragma once

#include "protocol/wire/guest_records.h"

namespace abreast::guest::file_server {

// After TCP has started.
void start();
// After TCP has taken the batch's packets.
void serve(const wire::Batch& batch);
// Before TCP is flushed: the server may have given up a lock that a call is waiting for.
void grant_locks();

}  // namespace abreast::guest::file_server
