// All that it takes to reach etcd, read from the disk once so that no request waits for that.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace abreast::io {

struct EtcdAccess {
  // In PEM, or empty.
  struct Tls {
    std::string authority;
    std::string certificate;
    std::string key;

    bool operator==(const Tls&) const = default;
  };

  // Throws Error if a configured file can't be read, or the key can't be used.
  explicit EtcdAccess(const config::Arbiter& arbiter);

  std::vector<std::string> endpoints;  // without a slash at their ends
  Tls tls;
  std::string user;  // empty if etcd wants no login
  std::string password;

  bool operator==(const EtcdAccess&) const = default;
};

}  // namespace abreast::io
