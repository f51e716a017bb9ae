// abreast-sim: runs many seeds, or traces one. See docs/simulator.md.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <charconv>
#include <csignal>
#include <mutex>
#include <random>
#include <set>
#include <thread>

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
  bool overload = false;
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

bool has_ailment(uint64_t seed) {
  Random random(seed);
  return Scenario(random, false).ailment.has_value();
}

Result run_seed(const Options& options, uint64_t seed, Coverage& coverage) {
  current_seed = seed;
  Result result = run(seed, options.overload, options.trace, coverage);
  Coverage ignored;
  if (options.twice && run(seed, options.overload, false, ignored).digest != result.digest) {
    result.failure = "replay: the same seed gave another run";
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
  for (replica::Cause reason : kReasonsToPart) missed.push_back(name_of(reason));
  std::erase_if(missed, [&](const std::string& rung) { return coverage.counts.contains(rung); });
  for (const std::string& rung : missed) fmt::print("FAILED to reach {}\n", rung);
  return missed.empty();
}

int run_all(const Options& options) {
  fmt::print("Running {} seeds from {}.\n", options.runs, options.first_seed);
  std::atomic<uint64_t> begun = 0;
  std::atomic<uint64_t> failures = 0;
  std::mutex mutex;
  Coverage total;
  auto work = [&] {
    Coverage coverage;
    for (uint64_t index = 0;
         failures < options.most_failures && (index = begun++) < options.runs;) {
      uint64_t seed = options.first_seed + index;
      if (options.only_sick && !has_ailment(seed)) continue;
      if (auto failure = run_seed(options, seed, coverage).failure) {
        ++failures;
        fmt::print("FAILED seed {}: {}\n", seed, *failure);
      }
    }
    std::lock_guard lock(mutex);
    total.add(coverage);
  };
  std::vector<std::jthread> threads(options.trace ? 1 : options.threads);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();

  if (failures > 0) {
    fmt::print("To see why: abreast-sim {}--trace --seed SEED\n",
               options.overload ? "--overload " : "");
    return 1;
  }
  if (!options.trace) print(total);
  if (options.overload && options.runs >= kRunsThatReachEachRung && !reaches_each_rung(total))
    return 1;
  fmt::print("All {} seeds passed.\n", options.runs);
  return 0;
}

}  // namespace
}  // namespace abreast::sim

int main(int argc, char** argv) try {
  abreast::sim::Options options;
  CLI::App app("Runs Abreast's protocol among simulated guests, clients and faults.");
  app.add_option("--seed", options.first_seed, "The first seed; by default a fresh one");
  app.add_option("--runs", options.runs, "How many seeds, counting up from it")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.threads)->check(CLI::PositiveNumber);
  app.add_option("--most-failures", options.most_failures, "Stop after this many")
      ->check(CLI::PositiveNumber);
  app.add_flag("--overload", options.overload, "Overload the pair, in place of faults");
  app.add_flag("--sick", options.only_sick, "Skip the seeds in which no machine is sick");
  app.add_flag("--trace", options.trace, "Print all that happens");
  app.add_flag("--twice", options.twice, "Check that each seed replays exactly");
  CLI11_PARSE(app, argc, argv);

  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (int signal : {SIGABRT, SIGSEGV}) std::signal(signal, abreast::sim::name_seed);
  return abreast::sim::run_all(options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
