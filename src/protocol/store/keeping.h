// All that one process does about keepers: its own Keeper, and if it runs a guest, the sender of
// its tail and the readers of others'. It is most of replica::KeeperPort, for the daemon and the
// simulator.
//
// Four threads meet here: the node's, the image's (see Journals), the keeper's and the sender's.
#pragma once

#include "protocol/checkpoint/extent.h"
#include "protocol/store/keeper.h"
#include "protocol/store/keeper_reader.h"
#include "protocol/store/store.h"
#include "protocol/store/tail_sender.h"
#include "protocol/store/trail.h"

namespace abreast::store {

class Keeping {
 public:
  // All that it refers to must outlive it.
  struct Setup {
    Disk& promise_disk;
    Disk& log_disk;
    Key key{};               // which seals tails. A machine that runs no guest needs none
    Store* store = nullptr;  // with storage. It must not have been opened yet
    std::string own_address;
    uint64_t room_bytes = UINT64_MAX;  // for what it keeps
    Tuning tuning;
    Send send;
    // Any thread may call these: the two steps have more to do, or a status has changed.
    std::function<void()> wake_keeper = [] {};
    std::function<void()> wake_sender = [] {};
    std::function<void()> wake_node = [] {};
  };

  explicit Keeping(Setup setup);
  ~Keeping();

  // For the node's thread, as in replica::KeeperPort.
  void write_promise(const Promise& promise);
  const KeeperStatus& keeper_status();
  void discard_held(const Position& commit) { keeper_.discard(commit); }
  void pin_cleared(const Position& commit);
  void pin_anchor(const Position& commit);
  void start_keeping(const std::string& address, const Term& term) { sender_.start(address, term); }
  void stop_keeping() { sender_.stop(); }
  void grow_tail(bool grows) { sender_.grow(grows); }
  KeptStatus kept_status() const;
  std::vector<Position> way_back() const;  // the commits that the shadow can become again
  bool shadow_fits(const Holding& tail) const;
  void survey_keeper(const std::string& address, const Holding& holding);
  std::optional<Found> keeper_found() const;
  // As in replica::StorePort, with storage or without. The store is told too.
  void describe_checkpoint(const Manifest& manifest);
  Connections take_loaded_connections();
  // Without storage a shadow may be this machine's only copy, so its way back outlasts its guest.
  struct LeftShadow {
    Trail trail;
    checkpoint::Extents extents;
  };
  void leave_shadow(LeftShadow left) { left_ = std::move(left); }
  std::optional<LeftShadow> take_left_shadow() { return std::exchange(left_, std::nullopt); }
  // While there are no Journals: the shadow is being made zeros.
  void forget_left_shadow();

  // For any thread: a message that another process has given to its `send`.
  void deliver(const std::string& from, Buffer message);

  // Each for a thread of its own. Only the first waits, for its disk. They say when to call again.
  Time step_keeper(Time now);
  Time step_sender(Time now);

  // For the image's thread.
  struct Pins {
    Position cleared;
    Position anchor;
    uint64_t lineage = 0;  // of the last promise or checkpoint
  };
  Store* store() const { return setup_.store; }
  TailSender& sender() { return sender_; }
  KeeperReader& begin_reading(const std::string& address, const Holding& wanted);
  Pins pins() const;
  // The shadow is of another history from now on.
  void forget_pins();
  void publish_trail(std::vector<Position> way_back, std::optional<uint64_t> bytes_since_anchor);
  void publish_image_bytes(uint64_t bytes) { image_bytes_ = bytes; }
  void keep_loaded_connections(Connections connections);
  void wake_node() const { setup_.wake_node(); }

 private:
  using Question = std::pair<std::string, Holding>;  // of a survey

  void send(const std::string& address, Buffer message);
  void follow_lineage(uint64_t lineage);
  uint64_t lineage() const;
  Time advance_survey(Time now);

  Setup setup_;
  const Send send_ = std::bind_front(&Keeping::send, this);
  Keeper keeper_;
  TailSender sender_{setup_.key, setup_.tuning, send_, setup_.wake_sender};
  KeeperReader surveyor_{setup_.key, send_};
  KeeperReader reader_{setup_.key, send_};

  std::optional<LeftShadow> left_;  // these three are the node's thread's
  KeeperStatus keeper_status_;
  uint64_t keeper_changes_ = 0;
  std::optional<Question> asked_;  // and these the sender's
  Time ask_again_at_{};
  std::atomic<uint64_t> image_bytes_ = 0;

  mutable std::mutex mutex_;
  Pins pins_;
  std::vector<Position> way_back_;
  std::optional<uint64_t> bytes_since_anchor_;
  Connections loaded_;
  Question question_;
  bool is_asking_ = false;
  std::optional<Found> found_;
};

}  // namespace abreast::store
