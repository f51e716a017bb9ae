// Makes the certificates that replicas show each other. All of this throws Error.
#pragma once

#include <string>

namespace abreast::cli {

// Both as PEM.
struct Identity {
  std::string certificate;
  std::string key;
};

Identity make_authority(const std::string& name, int days);
// Good for both ends of a link.
Identity make_machine_identity(const Identity& authority, const std::string& name, int days);

}  // namespace abreast::cli
