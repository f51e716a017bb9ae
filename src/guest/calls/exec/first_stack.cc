#include "guest/calls/exec/first_stack.h"

#include "guest/calls/memory.h"
#include "guest/core/address_space.h"
#include "guest/core/entropy.h"
#include "guest/core/gauges.h"
#include "guest/core/identity.h"
#include "guest/core/resource_limits.h"
#include "guest/filesystem/short_cuts_file.h"

namespace abreast::guest {
namespace {

constexpr std::string_view kEndOfWord("\0", 1);
// Linux's limits. All words, with their pointers, may take a quarter of the stack's limit.
constexpr size_t kMaxWordBytes = 128 << 10;
constexpr size_t kMaxTextBytes = kStackBytes / 4;
constexpr size_t kGuardBytes = 1 << 20;

constexpr std::string_view kPlatform = "x86_64";
constexpr std::string_view kGlibcsLoader = "/lib64/ld-linux-x86-64.so.2";
// The host sets these three: see io/launch/spawn.cc.
constexpr std::string_view kPreload = "LD_PRELOAD=";
constexpr std::string_view kTunables = "GLIBC_TUNABLES=";
constexpr std::string_view kOpensslsMask = "OPENSSL_ia32cap=";

constexpr auto kInheritedKeys = std::to_array<uint64_t>(
    {AT_SYSINFO_EHDR, AT_MINSIGSTKSZ, AT_HWCAP, AT_HWCAP2, AT_PAGESZ, AT_CLKTCK});

std::array<uint64_t, kInheritedKeys.size()> inherited_values;  // 0 if Linux gave none
// The host's parts of those variables.
std::string_view runtimes_path;
std::string_view processors_tunables;
std::string_view openssls_mask;

std::string_view kept_copy(std::string_view text) {
  auto* copy = static_cast<char*>(heap::allocate(text.size()));
  return {copy, text.copy(copy, text.size())};
}

// Takes it off the list.
std::string_view take_item(std::string_view& list, std::string_view separators) {
  const std::string_view item(list.data(), std::min(list.find_first_of(separators), list.size()));
  list.remove_prefix(std::min(item.size() + 1, list.size()));
  return item;
}

// Says whether the variable is that one. If so, it leaves only the value.
bool take_name(std::string_view& variable, std::string_view name) {
  return variable.starts_with(name) && (variable.remove_prefix(name.size()), true);
}

std::string_view word_at(const char* text) { return {text, strnlen(text, kMaxWordBytes)}; }

size_t room_for_words() {
  return std::clamp<size_t>(soft_limit(RLIMIT_STACK) / 4, kMaxWordBytes, kMaxTextBytes);
}

uintptr_t address_of_segment_table(const ElfFile& elf) {
  for (const Elf64_Phdr& segment : elf.segments) {
    const uint64_t offset = elf.header.e_phoff - segment.p_offset;
    if (segment.p_type == PT_LOAD && offset < segment.p_filesz) return segment.p_vaddr + offset;
  }
  return 0;
}

// Gives its top. The guard above makes it a mapping of its own in /proc/self/maps, which is where
// glibc looks for the first thread's stack.
long map_stack(const ElfFile& program) {
  const Elf64_Phdr* wish = program.find_segment(PT_GNU_STACK);
  const int protection =
      kReadWrite | (wish != nullptr && (wish->p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  const long mapped = sys_mmap(0, kGuardBytes + kStackBytes + kPageBytes, PROT_NONE,
                               MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapped < 0) return mapped;
  const long failure = sys_mprotect(mapped + kGuardBytes, kStackBytes, protection);
  return failure != 0 ? failure : mapped + static_cast<long>(kGuardBytes + kStackBytes);
}

template <typename T>
Bytes bytes_between(const T* begin, const T* end) {
  return {reinterpret_cast<const uint8_t*>(begin), reinterpret_cast<const uint8_t*>(end)};
}

}  // namespace

void note_first_stack(char** environment) {
  for (; *environment != nullptr; ++environment) {
    std::string_view text = *environment;
    if (take_name(text, kPreload)) {
      runtimes_path = kept_copy(take_item(text, ":"));
    } else if (take_name(text, kTunables)) {
      processors_tunables = kept_copy(take_item(text, ":"));
    } else if (take_name(text, kOpensslsMask)) {
      openssls_mask = kept_copy(text);
    }
  }
  const auto* entry = reinterpret_cast<const Elf64_auxv_t*>(environment + 1);
  for (; entry->a_type != AT_NULL; ++entry) {
    const auto* key = std::ranges::find(kInheritedKeys, entry->a_type);
    if (key != kInheritedKeys.end())
      inherited_values[key - kInheritedKeys.begin()] = entry->a_un.a_val;
  }
}

FirstStack::~FirstStack() {
  if (text_ != nullptr) window::return_borrowed(reinterpret_cast<uintptr_t>(text_), kMaxTextBytes);
}

void FirstStack::append(std::string_view text) {
  has_overflowed_ |= text.size() >= kMaxWordBytes ||
                     bytes_ + text.size() + (count_ + 1) * sizeof(char*) > room_for_words();
  if (!has_overflowed_) bytes_ += text.copy(&text_[bytes_], text.size());
}

void FirstStack::add(std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) append(part);
  append(kEndOfWord);
  ++count_;
}

void FirstStack::add_arguments(const Executable& found, const char* const* arguments) {
  for (size_t index = found.script_count; index-- > 0;) {
    add({found.scripts[index].interpreter});
    if (const char* argument = found.scripts[index].argument) add({argument});
  }
  // There is always a first, and a script's name takes its place.
  const char* first = arguments != nullptr && *arguments != nullptr ? *arguments++ : "";
  add({word_at(found.script_count > 0 ? found.name.data() : first)});
  for (; arguments != nullptr && *arguments != nullptr && !has_overflowed_; ++arguments)
    add({word_at(*arguments)});
}

// The short cuts take the place of the runtime, which must not be loaded twice.
void FirstStack::add_preloads(const Executable& found, std::string_view given) {
  const size_t before = bytes_;
  auto add_item = [&](std::string_view path) {
    append(bytes_ == before ? kPreload : ":");
    append(path);
  };
  if (found.loaders_path.data() == kGlibcsLoader) add_item(kShortCutsPath);
  while (!given.empty()) {
    const std::string_view path = take_item(given, ": ");
    if (!path.empty() && path != runtimes_path && path != kShortCutsPath) add_item(path);
  }
  if (bytes_ != before) add({});
}

// What hides the processor's features is put back if the caller has dropped it.
void FirstStack::add_environment(const Executable& found, const char* const* environment) {
  std::string_view preloads;
  std::string_view tunables;
  bool has_openssls_mask = false;
  for (; environment != nullptr && *environment != nullptr && !has_overflowed_; ++environment) {
    std::string_view text = word_at(*environment);
    if (take_name(text, kPreload)) {
      preloads = text;
    } else if (take_name(text, kTunables)) {
      tunables = text;
    } else {
      has_openssls_mask |= text.starts_with(kOpensslsMask);
      add({text});
    }
  }
  add_preloads(found, preloads);
  if (tunables.find(processors_tunables) != std::string_view::npos) {
    add({kTunables, tunables});
  } else {
    add({kTunables, processors_tunables, tunables.empty() ? "" : ":", tunables});
  }
  if (!has_openssls_mask) add({kOpensslsMask, openssls_mask});
}

long FirstStack::take_words(const Executable& found, const char* const* arguments,
                            const char* const* environment) {
  text_ = reinterpret_cast<char*>(window::borrow(kMaxTextBytes));
  if (text_ == nullptr) return refuse_at(Limit::kAddresses, "execve", ENOMEM);
  add_arguments(found, arguments);
  argument_count_ = count_;
  arguments_end_ = bytes_;
  add_environment(found, environment);
  environment_end_ = bytes_;
  append(found.name.data());
  append(kEndOfWord);
  return has_overflowed_ ? -E2BIG : 0;
}

long FirstStack::build(const Executable& found, uintptr_t programs_bias,
                       uintptr_t loaders_bias) const {
  constexpr size_t kRandomBytes = 16;
  constexpr uintptr_t kAlignment = 16;
  const long top = map_stack(found.program);
  if (top < 0) return top;
  char* const text = reinterpret_cast<char*>(top) - sizeof(uint64_t) - bytes_;
  std::copy_n(text_, bytes_, text);
  char* const platform = text - kPlatform.size() - 1;
  kPlatform.copy(platform, kPlatform.size());
  auto* const random = reinterpret_cast<uint8_t*>(platform) - kRandomBytes;
  draw_entropy({random, kRandomBytes});

  const Elf64_Ehdr& header = found.program.header;
  const auto own_entries = std::to_array<std::pair<uint64_t, uint64_t>>(
      {{AT_PHDR, programs_bias + address_of_segment_table(found.program)},
       {AT_PHENT, header.e_phentsize},
       {AT_PHNUM, header.e_phnum},
       {AT_BASE, loaders_bias},
       {AT_FLAGS, 0},
       {AT_ENTRY, programs_bias + header.e_entry},
       {AT_UID, own_user()},
       {AT_EUID, own_user()},
       {AT_GID, own_group()},
       {AT_EGID, own_group()},
       {AT_SECURE, 0},
       {AT_RANDOM, reinterpret_cast<uintptr_t>(random)},
       {AT_EXECFN, reinterpret_cast<uintptr_t>(text + environment_end_)},
       {AT_PLATFORM, reinterpret_cast<uintptr_t>(platform)},
       {AT_NULL, 0}});
  // The number of arguments, two lists that end with null, and the pairs.
  const size_t most_words = 1 + count_ + 2 + 2 * (kInheritedKeys.size() + own_entries.size());
  const uintptr_t pointer =
      (reinterpret_cast<uintptr_t>(random) - most_words * sizeof(uint64_t)) & -kAlignment;
  auto* next = reinterpret_cast<uint64_t*>(pointer);
  *next++ = argument_count_;
  const char* word = text;
  for (const size_t end : {arguments_end_, environment_end_}) {
    for (; word < text + end; word += std::strlen(word) + 1)
      *next++ = reinterpret_cast<uintptr_t>(word);
    *next++ = 0;
  }
  const uint64_t* const vector = next;
  auto add_entry = [&](uint64_t key, uint64_t value) {
    *next++ = key;
    *next++ = value;
  };
  for (size_t index = 0; index < kInheritedKeys.size(); ++index) {
    if (inherited_values[index] != 0) add_entry(kInheritedKeys[index], inherited_values[index]);
  }
  for (const auto& [key, value] : own_entries) add_entry(key, value);

  ExecutedProgram& executed = this_address_space().executed;
  executed.stack_begin = top - kStackBytes;
  executed.arguments = bytes_between(text, text + arguments_end_);
  executed.environment = bytes_between(text + arguments_end_, text + environment_end_);
  executed.auxiliary_vector = bytes_between<uint64_t>(vector, next);
  return static_cast<long>(pointer);
}

}  // namespace abreast::guest
