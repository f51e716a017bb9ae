#include "guest/core/process.h"

#include "guest/core/address_space.h"
#include "guest/core/window.h"

namespace abreast::guest {
namespace {

constinit Immortal<Process> first;
constinit Immortal<AddressSpace> first_space;

std::array<Process*, kMaxProcesses> table;
size_t table_count = 0;
int last_revived_id = kFirstRevivedId - 1;

}  // namespace

void start_processes() {
  table[table_count++] = running_process = main_process = &*first;
  first->space = address_spaces[0] = running_space = &*first_space;
  first->state = Process::State::kAlive;
  first_space->is_in_use = true;
}

std::span<Process* const> process_table() { return std::span(table).first(table_count); }

Process& add_to_process_table() {
  Process& process = *window::make_for_runtime<Process>();
  process.slot = table_count;
  address_spaces[process.slot] = window::make_for_runtime<AddressSpace>();
  address_spaces[process.slot]->slot = process.slot;
  return *(table[table_count++] = &process);
}

Process* find_process(long id) {
  if (Process* found = find_process_if(
          [&](const Process& each) { return each.id == id || each.first_id == id; })) {
    return found;
  }
  return first->state != Process::State::kFree && first->has_had_id(id) ? &*first : nullptr;
}

void change_process_ids() {
  for_each_process([](Process& process) { process.id = ++last_revived_id; });
}

}  // namespace abreast::guest
