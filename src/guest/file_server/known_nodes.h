// The numbers by which mounts name nodes. A number doesn't keep its node alive, since a kernel
// remembers names for as long as it likes, and the room of a removed file must come back.
#pragma once

#include "guest/filesystem/node.h"

namespace abreast::guest::file_server::known_nodes {

uint64_t number_of(Node& node);
// Null if the node is gone.
Node* find(uint64_t number);
// No number so far is valid any more: an older state has been revived, and would use them again.
void renumber();

// A mount's kernel looks a name up, and only then opens the node. The server may replace the file
// in between, again and again. So the node is kept for about a second, and the open gives that
// file.
void keep_briefly(Node& node);
// By a mount. If anybody could miss the file's room, or awaits its end, it is let go at once. An
// open that is under way then looks the name up again, which Linux does only once.
void note_removal(Node& node);
void let_go_of_all();
// Ten times a second.
void tick();

}  // namespace abreast::guest::file_server::known_nodes
