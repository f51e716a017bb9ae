// What the runtime tells the operator about the server: once on standard error, and in the status.
// The list is in the image, so it outlives a failover.
//
// None of it may hold anything that a client has sent.
#pragma once

#include <cerrno>
#include <string_view>

namespace abreast::guest {

// Counts that `call` was refused, and tells the operator once for each pair of texts. Returns
// -error. At a limit, use refuse_at() from gauges.h.
long refuse(const char* call, const char* reason, int error);

// From the server's first connection on, whether accepted or dialled. Until then it has told nobody
// anything, and so holds nothing that could be lost.
void begin_serving();
bool has_begun_serving();

// Ends a guest that has served nobody, and its host with it. `reason` is a clause about the server.
[[noreturn]] void give_up(std::string_view reason);

// For a call that would make or become another process. A server that does that as it starts is
// built around it, so the guest ends, and its host with it. Later it is only refused.
long refuse_process(const char* call);

// Advice. `format` takes one string, so it is given only before any client has been served.
void remark_at_start(const char* format, const char* text = "");

// This machine's copy of a file that the server has open is not the twin's. Returns -EIO.
long report_unlike_file(const char* path);
// The same without a call that is refused, so it writes nothing to the image.
void name_unlike_file(std::string_view path);

// Call after a park, when the image may be the twin's.
void publish_remarks();

}  // namespace abreast::guest
