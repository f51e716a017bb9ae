// What a machine shows to its peers and to etcd, as it last worked. Its files may have moved on:
// during a renewal they hold a password that etcd doesn't know yet.
#pragma once

#include <array>
#include <optional>

#include "base/descriptor.h"
#include "io/etcd/etcd_access.h"

namespace abreast::daemon {

struct Credentials {
  using LinkFiles = std::array<std::string, 3>;  // the texts of the authority, certificate and key

  io::EtcdAccess etcd;
  std::optional<LinkFiles> link;  // nothing if they have never worked
  std::string settings;           // the text of the machine's own file, as it could last be used
};

std::string encode_credentials(const Credentials& credentials);
std::optional<Credentials> decode_credentials(const std::string& text);

// A configuration that names files in memory in the place of the machine's own.
class ConfigWithCredentials {
 public:
  ConfigWithCredentials(config::Config config, const Credentials& credentials);

  const config::Config& get() const { return config_; }

 private:
  config::Path file_with(const std::string& text);

  config::Config config_;
  std::vector<Descriptor> files_;
};

// A file in memory that is closed on exec. Throws Error.
Descriptor memory_file_with(const std::string& text);

}  // namespace abreast::daemon
