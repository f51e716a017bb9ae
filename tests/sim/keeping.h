// One machine's real store::Keeping, with the threads and the connections that it would have.
//
// It also keeps the image of each commit that it is sent, so that the oracle can tell what a keeper
// holds without reading its log each time. Now and then it does read that.
#pragma once

#include "protocol/store/journals.h"
#include "sim/disk.h"

namespace abreast::sim {

class Keeping {
 public:
  Keeping(World& world, Host& host);

  // A process starts, after its disk, or has ended.
  void start();
  void stop();
  store::Keeping& real() { return *real_; }
  // As of the last step that has taken its time.
  const store::KeeperStatus& status() const { return status_; }
  void describe(const store::Manifest& manifest);
  // That of the checkpoint which was last described.
  void note_image(const GuestMemory& image);

  // Its keepers seem to have had other commits than it remembers, until it has found out.
  void revert();
  void note_found_out() { is_reverted_ = false; }

  // What a loss of power would leave, or without storage what the process has.
  const store::Holding& holding() const { return files().holding; }
  const std::shared_ptr<const GuestMemory>& image() const { return files().image; }
  // Whether this machine has a whole commit from which that tail leads on.
  bool fits(const store::Holding& tail) const;
  // The same for any later tail, by what it has now.
  std::function<bool(const store::Holding&)> fits_as_now() const;

 private:
  using Image = std::shared_ptr<const GuestMemory>;
  struct Outgoing {
    std::string address;
    Buffer bytes;
  };
  struct Search {
    store::Reach reach;
    store::Position own;
    store::Position kept;
    bool has_found = false;
  };

  KeptFiles& files() const;
  void step_keeper();
  void step_sender();
  void take_truth();
  void send(const std::string& address, Buffer bytes);
  void forget_commits(Buffer& message) const;
  void audit() const;
  std::vector<store::Position> way_back() const;
  static bool has_base(const store::Holding& tail, const Disk::Contents& disk, uint64_t lineage,
                       const std::vector<store::Position>& way_back, std::optional<Search>& last);
  // The image that a tail would be applied to, if it fits any.
  std::optional<Buffer> base_in_shadow(const store::Reach& reach) const;

  World& world_;
  Host& host_;
  Scheduler::Alarm& keeper_alarm_;
  Scheduler::Alarm& sender_alarm_;
  bool is_running_ = false;
  std::optional<store::Keeping> real_;
  store::KeeperStatus status_;
  Time busy_until_{};
  bool has_news_ = false;
  bool is_in_keepers_step_ = false;
  std::vector<Outgoing> answers_;  // of that step, which leave once it has taken its time
  std::array<Time, kMaxMachines> last_due_{};
  bool is_reverted_ = false;
  Host* keeper_ = nullptr;  // of the last session that it began before that
  uint64_t session_ = 0;
  store::Position confirmed_;  // by this process, as a keeper
  // Likewise: it must take nothing more of that epoch's from a machine that has been reverted.
  std::optional<store::Position> has_proof_in_;
  std::optional<store::Position> described_;
  std::deque<std::pair<store::Position, Image>> recent_;  // of its own checkpoints
  mutable std::optional<Search> last_search_;
};

}  // namespace abreast::sim
