// The arbiter: one value with a version, behind a network that delays and loses things. It may go
// back to any earlier state, at any time, and nothing is excused for that.
#pragma once

#include "protocol/environment/environment.h"
#include "protocol/seats/word.h"
#include "sim/world.h"

namespace abreast::sim {

class Arbiter {
 public:
  using Answer = std::function<void(const replica::ArbiterReply&)>;

  // Holds a record at epoch 0, which lets machine a start the service.
  explicit Arbiter(World& world);

  void ask(const Host& host, const replica::ArbiterRequest& request, const Answer& answer);
  // That machine's disk has synced its promise of that ballot.
  void note_promise(const Host& host, const replica::Ballot& ballot);

  // It has never held anything but that.
  void begin_with(const replica::Record& record);
  void wipe() { restart_from({}); }
  // To any earlier state.
  void roll_back();
  // The same, but it is down for kRestoringTakes first.
  void restore_snapshot();
  // For `length`, `host` has an arbiter to itself: an empty one, or one from a snapshot.
  void split(const Host& host, Duration length);
  bool has_latest_record() const;
  bool is_empty() const { return !cluster_.states.back().text; }

  static constexpr Duration kRestoringTakes = 1100ms;

 private:
  struct State {
    std::optional<std::string> text;
    int64_t version = 0;
  };
  struct Cluster {
    std::vector<State> states;  // the last is the present
    uint64_t number = 0;        // a request reaches only the one that it was sent to
  };
  struct Split {
    size_t machine;
    Time until;
    Cluster stray;
  };
  using Epoch = std::pair<uint64_t, uint64_t>;  // with its restoration

  Cluster& cluster_of(const Host& host);
  replica::ArbiterReply apply(const Host& host, const replica::ArbiterRequest& request);
  void write(const Host& host, const replica::ArbiterRequest& request);
  // Says whether `next` is of the history that was given up.
  bool notice_fork(const Host& host, const replica::Record& next);
  void heed_limits(const Host& host, const replica::Record& next);
  void judge_new_epoch(const Host& host, const replica::Record& next);
  State choose_snapshot();
  void restart_from(State state);
  bool loses(const Host& host);
  Duration delay();

  World& world_;
  Cluster cluster_;
  std::optional<Split> split_;
  Time down_until_{};
  uint64_t restarts_ = 0;
  uint64_t splits_ = 0;
  bool was_revived_in_split_ = false;
  bool is_as_last_written_ = false;  // it went back to the last moment of some record
  replica::Record latest_;           // of all that have been written, even if it has been lost
  std::map<Epoch, replica::Member> winners_;
  std::map<Epoch, std::map<uint64_t, std::set<size_t>>> promises_;  // machines, by claimant
};

}  // namespace abreast::sim
