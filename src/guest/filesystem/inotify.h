// inotify(7), for what the image holds. Every change to that is the server's own, or a mount's and
// so numbered input, and twins are told the same. The machine's files can't be watched.
#pragma once

#include <sys/inotify.h>

#include <cstdint>
#include <string_view>

namespace abreast::guest {

class Node;

namespace inotify {

// Tells those who watch `node`, or a folder that has it.
void tell(Node& node, uint32_t event);
// Tells only those who watch `node` itself. After IN_DELETE_SELF, nobody does.
void tell_own(Node& node, uint32_t event);
// Tells those who watch `folder`, of a name there. IN_MOVED_TO must follow IN_MOVED_FROM.
void tell_of_name(Node& folder, std::string_view name, bool is_folder, uint32_t event);

}  // namespace inotify

long sys_inotify_init();
long sys_inotify_init1(int flags);
long sys_inotify_add_watch(int fd, const char* path, uint32_t mask);
long sys_inotify_rm_watch(int fd, int number);

}  // namespace abreast::guest
