// Names that the server has removed, and that the disk didn't have. Another machine's disk may have
// them, left over from some earlier life, and must not bring them back.
//
// A server may go through names without end, so these are no entries of the tree, which has a
// limit. Once a folder has had many, they give way to a filter of a fixed size, and to a list of
// what this disk does have there, which makes up for the filter's mistakes.
// As on Linux, what another program makes after a removal shows. It is known by its time of change.
#pragma once

#include "guest/filesystem/path.h"

namespace abreast::guest::leftovers {

// The folder of `path` must show the disk.
void note_removal(std::string_view path);
// Whether what this machine's disk has at `path` is a leftover.
bool include(const Path& path);

}  // namespace abreast::guest::leftovers
