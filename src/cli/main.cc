// The `abreast` command.
#include <fcntl.h>

#include "base/descriptor.h"
#include "cli/command.h"

namespace abreast::cli {
namespace {

// Once a process has threads, the kernel's growing of this table blocks whoever opens the next
// descriptor for tens of milliseconds. The fast profile takes that for a death.
void grow_descriptor_table() {
  constexpr int kUsualLimit = 1024;
  const Descriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, kUsualLimit - 1));
}

int run_command(int argc, char** argv) {
  CLI::App app("Runs a TCP server on two machines, so that its connections outlive either.");
  app.name("abreast");
  app.set_version_flag("--version", ABREAST_VERSION);
  app.require_subcommand(1);
  // In the order of --help.
  add_doctor_command(app);
  add_init_command(app);
  add_seal_key_command(app);
  add_check_command(app);
  add_create_command(app);
  add_run_command(app);
  add_mount_command(app);
  add_status_command(app);
  add_wait_command(app);
  add_switchover_command(app);
  add_deploy_command(app);
  add_stop_command(app);
  add_restart_command(app);
  add_signal_command(app);
  add_limits_command(app);
  add_history_command(app);
  add_miscompares_command(app);
  add_checkpoint_command(app);
  add_points_command(app);
  add_rewind_command(app);
  add_save_command(app);
  add_verify_command(app);
  add_extract_command(app);
  add_restore_command(app);
  add_restore_record_command(app);
  add_serve_alone_command(app);
  add_overlay_command(app);
  add_describe_command(app);
  std::vector<std::string> words(argv + 1, argv + argc);
  const auto dashes = std::ranges::find(words, "--");
  std::transform(dashes, words.end(), dashes, shielded);
  std::ranges::reverse(words);  // as CLI11 wants them
  try {
    app.parse(words);
  } catch (const CLI::ParseError& error) {
    return app.exit(error);
  }
  return 0;
}

}  // namespace
}  // namespace abreast::cli

int main(int argc, char** argv) {
  abreast::cli::grow_descriptor_table();
  try {
    return abreast::cli::run_command(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "abreast: %s\n", error.what());
    return 1;
  }
}
