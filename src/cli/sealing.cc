#include "cli/sealing.h"

#include <fmt/core.h>

#include "base/error.h"
#include "config/edit.h"
#include "config/storage_key.h"

namespace abreast::cli {

// It is bound to no register of the boot's, or an update of the firmware would lock the machine
// out.
std::string seal_key(const config::Path& key_file) {
  const std::string name = fmt::format("--name={}", kKeyCredential);
  config::Storage plain;
  plain.key_file = key_file;
  const config::StorageKey key = config::load_storage_key(plain);
  try {
    config::output_of({"systemd-creds", "--quiet", "has-tpm2"}, "the search for a TPM");
  } catch (const Error&) {
    throw Error("This machine has no TPM that systemd can use.");
  }
  std::string sealed = config::output_of(
      {"systemd-creds", "encrypt", name, "--with-key=tpm2", "--tpm2-pcrs=", key_file, "-"},
      "The sealing of the key");
  config::Storage opened;
  opened.key_command = {"sh", "-c", R"(printf %s "$1" | systemd-creds decrypt "$0" - -)", name,
                        sealed};
  if (config::load_storage_key(opened).bytes != key.bytes)
    throw Error("The sealed key did not open again.");
  return sealed;
}

std::string drop_in_for(const config::Path& sealed) {
  return fmt::format("[Service]\nLoadCredentialEncrypted={}:{}\n", kKeyCredential, sealed.string());
}

std::string with_sealed_key(const config::Source& source) {
  const std::string keyless = config::with_key(source, "storage.key_file", std::nullopt);
  return config::with_key({keyless, source.file}, "storage.key_credential",
                          fmt::format("\"{}\"", kKeyCredential));
}

}  // namespace abreast::cli
