// A client for memcached. Its connections race to add 1 to counters, by gets and cas, and it checks
// that each counter's values and CAS numbers form one chain: that of a single server.
//
// It writes progress to standard error, and at the end one JSON object to standard output.
#include <fmt/core.h>
#include <sys/epoll.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <nlohmann/json.hpp>
#include <random>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/fine_histogram.h"
#include "load/options.h"

namespace abreast::load {
namespace {

constexpr Duration kProgressEvery = 50ms;

volatile sig_atomic_t stop_asked = 0;

struct ChainOptions {
  std::string server;
  size_t connections = 16;
  size_t keys = 4;
  size_t first_key = 0;
  double duration_s = 0;
  double max_stall_ms = 2000;
};

struct Counter {
  std::vector<uint64_t> cas_of_value;  // 0 until it is seen
  uint64_t stored = 0;                 // how many cas have succeeded
  uint64_t reached = 0;                // the server has shown that it is at least this
  uint64_t offered = 0;                // and it can't be more than this
  std::vector<bool> won;               // by the value that a cas succeeded from
};

struct Connection {
  enum class Asked { kNothing, kSet, kGets, kCas };

  Descriptor socket;
  Asked asked = Asked::kNothing;
  size_t key = 0;
  uint64_t value = 0;  // for a gets, the least that it may give; for a cas, what that gave
  Time asked_at;
  std::string input;
};

void expect(bool holds, const Connection& connection, const char* problem) {
  if (!holds) throw Error(fmt::format("Key {} {}: {}", connection.key, problem, connection.input));
}

class Chains {
 public:
  explicit Chains(const ChainOptions& options)
      : options_(options), counters_(options.keys), connections_(options.connections) {
    sockaddr_in address = parse_server(options.server);
    for (Connection& connection : connections_) {
      connection.socket = Descriptor(or_throw(socket(AF_INET, SOCK_STREAM, 0), "open a socket"));
      int fd = connection.socket.get();
      or_throw(connect(fd, reinterpret_cast<sockaddr*>(&address), sizeof address), "connect");
      epoll_event event{.events = EPOLLIN, .data = {.ptr = &connection}};
      or_throw(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watch a socket");
    }
  }

  nlohmann::json run() {
    for_each_key([&](Connection& connection) {
      ask(connection, Asked::kSet, fmt::format("set key{} 0 0 1\r\n0\r\n", key_of(connection)));
    });
    latencies_ = {};
    Time began = Clock::now();
    Time next_progress = began;
    pump([&](Connection& connection) {
      Time now = Clock::now();
      if (now >= next_progress) {
        fmt::print(stderr, "progress answered={}\n", latencies_.count());
        next_progress = now + kProgressEvery;
      }
      if (stop_asked != 0 || (options_.duration_s > 0 && now - began > options_.duration_s * 1s)) {
        return;
      }
      connection.key = random_() % counters_.size();
      ask_value(connection);
    });
    double rate = latencies_.count() / ((Clock::now() - began) / 1.0s);

    closing_ = true;
    for_each_key([&](Connection& connection) { ask_value(connection); });
    return {{"ok", true},
            {"rate", rate},
            {"stored", stored_},
            {"lost_races", lost_races_},
            {"p99_ms", latencies_.percentile(0.99) / 1.0ms},
            {"longest_stall_ms", latencies_.max() / 1.0ms}};
  }

 private:
  using Asked = Connection::Asked;

  size_t key_of(const Connection& connection) const { return options_.first_key + connection.key; }

  // Offers each idle connection to `start`, until none has anything more to ask.
  template <typename Start>
  void pump(Start start) {
    for (Connection& connection : connections_) start(connection);
    std::array<epoll_event, 64> events;
    while (outstanding_ > 0) {
      int count = epoll_wait(epoll_.get(), events.data(), events.size(), options_.max_stall_ms);
      if (count == 0) throw Error("The server stalled.");
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        auto& connection = *static_cast<Connection*>(event.data.ptr);
        receive(connection);
        if (connection.asked == Asked::kNothing) start(connection);
      }
    }
  }

  template <typename Start>
  void for_each_key(Start start) {
    size_t next = 0;
    pump([&](Connection& connection) {
      if (next == counters_.size()) return;
      connection.key = next++;
      start(connection);
    });
  }

  void ask(Connection& connection, Asked what, const std::string& text) {
    connection.asked = what;
    connection.asked_at = Clock::now();
    ++outstanding_;
    or_throw(send(connection.socket.get(), text.data(), text.size(), MSG_NOSIGNAL), "send");
  }

