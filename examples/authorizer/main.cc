// The sample card service. docs/protocol.md says what it does.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <optional>

#include "authorizer/entropy.h"
#include "authorizer/server.h"

namespace authorizer {
namespace {

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

int run(int argc, char** argv) {
  uint16_t port = 8583;
  size_t cards = 0;
  double churn_mib_per_second = 0;
  std::string churn_from = "shared";

  CLI::App app("A card authorizer that speaks a subset of ISO 8583.");
  app.option_defaults()->always_capture_default();
  app.add_option("--port", port, "TCP port; 0 picks a free one");
  app.add_option("--cards", cards, "How many cards exist")
      ->required()
      ->check(CLI::Range(size_t{0}, size_t{100'000'000'000'000}));
  app.add_option("--churn", churn_mib_per_second, "MiB of a 1 GiB table to rewrite each second")
      ->check(CLI::Range(0.0, 100'000.0));
  app.add_option("--churn-from", churn_from, "Whether every copy computes the same bytes")
      ->check(CLI::IsMember({"shared", "local"}));
  CLI11_PARSE(app, argc, argv);

  if (!processor_has_generator()) throw std::runtime_error("This processor lacks RDRAND");
  raise_descriptor_limit();
  Service service(cards, {random_from_kernel, random_from_processor});
  std::optional<Churn> churn;
  if (churn_mib_per_second > 0) {
    churn.emplace(Churn::kTablePages, churn_mib_per_second,
                  churn_from == "local" ? random_from_processor : nullptr);
  }

  Server server(port, service, churn ? &*churn : nullptr);
  std::printf("authorizer: listening on port %u with %zu cards\n", server.port(), cards);
  std::fflush(stdout);
  server.run();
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
