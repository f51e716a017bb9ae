#include "guest/filesystem/disk/backups_disk.h"

#include "guest/core/machine.h"
#include "guest/threads/long_call.h"

namespace abreast::guest::backups_disk {
namespace {

constexpr int64_t kAskAgainAfterNs = 20 * kMillisecond;

// The files that this backup has lately said it has. Without these, a server with one thread could
// open only one file in each round trip.
class Vouched {
 public:
  bool includes(const Digest& key) {
    const Word& word = word_on(key);
    return has_included(key) && word.takeovers == takeovers().count && now_ns() < word.until_ns;
  }
  bool has_included(const Digest& key) {
    const Word& word = word_on(key);
    return word.key == key && word.backup == backups_;
  }
  void add(const Digest& key) {
    word_on(key) = {key, backups_, takeovers().count, after(DiskOrigin::kVouchedForNs)};
  }
  bool has_had_backup() const { return backups_ > 0; }
  void note_backup(bool exists) {
    if (has_backup_ == exists) return;  // a store each time would dirty the page
    has_backup_ = exists;
    backups_ += exists ? 1 : 0;
  }
  void forget_words() { backups_ += has_had_backup() ? 1 : 0; }

 private:
  struct Word {
    Digest key{};
    uint64_t backup = 0;
    uint64_t takeovers = 0;
    int64_t until_ns = 0;
  };

  Word& word_on(const Digest& key) { return words_[(key[0] | key[1] << 8) % words_.size()]; }

  std::array<Word, 1024> words_{};
  uint64_t backups_ = 0;  // so many have come
  bool has_backup_ = false;
};

constinit Vouched vouched;
Thread* asker = nullptr;
// The latest question is of this. It keeps its number when it is asked again.
Digest asked_key{};
uint8_t number = 0;
bool is_open = false;

bool is_answered() {
  return exists() && backups_answer().is_given && backups_answer().number == number;
}

void ask(const DiskOrigin& origin) {
  if (!is_open || asked_key != origin.key()) {
    do number = (number + 1) % wire::FileQuestion::kNumbers;
    while (is_answered());
  }
  asked_key = origin.key();
  wire::FileQuestion question{.number = number, .key = asked_key};
  origin.path().view().copy(question.path.data(), question.path.size() - 1);
  control().question_for_twin.put(question);
}

std::optional<bool> read_answer() {
  is_open = !is_answered();
  if (!is_open && backups_answer().has_file) vouched.add(asked_key);
  return is_open ? std::nullopt : std::optional<bool>(backups_answer().has_file);
}

}  // namespace

bool exists() { return backups_answer().has_backup; }

bool cannot_be_asked() { return !exists() && backups_answer().is_given; }

bool has_ever_existed() { return vouched.has_had_backup(); }

bool has_had(const DiskOrigin& origin) { return vouched.has_included(origin.key()); }

std::optional<bool> has(const DiskOrigin& origin) {
  if (vouched.includes(origin.key())) return true;
  if (asker != nullptr) return wait_for_next_batch(), std::nullopt;
  ask(origin);
  asker = running_thread;
  if (!is_answered()) pause_call_for(kAskAgainAfterNs);
  asker = nullptr;
  return read_answer();
}

std::optional<bool> has_so_far(const DiskOrigin& origin) {
  if (vouched.includes(origin.key())) return true;
  if (asker != nullptr) return std::nullopt;
  return ask(origin), read_answer();
}

void take_answer() {
  vouched.note_backup(exists());
  if (asker != nullptr && (is_answered() || !exists())) wake_thread(*asker, Woken::kByEvent);
}

void forget_answers() { vouched.forget_words(); }

void give_answer() {
  std::optional<wire::FileQuestion> question = control().question_from_twin.take();
  if (!question) return;
  question->path.back() = 0;
  const bool has_file = DiskOrigin::keep_equal_copy(question->path.data(), question->key);
  wire::FileAnswer answer{.has_backup = 1, .is_given = 1, .has_file = has_file};
  answer.number = question->number;
  control().answer_for_twin.put(answer);
  wake_host();
}

}  // namespace abreast::guest::backups_disk
