// The arbiter: one value with a version, behind a network that delays and loses things. Its three
// members differ only in what they recall, and in whether they answer that.
#pragma once

#include "protocol/environment/environment.h"
#include "protocol/membership/testimony.h"
#include "sim/world.h"

namespace abreast::sim {

class Arbiter {
 public:
  using Answer = std::function<void(const replica::ArbiterReply&)>;

  // Holds a record at epoch 0, which lets machine a start the service.
  explicit Arbiter(World& world);

  void ask(const Host& host, const replica::ArbiterRequest& request, const Answer& answer);

  // The machine's process is taking this answer in.
  void note_told(const Host& host, const replica::ArbiterReply& reply);
  void note_told(const Host& host, const replica::Testimony& testimony);
  // Or a frame from the clients' network.
  void note_heard(const Host& host, Bytes frame, Time arrived_at);
  // The latest record comes of a revival at an arbiter that had split off.
  bool hides_revival() const { return hides_revival_; }

  void wipe();
  // To any earlier state that a replica could tell from the present one: see docs/simulator.md.
  void roll_back();
  // To any earlier state at all. It is down for kRestoringTakes first.
  void restore_snapshot();
  // The same, but the members are reverted with their memory, so none is seen to have restarted.
  void revert_members();
  // The same, because the first member has lost its disk or been reverted, and the last, which
  // remembers, is outvoted. That lasts for `length`, and then it has forgotten too.
  void forget(Duration length);
  // For `length`, `host` has an arbiter to itself: an empty one, or one from a snapshot.
  void split(const Host& host, Duration length);
  bool has_latest_record() const { return cluster_.states.back().text == latest_; }
  store::Position position_posted_by(const Host& host) const;
  bool may_have_forgotten() const { return restarts_ + splits_ > 0; }
  bool is_empty() const { return !cluster_.states.back().text; }

  // Call it every few milliseconds.
  void watch_witnesses();

  static constexpr size_t kMembers = 3;
  static constexpr Duration kRestoringTakes = 1100ms;
  static constexpr Duration kForgettingTakes = 1600ms;

 private:
  struct State {
    std::optional<std::string> text;
    int64_t version = 0;
    std::array<int64_t, kMaxMachines> tallies{};
    std::array<std::string, kMaxMachines> saved;  // what each machine has said of its disk
    // The spares' notices. Any other is later than every snapshot.
    std::map<size_t, std::string> introductions;
  };
  struct Cluster {
    std::vector<State> states;  // the last is the present
    std::map<size_t, std::string> notices;
    uint64_t number = 0;  // a request reaches only the one that it was sent to
  };
  struct Split {
    size_t machine;
    Time until;
    Cluster stray;
  };
  // The last member, while the others have forgotten.
  struct Dissent {
    State remembered;
    bool answers;
    Time until;
  };
  // How far a state has got. A restoration begins the versions anew.
  using Progress = std::pair<uint64_t, int64_t>;
  // What answers have told one process, whatever that has made of them.
  struct Told {
    uint64_t incarnation = 0;
    Progress furthest;
    Progress tally;                            // its own
    std::optional<uint64_t> lost_restoration;  // of the record that its primary says it has lost
    bool has_heard_revival = false;  // so long after its last touch that no lease explains it
  };

  static Progress progress_of(const std::optional<std::string>& text, int64_t version);
  Told& told(const Host& host);
  Cluster& cluster_of(const Host& host);
  replica::ArbiterReply apply(const Host& host, const replica::ArbiterRequest& request,
                              const Told& known);
  replica::ArbiterReply recall(const Host& host, const replica::ArbiterRequest& request);
  static std::vector<std::string> notices_of(const Cluster& cluster);
  void write(const Host& host, const replica::ArbiterRequest& request, const Told& known);
  void judge_recovery(const Host& host, const replica::ArbiterRequest& request);
  void excuse(const char* what);
  void judge_stale_write(const Host& host, const replica::ArbiterRequest& request);
  bool is_member_called_for(const Host& host) const;
  bool partner_died_unaware(const Host& host, const replica::Record& held) const;
  void note_contact(const Host& host);
  void watch_partners_machine(const Host& host);
  void watch_partner(const Host& host);
  bool has_witness(const Host& host) const;
  bool could_read_notice(const Host& host);
  State choose_snapshot();
  std::optional<State> choose_noticeable_snapshot();
  bool has_seen_later_than(const Host& host, const State& old) const;
  bool could_be_noticed(const State& old) const;
  void restart_from(State state);
  bool loses(const Host& host);
  Duration delay();

  // When a machine last reached the arbiter, and last had no partner whose machine was silent.
  struct Contact {
    Time arbiter_at{};
    Time partner_at{};
    bool missed_restart = false;  // of every member, and its partner has been silent since
  };

  World& world_;
  std::array<Contact, kMaxMachines> contacts_{};
  Time all_restarted_at_ = Time::min();
  std::array<const Host*, kMaxMachines>
      warm_spare_of_{};  // each machine's pair, when it last had one
  Cluster cluster_;
  std::optional<Split> split_;
  std::optional<Dissent> dissent_;
  std::array<replica::MemberLife, kMembers> lives_;
  bool lacks_member_;  // throughout the run
  Time down_until_{};
  bool hides_loss_ = false;  // cluster_ is behind latest_, and some replica's version can't show it
  bool hides_revival_ = false;
  std::array<Time, kMaxMachines> in_touch_at_{};  // when it last may have been, with anybody
  std::array<State, kMaxMachines> last_seen_;     // as each machine's requests show
  std::array<Time, kMaxMachines>
      unwitnessed_at_{};  // when nobody could have told it of a later record
  std::array<Time, kMaxMachines> without_notice_at_{};  // the same, by way of the arbiter
  // Since the members forgot, its partner has been within reach, and has never left their record.
  std::array<bool, kMaxMachines> partner_has_vouched_{};
  std::array<Told, kMaxMachines> told_;
  uint64_t restarts_ = 0;
  uint64_t splits_ = 0;
  std::string latest_;  // the last record written, even if it has been lost
};

}  // namespace abreast::sim
