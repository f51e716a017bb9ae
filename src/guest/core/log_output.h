// What the server and the runtime write for the operator. None of it waits: what the host has no
// room for is dropped, and its lines are counted in Control::log_lines_dropped.
//
// A stuck log belongs to one machine and must not make twins differ, so nothing here can fail.
#pragma once

#include <string_view>

#include "base/bytes.h"

namespace abreast::guest {

// To the real standard error, which the host has made a pipe that doesn't block.
void write_to_console(Bytes text);
// Has the host append to one of guest.logs, and create it if need be.
void write_to_log(std::string_view path, Bytes text);
// Only for a guest that has yet to start. False if the largest write finds no room within a second.
bool await_room_in_logs();

}  // namespace abreast::guest
