#include "protocol/seats/seats.h"

#include <fmt/core.h>

#include "base/check.h"
#include "protocol/seats/seating.h"
#include "protocol/seats/voting.h"

namespace abreast::replica {
namespace {

// The third seat's floor is what shows that the one disk which is left has been put back. A
// replica's disk is busier. Its oath shows that the arbiter has been, or a keeper.
constexpr Duration kThirdSwearsEvery = 200ms;
constexpr Duration kReplicaSwearsEvery = 500ms;
// A replica swears the arbiter's version before that is half so far ahead of its oath.
constexpr int64_t kMostWritesSinceOath = 64;
constexpr Duration kArbitersAnswerIsFreshFor = 300ms;
constexpr Duration kFailingDiskIsLostAfter = 2s;
constexpr Duration kSeatIsMissedAfter = 1s;
constexpr Duration kBackingRestoresWithin = 500ms;
constexpr Duration kSeatsAreHeardWithin = 100ms;
constexpr Duration kTailIsIdleAfter = 2s;
// A voter's turn is known only to within a word's delay, and a write takes a round trip.
constexpr Duration kTurnEndsWithin = 100ms;

uint64_t draw_id(Platform& platform) { return random_number(platform) | 1; }

// A claimant with a slow disk may be ready just as its voter turns to a rival. If it wrote then, it
// would begin an epoch that neither other seat can back. `promise_age` is of its own promise.
bool gives_way_to_rival(const Table& table, Duration promise_age) {
  return abs(promise_age - kClaimantsTurn) < kTurnEndsWithin &&
         std::ranges::any_of(table.record.seats, [&](const Seat& seat) {
           const Word* word = table.sitting_in(seat);
           return word != nullptr && word->stance.claim.claimant != 0 &&
                  word->stance.claim.term() > table.own.stance.claim.term();
         });
}

}  // namespace

Seats::Seats(Environment& environment, const Settings& settings, const Clocks& clocks)
    : environment_(environment),
      settings_(settings),
      clocks_(clocks),
      acquaintances_(environment, clocks, draw_id(environment)),
      own_{settings.name, settings.link_address, settings.service_address.value},
      next_seat_id_(draw_id(environment)) {
  acquaintances_.call(settings.seat_addresses);
  if (const std::optional<Record> kept = decode_record(environment.kept_record())) take_up(*kept);
}

void Seats::on_message(Bytes message) {
  std::optional<Word> word = decode_word(message);
  if (!word || word->service_address != own_.service_address || word->address == own_.address)
    return;
  const Stamp theirs = word->stance.record;
  if (!word->record.empty() && theirs != stamp_ && !stamp_.is_later_than(theirs)) {
    if (const std::optional<Record> record = decode_record(word->record)) learn(*record);
  }
  if (theirs.lineage == stamp_.lineage) floor_ = std::max(floor_, word->stock.floor);
  owes_word_ |= word->stance.awaits_backup != 0 && own_.stance.place == Place::kBackup;
  const Acquaintances::News news =
      acquaintances_.on_word(std::move(*word), !theirs.is_later_than(stamp_));
  has_news_ |= news != Acquaintances::News::kNothing;
  owes_word_ |= news == Acquaintances::News::kNewLife;
  if (news != Acquaintances::News::kGoneBack) return;
  environment_.log("Another machine has heard words of this one's that it doesn't remember.");
  go_back();
}

bool Seats::take_gone_back() {
  const std::optional<store::Term> forked_in = environment_.kept_status().forked_in;
  if (std::exchange(forked_in_, forked_in) != forked_in) {
    environment_.log("The keeper has a commit of this machine's that it doesn't remember.");
    go_back();
  }
  return std::exchange(has_gone_back_, false);
}

void Seats::note_cleared(const store::Position& commit) {
  own_floor_ = std::max(own_floor_, commit);
  floor_ = std::max(floor_, commit);
}

void Seats::go_back() {
  if (const Stamp& last = own_.stance.record; own_.stance.is_replica())
    sure_through_ = std::max(own_floor_, store::Position{last.restoration, last.epoch, 0});
  has_gone_back_ = true;
  is_sure_ = has_promised_in_this_life_ = false;
  acquaintances_.begin_life(draw_id(environment_));
  drop_claim();
}

void Seats::learn(const Record& record) {
  if (record_ && has_forked(record, *record_, own_.name)) {
    if (is_open_ && !holds_oath()) return take_up(record);  // those answers went with its seat
    if (standing_.has_state) successor_ = record;
    return;
  }
  if (record_ && !record.is_later_than(*record_)) return;
  if (record_ && record.lineage != record_->lineage && standing_.has_state) {
    successor_ = record;
  } else {
    take_up(record);
  }
}

void Seats::follow(const Record& record) {
  if (!record_ || record.lineage == record_->lineage) return learn(record);
  if (!record_->replaces(record)) take_up(record);
}

// Only a replica is sure enough to take the word of an arbiter that has gone back.
void Seats::on_arbiter_reply(const ArbiterReply& reply) {
  if (reply.outcome == ArbiterReply::Outcome::kUnknown) return;
  const bool has_record = reply.text == record_text_;
  if (has_record && own_.stance.is_replica()) arbiter_version_ = reply.version;
  shown_version_ = has_record ? reply.version : 0;
  arbiter_heard_at_ = clocks_.now;
  const bool agrees = has_record && reply.version >= arbiter_version_;
  has_news_ |= std::exchange(arbiter_agrees_, agrees) != agrees && !is_sure_;
}

void Seats::take_up(const Record& record) {
  const bool is_new_lineage = !record_ || record_->lineage != record.lineage;
  const bool is_of_oath = oath_ && oath_->record.lineage == record.lineage;
  if (is_new_lineage) {
    floor_ = is_of_oath ? oath_->floor : store::Position{};
    sure_through_ = is_of_oath ? oath_->sure_through : store::Position{};
    own_floor_ = {};
  }
  record_ = is_of_oath && oath_->record.is_later_than(record) ? oath_->record : record;
  record_text_ = encode_record(*record_);
  arbiter_version_ = is_of_oath && oath_->record == record_ ? oath_->arbiter_version : 0;
  arbiter_agrees_ = false;
  outgoing_id_ = 0;
  if (!std::exchange(stamp_, Stamp::of(*record_)).shares_epoch_with(stamp_)) {
    backed_at_ = Time::min();
    doubted_at_.reset();
    spoilt_since_.reset();
    cold_since_.reset();
    for (OtherSeat& each : others_) each.counts = false;
  }
  is_sure_ |= has_promised_in_this_life_ && !is_new_lineage &&
              own_.stance.promised.term() == std::pair(stamp_.restoration, stamp_.epoch);
  successor_.reset();
  wanted_seats_.reset();
  drop_claim();
  environment_.keep_record(record_text_);
  std::vector<std::string> addresses = settings_.seat_addresses;
  for (const auto& [name, address] : record_->machines()) addresses.push_back(address);
  std::erase_if(addresses, [&](const auto& each) { return each.empty() || each == own_.address; });
  acquaintances_.call(std::move(addresses));
}

void Seats::advance(const Standing& standing) {
  has_news_ = false;
  standing_ = standing;
  read_disk();
  compose(standing);
  if (record_ && is_open_) {
    take_seat();
    pass_on_released();
    vote();
    pursue_claim();
    keep_oath();
    survey();
    free_tail();
  }
  const bool is_routine = clocks_.now >= next_word_;
  if (is_routine) next_word_ = clocks_.now + kWordEvery;
  if (!std::exchange(owes_word_, false) && !is_routine && own_.stance == told_) return;
  told_ = own_.stance;
  acquaintances_.send(own_, record_text_);
}

// A seat that has forgotten anything begins again, as one with an empty disk does.
void Seats::read_disk() {
  const store::KeeperStatus& status = environment_.keeper_status();
  if (!status.is_open) {
    if (!status.trouble.empty() && !failing_since_) failing_since_ = clocks_.awake;
    return;
  }
  const bool is_first = !std::exchange(is_open_, true);
  if (is_first && status.is_damaged)
    environment_.log("This machine has lost its seat. " + status.trouble);
  if (!status.promise || status.promise->text == synced_text_) return;
  synced_text_ = status.promise->text;
  synced_ = decode_oath(synced_text_);
  if (!is_first) return;
  oath_text_ = synced_text_;
  if (status.is_damaged) synced_.reset();
  oath_ = synced_;
  if (!oath_) return;
  if (record_ && record_->lineage == oath_->record.lineage) {
    floor_ = std::max(floor_, oath_->floor);
    sure_through_ = oath_->sure_through;
  }
  learn(oath_->record);
  if (oath_->record != record_) return;
  if (oath_->doubts_arbiter) doubt_arbiter();
  arbiter_version_ = oath_->arbiter_version;
  arbiter_agrees_ = false;
}

// One that hangs may have everything, so only a replica's recovery ever gives it up.
bool Seats::is_reading_disk() const {
  return !is_open_ && !standing_.has_given_up_disk &&
         !(failing_since_ && clocks_.awake > *failing_since_ + kFailingDiskIsLostAfter);
}

// A later record that doesn't list it has given the seat away, for good. And a disk that has been
// copied to another machine takes no seat along.
bool Seats::holds_oath() const {
  if (!oath_ || oath_->seat_id == 0 || !record_ || oath_->record.lineage != record_->lineage)
    return false;
  const Seat* seat = record_->seat_with(oath_->seat_id);
  return seat != nullptr ? seat->name == own_.name : !record_->is_later_than(oath_->record);
}

// The tail is read together with the promise that has fenced it.
void Seats::compose(const Standing& standing) {
  const store::KeeperStatus& status = environment_.keeper_status();
  const bool has_oath = holds_oath();
  const bool is_synced = has_oath && synced_ && synced_->seat_id == oath_->seat_id;
  Stance& stance = own_.stance;
  stance.seat_id = has_oath ? oath_->seat_id : is_open_ ? next_seat_id_ : 0;
  stance.record = stamp_;
  stance.synced_record = is_synced ? Stamp::of(synced_->record) : Stamp{};
  stance.promised = has_oath ? oath_->promised : Ballot{};
  stance.synced_promise = is_synced ? synced_->promised : Ballot{};
  stance.place = standing.place;
  stance.is_seated = is_synced && record_->seat_with(oath_->seat_id) != nullptr;
  stance.former_id =
      synced_ && !has_oath && synced_->record.lineage == stamp_.lineage ? synced_->former_id : 0;
  if (stance.former_id != 0) stance.promised = synced_.value().promised;
  stance.doubts_arbiter = doubted_at_.has_value();
  stance.is_outrun = shown_version_ - arbiter_version_ > kMostWritesSinceOath;
  stance.memory = is_sure_  ? Memory::kSure
                  : record_ ? memory_by_hearing(table(), arbiter_agrees_)
                            : Memory::kInDoubt;
  // A disk that is put back far enough has a record with fewer seats, and so fewer to hear.
  is_sure_ |= has_oath && stance.memory == Memory::kSure && record_->seats.size() == kSeats;
  stance.can_write = is_open_ && status.trouble.empty();
  stance.runs_guest = settings_.runs_guest;
  stance.is_stalled = is_stalled_ && standing.place == Place::kPrimary;
  if (stance.is_stalled != 0) stalled_at_ = clocks_.now;
  stance.is_undecided = standing.is_undecided || is_reading_disk();
  stance.claim_has_vote = claim_ == Claim::kPromising || claim_ == Claim::kWon;
  stance.stores = settings_.stores;
  stance.is_leaving = standing.is_leaving;
  stance.yields = standing.yields;
  stance.hears_replica = record_ && !replica::primary_is_lost(table());
  stance.hears_standby = record_ && table().holder_of(Place::kStandby) != nullptr;
  // A pair without disks releases what no commit has, once the primary has heard its backup.
  if (stance.is_replica() && record_->backup && record_->disks.empty() &&
      table().holder_of(Place::kBackup) != nullptr)
    floor_ = std::max(floor_, record_->end_of_epoch());
  own_.stock.floor = floor_;
  own_.stock.log = standing.log;
  own_.stock.guest = standing.guest;
  own_.stock.offer = standing.offer;
  const bool is_of_lineage = status.promise && status.promise->term.lineage == stamp_.lineage;
  own_.stock.tail = is_of_lineage ? status.holding : store::Holding{};
}

void Seats::swear(const Ballot& promised, bool is_awaited) {
  const bool has_oath = holds_oath();
  ABREAST_CHECK(!has_oath || promised == oath_->promised ||
                promised.term() > oath_->promised.term());
  if (promised != own_.stance.promised) {
    promised_at_ = clocks_.awake;
    has_promised_in_this_life_ = true;
  }
  is_sure_ |= !has_oath;
  const uint64_t id =
      has_oath ? oath_->seat_id : std::exchange(next_seat_id_, draw_id(environment_));
  write_oath({id, promised, record_.value(), floor_, arbiter_version_, doubted_at_.has_value(),
              /*former_id=*/0, sure_through_},
             is_awaited);
}

void Seats::write_oath(Oath oath, bool is_awaited) {
  oath_ = std::move(oath);
  oath_text_ = encode_oath(*oath_);
  oath_is_awaited_ = is_awaited;
  sworn_at_ = clocks_.now;
  environment_.write_promise({oath_->term(), oath_text_});
  read_disk();
  compose(standing_);
}

void Seats::keep_oath() {
  if (!holds_oath()) return resign();
  if (Stamp::of(oath_->record) != stamp_ || oath_->doubts_arbiter != doubted_at_.has_value() ||
      oath_->sure_through != sure_through_)
    return swear(oath_->promised);
  const Duration interval = own_.stance.is_replica() ? kReplicaSwearsEvery : kThirdSwearsEvery;
  const bool is_due = clocks_.now >= sworn_at_ + interval ||
                      arbiter_version_ - oath_->arbiter_version > kMostWritesSinceOath / 2;
  if ((floor_ > oath_->floor || arbiter_version_ != oath_->arbiter_version) && is_due &&
      oath_text_ == synced_text_)
    swear(oath_->promised, /*is_awaited=*/false);
}

void Seats::resign() {
  if (!oath_ || oath_->seat_id == 0 || oath_->record.lineage != stamp_.lineage ||
      std::ranges::count(record_.value().seats, oath_->seat_id, &Seat::predecessor) == 0)
    return;
  environment_.log("This machine's seat has been given to another.");
  write_oath({.promised = oath_->promised,
              .record = *record_,
              .floor = floor_,
              .former_id = oath_->seat_id,
              .sure_through = sure_through_},
             true);
}

void Seats::take_seat() {
  if (holds_oath()) return;
  const std::optional<Inheritance> inherited = inheritance(table());
  if (!inherited) return;
  floor_ = std::max(floor_, inherited->floor);
  environment_.log("This machine has a seat.");
  swear(inherited->promised);
}

// The link may be cut, so the backup's mark also comes by way of the third seat.
void Seats::pass_on_released() {
  const Table now = table();
  const Word* primary = now.holder_of(Place::kPrimary);
  const bool is_asked =
      record_->backup && primary != nullptr && primary->stance.claim.claimant != 0;
  OutputMark mark = standing_.released;
  own_.stance.awaits_backup = 0;
  for (const auto& [address, each] : acquaintances_.all()) {
    const Word* word = is_asked ? now.in_step(&each) : nullptr;
    if (word == nullptr) continue;
    if (word == primary) own_.stance.awaits_backup = awaits_backups_word(now, each);
    const bool is_source = primary == &own_ || word->name == record_->backup->name;
    if (is_source && word->stock.released.messages > mark.messages) mark = word->stock.released;
  }
  if (standing_.reported != nullptr && !standing_.reported->has(mark)) {
    environment_.log("The backup has had output of this machine's that it doesn't remember.");
    mark = {};
    go_back();
  }
  owes_word_ |= std::exchange(own_.stock.released, mark) != mark && is_asked;
}

// The primary is asked first, so that it stays if only the pair's link has failed.
void Seats::vote() {
  const Word* chosen = nullptr;
  for (const auto& [address, each] : acquaintances_.all()) {
    if (may_vote_for(table(), each, clocks_.awake - each.claiming_since,
                     clocks_.awake - promised_at_) &&
        (chosen == nullptr || each.word->stance.place > chosen->stance.place))
      chosen = &*each.word;
  }
  if (chosen == nullptr) return;
  environment_.log(
      fmt::format("Voting for {} in epoch {}.", chosen->name, chosen->stance.claim.epoch));
  swear(chosen->stance.claim);
}

void Seats::begin_claim(const store::Position& state, Authority authority) {
  ABREAST_CHECK(record_);
  claim_ = Claim::kAsking;
  authority_ = authority;
  own_.stance.claim = {record_->restoration, 0, acquaintances_.life()};
  own_.stance.claimed_state = state;
  has_news_ = true;
}

void Seats::claim_revival(uint64_t restoration) {
  begin_claim({}, Authority::kRevival);
  own_.stance.claim.restoration = restoration;
}

void Seats::drop_claim() {
  claim_ = Claim::kNone;
  own_.stance.claim = {};
  own_.stance.claimed_state = {};
  has_news_ = true;
}

void Seats::pursue_claim() {
  Stance& stance = own_.stance;
  if (claim_ == Claim::kAsking) {
    const uint64_t first = first_free_epoch(table(), acquaintances_.life());
    const bool is_used =
        stance.promised.restoration == stance.claim.restoration && stance.promised.epoch >= first;
    stance.claim.epoch = std::max(stance.claim.epoch, is_used ? stance.promised.epoch + 1 : first);
    const Word* voter = stance.may_vote() ? find_voter(table()) : nullptr;
    voters_seat_ = voter != nullptr ? voter->stance.seat_id : 0;
    // Only an answer of the arbiter's can show that it has gone back: see Table::is_vacant().
    const bool is_waived =
        !needs_vote(table()) && (record_.value().seats.size() < kSeats ||
                                 clocks_.now < arbiter_heard_at_ + kArbitersAnswerIsFreshFor);
    if (voter != nullptr || authority_ != Authority::kVote || is_waived) claim_ = Claim::kPromising;
  }
  if (claim_ != Claim::kAsking && claim_ != Claim::kPromising) return;
  // A revival is bound by no promise, and makes none: it may come to nothing. It needs only a seat.
  const bool revives = authority_ == Authority::kRevival;
  if (claim_ == Claim::kPromising && (revives ? !holds_oath() : stance.promised != stance.claim))
    swear(revives ? Ballot{} : stance.claim);
  // Its own tail may grow until the promise is synced.
  if (!revives && is_proven_stale(table())) {
    drop_claim();
    claim_ = Claim::kStale;
  } else if (claim_ == Claim::kPromising && !awaits_disk()) {
    if (voters_seat_ == 0 || !gives_way_to_rival(table(), clocks_.awake - promised_at_))
      claim_ = Claim::kWon;
  }
}

Record Seats::claimed(Record next) const {
  ABREAST_CHECK(claim_ == Claim::kWon);
  next.restoration = own_.stance.claim.restoration;
  next.epoch = own_.stance.claim.epoch;
  next.revision = 0;
  if (authority_ == Authority::kRevival) next.revived_in = next.restoration;
  next.seats = record_.value().seats;
  if (!next.backup) {
    for (Seat& seat : next.seats) seat.keeps = seat.id == voters_seat_;
  }
  if (authority_ != Authority::kVote || next.seats.empty())
    next.seats = {{own_.name, own_.address, own_.stance.seat_id}};
  ABREAST_CHECK(authority_ == Authority::kVote ||
                next.fork.incarnation == next.primary.incarnation);
  next.serves_alone = authority_ == Authority::kOperator ||
                      (authority_ == Authority::kVote && record_->serves_alone);
  return with_disks(std::move(next));
}

// A machine that has yet to be heard is taken to be like this one. A service whose replicas have no
// storage stays stored, until the primary gives up the last disk.
Record Seats::with_disks(Record next) const {
  std::vector<Disk> absent = std::exchange(next.disks, {});
  for (const std::optional<Member>& replica : {std::optional(next.primary), next.backup}) {
    if (!replica) continue;
    const Acquaintance* one = acquaintances_.named(replica->name);
    const bool stores = replica->name == own_.name ? settings_.stores
                        : one != nullptr           ? one->word->stance.stores != 0
                                                   : settings_.stores;
    if (stores) next.disks.push_back({replica->name, replica->address});
    std::erase_if(absent, [&](const Disk& disk) { return disk.machine == replica->name; });
  }
  if (next.disks.empty()) next.disks = std::move(absent);
  return next;
}

bool Seats::may_restore_record() const {
  if (claim_ == Claim::kWon && (voters_seat_ != 0 || authority_ == Authority::kRevival))
    return true;
  const bool is_only_seat = record_ && record_->seats.size() == 1 && own_.stance.is_seated != 0;
  return is_only_seat || clocks_.now < backed_at() + kBackingRestoresWithin;
}

bool Seats::needs_second() const {
  return settings_.mode != Mode::kSolo && !(record_ && record_->serves_alone);
}

// A seat that has heard it to be stalled may help a rival at once.
Time Seats::backed_at() const {
  return has_promised_later() || backed_at_ <= stalled_at_ ? Time::min() : backed_at_;
}

Time Seats::backed_until() const { return backed_at() + kBackingLasts; }

void Seats::note_proposed(const std::vector<Seat>& seats) {
  for (OtherSeat& other : others_) {
    if (std::ranges::count(seats, other.id, &Seat::id) != 0) continue;
    outgoing_id_ = other.id;
    other.counts = false;
  }
}

bool Seats::counts(const std::string& name) const {
  const auto found = std::ranges::find(others_, name, &OtherSeat::name);
  return found != others_.end() && found->counts;
}

bool Seats::hears_second() const {
  return record_ && std::ranges::any_of(record_->seats, [&](const Seat& seat) {
           const Word* word = table().sitting_in(seat);
           return word != nullptr && word->stance.may_vote();
         });
}

bool Seats::epoch_is_spoilt() const {
  return (spoilt_since_ && clocks_.awake > *spoilt_since_ + 2 * kClaimantsTurn) ||
         (cold_since_ && clocks_.awake > *cold_since_ + kSeatsAreHeardWithin);
}

// This machine may be the one that is cut off, or have only just woken.
bool Seats::primary_is_lost() const {
  return record_ && replica::primary_is_lost(table()) &&
         std::ranges::none_of(record_->seats, [&](const Seat& seat) {
           const Word* word = table().sitting_in(seat);
           return word != nullptr && word->stance.hears_replica != 0;
         });
}

bool Seats::primary_is_stalled() const {
  const Word* primary = record_ ? table().holder_of(Place::kPrimary) : nullptr;
  return primary != nullptr && primary->stance.is_stalled != 0;
}

// A primary that has just died leaves the loser in need of this tail, and of this vote.
bool Seats::is_relied_on() const {
  if (!record_) return false;
  const store::Holding& tail = own_.stock.tail;
  // A whole log becomes the anchor, so the next keeper's tail may fit nothing else.
  const auto is_whole = [](const OtherSeat& other) {
    return other.is_heard && other.tail.is_whole;
  };
  const auto builds_on_it = [&](const OtherSeat& other) {
    return !other.tail.is_whole && other.tail.reach.has(tail.last());
  };
  const bool may_be_base =
      tail.is_whole &&
      (std::ranges::any_of(others_, builds_on_it) ||
       (tail.last().epoch == record_->epoch && std::ranges::none_of(others_, is_whole)));
  if (!settings_.stores && !tail.is_empty() && (tail.last() >= table().floor() || may_be_base) &&
      !table().pair_holds(tail.last()))
    return true;
  const Seat* seat = record_->seat_with(own_.stance.seat_id);
  return seat != nullptr && seat->keeps && !record_->backup &&
         std::ranges::any_of(others_, &OtherSeat::is_heard);
}

bool Seats::is_fenced(const Record& record) const {
  const Stamp theirs = Stamp::of(record);
  return theirs.lineage == stamp_.lineage &&
         (own_.stance.promised.is_beyond(theirs) ||
          (stamp_.is_later_than(theirs) && !stamp_.shares_epoch_with(theirs)));
}

void Seats::survey() {
  others_.clear();
  backed_at_ = Time::min();
  is_complete_ =
      record_->seats.size() == kSeats && own_.stance.backs_record() && own_.stance.can_write != 0;
  bool is_spoilt = has_promised_later();
  bool one_is_cold = false;
  bool one_backs = false;
  for (const Seat& seat : record_->seats) {
    if (seat.id == own_.stance.seat_id) continue;
    OtherSeat& other = others_.emplace_back(OtherSeat{seat.name, seat.address, seat.id});
    const Acquaintance* one = acquaintances_.with_id(seat.id);
    const Acquaintance* machine = one != nullptr ? one : acquaintances_.at(seat.address);
    if (machine != nullptr) other.silent_for = acquaintances_.silence_of(*machine);
    if (one != nullptr) {
      const Stance& theirs = one->word->stance;
      other.counts = theirs.record.shares_epoch_with(stamp_) && theirs.backs_record() &&
                     seat.id != outgoing_id_ && own_.stance.former_id == 0;
      other.is_heard = acquaintances_.heard(*one) != nullptr;
      other.runs_guest = theirs.runs_guest != 0;
      other.can_keep = theirs.can_write != 0;
      other.stores = theirs.stores != 0;
      other.is_leaving = theirs.is_leaving != 0;
      other.hears_standby = other.is_heard && theirs.hears_standby != 0;
      other.tail = one->word->stock.tail;
      if (other.counts && theirs.claim.claimant == 0)
        backed_at_ = std::max(backed_at_, one->reached_at);
      is_spoilt |= other.is_heard && theirs.record.lineage == stamp_.lineage &&
                   theirs.promised.is_beyond(stamp_);
      one_is_cold |= other.is_heard && theirs.may_vote() && theirs.memory == Memory::kCold;
      one_backs |= other.is_heard && other.counts;
      is_complete_ &= theirs.can_write != 0;
    }
    is_complete_ &= other.counts && other.silent_for < kSeatIsMissedAfter;
  }
  const auto time = [&](std::optional<Time>& since, bool holds) {
    since = holds ? std::optional(since.value_or(clocks_.awake)) : std::nullopt;
  };
  if (doubted_at_ && backed_at_ > *doubted_at_) doubted_at_.reset();
  time(spoilt_since_, is_spoilt);
  time(cold_since_, one_is_cold && !one_backs);
  wanted_seats_ = settings_.mode == Mode::kSolo ? std::nullopt : replica::wanted_seats(table());
}

void Seats::free_tail() {
  const store::Position end = own_.stock.tail.last();
  if (std::exchange(tails_end_, end) != end) tail_moved_at_ = clocks_.now;
  if (own_.stock.tail.is_empty() || clocks_.now < tail_moved_at_ + kTailIsIdleAfter) return;
  if (!table().pair_holds(end)) return;
  environment_.discard_held(end);
  tail_moved_at_ = clocks_.now;
}

}  // namespace abreast::replica
