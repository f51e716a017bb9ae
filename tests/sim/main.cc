// abreast-sim: runs many seeds, or traces one. See docs/testing/simulator.md.
#include <fmt/core.h>
#include <regex.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <future>
#include <mutex>
#include <random>
#include <set>

#include "base/cores.h"
#include "sim/run.h"
#include "sim/rungs.h"
#include "sim/scenario.h"

namespace abreast::sim {
namespace {

struct Options {
  uint64_t first_seed = uint64_t{std::random_device()()} << 16;
  uint64_t runs = 1;
  unsigned threads = std::min(usable_cores(), 8U);
  uint64_t most_failures = 1;
  std::optional<regex_t> until;
  Script script;
  std::string kept_scripts;  // a folder
  bool is_scripted = false;  // beyond asking for an overload
  bool overload = false;
  bool writes_script = false;
  bool only_sick = false;
  bool trace = false;
  bool twice = false;
};

// Enough for the rarest rung to be reached some twenty times.
constexpr uint64_t kRunsThatReachEachRung = 600;

thread_local uint64_t current_seed = 0;

// A failed assertion in the code under test must name its seed like any other failure.
void name_seed(int signal) {
  std::array<char, 64> text{"FAILED by crashing: seed "};
  char* end = std::to_chars(std::ranges::find(text, '\0'), &text.back(), current_seed).ptr;
  *end++ = '\n';
  std::ignore = write(STDERR_FILENO, text.data(), end - text.data());
  std::signal(signal, SIG_DFL);
}

// The very same run is a scripted test, which fails unless it is marked for a known bug.
bool is_kept(const Options& options, const Result& result) {
  if (options.kept_scripts.empty()) return false;
  return std::ranges::any_of(
      std::filesystem::recursive_directory_iterator(options.kept_scripts), [&](const auto& entry) {
        if (!entry.is_regular_file()) return false;
        std::ifstream file(entry.path());
        return std::string(std::istreambuf_iterator<char>(file), {}).ends_with(result.script);
      });
}

bool matches(const regex_t& pattern, const std::string& text) {
  return regexec(&pattern, text.c_str(), 0, nullptr, 0) == 0;
}

bool has_ailment(uint64_t seed, Script script) {
  Random random(seed);
  return Scenario(random, script).ailment.has_value();
}

Result run_seed(const Options& options, uint64_t seed, Coverage& coverage) {
  current_seed = seed;
  Result result = run(seed, options.script, options.trace, coverage);
  Coverage ignored;
  if (options.twice && run(seed, Script(result.script), false, ignored).digest != result.digest) {
    result.failure = "replay: the same seed, with its own script, gave another run";
  }
  return result;
}

void print(const Coverage& coverage) {
  std::set<std::string> kinds;
  for (const auto& [step, faults] : coverage.faults_by_step) {
    for (const auto& [kind, count] : faults) kinds.insert(kind);
  }
  fmt::print("{:26}", "faults, by moment");
  for (const std::string& kind : kinds)
    fmt::print(" {:>{}}", kind, std::max<size_t>(kind.size(), 5));
  for (auto [step, faults] : coverage.faults_by_step) {
    fmt::print("\n{:26}", step);
    for (const std::string& kind : kinds) {
      fmt::print(" {:{}}", faults[kind], std::max<size_t>(kind.size(), 5));
    }
  }
  fmt::print("\n\n");
  for (const auto& [what, count] : coverage.counts) fmt::print("{:12} {}\n", count, what);
  fmt::print("{:12.0f} ms was the longest stall under a single fault\n",
             to_milliseconds(coverage.longest_stall));
  fmt::print("{:12.0f} ms was the longest that output was held\n",
             to_milliseconds(coverage.longest_hold));
}

bool reaches_each_rung(const Coverage& coverage) {
  std::vector<std::string> missed(kRungNames.begin(), kRungNames.end());
  // A guest that writes too fast is slowed, and as a rule keeps its backup.
  for (replica::Cause reason : kReasonsToPart) {
    if (reason != replica::Cause::kImage) missed.push_back(name_of(reason));
  }
  std::erase_if(missed, [&](const std::string& rung) { return coverage.counts.contains(rung); });
  for (const std::string& rung : missed) fmt::print("FAILED to reach {}\n", rung);
  return missed.empty();
}

int write_script(const Options& options) {
  Coverage ignored;
  const Result result = run_seed(options, options.first_seed, ignored);
  fmt::print("# {}\n{}", result.failure.value_or("It passed."), result.script);
  return 0;
}

int run_all(const Options& options) {
  fmt::print("Running {} seeds from {}.\n", options.runs, options.first_seed);
  std::atomic<uint64_t> begun = 0;
  std::atomic<uint64_t> failures = 0;
  std::atomic<bool> is_over = false;
  std::mutex mutex;
  Coverage total;
  auto work = [&] {
    Coverage coverage;
    for (uint64_t index = 0; !is_over && (index = begun++) < options.runs;) {
      uint64_t seed = options.first_seed + index;
      if (options.only_sick && !has_ailment(seed, options.script)) continue;
      const Result result = run_seed(options, seed, coverage);
      if (!result.failure) continue;
      if (is_kept(options, result)) {
        fmt::print("Seed {} is left to the test of its script: {}\n", seed, *result.failure);
      } else {
        const bool is_last = ++failures >= options.most_failures;
        if (options.until ? matches(*options.until, *result.failure) : is_last) is_over = true;
        fmt::print("FAILED seed {}: {}\n", seed, *result.failure);
      }
    }
    std::lock_guard lock(mutex);
    total.add(coverage);
  };
  std::vector<std::future<void>> threads(options.trace ? 1 : options.threads);
  for (auto& thread : threads) thread = std::async(std::launch::async, work);
  for (auto& thread : threads) thread.get();

  const bool misses_a_rung = !is_over && options.overload && !options.is_scripted &&
                             options.runs >= kRunsThatReachEachRung && !reaches_each_rung(total);
  if (failures > 0) {
    fmt::print("To see why, add --trace --seed SEED --runs 1. To keep it, add --write-script.\n");
    return 1;
  }
  if (!options.trace) print(total);
  if (misses_a_rung) return 1;
  fmt::print("All {} seeds passed.\n", options.runs);
  return 0;
}

}  // namespace
}  // namespace abreast::sim

