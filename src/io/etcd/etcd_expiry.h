// When the certificates by which this machine reaches etcd run out. Connections that are open stay
// so, and nothing else would show it before a new one was needed.
#pragma once

#include <chrono>
#include <optional>

#include "io/etcd/etcd_access.h"

namespace abreast::io {

struct Expiry {
  std::chrono::seconds left;  // negative once it has passed
  std::chrono::seconds lifetime;
};

// The first in the chain from this machine's certificate to an authority. Either file may hold
// others, which nothing needs. If the chain leads to none of the authorities, the last of them
// stands in. Nothing if no certificate is used.
std::optional<Expiry> first_expiry(const EtcdAccess& access);

}  // namespace abreast::io
