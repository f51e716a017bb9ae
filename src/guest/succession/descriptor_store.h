// systemd's store of descriptors: files that the server has given away for its next build.
#pragma once

#include <string_view>

#include "guest/files/file.h"

namespace abreast::guest::descriptor_store {

// It ignores one that it has already, and with a remark one that can't pass to another runtime.
void add(File& file, std::string_view name, bool is_polled);
// How many it has ignored but for those that it had, also for want of room.
uint32_t refusals();
void remove(std::string_view name);
// Drops those that are polled and have hung up. The second costs a constant for each add().
void prune();
void prune_if_grown();

// By name, and within a name oldest first.
struct Stored {
  File& file;
  std::string_view name;
  bool is_polled;
};
void for_each(void (*visit)(const Stored&, void* context), void* context);
template <typename Visit>
void for_each(Visit visit) {
  for_each([](const Stored& stored, void* context) { (*static_cast<Visit*>(context))(stored); },
           &visit);
}

// Gives them all to a server that has not begun, from descriptor 3 up, and says so in its
// environment. They stay in the store too. Says whether there were any.
bool pass_to_server(char** environment);

}  // namespace abreast::guest::descriptor_store
