// Runs that once failed, as scripts. Each folder of them has a file `demands`, whose lines say:
//
//   Test: NAME          the behaviour that is demanded. Several folders may share one test.
//   Complaint: PATTERN  a failure that matches all of this doesn't fail the test
//   Known-bug: NUMBER   and is that bug of docs/known-issues.md
//
// A script that passes just as well if nothing happens has a line of its own:
//
//   # Reaches: COUNT    one of its runs must add to that count of the simulator's summary
//
// To add one, see docs/testing/simulator.md.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "sim/run.h"
#include "support/known_bug.h"

namespace abreast::sim {
namespace {

namespace fs = std::filesystem;

// After a change to the protocol, a script's own seed makes other noise than it did.
constexpr uint64_t kSeedsPerScript = 10;

std::optional<std::string> value_in(const fs::path& path, const std::string& key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(key + ": ")) return line.substr(key.size() + 2);
  }
  return std::nullopt;
}

std::optional<std::string> demand(const fs::path& folder, const std::string& key) {
  return value_in(folder / "demands", key);
}

// The first failure of that folder's scripts.
std::string failure_of(const fs::path& folder) {
  const std::string known = demand(folder, "Complaint").value_or("nothing");
  std::string first;
  size_t scripts = 0;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    if (file.filename() == "demands") continue;
    const Script script = Script::load(file);
    ++scripts;
    Coverage coverage;
    for (uint64_t index = 0; index < kSeedsPerScript; ++index) {
      const uint64_t seed = script.seed().value_or(1) + index;
      const std::optional<std::string> failure = run(seed, script, false, coverage).failure;
      if (!failure) continue;
      EXPECT_THAT(*failure, testing::MatchesRegex(known))
          << "abreast-sim --trace --script " << file << " --seed " << seed;
      if (first.empty()) first = *failure;
    }
    if (const auto count = value_in(file, "# Reaches")) {
      EXPECT_GT(coverage.counts[*count], 0U) << file << " no longer reaches: " << *count;
    }
  }
  EXPECT_GT(scripts, 0);
  return first;
}

class Scripted : public testing::Test {
 public:
  explicit Scripted(std::vector<fs::path> folders) : folders_(std::move(folders)) {}

  void TestBody() override {
    for (const fs::path& folder : folders_) {
      EXPECT_TRUE(demand(folder, "Test")) << folder << " has no file `demands` that names a test.";
      const std::string failure = failure_of(folder);
      if (const auto bug = demand(folder, "Known-bug"))
        support::known_bug(std::stoi(*bug), [&] { EXPECT_EQ(failure, ""); });
    }
  }

 private:
  std::vector<fs::path> folders_;
};

bool register_tests() {
  std::map<std::string, std::vector<fs::path>> tests;
  for (const fs::path& folder : fs::directory_iterator(SCRIPTS))
    tests[demand(folder, "Test").value_or("EachFolderNamesItsTest")].push_back(folder);
  for (const auto& [name, folders] : tests) {
    testing::RegisterTest("Scripted", name.c_str(), nullptr, nullptr, __FILE__, __LINE__,
                          [each = folders]() -> Scripted* { return new Scripted(each); });
  }
  return !tests.empty();
}

const bool kHasScripts = register_tests();

TEST(Scripts, AreFound) { EXPECT_TRUE(kHasScripts); }

}  // namespace
}  // namespace abreast::sim
