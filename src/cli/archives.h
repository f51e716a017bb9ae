// What the commands share that read a stored state.
#pragma once

#include "cli/command.h"
#include "io/launch/guest_files.h"
#include "protocol/durable/own_disk.h"
#include "protocol/store/archive.h"

namespace abreast::cli {

// Throws Error if this machine has none.
void demand_storage(const config::Config& config);

inline constexpr const char* kPipe = "-";  // in the place of an archive's file

using ArchiveAction = std::function<void(const config::Config&, const config::Path& archive)>;

// Adds a subcommand that takes an ARCHIVE and then the machine's FILE, which must have storage.
CLI::App* add_archive_command(CLI::App& app, const char* name, const char* help,
                              const ArchiveAction& action);

// Whatever is wrong with the archive, also within `use`, becomes an Error that says what to do.
void read_archive(const config::Config& config, const config::Path& path,
                  const std::function<void(store::ArchiveReader&)>& use);

// Shows "`doing`: 12% of 345 MiB".
store::OnProgress show_progress(std::string doing);
// Such as "2027-01-08 14:07:00 UTC".
std::string time_of(const store::Mark& mark);
// Throws Error if it is none.
replica::ServiceDescription service_in(const std::string& description);
// Where this machine keeps, or would keep, that service's program and libraries. Empty if they are
// not known.
config::Path kept_files_of(const replica::ServiceDescription& service);
// Gives those, or else none. A machine that lacks them first takes `files`.
launch::GuestFiles keep_files(const replica::ServiceDescription& service,
                              const store::Attachments& files);

// A command runs as root, and the replica may not. So what it makes takes the owner of its folder.
void hand_over(const config::Path& path);
void make_folder(const config::Path& path);

}  // namespace abreast::cli
