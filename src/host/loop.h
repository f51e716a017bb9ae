// The main loop: the one thread that runs the protocol. It polls while there is traffic, and sleeps
// when there is none. Heartbeats leave from here too, so they vouch for its progress.
#pragma once

#include <future>

#include "admin/admin_socket.h"
#include "admin/web.h"
#include "host/intake.h"
#include "host/real_machine.h"
#include "net/pcap_writer.h"

namespace abreast::host {

class Loop {
 public:
  // Throws Error if the replica can't be set up. `config` must outlive it.
  explicit Loop(const config::Config& config);

  // Ends by throwing Error, when a spare is told by its fleet's steward to leave, or after SIGTERM
  // once the service can do without this replica.
  void run();

 private:
  struct Question {
    std::string command;
    Time expires_at;  // when its asker gives up
    std::promise<std::string> answer;
  };
  enum Watched { kDoorbell, kGuestWake, kGuestExit, kPort, kControl, kStream, kWatchedCount };

  void look(Time deadline);
  bool ready(Watched watched) const { return (watched_[watched].revents & ~POLLOUT) != 0; }
  // Says whether it found traffic.
  bool read_guest();
  void read_mailboxes();
  std::string ask_loop(std::string_view command);
  std::string answer(const std::string& command);

  const config::Config& config_;
  RealMachine machine_;
  replica::Node node_;
  Intake intake_{machine_.port(), machine_.link(), node_};
  std::array<pollfd, kWatchedCount> watched_{};
  Buffer record_;
  std::optional<net::PcapWriter> capture_;
  bool leaving_ = false;
  Mailbox<Question> questions_;
  admin::AdminServer admin_;
  std::shared_ptr<admin::Web> web_;
};

}  // namespace abreast::host
