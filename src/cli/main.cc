// The `abreast` command.
#include "cli/command.h"

namespace abreast::cli {
namespace {

int run_command(int argc, char** argv) {
  CLI::App app("Runs a TCP server on two machines, so that its connections outlive either.");
  app.name("abreast");
  app.set_version_flag("--version", ABREAST_VERSION);
  app.require_subcommand(1);
  // In the order of --help.
  add_doctor_command(app);
  add_init_command(app);
  add_check_command(app);
  add_create_command(app);
  add_run_command(app);
  add_status_command(app);
  add_wait_command(app);
  add_switchover_command(app);
  add_history_command(app);
  add_miscompares_command(app);
  add_checkpoint_command(app);
  add_restore_record_command(app);
  add_overlay_command(app);
  add_describe_command(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}

}  // namespace
}  // namespace abreast::cli

int main(int argc, char** argv) {
  try {
    return abreast::cli::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "abreast: %s\n", error.what());
    return 1;
  }
}
