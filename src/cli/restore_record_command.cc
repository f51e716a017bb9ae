#include <thread>

#include "cli/command.h"

namespace abreast::cli {
namespace {

void restore_record(const config::Config& config) {
  auto restoring = [&] { return ask(config, "restore-record")["restoring"].get<bool>(); };
  if (!restoring()) throw Error("This replica has no record that the arbiter lacks.");
  for (Time deadline = Clock::now() + 5s; restoring(); std::this_thread::sleep_for(50ms)) {
    if (Clock::now() > deadline) throw Error("The arbiter did not take the record.");
  }
}

}  // namespace

void add_restore_record_command(CLI::App& app) {
  add_command(app, "restore-record",
              "Writes this replica's record back into an etcd that has lost it. On a stale replica "
              "that loses answers, and a TLS server may then repeat its keys",
              [](const Target& target) { restore_record(target.load()); });
}

}  // namespace abreast::cli
