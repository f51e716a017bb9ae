// The log of a process that serves, which nothing may hold up.
#pragma once

#include <cstdint>
#include <string>

namespace abreast::io {

// Puts a Spool in the place of standard error, and sends spdlog's lines there under `name`. From
// then on no write to standard error waits, whether by this process, a library or a child. The
// spool is drained at exit() and abort(). Call it once.
void start_process_log(const std::string& name);

// The descriptor that a thread needs in order to log.
int process_log_fd();

// For a process that is about to end by _exit().
void drain_process_log();

// Of spdlog's lines, those that found the spool full. Of all lines, those that the log refused.
uint64_t log_lines_dropped();

}  // namespace abreast::io
