// The machine's files, which lie beneath the image's tree and are only ever read. The rest of the
// file system reaches them through this header, listing.h and a node's DiskOrigin. This folder sees
// to it that an open one reads the same on every machine, although their disks may differ.
#pragma once

#include "guest/filesystem/node.h"

namespace abreast::guest::disk {

// As lstat() or stat(), with the owner as the server knows it.
[[nodiscard]] long look(const Path& path, bool follow, struct stat& status);
// The node, if the server has the file open or mapped. What it has open keeps its identity, also
// after a failover, so this may change the number in `status`, which look() gave.
Node* find_node(const Path& path, struct stat& status);
[[nodiscard]] long read_link(const Path& path, MutableBytes target);
[[nodiscard]] long check_access(const Path& path, int wanted);
// Another program may have changed the names in a folder since `status` was right.
void take_later_time(const char* folder, struct stat& status);

// The node of the regular file at `path`, ready to be read. `known` is from find_node().
[[nodiscard]] long open(const Path& path, Node* known, HeldNode& node);
// Does the long part of that beforehand, as a LongCall, for a file of that size. Unless it leaves
// `prepared` null, keep that, and look again: the path may have changed. It fails if the next
// machine could not read the file.
[[nodiscard]] long read_ahead(const Path& path, Node* known, int64_t size, HeldNode& prepared);

}  // namespace abreast::guest::disk
