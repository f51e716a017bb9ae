// The paths in the machine's folders at which the server has made something of its own, such as a
// pid file. Such a path is the server's, whatever another machine's disk has there at a failover.
// But if a program makes the same path later, there are two files and nobody can say which is
// meant. The claim is then contested, and the server's calls on that path fail.
#pragma once

#include "guest/filesystem/path.h"

namespace abreast::guest::claims {

// The server now has something at `path`, where it saw nothing of the machine's.
void take(std::string_view path);
// It no longer has. The latest of such paths stay free until a program makes them.
void release(std::string_view path);

// For a restart. Whatever a disk has got at that path since then contests the claim.
int64_t held_since(std::string_view path);
void inherit(std::string_view path, int64_t since_ns);

// For a path at which the server has something.
bool is_contested(std::string_view path);
// For one at which it has nothing: whether what this disk has there was there before a release.
bool hides(std::string_view path);

// Call before each cut.
void before_cut();

}  // namespace abreast::guest::claims
