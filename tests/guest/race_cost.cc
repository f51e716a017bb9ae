// Compares ways to keep twins' threads from taking locks in different orders. It is a model of the
// sale load on real cores, outside Abreast: journal/races-are-left-to-checkpoints.md has its
// figures.
//
// usage: race_cost free|hint|input|schedule THREADS REQUESTS_PER_S WORK_NS
#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cmath>
#include <iostream>
#include <random>
#include <thread>
#include <vector>

namespace {

constexpr size_t kLocks = 64;  // as in the authorizer
constexpr size_t kMostThreads = 16;
constexpr size_t kCards = 1 << 24;
constexpr double kSkew = 0.9;
constexpr int64_t kSeconds = 2;
constexpr int64_t kHintTakesNs = 100'000;  // longer than the input does
constexpr int64_t kPatienceNs = 2'000'000;

enum class Order {
  kFree,
  kHint,      // the backup follows the primary's order at each lock
  kInput,     // a request takes its lock after all earlier ones have
  kSchedule,  // the same, in the order in which undisturbed cores would come to their locks
};

int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

template <typename Condition>
void await(Condition met, int64_t most_ns = kPatienceNs) {
  for (const int64_t began_ns = now_ns(); !met() && now_ns() - began_ns < most_ns;)
    __builtin_ia32_pause();
}

struct Request {
  int64_t comes_at_ns;
  int64_t rank;
  uint32_t card;
};
using Queues = std::vector<std::vector<Request>>;

Queues make_requests(Order order, size_t threads, double rate, int64_t work_ns) {
  std::vector<double> weights(kCards);
  for (size_t card = 0; card < kCards; ++card) weights[card] = std::pow(card + 1, -kSkew);
  std::discrete_distribution<uint32_t> cards(weights.begin(), weights.end());
  std::exponential_distribution<double> gaps(rate / 1e9);
  std::mt19937_64 random(std::random_device{}());
  Queues queues(threads);
  for (double at_ns = 0; at_ns < kSeconds * 1e9;) {
    auto& queue = queues[random() % threads];
    const auto comes_at_ns = static_cast<int64_t>(at_ns += gaps(random));
    const int64_t done_ns = std::max(comes_at_ns, queue.empty() ? 0 : queue.back().rank) + work_ns;
    queue.push_back(
        {comes_at_ns, order == Order::kSchedule ? done_ns : comes_at_ns, cards(random)});
  }
  return queues;
}

struct Answer {
  uint32_t place_at_lock = 0;
  uint32_t sequence = 0;
  std::atomic<int64_t> made_at_ns = 0;
};

struct Twin {
  struct alignas(128) Lock {
    std::atomic_flag is_held;
    std::atomic<uint32_t> takings = 0;
  };
  struct alignas(128) Progress {
    std::atomic<int64_t> next_rank = 0;
  };

  void await_turn(Order order, const Answer* hint, const Lock& lock, int64_t rank) {
    if (hint != nullptr) {
      await([&] { return hint->made_at_ns != 0 && now_ns() >= hint->made_at_ns + kHintTakesNs; },
            50 * kPatienceNs);
      await([&] { return hint->made_at_ns == 0 || lock.takings >= hint->place_at_lock; });
    } else if (order == Order::kInput || order == Order::kSchedule) {
      for (size_t other = 0; other < answers.size(); ++other)
        await([&] { return progress[other].next_rank >= rank; });
    }
  }

  void serve(Order order, const Twin* leader, size_t thread, const std::vector<Request>& queue,
             int64_t start_ns, int64_t work_ns) {
    for (size_t index = 0; index < queue.size(); ++index) {
      const Request& request = queue[index];
      progress[thread].next_rank = request.rank;
      await([&] { return now_ns() >= start_ns + request.comes_at_ns; }, INT64_MAX);
      await([] { return false; }, work_ns);
      Lock& lock = locks[request.card % kLocks];
      await_turn(order, leader != nullptr ? &leader->answers[thread][index] : nullptr, lock,
                 request.rank);
      while (lock.is_held.test_and_set()) __builtin_ia32_pause();
      Answer& answer = answers[thread][index];
      answer.sequence = ++sequences[request.card];
      answer.place_at_lock = lock.takings++;
      lock.is_held.clear();
      answer.made_at_ns = now_ns();
    }
    progress[thread].next_rank = INT64_MAX;
  }

  std::array<Lock, kLocks> locks;
  std::array<Progress, kMostThreads> progress;
  std::vector<uint32_t> sequences = std::vector<uint32_t>(kCards);
  std::vector<std::vector<Answer>> answers;
};

void report(const Queues& queues, const std::array<Twin, 2>& twins, int64_t start_ns) {
  std::vector<int64_t> waits_ns;
  size_t differing = 0;
  for (size_t thread = 0; thread < queues.size(); ++thread) {
    for (size_t index = 0; index < queues[thread].size(); ++index) {
      const Answer& first = twins[0].answers[thread][index];
      const Answer& second = twins[1].answers[thread][index];
      differing += first.sequence != second.sequence ? 1 : 0;
      waits_ns.push_back(std::max<int64_t>(first.made_at_ns + kHintTakesNs, second.made_at_ns) -
                         start_ns - queues[thread][index].comes_at_ns);
    }
  }
  std::sort(waits_ns.begin(), waits_ns.end());
  std::cout << "differing_ppm=" << differing * 1'000'000 / waits_ns.size()
            << " p50_us=" << waits_ns[waits_ns.size() / 2] / 1000
            << " p99_us=" << waits_ns[waits_ns.size() * 99 / 100] / 1000 << "\n";
}

}  // namespace

int main(int count, char** words) {
  constexpr std::array<std::string_view, 4> kNames = {"free", "hint", "input", "schedule"};
  const auto* name = count == 5 ? std::ranges::find(kNames, words[1]) : kNames.end();
  if (name == kNames.end()) {
    std::cerr << "usage: race_cost free|hint|input|schedule THREADS REQUESTS_PER_S WORK_NS\n";
    return 2;
  }
  const auto order = static_cast<Order>(name - kNames.begin());
  const size_t threads = std::clamp<size_t>(std::stoul(words[2]), 1, kMostThreads);
  const int64_t work_ns = std::stol(words[4]);
  const Queues queues = make_requests(order, threads, std::stod(words[3]), work_ns);
  std::array<Twin, 2> twins;
  for (Twin& twin : twins) {
    for (const auto& queue : queues) twin.answers.emplace_back(queue.size());
  }
  const int64_t start_ns = now_ns() + 200'000'000;
  std::vector<std::thread> running;
  for (Twin& twin : twins) {
    const Twin* leader = order == Order::kHint && &twin != twins.data() ? twins.data() : nullptr;
    for (size_t thread = 0; thread < threads; ++thread)
      running.emplace_back(&Twin::serve, &twin, order, leader, thread, std::cref(queues[thread]),
                           start_ns, work_ns);
  }
  for (std::thread& thread : running) thread.join();
  std::cout << *name << " ";
  report(queues, twins, start_ns);
}
