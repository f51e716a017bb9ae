#include <fmt/format.h>

#include "cli/archives.h"

namespace abreast::cli {
namespace {

// The arguments may hold a password.
void verify(store::ArchiveReader& archive) {
  const replica::ServiceDescription service = service_in(archive.description());
  archive.read_rest([](Buffer& changes) { changes.clear(); }, show_progress("Verifying"));
  const std::vector<std::string>& command = service.fingerprint.release.command;
  fmt::print("The archive is whole. It has the state of {}, from the disk of {}.\n",
             time_of(archive.mark()), service.machine);
  if (!command.empty()) fmt::print("Its server is {}.\n", command.front());
  if (archive.attachments().empty()) fmt::print("It lacks the server's program and libraries.\n");
}

}  // namespace

void add_verify_command(CLI::App& app) {
  add_archive_command(app, "verify", "Checks every byte of an archive. It needs only the key",
                      [](const config::Config& config, const config::Path& archive) {
                        read_archive(config, archive, verify);
                      });
}

}  // namespace abreast::cli
