// The sample card service. docs/testing/protocol.md says what it does.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdio>
#include <latch>
#include <list>
#include <optional>
#include <thread>
#include <utility>

#include "authorizer/checked.h"
#include "authorizer/entropy.h"
#include "authorizer/handover.h"
#include "authorizer/server.h"

namespace authorizer {
namespace {

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// From now on SIGTERM only makes that descriptor readable.
int catch_sigterm() {
  sigset_t signals{};
  sigaddset(&signals, SIGTERM);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  return checked(signalfd(-1, &signals, SFD_CLOEXEC), "Cannot wait for SIGTERM");
}

// Nothing may be destroyed while other threads use it, so no exception leaves this.
void serve_or_exit(Server& server, int stop) {
  try {
    server.run(stop);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "authorizer: %s.\n", error.what());
    std::_Exit(1);
  }
}

int run(int argc, char** argv) {
  uint16_t port = 8583;
  size_t cards = 0;
  size_t threads = 1;
  uint64_t work_thousands = 0;
  double churn_mib_per_second = 0;
  std::string churn_from = "shared";
  bool fill = false;

  CLI::App app("A card authorizer that speaks a subset of ISO 8583.");
  app.option_defaults()->always_capture_default();
  app.add_option("--port", port, "TCP port; 0 picks a free one");
  app.add_option("--cards", cards, "How many cards exist")
      ->required()
      ->check(CLI::Range(size_t{0}, size_t{100'000'000'000'000}));
  app.add_option("--threads", threads, "How many threads serve, each with its own connections")
      ->check(CLI::Range(1, 1024));
  app.add_option("--work", work_thousands, "Thousands of multiply-adds to spend on each 0100")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--churn", churn_mib_per_second, "MiB of a 1 GiB table to rewrite each second")
      ->check(CLI::Range(0.0, 100'000.0));
  app.add_option("--churn-from", churn_from, "Whether every copy computes the same bytes")
      ->check(CLI::IsMember({"shared", "local"}));
  app.add_flag("--fill", fill, "Fill each card's unused bytes with data that doesn't compress");
  CLI11_PARSE(app, argc, argv);

  if (!processor_has_generator()) throw std::runtime_error("This processor lacks RDRAND");
  raise_descriptor_limit();
  Handover last = has_store() ? Handover::take() : Handover{};
  const bool is_first = last.cards < 0;
  const int memory = is_first && has_store()
                         ? checked(memfd_create("cards", MFD_CLOEXEC), "Cannot create a memfd")
                         : last.cards;
  Service service(cards, {random_from_kernel, random_from_processor}, work_thousands * 1000,
                  memory);
  if (fill && is_first) service.fill_cards();
  std::optional<Churn> churn;
  if (churn_mib_per_second > 0) {
    churn.emplace(Churn::kTablePages, churn_mib_per_second,
                  churn_from == "local" ? random_from_processor : nullptr);
  }

  Server server(port, last.listener, service, churn ? &*churn : nullptr);
  std::list<Server> others;
  while (others.size() + 1 < threads) others.emplace_back(&server);
  for (Server::Connection& connection : std::exchange(last.connections, {}))
    server.adopt(std::move(connection));
  const int stop = has_store() ? catch_sigterm() : -1;
  std::latch stopped(std::ssize(others));
  for (Server& other : others) {
    std::thread([&] {
      serve_or_exit(other, stop);
      stopped.count_down();
    }).detach();
  }
  last.say_ready(memory);
  std::printf("authorizer: listening on port %u with %zu cards\n", server.port(), cards);
  std::fflush(stdout);
  serve_or_exit(server, stop);
  stopped.wait();
  Handover{.listener = server.listener(), .connections = server.connections()}.store();
  std::_Exit(0);  // to unmap the cards first would only keep clients waiting
}

}  // namespace
}  // namespace authorizer

int main(int argc, char** argv) {
  try {
    return authorizer::run(argc, argv);
  } catch (const std::bad_alloc&) {
    std::fputs("authorizer: There is not enough memory.\n", stderr);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "authorizer: %s.\n", error.what());
  }
  return 1;
}
