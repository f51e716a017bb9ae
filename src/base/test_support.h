// What tests of real I/O have in common.
#pragma once

#include <filesystem>
#include <string>
#include <thread>

#include "base/error.h"
#include "base/time.h"

namespace abreast {

// A fresh folder, removed with all that is in it.
class TemporaryFolder {
 public:
  TemporaryFolder() {
    std::string pattern = std::filesystem::temp_directory_path() / "abreast-test-XXXXXX";
    or_throw(mkdtemp(pattern.data()) == nullptr ? -1 : 0, "create a temporary folder");
    path_ = pattern;
  }
  TemporaryFolder(const TemporaryFolder&) = delete;
  TemporaryFolder& operator=(const TemporaryFolder&) = delete;
  ~TemporaryFolder() {
    std::error_code ignored;
    std::filesystem::remove_all(path_, ignored);
  }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Calls `attempt` until it gives something true, and returns that. The deadline is only there to
// end a test that has failed, so is long enough for the busiest machine.
template <typename Attempt>
auto eventually(Attempt attempt) {
  for (Time deadline = Clock::now() + 60s; Clock::now() < deadline;) {
    if (auto result = attempt()) return result;
    std::this_thread::sleep_for(100us);
  }
  throw Error("What the test was waiting for never happened.");
}

// The sentence that `action` throws, or an empty string.
template <typename Action>
std::string error_from(Action action) {
  try {
    action();
  } catch (const Error& error) {
    return error.what();
  }
  return "";
}

}  // namespace abreast
