// Seals the storage key to this machine's TPM, as a credential that systemd passes to the unit.
#pragma once

#include "config/config.h"

namespace abreast::cli {

inline constexpr const char* kKeyCredential = "storage-key";
inline constexpr const char* kSealedKeyFile = "storage-key.cred";
inline constexpr const char* kDropInFile = "key.conf";
inline constexpr const char* kDropInFolder = "/etc/systemd/system/abreast.service.d";

// The credential, once it has been seen to open again. Throws Error if this machine can't make one.
std::string seal_key(const config::Path& key_file);

// For the unit, where the credential is at that path.
std::string drop_in_for(const config::Path& sealed);
// A configuration that takes its key from the credential.
std::string with_sealed_key(const config::Source& source);

}  // namespace abreast::cli
