// What the status says of this machine's own set-up. Any thread may call these.
#pragma once

#include "config/config.h"
#include "io/launch/guest_process.h"
#include "protocol/environment/fingerprint.h"
#include "protocol/membership/record.h"

namespace abreast::daemon {

// A sentence, if a replica at another address has this machine's name.
std::optional<std::string> namesake_in(const replica::Record& record, const config::Config& config);

// Where this machine's settings and the service disagree.
std::vector<std::string> advice_on_settings(const config::Config& config,
                                            const replica::Release& release,
                                            const std::optional<replica::Record>& record);

// See admin::risks_of().
std::vector<std::string> risks_of_machine(const config::Config& config,
                                          const launch::Remarks& remarks);

// As docs/storage.md promises, with the input log.
uint64_t most_stored_bytes(uint64_t image_bytes);
// Of the store's file system. All that the store may yet take for this image counts as used, since
// equal disks fill together. What restore points would give up counts as free. Zeros without
// storage, or if the folder can't be reached.
guest::Gauge disk_room(const config::Storage& storage, uint64_t stored_bytes, uint64_t points_bytes,
                       uint64_t image_bytes);

}  // namespace abreast::daemon