  void ask_value(Connection& connection) {
    connection.value = counters_[connection.key].reached;
    ask(connection, Asked::kGets, fmt::format("gets key{}\r\n", key_of(connection)));
  }

  void receive(Connection& connection) {
    std::array<char, 256> block;
    long count = or_throw(recv(connection.socket.get(), block.data(), block.size(), 0), "receive");
    connection.input.append(block.data(), count);
    expect(count > 0 && connection.asked != Asked::kNothing, connection,
           "was closed, or not asked");
    if (!connection.input.ends_with(connection.asked == Asked::kGets ? "END\r\n" : "\r\n")) return;
    --outstanding_;
    latencies_.add(Clock::now() - connection.asked_at);
    expect(latencies_.max() <= options_.max_stall_ms * 1ms, connection, "stalled");
    switch (std::exchange(connection.asked, Asked::kNothing)) {
      case Asked::kGets:
        take_value(connection);
        break;
      case Asked::kCas:
        take_verdict(connection);
        break;
      default:
        expect(connection.input == "STORED\r\n", connection, "was not set");
    }
    connection.input.clear();
  }

  void take_value(Connection& connection) {
    Counter& counter = counters_[connection.key];
    uint64_t cas = 0;
    uint64_t value = 0;
    std::sscanf(connection.input.c_str(), "VALUE %*s 0 %*u %lu %lu", &cas, &value);
    expect(
        connection.input == fmt::format("VALUE key{} 0 {} {}\r\n{}\r\nEND\r\n", key_of(connection),
                                        std::to_string(value).size(), cas, value),
        connection, "is malformed or missing");
    expect(value >= connection.value, connection, "went back");
    expect(value <= counter.offered, connection, "has a value that nobody wrote");
    // So no cas that succeeded was lost or made twice, and none that failed took effect.
    expect(!closing_ || value == counter.stored, connection, "is not the count of its successes");

    std::vector<uint64_t>& chain = counter.cas_of_value;
    chain.resize(std::max(chain.size(), value + 2));
    expect((chain[value] == 0 || chain[value] == cas) && (value == 0 || chain[value - 1] < cas),
           connection, "has a CAS number out of its chain");
    chain[value] = cas;
    counter.reached = std::max(counter.reached, value);
    if (closing_) return;

    counter.offered = std::max(counter.offered, value + 1);
    connection.value = value;
    std::string next = std::to_string(value + 1);
    ask(connection, Asked::kCas,
        fmt::format("cas key{} 0 0 {} {}\r\n{}\r\n", key_of(connection), next.size(), cas, next));
  }

  void take_verdict(const Connection& connection) {
    Counter& counter = counters_[connection.key];
    // Either way the value has moved on, by this connection or by another.
    counter.reached = std::max(counter.reached, connection.value + 1);
    if (connection.input == "EXISTS\r\n") return void(++lost_races_);
    counter.won.resize(std::max(counter.won.size(), connection.value + 1));
    expect(connection.input == "STORED\r\n", connection, "was refused");
    expect(!counter.won[connection.value], connection, "was stored twice from one value");
    counter.won[connection.value] = true;
    ++counter.stored;
    ++stored_;
  }

  const ChainOptions options_;
  const Descriptor epoll_{or_throw(epoll_create1(0), "create an epoll")};
  std::vector<Counter> counters_;
  std::vector<Connection> connections_;
  std::minstd_rand random_;
  FineHistogram latencies_;
  size_t outstanding_ = 0;
  uint64_t stored_ = 0;
  uint64_t lost_races_ = 0;
  bool closing_ = false;
};

int run_command(int argc, char** argv) {
  ChainOptions options;
  CLI::App app("Loads memcached with gets and cas, and checks every answer.");
  app.add_option("--server", options.server, "ADDRESS:PORT")->required();
  app.add_option("--connections", options.connections);
  app.add_option("--keys", options.keys, "The fewer, the more races");
  app.add_option("--first-key", options.first_key, "Clients that run at once need different keys");
  app.add_option("--duration", options.duration_s, "In seconds; 0 runs until SIGTERM");
  app.add_option("--max-stall-ms", options.max_stall_ms);
  CLI11_PARSE(app, argc, argv);
  std::signal(SIGTERM, [](int) { stop_asked = 1; });
  nlohmann::json result;
  try {
    result = Chains(options).run();
  } catch (const Error& error) {
    result = {{"ok", false}, {"problem", error.what()}};
  }
  std::puts(result.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace).c_str());
  return result["ok"] ? 0 : 1;
}

}  // namespace
}  // namespace abreast::load

int main(int argc, char** argv) try {
  return abreast::load::run_command(argc, argv);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
