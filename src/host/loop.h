// The main loop: the one thread that runs the protocol. It polls while there is traffic, and sleeps
// when there is none. Heartbeats leave from here too, so they vouch for its progress.
#pragma once

#include <future>

#include "admin/admin_socket.h"
#include "host/real_machine.h"
#include "lockstep/shedder.h"
#include "net/pcap_writer.h"

namespace abreast::host {

class Loop {
 public:
  // Throws Error if the replica can't be set up. `config` must outlive it.
  explicit Loop(const config::Config& config);

  // Ends only by throwing Error.
  [[noreturn]] void run();

 private:
  struct Question {
    std::string command;
    std::promise<std::string> answer;
  };
  enum Watched { kDoorbell, kGuestWake, kGuestExit, kPort, kControl, kStream, kWatchedCount };

  void look(Time deadline);
  bool ready(Watched watched) const { return (watched_[watched].revents & ~POLLOUT) != 0; }
  // These say whether they found traffic.
  bool read_guest();
  bool read_frames(Time now);
  void read_mailboxes();
  std::string ask_loop(std::string_view command);
  std::string answer(const std::string& command);

  const config::Config& config_;
  RealMachine machine_;
  replica::Node node_;
  std::array<pollfd, kWatchedCount> watched_{};
  Buffer record_;
  std::optional<net::PcapWriter> capture_;
  lockstep::Shedder shedder_;
  uint64_t shed_frames_ = 0;
  uint64_t tagged_frames_ = 0;
  Mailbox<Question> questions_;
  admin::AdminServer admin_;
};

}  // namespace abreast::host
