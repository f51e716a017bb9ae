#include "protocol/mount/folder_numbers.h"

#include <algorithm>

namespace abreast::mount {

uint64_t FolderNumbers::tell(uint64_t parent, uint64_t node) {
  const auto [known, is_new] = numbers_.try_emplace({parent, node}, last_number_ + 1);
  if (is_new) folders_[++last_number_].place = known->first;
  ++folders_[known->second].times_told;
  return known->second;
}

void FolderNumbers::forget(uint64_t number, uint64_t times) {
  const auto found = folders_.find(number);
  if (found == folders_.end()) return;
  Folder& folder = found->second;
  folder.times_told -= std::min(times, folder.times_told);
  if (folder.times_told > 0) return;
  if (const auto known = numbers_.find(folder.place);
      known != numbers_.end() && known->second == number) {
    numbers_.erase(known);
  }
  folders_.erase(found);
}

uint64_t FolderNumbers::node_of(uint64_t number) const {
  const auto found = folders_.find(number);
  return found == folders_.end() ? number : found->second.place.second;
}

void FolderNumbers::note_move(uint64_t node, uint64_t old_parent, uint64_t new_parent) {
  const auto known = numbers_.extract({old_parent, node});
  if (!known) return;
  folders_[known.mapped()].place = {new_parent, node};
  numbers_[{new_parent, node}] = known.mapped();
}

}  // namespace abreast::mount
