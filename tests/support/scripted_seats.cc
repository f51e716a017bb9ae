#include "support/scripted_seats.h"

#include "base/check.h"

namespace abreast::support {

using replica::Place;
using replica::Seats;

static replica::Member member(char name) { return {{name}, {name}, 1}; }

static replica::Settings settings_of(char name) {
  return {.name = {name}, .link_address = {name}, .runs_guest = name != 'K', .stores = true};
}

ScriptedSeat::ScriptedSeat(char name, uint32_t seed, ScriptedArbiter& arbiter,
                           const replica::Clocks& clocks, store::KeeperStatus found)
    : ScriptedEnvironment(settings_of(name), seed, arbiter, clocks.now),
      disk(std::move(found)),
      settings(settings_of(name)),
      seats(*this, settings, clocks) {}

void ScriptedSeat::write_promise(const store::Promise& promise) { unsynced = promise; }

void ScriptedSeat::sync() {
  if (unsynced && !promise_held) disk.promise = std::exchange(unsynced, std::nullopt);
}

ScriptedSeats::ScriptedSeats() : record{.lineage = 7, .primary = {"A", "A"}} {
  start('A');
  ABREAST_CHECK(claim('A', record.end_of_epoch()) == Seats::Claim::kWon);
  take_over('A');
  start('B');
  start('C');
  run(300ms);
  ++record.revision;
  record.backup = member('B');
  record = (*this)['A'].seats.with_disks(record);
  (*this)['A'].seats.learn(record);
  (*this)['B'].standing = {.place = Place::kBackup, .guest = record.end_of_epoch()};
  run(100ms);
}

void ScriptedSeats::start(char name, store::KeeperStatus disk) {
  machines_[name] =
      std::make_unique<ScriptedSeat>(name, ++boots_, unused_, clocks, std::move(disk));
  machines_[name]->seats.follow(record);
}

void ScriptedSeats::step() {
  clocks.advance_to(clocks.now + 1ms, 1ms);
  for (auto& [name, one] : machines_) {
    one->sync();
    for (const Buffer& word : std::exchange(one->words_in, {})) one->seats.on_message(word);
    if (clocks.now.time_since_epoch() % 10ms == Duration{}) {
      if (reads_record) one->seats.follow(record);
      version += one->standing.place == Place::kPrimary ? 1 : 0;
      one->seats.on_arbiter_reply({.outcome = replica::ArbiterReply::Outcome::kDone,
                                   .text = replica::encode_record(record),
                                   .version = version});
    }
    if (one->seats.is_due()) one->seats.advance(one->standing);
    if (one->seats.wanted_seats() && one->seats.record() == record &&
        one->seats.claim() <= Seats::Claim::kAsking) {
      ++record.revision;
      record.seats = *one->seats.wanted_seats();
      one->seats.note_proposed(record.seats);
      one->seats.learn(record);
    }
    for (auto& [address, word] : std::exchange(one->words_out, {})) {
      if (machines_.contains(address.at(0)) && !cuts_.contains({name, address[0]}))
        machines_[address[0]]->words_in.push_back(word);
    }
  }
}

void ScriptedSeats::run(Duration time) {
  for (const Time end = clocks.now + time; clocks.now < end;) step();
}

Seats::Claim ScriptedSeats::claim(char name, const store::Position& state) {
  Seats& seats = (*this)[name].seats;
  seats.claim(state);
  for (const Time end = clocks.now + 1s; clocks.now < end; step()) {
    if (seats.claim() != Seats::Claim::kAsking && seats.claim() != Seats::Claim::kPromising) break;
  }
  return seats.claim();
}

void ScriptedSeats::take_over(char name) {
  ScriptedSeat& one = (*this)[name];
  record.primary = member(name);
  record.backup.reset();
  record = one.seats.claimed(record);
  one.seats.learn(record);
  for (auto& [other, each] : machines_) each->standing.place = Place::kNone;
  one.standing = {.place = Place::kPrimary};
  run(50ms);
}

}  // namespace abreast::support
