#include "guest/core/setbacks.h"

#include <algorithm>
#include <cstdio>
#include <functional>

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

}  // namespace

void note(Use use, std::string_view path, long result) {
  const uint64_t key = std::hash<std::string_view>{}(path) + static_cast<uint64_t>(use);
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
  } else if (is_machines_fault(result)) {
    note_failure();
  }
}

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
}

uint8_t count() { return has_given_up ? wire::Consumed::kGivenUp : failures; }

bool lacks_file() { return machine().lost_file != 0; }

}  // namespace abreast::guest::setbacks
