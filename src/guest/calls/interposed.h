// Short cuts for the libc functions that a busy server calls most. Trapping a call costs over a
// microsecond; these cost nanoseconds.
#pragma once

namespace abreast::guest {

// The runtime is preloaded ahead of the server's libraries, but stands in only for libc. So where a
// library that comes before libc has a function of such a name, this sends the calls on to that.
void give_way_to_wrappers();

}  // namespace abreast::guest
