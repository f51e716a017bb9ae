// The main loop: the one thread that runs the protocol. It polls while there is traffic, and sleeps
// when there is none. Heartbeats leave from here too, so they vouch for its progress.
#pragma once

#include "daemon/admin/admin_socket.h"
#include "daemon/admin/limit_change.h"
#include "daemon/admin/signal_order.h"
#include "daemon/admin/web.h"
#include "daemon/loop/intake.h"
#include "daemon/loop/questions.h"
#include "daemon/loop/real_environment.h"
#include "daemon/loop/server_probe.h"
#include "io/packet/pcap_writer.h"

namespace abreast::daemon {

class Loop {
 public:
  // Throws Error if the replica can't be set up. `config` must outlive it.
  explicit Loop(const config::Config& config);

  // Ends by throwing Error, when a spare is told by its fleet's agent to leave, for `abreast stop`,
  // or after SIGTERM once the service can do without this replica.
  void run();
  // Whether it has ended for `abreast stop`.
  bool was_stopped() const { return environment_.stop_watch().is_stopping(); }

  // These two are for any thread.
  bool is_stuck() const;
  // Whether the service has gone on without this replica, by the arbiter's record. It blocks, and
  // throws Error if the arbiter is silent.
  bool is_left_out() const;

 private:
  enum Watched {
    kDoorbell,
    kGuestWake,
    kGuestExit,
    kPort,
    kControl,
    kStream,
    kSeats,
    kMounts,
    kWatchedCount
  };

  void look(Time deadline);
  bool ready(Watched watched) const { return (watched_[watched].revents & ~POLLOUT) != 0; }
  bool heeds_guests_exit() const;
  std::optional<launch::GuestProcess::Exit> guest_exit(Time now);
  // Says whether it found traffic.
  bool read_guest(Time now);
  void read_mailboxes();
  void note_turn(Time now);
  void look_at_memory(Time now);
  // Throws Error if the command is refused.
  Answer answer(const std::string& command);
  void set_limit(const admin::LimitChange& change);
  Answer give_signal(const admin::SignalOrder& signal);
  Answer describe(bool with_histograms);
  const char* flaw_of_runtime(const replica::Status& status);

  const config::Config& config_;
  ServerProbe probe_{config_.probe};  // it ends last, since that waits for its command
  RealEnvironment environment_;
  replica::Node node_;
  Intake intake_{environment_.port(), environment_.link(), node_,
                 config_.machine.spin > Duration{}};
  std::array<pollfd, kWatchedCount> watched_{};
  Buffer record_;
  std::optional<io::PcapWriter> capture_;
  Time guest_seen_at_{};
  int exits_in_a_row_ = 0;  // with no word from any guest in between
  Time last_exit_at_{};
  bool leaving_ = false;
  std::optional<uint64_t> last_signal_;  // its key. The order is repeated until it has been given
  Duration busy_{};                      // in rounds that had traffic
  Time memory_look_at_{};
  bool leaves_for_memory_ = false;
  bool lacks_room_for_shadow_ = false;
  bool guest_awaits_memory_ = false;
  std::atomic<Time> turned_at_ = Clock::now();
  std::atomic<uint64_t> lineage_ = 0;  // of the state that it holds, or 0
  std::atomic<uint64_t> epoch_ = 0;
  Questions questions_;
  admin::AdminServer admin_;
  std::shared_ptr<admin::Web> web_;
};

}  // namespace abreast::daemon