int main(int argc, char** argv) try {
  abreast::sim::Options options;
  CLI::App app("Runs Abreast's protocol among simulated guests, clients and faults.");
  std::string path;
  std::vector<std::string> lines;
  auto* seed = app.add_option("--seed", options.first_seed,
                              "The first seed; by default the script's, or a fresh one");
  seed->envname("ABREAST_SEED");
  app.add_option("--script", path, "A file of choices, which overrule those of each seed");
  app.add_option("--kept-scripts", options.kept_scripts,
                 "Leave a failure to its own test if this folder has its script");
  app.add_option("--set", lines, "One more choice, as NAME=VALUE");
  app.add_flag("--write-script", options.writes_script, "Print the first seed's run as a script");
  app.add_option("--runs", options.runs, "How many seeds, counting up from it")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber);
  app.add_option_function<std::string>(
      "--until",
      [&](const std::string& pattern) {
        if (regcomp(&options.until.emplace(), pattern.c_str(), REG_EXTENDED | REG_NOSUB) != 0)
          throw CLI::ValidationError("--until", "That is no regular expression.");
      },
      "Stop only at a failure that matches this pattern");
  app.add_flag("--overload", options.overload, "Overload the pair, in place of faults");
  app.add_flag("--sick", options.only_sick, "Skip the seeds in which no machine is sick");
  app.add_flag("--trace", options.trace, "Print all that happens");
  app.add_flag("--twice", options.twice, "Check that each seed replays exactly");
  CLI11_PARSE(app, argc, argv);

  if (!path.empty()) options.script = abreast::sim::Script::load(path);
  if (options.overload) options.script.add("weather = overload");
  for (const std::string& line : lines) options.script.add(line);
  options.is_scripted = !path.empty() || !lines.empty();
  if (seed->empty()) options.first_seed = options.script.seed().value_or(options.first_seed);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (int signal : {SIGABRT, SIGSEGV}) std::signal(signal, abreast::sim::name_seed);
  return options.writes_script ? write_script(options) : run_all(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
