#include <thread>

#include "cli/command.h"

namespace abreast::cli {
namespace {

void checkpoint(const config::Config& config, bool overwrites) {
  auto total = [&](const char* command) { return ask(config, command)["checkpoints_total"]; };
  auto before = total(overwrites ? "overwrite-backup" : "checkpoint");
  for (Time deadline = Clock::now() + 5s; total("status") <= before;
       std::this_thread::sleep_for(5ms)) {
    if (Clock::now() > deadline) throw Error("The backup did not confirm a checkpoint.");
  }
}

}  // namespace

void add_checkpoint_command(CLI::App& app) {
  auto overwrites = std::make_shared<bool>(false);
  add_command(app, "checkpoint", "Has this primary give its guest's state to the backup",
              [=](const Target& target) { checkpoint(target.load(), *overwrites); })
      ->add_flag("--overwrite", *overwrites,
                 "Restores the backup's guest from it, even if the two have not differed");
}

}  // namespace abreast::cli
