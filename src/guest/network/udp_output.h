// Turns datagrams into records for the host.
#pragma once

#include "base/bytes.h"
#include "protocol/wire/address.h"

namespace abreast::guest::udp {

// `payload` has at most wire::kMaxDatagramBytes.
void send_to_host(const wire::Tuple& tuple, Bytes payload);

}  // namespace abreast::guest::udp
