// Decides what goes wrong, and when: at a random time, or at the very moment of a protocol step.
#pragma once

#include "sim/world.h"

namespace abreast::sim {

class Faults {
 public:
  explicit Faults(World& world);

  // Call it every few milliseconds.
  void advance();
  void on_step(Step step);
  // No client acknowledges a RST, so nothing shows that one was not heard.
  void on_reset_muted() { stalls_are_limited_ = false; }

  // No fault is in force.
  bool healed() const;
  // All have struck, and been healed.
  bool over() const { return left_ == 0 && healed(); }
  // All have struck, and those that are left will last until they are ended. One machine has them.
  bool only_lasting_are_left() const { return left_ == 0 && unhealed_ == 0 && !lasting_.empty(); }
  void end_lasting();
  // Whether P3's limit on stalls holds just now.
  bool stalls_are_limited() const {
    return stalls_are_limited_ && !switchover_is_caught_ && !is_blacked_out_;
  }
  // What blackouts, destructions and waits for a warm spare have taken, within reason.
  Duration time_set_aside() const { return set_aside_; }
  // With each other, or with a switchover that has paused.
  bool may_overlap() const {
    return world_.scenario.weather == Weather::kOverlapping || switchover_is_caught_;
  }

  enum class Kind {
    kKill,
    kPowerOff,
    kStop,
    kPause,
    kKillGuest,
    kHangGuest,
    kCutLink,
    kCutLinkOneWay,
    kCutOneLink,  // to one other machine
    kResetLink,
    kSlowLink,
    kBlockLane,
    kSlowGuest,
    kRevert,
    kMute,
    kBreakPath,
    kCutClients,
    kCutArbiter,
    kTroubleArbiter,
    kWipeArbiter,
    kRollBackArbiter,
    kIsolate,
    kCutEverything,
    kRestoreSnapshot,
    kMemberForgets,
    kSplitArbiter,
    // Only with storage.
    kSlowDisk,
    kBreakDisk,
    kWipeDisk,
    kRollBackDisk,
    kBlackout,
    kUpgrade,
  };

 private:
  struct Aim {
    std::optional<Step> step;
    bool in_join = false;
    Time at;  // if the step doesn't come before
  };

  bool clients_have_recovered() const;
  void plan_switchovers();
  // A choice that belongs to the latest fault.
  template <typename T>
  T choose(const char* name, T drawn) {
    return world_.script.choose(name_in(struck_, name), drawn);
  }
  static std::string name_in(int fault, const char* name) {
    return fmt::format("fault.{}.{}", fault, name);
  }
  Aim draw_aim();
  Aim choose_aim();
  void strike(const std::string& moment);
  static std::set<replica::Cause> true_causes_of(Kind kind);
  static bool is_of_one_machine(Kind kind);
  bool may_last(Kind kind, const Host& victim) const;
  Kind draw_kind();
  Kind choose_kind();
  Host& choose_victim();
  void inflict(Kind kind, Host& victim, Duration length, bool for_all);
  void cut_links(const Host& victim, bool outwards, bool inwards, Duration length);
  void cut_off(const Host& one, const Host& other, Duration length);
  void raise_for(int& count, Duration length);
  void heal_after(Duration length, Scheduler::Action heal);
  void lose_history(Kind kind, Host& victim, Duration length);
  void strike_disk(Kind kind, Host& victim, Duration length);
  void spoil_disk(Kind kind, Host& victim);
  void black_out(Host& victim, Duration length);
  void upgrade(Host& victim, Duration length);
  void follow_note(Host& host);
  void play_operator();

  World& world_;
  Random& random_;
  const bool single_;
  int left_ = 0;
  int struck_ = 0;
  int unhealed_ = 0;
  bool only_one_is_faulty_ = true;
  bool lasts_ = false;                      // the fault that is being inflicted
  std::vector<Scheduler::Action> lasting_;  // what would heal those
  std::optional<Aim> aim_;
  std::set<replica::Cause> last_causes_;
  std::map<size_t, Time> woke_at_;  // from each machine's last pause
  bool stalls_are_limited_;
  bool was_protected_ = false;  // at the last advance()
  Time operator_comes_at_ = kNever;
  const Duration between_switchovers_;  // at most; 0 for none
  Time next_switchover_{};
  Time arbiter_fails_until_{};  // for everyone
  Time arbiter_seems_well_until_{};
  Duration set_aside_{};
  Time advanced_at_{};
  bool is_blacked_out_ = false;        // and not yet recovered
  bool switchover_is_caught_ = false;  // paused by that failure, and not yet recovered
};

}  // namespace abreast::sim
