#include "guest/core/setbacks.h"

#include <algorithm>
#include <cstdio>
#include <functional>
#include <utility>

#include "guest/core/clock.h"
#include "guest/core/kernel.h"
#include "guest/core/machine.h"

namespace abreast::guest::setbacks {
namespace {

constexpr int64_t kWarnEveryNs = 10 * kSecond;

// By their hashes. With one place for each, a folder could push out its own file at every lookup.
using Bucket = std::array<uint64_t, 16>;
std::array<Bucket, 512> had;
size_t evictions = 0;
uint8_t failures = 0;
uint64_t sum_of_paths = 0;
uint64_t sum_of_files = 0;
bool was_listening = false;
bool has_given_up = false;

// A store each time would dirty the page.
template <typename T>
void update(T& variable, T value) {
  if (variable != value) variable = value;
}

uint64_t& room_in(Bucket& bucket) {
  auto* free = std::ranges::find(bucket, uint64_t{0});
  return free != bucket.end() ? *free : bucket[evictions++ % bucket.size()];
}

bool is_machines_fault(long result) {
  return result == -EIO || result == -ESTALE || result == -ENOTCONN || result == -EUCLEAN ||
         result == -ETIMEDOUT || result == -ENOMEM || result == -ENFILE;
}

// The path was on a disk, so it is not of a client's making.
void warn_of_loss(std::string_view path, long result) {
  if (real_time_ns() < machine().warns_of_loss_at_ns) return;
  machine().warns_of_loss_at_ns = real_time_ns() + kWarnEveryNs;
  Sentence sentence{};
  std::snprintf(sentence.data(), sentence.size(),
                "The server has had %.*s before, and this machine now refuses it (errno %ld).",
                static_cast<int>(path.size()), path.data(), -result);
  warn(sentence.data());
}

void warn_of_lost_mount(std::string_view folder) {
  Sentence sentence{};
  std::snprintf(sentence.data(), sentence.size(),
                "The server is refused a file in %.*s, which is no longer the same file system.",
                static_cast<int>(folder.size()), folder.data());
  warn(sentence.data());
}

uint64_t hash_of(std::string_view path) { return std::hash<std::string_view>{}(path); }

uint64_t key_of_mount(const Machine::Folder& folder) { return ~folder.key; }

bool is_in_moved_folder(std::string_view path) {
  const size_t bytes = machine().moved_path_bytes;
  return machine().moved_folder != nullptr && path.size() > bytes && path[bytes] == '/' &&
         hash_of(path.substr(0, bytes)) == machine().moved_folder->key;
}

}  // namespace

void note_folder(std::string_view path, uint64_t device) {
  const uint64_t key = hash_of(path);
  auto& bucket = machine().folders[key % machine().folders.size()];
  auto* folder = std::ranges::find_if(
      bucket, [&](const Machine::Folder& each) { return each.key == key || each.key == 0; });
  if (folder == bucket.end()) return;
  if (folder->key == 0) *folder = {key, device, device};
  if (device == folder->first_device) {
    folder->excused_device = device;
    if (machine().lost_file == key_of_mount(*folder)) machine().lost_file = 0;
  }
  if (device != folder->excused_device) {
    machine().moved_folder = folder;
    machine().moved_path_bytes = path.size();
    machine().moved_to_device = device;
  } else if (machine().moved_folder == folder) {
    machine().moved_folder = nullptr;
  }
}

void note(Use use, std::string_view path, long result) {
  const uint64_t key = hash_of(path) + static_cast<uint64_t>(use);
  if (use == Use::kLook) sum_of_paths += key;
  if (result >= 0) sum_of_files += key;
  Bucket& bucket = had[key % had.size()];
  auto* entry = std::ranges::find(bucket, key);
  if (result >= 0) {
    if (entry == bucket.end()) room_in(bucket) = key;
    if (machine().lost_file == key) machine().lost_file = 0;
  } else if (entry != bucket.end()) {
    *entry = 0;
    machine().lost_file = key;
    warn_of_loss(path, result);
    note_failure();
  } else if (is_in_moved_folder(path)) {
    machine().lost_file = key_of_mount(*machine().moved_folder);
    std::exchange(machine().moved_folder, nullptr)->excused_device = machine().moved_to_device;
    warn_of_lost_mount(path.substr(0, machine().moved_path_bytes));
    note_failure();
  } else if (is_machines_fault(result)) {
    note_failure();
  }
}

void note_contents(uint64_t signature) { sum_of_files += signature; }

void note_failure() {
  if (failures + 1 < wire::Consumed::kGivenUp) ++failures;
}

void note_listening(bool is_listening) {
  update(has_given_up, !is_listening && (was_listening || has_given_up));
  update(was_listening, is_listening);
}

void forget() {
  update(failures, uint8_t{0});
  update(has_given_up, false);
  update(sum_of_paths, uint64_t{0});
  update(sum_of_files, uint64_t{0});
}

uint8_t count() { return has_given_up ? wire::Consumed::kGivenUp : failures; }

bool lacks_file() { return machine().lost_file != 0; }

uint64_t digest_of_paths() { return sum_of_paths; }

uint64_t digest_of_files() { return sum_of_files; }

}  // namespace abreast::guest::setbacks
