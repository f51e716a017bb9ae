// A fleet's machine runs its replica as a child of its agent. The replica is then just what a
// lone pair's is, and each service gets a fresh process, with nothing left of another's data.
#pragma once

#include <functional>
#include <memory>

#include "base/descriptor.h"
#include "config/config.h"
#include "daemon/loop/credentials.h"

namespace abreast::daemon {

// A command that has waited this long for a replica's main loop is refused.
inline constexpr Duration kCommandExpiresAfter = 2s;

// Where the replica listens. In a fleet the agent has the machine's own admin socket.
config::Path replica_socket(const config::Config& config);

// A command of the admin socket's, which is answered like `status`.
struct ReplicaOrder {
  uint64_t join_epoch = 0;
  bool leave = false;  // only a spare obeys, or a standby as it would SIGTERM
};
std::string encode_order(const ReplicaOrder& order);
std::optional<ReplicaOrder> decode_order(const std::string& command);

// The agent's end. It can't kill a replica, which may hold the only copy of a service's state.
class ReplicaProcess {
 public:
  // Throws Error if it can't be started. It is asked to stop when the calling thread ends. With a
  // `copy_socket` it only keeps a warm copy, until its first order.
  ReplicaProcess(const config::Path& program, const config::Path& file, std::string service,
                 const Credentials& credentials, const config::Path& copy_socket = {});
  // The one that listens there, if any. It has outlived an earlier agent because the service can't
  // do without it, and needs this one to offer its empty place. Throws as admin::server_at() does:
  // the machine is then not free for another replica.
  static std::unique_ptr<ReplicaProcess> adopt(const config::Path& socket);

  const std::string& service() const { return service_; }
  // The machine's file or the service's is no longer what it read at its start.
  bool has_old_settings() const;
  void ask_to_stop() const;  // by SIGTERM; only until ending() has given something
  void kill_copy() const;    // likewise, and only if it has never had an order
  // Once it has ended: a sentence that says why, or an empty one if it left as it was told.
  std::optional<std::string> ending();

 private:
  const config::Path file_;
  ReplicaProcess(std::string service, Descriptor pidfd);

  const std::string service_;
  const Descriptor adopted_;       // a pidfd, in the place of the other two
  const std::string last_usable_;  // of the texts of that file, when this began
  const Digest settings_ =
      config::digest_of_settings(file_, service_, last_usable_);  // before it reads them
  const Descriptor last_words_;
  pid_t pid_ = 0;
};

// The replica's end. An agent of an older version hands it none.
std::optional<Credentials> take_agents_credentials();
// Runs `body`, and exits.
[[noreturn]] void be_replica_process(pid_t agent, const std::function<void()>& body);

}  // namespace abreast::daemon
