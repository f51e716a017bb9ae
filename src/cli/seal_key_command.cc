#include <fcntl.h>
#include <fmt/core.h>

#include "base/descriptor.h"
#include "base/sync.h"
#include "cli/command.h"
#include "cli/sealing.h"
#include "config/text_file.h"
#include "io/disk/whole_transfers.h"

namespace abreast::cli {
namespace {

namespace fs = std::filesystem;

void replace_file(const fs::path& path, const std::string& text, fs::perms mode) {
  const fs::path next = fs::path(path).concat(".new");
  const int flags = O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC;
  const Descriptor file(or_throw(open(next.c_str(), flags, 0600), "create " + next.string()));
  disk::write_all(file.get(), Buffer(text.begin(), text.end()), next);
  fs::permissions(next, mode);
  or_throw(replace_on_disk(next, path) ? 0 : -1, "replace " + path.string());
}

// In this order the machine can start after each step. The key's file is left to the operator,
// who alone knows that it is not the last copy.
void seal(const Target& target, const fs::path& drop_in_folder) {
  const config::Storage storage = target.load().storage;
  if (!storage.is_on() || storage.key_file.empty())
    throw Error("This machine has no storage.key_file, so there is nothing to seal.");
  const fs::path file = fs::canonical(target.file);
  const std::string text = with_sealed_key({config::read_text_file(file, "the settings"), file});
  const fs::path sealed = file.parent_path() / kSealedKeyFile;
  replace_file(sealed, seal_key(storage.key_file), fs::perms::owner_read | fs::perms::owner_write);
  fs::create_directories(drop_in_folder);
  replace_file(drop_in_folder / kDropInFile, drop_in_for(sealed), static_cast<fs::perms>(0644));
  replace_file(file, text, fs::status(file).permissions());
  fmt::print(
      "The key is sealed to this machine's TPM, in {}. Make sure that you have a copy off the "
      "machines, and then run:\n"
      "  systemctl daemon-reload\n"
      "  systemctl restart abreast    # on one machine at a time\n"
      "  shred -u {}\n",
      sealed.string(), storage.key_file.string());
}

}  // namespace

void add_seal_key_command(CLI::App& app) {
  auto folder = std::make_shared<std::string>(kDropInFolder);
  add_command(app, "seal-key", "Seals the storage key to this machine's TPM, by systemd",
              [=](const Target& target) { seal(target, fs::absolute(*folder)); })
      ->add_option("--unit-folder", *folder, "Where the unit's drop-in files are")
      ->capture_default_str();
}

}  // namespace abreast::cli
