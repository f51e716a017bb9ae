#include "load/supervisor.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <iostream>
#include <nlohmann/json.hpp>

#include "load/worker.h"

namespace abreast::load {
namespace {

constexpr Duration kGatherInterval = 5ms;
// Time for every worker to see the order before the first request is due.
constexpr Duration kLoadNotice = 20ms;

volatile std::sig_atomic_t stop_requested = 0;

std::ofstream open_timeline(const std::string& path) {
  std::ofstream file;  // While it is not open, it ignores what is written.
  if (!path.empty()) file.open(path);
  if (!file) or_throw(-1, "write " + path);
  return file;
}

void say(const std::string& line) { std::cerr << line + "\n"; }

}  // namespace

Supervisor::Supervisor(const Options& options)
    : options_(options),
      shared_(options.workers, options.cards),
      timeline_(open_timeline(options.timeline_path)),
      report_(options, clock_, std::cerr, timeline_) {
  shared_.orders.load_until = Time::max();
  for (Channel& channel : shared_.channels) readers_.emplace_back(&channel.ring);
  // Workers inherit this and never look at the flag, so a signal to the whole group is harmless.
  for (int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { stop_requested = 1; });
}

bool Supervisor::run() {
  say(fmt::format("starting seed={} workers={} pid={}", options_.seed, options_.workers, getpid()));
  for (uint32_t number = 0; number < options_.workers; ++number) start_worker(number);
  lead(Step::kConnect);
  say(fmt::format("connected connections={}", report_.connections_opened()));
  lead(Step::kOpen);

  Orders& orders = shared_.orders;
  orders.load_from = Clock::now() + kLoadNotice;
  report_.begin_load(orders.load_from);
  if (options_.duration > 0s) {
    orders.load_until = std::min(orders.load_until.load(), measured_from() + options_.duration);
  }
  next_progress_ = measured_from();
  lead(Step::kLoad);
  Time measured_until = std::min(orders.load_until.load(), Clock::now());
  next_progress_ = Time::max();

  say("closing");
  lead(Step::kClose);
  reap_workers(0);
  nlohmann::ordered_json result = report_.finish(measured_from(), measured_until);
  std::cout << result.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) << std::endl;
  return result["ok"];
}

void Supervisor::start_worker(uint32_t number) {
  pid_t supervisor = getpid();
  if (or_throw(fork(), "start a worker") > 0) return;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != supervisor) _exit(1);
  prctl(PR_SET_TIMERSLACK, 1);
  try {
    Worker(options_, number, shared_).run();
    _exit(0);
  } catch (const std::exception& error) {
    say(std::string("abreast-load: ") + error.what());
    _exit(1);
  }
}

void Supervisor::lead(Step step) {
  shared_.orders.step = step;
  for (bool finished = false; !finished;) {
    std::this_thread::sleep_for(kGatherInterval);
    Time now = Clock::now();
    if (stop_requested != 0 && now < shared_.orders.load_until.load()) {
      shared_.orders.load_until = now;
    }
    finished = std::all_of(shared_.channels.begin(), shared_.channels.end(),
                           [&](const Channel& channel) { return channel.finished_step == step; });
    gather();
    show_progress(now);
    reap_workers(WNOHANG);
  }
}

void Supervisor::gather() {
  // Horizons first: each speaks only for what was in its ring before it.
  Time horizon = Time::max();
  for (const Channel& channel : shared_.channels) {
    horizon = std::min(horizon, channel.horizon.load());
  }
  std::array<uint8_t, Channel::kMaxRecordBytes> scratch{};
  for (auto& reader : readers_) {
    while (auto record = reader.read(scratch)) {
      uint8_t tag = record->front();
      Bytes body = record->subspan(1);
      if (tag == Channel::kExchangeTag) {
        report_.add(Reader(body).take<Exchange>().value());
      } else {
        report_.add({static_cast<Failure>(tag), std::string(body.begin(), body.end())});
      }
    }
    ABREAST_CHECK(!reader.broken());
  }
  report_.settle(horizon);
}

void Supervisor::show_progress(Time now) {
  if (now < next_progress_) return;
  std::string progress = report_.take_progress();
  if (std::exchange(measuring_, true)) {
    say(fmt::format("progress seconds={} {}", (next_progress_ - measured_from()) / 1s, progress));
  } else {
    say(fmt::format("measuring unix_ms={}", clock_.unix_ms(measured_from())));
  }
  next_progress_ += 1s;
}

void Supervisor::reap_workers(int wait_options) {
  int status = 0;
  while (waitpid(-1, &status, wait_options) > 0) {
    if (status != 0) throw Error("A worker could not carry on.");
  }
}

}  // namespace abreast::load
