#include "guest/filesystem/backups_disk.h"

#include "guest/core/refusals.h"
#include "guest/threads/long_call.h"

namespace abreast::guest::backups_disk {
namespace {

constexpr int64_t kAskAgainAfterNs = 20 * kMillisecond;

Thread* asker = nullptr;
// The latest question is of this. It keeps its number when it is asked again.
Digest asked_key{};
uint8_t number = 0;
bool is_open = false;

bool is_answered() { return backups_answer().is_given && backups_answer().number == number; }

}  // namespace

bool exists() { return backups_answer().has_backup; }

std::optional<bool> has(const DiskOrigin& origin, bool is_last_chance) {
  if (asker != nullptr) return wait_for_next_batch(), std::nullopt;
  if (!is_open || asked_key != origin.key()) {
    do number = (number + 1) % wire::FileQuestion::kNumbers;
    while (is_answered());
  }
  asked_key = origin.key();
  wire::FileQuestion question{number, is_last_chance, asked_key};
  origin.path().view().copy(question.path.data(), question.path.size() - 1);
  control().question_for_twin.put(question);

  asker = running_thread;
  if (!is_answered()) pause_call_for(kAskAgainAfterNs);
  asker = nullptr;
  is_open = !is_answered();
  return is_open ? std::nullopt : std::optional<bool>(backups_answer().has_file);
}

void take_answer() {
  if (asker != nullptr && (is_answered() || !exists())) wake_thread(*asker, Woken::kByEvent);
}

void give_answer() {
  std::optional<wire::FileQuestion> question = control().question_from_twin.take();
  if (!question) return;
  question->path.back() = 0;
  const bool has_file = DiskOrigin::keep_equal_copy(question->path.data(), question->key);
  if (!has_file && question->is_last_chance != 0) name_unlike_file(question->path.data());
  wire::FileAnswer answer{.has_backup = 1, .is_given = 1, .has_file = has_file};
  answer.number = question->number;
  control().answer_for_twin.put(answer);
  wake_host();
}

}  // namespace abreast::guest::backups_disk
