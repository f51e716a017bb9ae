// The names that the image holds: the volumes, and what the server has made elsewhere. The
// machine's folders that lead to those are here too, so that every machine has them.
//
// These calls work on nodes, as a kernel's file system does. They check no permissions, never pause
// and never look at a disk. A `name` is one part of a path, and neither "." nor "..". They give 0
// or what Linux would fail with, and set the times that Linux would.
#pragma once

#include "guest/filesystem/node.h"

namespace abreast::guest::tree {

void start();

Node& root();
// These two give null if the image has nothing there. `path` has no links or dots.
Node* find(std::string_view path);
Node* find(Node& folder, std::string_view name);
// A folder's entries are in the order of their names. `name` need not be one, so begin with "".
const Entry* next_after(Node& folder, std::string_view name);
// Null for the root, and for a folder that has been removed.
Node* parent_of(Node& folder);
bool is_removed(Node& folder);
// Of any folder, also one of the machine's that is not here.
[[nodiscard]] long path_of(Node& folder, Path& path);

// Gives `node` a name where there is none: its first, or else a hard link.
[[nodiscard]] long add(Node& folder, std::string_view name, Node& node);
// Makes something new and empty. A folder that has S_ISGID decides its group.
[[nodiscard]] long make(Node& folder, std::string_view name, mode_t mode, uid_t user, gid_t group,
                        Node*& made);
// As unlink(), or with `is_folder` as rmdir().
[[nodiscard]] long remove(Node& folder, std::string_view name, bool is_folder);
// As renameat2(), where `may_replace` is the lack of RENAME_NOREPLACE.
[[nodiscard]] long rename(Node& from, std::string_view from_name, Node& to,
                          std::string_view to_name, bool may_replace);

// Drops `folder` if it is the machine's and leads to nothing any more, and so on upwards.
void prune(Node& folder);

}  // namespace abreast::guest::tree
