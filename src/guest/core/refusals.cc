#include "guest/core/refusals.h"

#include <algorithm>
#include <cstdio>

#include "guest/core/kernel.h"
#include "guest/core/machine.h"

namespace abreast::guest {
namespace {

// So that advice about many files leaves room for the refusals.
constexpr size_t kMaxAdvice = 16;

bool serving = false;
std::array<Remark, kMaxRemarks> remarks;
std::array<uint64_t, kMaxRemarks> refusal_counts;
size_t remark_count = 0;
size_t advice_count = 0;
Digest remarks_hash{};

template <typename... Values>
Sentence sentence_of(const char* format, Values... values) {
  Sentence sentence{};
  std::snprintf(sentence.data(), sentence.size(), format, values...);
  return sentence;
}

// Stands for every refusal that finds the list full.
constexpr Remark kOverflow = {.call = {"others"}, .text = {"there are too many kinds to list"}};

size_t place_of(const Remark& remark) {
  return std::find(remarks.begin(), remarks.begin() + remark_count, remark) - remarks.begin();
}

// Says whether it is new.
bool add(const Remark& remark) {
  size_t room = remark == kOverflow ? kMaxRemarks : kMaxRemarks - 1;
  if (remark_count >= room || place_of(remark) < remark_count) return false;
  remarks[remark_count++] = remark;
  remarks_hash = digest_of(bytes_of(remark), remarks_hash);
  publish_remarks();
  return true;
}

void give(Verdict& verdict, const Sentence& sentence) {
  if (verdict.given != 0) return;
  verdict.reason = sentence;
  verdict.given = 1;
}

}  // namespace

void begin_serving() {
  if (!serving) serving = true;  // a store each time would dirty the page
}

bool has_begun_serving() { return serving; }

long refuse(const char* call, const char* reason, int error) {
  Remark remark{.text = sentence_of("%s", reason)};
  std::snprintf(remark.call.data(), remark.call.size(), "%s", call);
  if (add(remark)) warn(sentence_of("The system call %s was refused: %s.", call, reason).data());
  size_t place = place_of(remark);
  if (place == remark_count) {
    add(kOverflow);
    place = place_of(kOverflow);
  }
  control().refusal_counts[place] = ++refusal_counts[place];
  return -error;
}

void give_up(std::string_view reason) {
  give(control().unprotectable,
       sentence_of("%.*s", static_cast<int>(reason.size()), reason.data()));
  die("The server can't be protected.");
}

long refuse_process(const char* call) {
  long result = refuse(call, kOneProcessOnly, ENOSYS);
  if (serving) return result;
  give_up(sentence_of("it called %s as it started. Set it to stay in the foreground, in one "
                      "process, without workers or helper programs, or raise guest.max_processes",
                      call)
              .data());
}

void remark_at_start(const char* format, const char* text) {
  if (serving || advice_count == kMaxAdvice) return;
  Remark remark{.text = sentence_of(format, text)};
  if (!add(remark)) return;
  ++advice_count;
  warn(remark.text.data());
}

// Not by snprintf(), which uses the thread's local storage.
void name_unlike_file(std::string_view path) {
  Sentence sentence{};
  size_t length = 0;
  for (std::string_view part : {std::string_view("the server has "),
                                path,
                                {" open, and this machine's copy is missing or different"}}) {
    length += part.copy(&sentence[length], sentence.size() - 1 - length);
  }
  give(control().unlike_twin, sentence);
}

long report_unlike_file(const char* path) {
  name_unlike_file(path);
  return refuse("read", "an open file is missing or different on this machine", EIO);
}

void publish_remarks() {
  for (size_t place = 0; place < remark_count; ++place) {
    control().refusal_counts[place].store(refusal_counts[place], std::memory_order_relaxed);
  }
  if (machine().published_remarks_hash == remarks_hash) return;
  machine().published_remarks_hash = remarks_hash;
  std::copy_n(remarks.begin(), remark_count, control().remarks.begin());
  control().remark_count = remark_count;
}

}  // namespace abreast::guest
