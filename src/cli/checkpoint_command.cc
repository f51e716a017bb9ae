#include <thread>

#include "cli/command.h"

namespace abreast::cli {
namespace {

void checkpoint(const config::Config& config) {
  auto total = [&](const char* command) { return ask(config, command)["checkpoints_total"]; };
  auto before = total("checkpoint");
  for (Time deadline = Clock::now() + 5s; total("status") <= before;
       std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > deadline) throw Error("The backup did not confirm a checkpoint.");
  }
}

}  // namespace

void add_checkpoint_command(CLI::App& app) {
  add_command(app, "checkpoint", "Has this primary copy its guest's state over the backup's",
              [](const Target& target) { checkpoint(target.load()); });
}

}  // namespace abreast::cli
