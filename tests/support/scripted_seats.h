// Machines that are only their seats, in steps of a millisecond. A test plays their roles.
#pragma once

#include <memory>

#include "support/scripted_environment.h"

namespace abreast::support {

class ScriptedSeat : public ScriptedEnvironment {
 public:
  // `disk` is what it finds there.
  ScriptedSeat(char name, uint32_t seed, ScriptedArbiter& arbiter, const replica::Clocks& clocks,
               store::KeeperStatus disk = {.is_open = true});

  void write_promise(const store::Promise& promise) override;
  const store::KeeperStatus& keeper_status() override { return disk; }
  store::KeptStatus kept_status() override { return {.forked_in = forked_in}; }
  void sync();
  const replica::Stance& stance() const { return seats.own_word().stance; }

  store::KeeperStatus disk;
  std::optional<store::Promise> unsynced;
  std::optional<store::Term> forked_in;
  replica::Standing standing;
  replica::Settings settings;
  replica::Seats seats;
};

class ScriptedSeats {
 public:
  // A is the primary of epoch 1, B its backup, and C the third seat. All have storage.
  ScriptedSeats();

  ScriptedSeat& operator[](char name) { return *machines_.at(name); }
  void kill(char name) { machines_.erase(name); }
  // With no guest. It reads the record from the arbiter.
  void start(char name, store::KeeperStatus disk = {.is_open = true});
  void cut(char one, char other) { cuts_.insert({{one, other}, {other, one}}); }
  void cut_one_way(char from, char to) { cuts_.insert({from, to}); }
  void heal() { cuts_.clear(); }

  // The primary writes whatever seats it wants.
  void run(Duration time);
  // With that state, for up to a second. The record is not written.
  replica::Seats::Claim claim(char name, const store::Position& state);
  // For a claim that is won: it has no backup.
  void take_over(char name);

  replica::Record record;     // the arbiter's
  int64_t version = 1;        // which rises for as long as there is a primary
  bool reads_record = false;  // each machine does, and not only at its start
  replica::Clocks clocks{Time(1h), Time(1h)};

 private:
  void step();

  ScriptedArbiter unused_;
  uint32_t boots_ = 0;
  std::map<char, std::unique_ptr<ScriptedSeat>> machines_;
  std::set<std::pair<char, char>> cuts_;
};

}  // namespace abreast::support
