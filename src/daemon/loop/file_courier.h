// Carries a set of kept files to a machine that lacks it, on a connection of its own to a link's
// address. The asker names the set. Each file then comes as its path, its parts and an empty
// message, and an empty path ends the set. An asker that names none is told what a twin must be
// like. A giver names each of its sets, sends it likewise unless the other has it, and is told once
// that is on the disk.
#pragma once

#include <stop_token>

#include "daemon/loop/credentials.h"
#include "daemon/loop/job_thread.h"
#include "io/launch/file_store.h"
#include "io/link/tls_stream.h"
#include "protocol/durable/own_disk.h"

namespace abreast::daemon {

// These block, and throw Error if the other side fails or falls silent, or if they are stopped.
launch::GuestFiles fetch_files(const config::Link& link, const std::string& address,
                               const std::string& name, const std::stop_token& stop);
// Only its fingerprint and its mode. An earlier release tells nothing.
std::optional<replica::ServiceDescription> fetch_description(const config::Link& link,
                                                             const std::string& address);

launch::FileStore machines_file_store();
replica::Work progress_of(const std::shared_future<void>& job);

// Every seat's. It is for the main loop, and works on other threads.
class FileCourier {
 public:
  // Both must outlive it.
  FileCourier(const config::Config& config, const Doorbell& doorbell)
      : config_(config), answers_("courier", doorbell), gifts_("giver", doorbell) {}
  ~FileCourier() { unwanted_.request_stop(); }

  // `service` is nothing on a keeper.
  void answer(io::TlsStream stream, std::optional<replica::ServiceDescription> service);
  // See replica::DeployPort.
  void give(const std::string& address, const std::vector<std::string>& sets,
            const Credentials& credentials);
  replica::Work giving() const { return progress_of(giving_); }

 private:
  const config::Config& config_;
  std::stop_source unwanted_;
  std::shared_future<void> giving_;
  JobThread answers_;
  JobThread gifts_;
};

}  // namespace abreast::daemon
