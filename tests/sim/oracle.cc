#include "sim/oracle.h"

#include "sim/arbiter.h"
#include "sim/client.h"
#include "sim/collector.h"
#include "sim/faults.h"
#include "sim/host.h"
#include "sim/issuer.h"
#include "sim/network.h"
#include "sim/overload.h"
#include "sim/restarts.h"

namespace abreast::sim {

constexpr Duration kArbiterLeaseLasts = 750ms;
constexpr Duration kLongestLease = 600ms;
constexpr uint32_t kLongestStreamBytes = 1 << 19;
constexpr Duration kOldestFreshStamp = 20ms;
// Each change of primary may cost the link's delay, so dozens of switchovers are allowed more.
constexpr Duration kMostLostTime = 100ms;
constexpr int kBitsBelowEpoch = 40;  // of an incarnation

static uint64_t hash_input_of(const wire::Tuple& dialled) {
  return wire::kDialled | dialled.packed();
}

void Oracle::on_accept(wire::Incarnation incarnation, const wire::Tuple& tuple,
                       wire::Sequence initial, uint64_t server) {
  auto [entry, fresh] =
      streams_.try_emplace(incarnation, Stream{tuple, {}, initial, incarnation >> kBitsBelowEpoch});
  Stream& stream = entry->second;
  world_.require(stream.tuple == tuple && stream.client_initial == initial,
                 "contract: incarnation {:x} names two connections", incarnation);
  if (!fresh) return;
  stream.server = server;
  // Two lives of a tuple with nearly the same numbers would confuse any TCP.
  uint32_t wrap_percent = incarnations_.contains(tuple) ? 0 : world_.scenario.wrap_percent;
  stream.initial = initial_sequence(world_.random, wrap_percent);
  incarnations_.emplace(tuple, incarnation);
}

// Until something has been released under the name, it may yet be given to another tuple.
void Oracle::on_dial(wire::Incarnation incarnation, const wire::Tuple& tuple) {
  auto entry = streams_.try_emplace(incarnation, Stream{tuple, {}, {}, record_.epoch}).first;
  uint32_t wrap_percent = incarnation == wire::kDialled ? world_.scenario.wrap_percent : 0;
  if (!tuple_hashes_.contains(hash_input_of(tuple))) {
    tuple_hashes_[hash_input_of(tuple)] = initial_sequence(world_.random, wrap_percent);
  }
  if (entry->second.tuple != tuple) world_.count("names that twins gave to different dials");
  incarnations_.emplace(tuple, incarnation);
}

wire::Sequence Oracle::wire_initial(const replica::Secret& secret, uint64_t value) const {
  if (secret == secret_ && tuple_hashes_.contains(value)) return tuple_hashes_.at(value);
  auto found = streams_.find(value);
  const bool is_in_use = secret == secret_ || (given_up_.record() && secret == former_secret_);
  bool known = is_in_use && found != streams_.end() && !wire::is_dialled(value);
  return known ? found->second.initial : initial_sequence(world_.random, 0);
}

wire::Sequence Oracle::initial_of(wire::Incarnation incarnation, const wire::Tuple& tuple) const {
  const Stream& stream = streams_.at(incarnation);
  if (!wire::is_dialled(incarnation) || !stream.bytes.empty()) return stream.initial;
  return tuple_hashes_.at(hash_input_of(tuple)) + wire::lead_of(incarnation);
}

// A peer that closed first stays in TIME_WAIT, and may ignore both a RST and any lower SYN.
void Oracle::check_numbers_rise(wire::Incarnation dialled, const Stream& stream) {
  for (auto [entry, end] = incarnations_.equal_range(stream.tuple); entry != end; ++entry) {
    const Stream& earlier = streams_.at(entry->second);
    if (entry->second >= dialled || earlier.tuple != stream.tuple || earlier.bytes.empty())
      continue;
    uint32_t lead = stream.initial.distance_from(earlier.initial + earlier.bytes.size());
    world_.require(lead < 1U << 31, "liveness: a dial from port {} starts behind an earlier one",
                   stream.tuple.service_port);
    world_.count("dials on a tuple that came round again");
  }
}

Host* Oracle::holder(const replica::Member& member) const {
  for (const auto& host : world_.hosts) {
    if (host->is(member) && host->state() != nullptr) return host.get();
  }
  return nullptr;
}

// Until all three seats are taken, one that is lost leaves no majority.
bool Oracle::has_majority() const {
  const bool may_lose_one = was_seated_ || world_.scenario.weather != Weather::kOverlapping;
  return holders_.machines_robbed() <= (may_lose_one ? 1 : 0);
}

// A founder that has yet to release anything may have the only state.
bool Oracle::can_recover() const {
  const auto lives = [](const Host* host) {
    return host != nullptr && !host->is_spare() && !host->is_reverted();
  };
  // Only seats can put a record back.
  if (record_.seats.empty() && !world_.arbiter->has_latest_record()) return false;
  return lives(primary()) || (has_majority() && (lives(backup()) || has_begun()));
}

bool Oracle::seats_are_taken() const {
  const auto is_taken = [&](const replica::Seat& seat) {
    const Host& host = *world_.hosts.at(seat.name.at(0) - 'a');
    return host.running() && host.has_seat(seat);
  };
  return record_.seats.size() == replica::kSeats && std::ranges::all_of(record_.seats, is_taken);
}

// They take a moment to miss a seat.
bool Oracle::is_protected() const {
  auto says_so = [](const Host* host) {
    return host != nullptr && !host->is_reverted() && host->status().is_protected;
  };
  return says_so(primary()) && says_so(backup()) && seats_are_taken();
}

Duration Oracle::lead_of(Time stamp) const {
  return stamp.time_since_epoch() -
         world_.now().time_since_epoch() * (100 - kMaxDriftPercent) / 100;
}

// A guest that is started empty before epoch 1 may yet be replaced by another, with another clock.
// So has a primary that wakes to find itself replaced, and nobody sees what it does until then.
void Oracle::on_stamp(const std::string& machine, Time stamp) {
  bool counts =
      record_.primary.name == machine || (record_.backup && record_.backup->name == machine);
  if (record_.epoch > 0 && counts) greatest_lead_ = std::max(greatest_lead_, lead_of(stamp));
}

bool Oracle::time_of_day_is_right() const {
  if (primary() == nullptr || backup() == nullptr) return false;
  const GuestMemory& memory = *primary()->state();
  Duration shown = memory.now.time_since_epoch() + memory.day_offset;
  bool backup_runs = world_.scenario.settings.mode == replica::Mode::kLockstep;
  return std::chrono::abs(Duration(primary()->wall_clock_ns()) - shown) < kOldestFreshStamp &&
         (!backup_runs || backup()->state()->day_offset == memory.day_offset);
}

void Oracle::check_no_time_was_lost() {
  Duration lost = greatest_lead_ - queued_stamps_ - lead_of(primary()->state()->now);
  const Duration most =
      std::max<Duration>(kMostLostTime, switchovers_ * 2 * world_.scenario.link_delay);
  world_.require(lost < most, "clock: the guest's has lost {:.0f} ms", to_milliseconds(lost));
}

// A guest sends a RST only once, and a client that has nothing to repeat would wait for ever.
void Oracle::check_resets_have_left() {
  for (const End& ended : primary()->state()->ends.latest) {
    if (ended.was_aborted == 0) continue;
    const Stream& stream = streams_.at(ended.incarnation);
    if (stream.lost_frames || stream.predates_revival) continue;
    world_.count("RSTs of the server's that had to leave");
    world_.require(stream.was_aborted, "reset: port {} was never sent the RST that ended {:x}",
                   stream.tuple.client_port, ended.incarnation);
  }
}

void Oracle::on_arbiter_write(const Host& host, bool of_latest_record) {
  wrote_at_.at(host.index()) = world_.now();
  backup_knows_its_place_ |= of_latest_record && partner() == &host;
}

void Oracle::on_new_record(const replica::Record& record, bool restores) {
  const bool recovers =
      record_.epoch != 0 && !record_.names(record.primary) && record.epoch > record_.epoch;
  if (record.epoch != record_.epoch) {
    const Host* reverted = std::exchange(briefly_reverted_, nullptr);
    world_.require(reverted == nullptr || !reverted->is(record.primary),
                   "P6: {} won epoch {} just after it had been put back", record.primary.name,
                   record.epoch);
  }
  // Its clock may have lost the length of the outage, which only a time of day could tell it.
  // A standby that recovers keeps its name.
  if (recovers || (record.epoch != record_.epoch && record.reason == replica::kRecoveredReason))
    greatest_lead_ = Duration::min();
  bool follows = record.epoch >= record_.epoch &&
                 (record_.epoch == 0 || recovers || record.primary == record_.primary ||
                  (record_.names(record.primary) && record.epoch > record_.epoch));
  // An operator may revive a standby that never heard of its eviction, and so of that epoch.
  follows |= restores && (record_.stands_by(record.primary) || given_up_.record() == record_);
  // A founder keeps its permit until it hears that it has won, which is before it releases
  // anything.
  const bool founds_again = record_.epoch == 1 && record.epoch == 1 && !has_released_after(0) &&
                            primary() == nullptr && !record_.backup && record_.disks.empty() &&
                            record.primary.name == record_.primary.name;
  follows |= founds_again;
  if (founds_again) greatest_lead_ = Duration::min();  // its new guest has a clock of its own
  // An operator may restore the record of an old primary that never heard of its switchover. Then
  // it never released for its successor, so no client has had a segment from that. If it was trying
  // to go alone, the record that it restores has the switchover's epoch. If it never heard of an
  // earlier restoration either, it uses that one's number again.
  bool unheard_exchange = was_exchanged_ && last_epoch_released_in_ < record_.epoch &&
                          primary() == nullptr && restores &&
                          record.restoration >= record_.restoration &&
                          record.epoch + 1 >= record_.epoch && record.primary == record_.backup;
  world_.require(follows || unheard_exchange,
                 "P5: {} won epoch {} without being in the pair of epoch {}", record.primary.name,
                 record.epoch, record_.epoch);
  if (!follows) undo_epoch();
  world_.require(!record.standby || (!record.backup && record_.names(record.standby.value())),
                 "rule 21: {} stands by, and was not of the pair",
                 record.standby.value_or(replica::Member{}).name);
  bool exchanged = record.backup == record_.primary;
  const bool is_same_pair = record.primary == record_.primary && record.backup == record_.backup;
  was_exchanged_ = exchanged || (was_exchanged_ && is_same_pair);
  const bool primary_changed = record.primary != record_.primary;
  if (primary_changed && !exchanged) primary_since_epoch_ = record.epoch;
  switchovers_ += exchanged ? 1 : 0;
  has_parted_ |= record_.epoch != 0 && record.epoch != record_.epoch && !exchanged;
  if (primary_changed) holds_.excuse();
  was_seated_ &= record.seats.size() == replica::kSeats;
  if (record_.backup && !record.backup && !recovers) check_reason(record);
  if (std::exchange(record_, record) != record) record_changed_at_ = world_.now();
  if (exchanged) on_exchange(record);
  if (primary_changed && !restores && primary() != nullptr) check_has_all(*primary());
  // A standby knows that it has a place, if it knew so before or was the primary.
  backup_knows_its_place_ = exchanged || (backup_knows_its_place_ && is_same_pair && !restores) ||
                            (record.standby && (backup_knows_its_place_ || primary_changed));
  for (const auto& host : world_.hosts) {
    bool named = host->is_in(record) && !(record.standby && host->is(record.standby.value()));
    world_.require(!named || host->has_caught_up(), "P6: the record names {}, which has no state",
                   host->name());
    world_.require(!named || !host->is_unchecked(),
                   "twin: the record names {}, which has not checked its files", host->name());
  }
}

void Oracle::on_exchange(const replica::Record& record) {
  const Host* demoted = holder(record.backup.value());
  for (const auto& host : world_.hosts) {
    if (!host->is(record.primary)) continue;
    on_ack(host->index());
    timeouts_.at(host->index())[demoted_timeout_] = world_.now();
    if (demoted != nullptr) granted_at_.at(host->index()).at(demoted->index()) = demoted_at_;
  }
}

// The ledger would show most such losses too, but only at the end, and none of a mere ACK.
void Oracle::check_has_all(const Host& winner) {
  for (const auto& [incarnation, stream] : streams_) {
    if (!stream.furthest || stream.predates_revival || stream.server != winner.server()) continue;
    if (const char* part =
            part_missing_from(*winner.state(), incarnation, stream, *stream.furthest))
      world_.require(false, "P7: {} won epoch {} without {} that port {} was sent", winner.name(),
                     record_.epoch, part, stream.tuple.client_port);
  }
}

void Oracle::on_brief_revert(const Host& host) {
  if (!is_protected() || (&host != primary() && &host != backup())) return;
  world_.count("replicas that were put back by less than any echo shows");
  briefly_reverted_ = &host;
}

void Oracle::on_upgrade(const replica::Record& record) {
  record_ = record;
  was_seated_ = false;
}

// The names that its primary gave to connections died with that, unseen, and may be given again.
void Oracle::undo_epoch() {
  world_.count("switchovers that an operator undid");
  auto is_undone = [&](const auto& entry) {
    return !wire::is_dialled(entry.second) && entry.second >> kBitsBelowEpoch == record_.epoch;
  };
  for (const auto& entry : incarnations_) {
    if (is_undone(entry)) streams_.erase(entry.second);
  }
  std::erase_if(incarnations_, is_undone);
}

void Oracle::check_reason(const replica::Record& record) {
  if (auto cause = cause_given_as(record.reason)) {
    world_.rungs_reached.insert(name_of(*cause));
    world_.require(world_.true_causes.contains(*cause) || world_.faults->may_overlap(),
                   "blame: \"{}\" is not what happened", record.reason);
  }
  world_.overload->on_parting(record_, record);
}

// Everyone's connections are about to be reset, which they need not wait for.
void Oracle::on_revival() {
  world_.require(world_.faults->may_overlap(), "P3: a single fault led to a revival");
  world_.require(!world_.scenario.needs_no_revival,
                 "restore: a state was revived, though both replicas could vouch for the record");
  world_.count("revivals of a state that could not be proved the latest");
  revived_in_epoch_ = record_.epoch;
  for (auto& [incarnation, stream] : streams_) stream.predates_revival = !stream.bytes.empty();
  for (const auto& client : world_.clients)
    given_up_.record() ? client->expect_reset() : client->give_up();
  world_.issuer->forget_links();
}

void Oracle::before_discarding_state(const Host& host) {
  if (is_reverted_briefly(host)) return holders_.before_loss(host);
  if (host.is_reverted() || world_.restarts->is_ordered()) return;
  given_up_.before_discarding_state(host);
  const bool is_on_disks = world_.scenario.settings.stores && last_epoch_released_in_ > 0;
  // A joiner may have asked in vain just before a primary's last request put it in the record.
  const bool is_needed = primary() == &host || (backup() == &host && backup_knows_its_place_);
  world_.require(!is_needed || (is_on_disks && host.stopping()),
                 "P6: {} threw away a guest that the record counted on", host.name());
  // Rule 26: otherwise only a later commit, or its own disk, makes a standby's guest needless.
  const bool is_overtaken = std::ranges::any_of(world_.hosts, [&](const auto& each) {
    return each->kept_holding().last().epoch >= record_.epoch ||
           (each.get() == &host && host.disk().synced_at().epoch >= record_.epoch);
  });
  world_.require(standby() != &host || !backup_knows_its_place_ || is_overtaken ||
                     has_released_after(record_.epoch - 1) ||
                     (is_on_disks && host.guest_has_hung()),
                 "rule 21: {} threw its state away while the record counted on it", host.name());
}

// A planned stop is no failure, so it leaves the service able to lose another machine.
void Oracle::before_stopping(const Host& host) {
  if (standby() != &host) return;
  const auto others = std::ranges::count_if(world_.hosts, [&](const auto& each) {
    return each.get() != &host && each->name() != record_.primary.name &&
           (each->kept_holding().is_whole || each->is(record_.backup.value_or(replica::Member{})));
  });
  world_.require(others > 0 || holders_.machines_robbed() > 0 || world_.faults->may_overlap(),
                 "stop: {} ended before two other machines had the state", host.name());
}

void Oracle::on_frame(const Host& sender, Bytes bytes) {
  wire::Frame frame = wire::parse_frame(bytes).value_or(wire::Frame{});
  const bool is_given_up = given_up_.has(sender);
  check_lease(sender, is_given_up ? given_up_.record().value() : record_);
  if (is_ping(bytes)) return;
  if (is_given_up) return given_up_.on_frame(sender, bytes);
  bool is_current = sender.is(record_.primary) || sender.follows_in(record_.epoch);
  if (is_current) last_epoch_heard_ = record_.epoch;
  if (is_current || last_epoch_heard_ < record_.epoch) {
    const std::span<const LedgerEntry> ledger = sender.books().entered();
    last_ledger_.assign(ledger.begin(), ledger.end());
  }
  if (frame.type == wire::kEtherTypeArp) return;
  if (is_current) last_epoch_released_in_ = record_.epoch;
  if (is_current) world_.restarts->on_heard(sender);
  if (world_.collector->on_frame(sender, frame)) return;
  auto packet = wire::parse_packet(frame.payload);
  bool sound =
      packet && wire::ip_checksum_is_right(*packet) && wire::tcp_checksum_is_right(*packet);
  world_.require(sound, "contract: {} sent a malformed frame", sender.name());
  if (!sound) return;
  check_segment(sender, packet->segment);
  if (is_current && !sender.sends_late()) check_timestamp_never_falls(packet->segment);
}

void Oracle::on_detour(const Host& backup, Bytes packet) {
  disturbed_at_ = world_.now();
  if (given_up_.has(backup)) return;  // the primary's frame is judged
  const wire::Segment segment = wire::parse_packet(packet).value().segment;
  if (!segment.is_datagram()) check_segment(backup, segment);
}

Term Oracle::begin_term() { return ++last_term_; }

void Oracle::check_term(const Host& sender, Term term) {
  if (given_up_.has(sender)) return;
  world_.require(term != kNoTerm, "P5: {} released when it was the other's turn", sender.name());
  if (term > last_term_heard_) {
    last_term_heard_ = term;
    disturbed_at_ = world_.now();
  } else if (term < last_term_heard_) {
    world_.require(sender.is_taken_for_dead(), "P5: {} released after its successor had begun to",
                   sender.name());
    world_.count("segments from a backup that had yet to hear of its link's end");
  }
}

void Oracle::on_bytes_put_off() {
  disturbed_at_ = world_.now();
  for (auto& [incarnation, stream] : streams_) stream.may_have_gaps = true;
}

void Oracle::on_frames_lost() {
  on_bytes_put_off();
  for (auto& [incarnation, stream] : streams_) stream.lost_frames = true;
}

void Oracle::on_demoted(Duration timeout) {
  check_timeout(timeout);
  demoted_at_ = world_.now();
  demoted_timeout_ = timeout;
}

void Oracle::on_timeout(size_t from, Duration timeout) {
  check_timeout(timeout);
  timeouts_.at(from)[timeout] = world_.now();
}

void Oracle::check_timeout(Duration timeout) {
  const Scenario& scenario = world_.scenario;
  // On a calm network, both replicas have heard of a new record by then.
  constexpr Duration kRecordIsKnownAfter = 100ms;
  const bool has_joined = record_.backup && world_.now() > record_changed_at_ + kRecordIsKnownAfter;
  const Duration configured =
      has_joined ? scenario.settings.peer_timeout : scenario.settings.joiner_timeout();
  // No round trip of a calm link is longer than eight of its delays.
  Duration most = scenario.weather == Weather::kCalm
                      ? configured + 2 * (8 * scenario.link_delay + 1ms)
                      : kLongestLease;
  world_.require(timeout <= most, "P5: a heartbeat asked for a lease of {} ms", timeout / 1ms);
}

// The longest that a lease which may still be running was given for.
Duration Oracle::timeout_of(const Host& leader) {
  std::map<Duration, Time>& asked = timeouts_.at(leader.index());
  std::erase_if(asked,
                [&](const auto& each) { return world_.now() > each.second + 2 * each.first; });
  return asked.empty() ? Duration{} : asked.rbegin()->first;
}

void Oracle::check_lease(const Host& sender, const replica::Record& record) {
  const replica::Settings& settings = world_.scenario.settings;
  auto within = [&](const std::optional<Time>& since, Duration length) {
    return since && world_.now() <= *since + length * 100 / (100 - kMaxDriftPercent);
  };
  // A backup speaks on the primary's word, and so on the arbiter's word to the primary.
  bool follows = sender.follows();
  const Host& leader = follows ? sender.peer() : sender;
  bool by_peer = within(
      follows ? granted_at_.at(leader.index()).at(sender.index()) : echoed_at_.at(sender.index()),
      timeout_of(leader));
  bool by_arbiter = within(wrote_at_.at(leader.index()), kArbiterLeaseLasts);
  bool alone =
      leader.is(record.primary) && !record.backup && (!follows || sender.follows_in(record.epoch));
  bool has_lease = alone ? by_arbiter && !settings.pause_when_alone && (by_peer || !follows)
                         : by_peer && (by_arbiter || !settings.pause_without_arbiter);
  world_.require(has_lease, "P5: {} spoke without a lease", sender.name());
  // What is left of its last lease lets it repeat what its successor has too, and nothing else.
  if (!follows && !sender.is(record.primary) && last_epoch_heard_ == record.epoch) {
    world_.count("frames from a primary whose successor had already spoken");
  }
}

// A question may acknowledge less than the stream's first byte.
static wire::Sequence with_ack_of_its_time(const wire::Segment& segment) {
  const bool may_be_question = segment.flags == wire::kAck && segment.payload.empty();
  return segment.ack + (may_be_question ? lockstep::kQuestionLagBytes : 0);
}

// The one whose numbers lie closest. A RST with no ACK number must name a place that has been sent.
wire::Incarnation Oracle::identify(const wire::Segment& segment, bool heeds_dialled_ack) const {
  wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  wire::Incarnation closest = 0;
  uint32_t least = kLongestStreamBytes;
  for (auto [entry, end] = incarnations_.equal_range(tuple); entry != end; ++entry) {
    const Stream& stream = streams_.at(entry->second);
    uint32_t place = segment.sequence.distance_from(initial_of(entry->second, tuple));
    // Two lives of a dialled tuple may by chance start a few bytes apart, but not at both ends.
    wire::Sequence first_ack = stream.client_initial;
    if (wire::is_dialled(entry->second)) {
      first_ack = heeds_dialled_ack ? stream.first_ack.value_or(segment.ack) : segment.ack;
    }
    bool ack_fits = with_ack_of_its_time(segment).distance_from(first_ack) < kLongestStreamBytes;
    bool fits = segment.has(wire::kAck) ? ack_fits : place <= stream.bytes.size();
    if (!fits || place >= least) continue;
    closest = entry->second;
    least = place;
  }
  return closest;
}

void Oracle::check_segment(const Host& sender, const wire::Segment& segment) {
  wire::Incarnation incarnation = identify(segment, true);
  // A peer obeys a RST whatever its ACK, so a wrong one must not make it pass for a stray.
  if (incarnation == 0 && segment.has(wire::kRst)) incarnation = identify(segment, false);
  if (incarnation == 0) {
    world_.trace("{} releases: port {} stray", sender.name(), segment.destination_port);
    return world_.require(segment.has(wire::kRst), "P2: {} sent port {} a segment of no stream",
                          sender.name(), segment.destination_port);
  }
  Stream& stream = streams_.at(incarnation);
  wire::Tuple tuple{segment.destination, segment.destination_port, segment.source_port};
  if (stream.bytes.empty()) {
    stream.tuple = tuple;
    stream.initial = initial_of(incarnation, tuple);
    if (wire::is_dialled(incarnation)) check_numbers_rise(incarnation, stream);
  }
  if (segment.has(wire::kAck) && !stream.first_ack) stream.first_ack = segment.ack;
  world_.require(stream.tuple == tuple, "contract: {:x} was released on two tuples", incarnation);
  if (world_.tracing) {
    world_.trace("{} releases: {:x} port {} {}", sender.name(), incarnation,
                 segment.destination_port,
                 describe(segment, stream.initial, stream.client_initial));
  }
  if (stream.server != sender.server()) {
    return world_.require(segment.has(wire::kRst), "restart: {} carried on with port {}",
                          sender.name(), segment.destination_port);
  }
  if (stream.predates_revival && sender.status().record->epoch >= revived_in_epoch_) {
    return world_.require(segment.has(wire::kRst), "revival: {} carried on with port {}",
                          sender.name(), segment.destination_port);
  }
  // Only a takeover or the fence keeps bytes that a guest has sent from leaving. A primary that
  // goes alone sends again what its backup was holding, unless the connection is over.
  bool inherited = stream.epoch < primary_since_epoch_;
  bool over = stream.term < last_term_ && !sender.has_connection(incarnation);
  world_.require(inherited || stream.may_have_gaps || over ||
                     segment.sequence.distance_from(stream.initial) <= stream.bytes.size(),
                 "P2: {} left a gap before port {}'s bytes", sender.name(),
                 segment.destination_port);
  if (!segment.sack.empty()) world_.count("segments with SACK blocks");
  if (sender.follows_in(record_.epoch) && !sender.sends_late())
    check_question(incarnation, stream, segment);
  check_same_as_before(stream, segment);
  note_furthest(stream, segment);
  const bool is_current = sender.is(record_.primary) || sender.follows_in(record_.epoch);
  if (is_current && !sender.sends_late())
    check_window_is_kept(stream, segment, window_shifts_[incarnation]);
  holds_.on_released(incarnation,
                     segment.sequence.distance_from(stream.initial) + segment.payload.size());
  stream.was_aborted |= segment.has(wire::kRst) && segment.has(wire::kAck);
  if (stream.term == kNoTerm) stream.term = last_term_;
  for (const Host* host : {primary(), backup()}) {
    if (host == nullptr) continue;
    if (const char* part = part_missing_from(*host->state(), incarnation, stream, segment))
      world_.require(false, "P1: port {} was sent {} that {} does not have",
                     stream.tuple.client_port, part, host->name());
  }
  holders_.check(stream.tuple.client_port, [&](const GuestMemory& image) {
    return part_missing_from(image, incarnation, stream, segment) == nullptr;
  });
}

// A NAT that has forgotten the connection answers with a RST whose number is the segment's ACK. No
// keepalive but the server's own may give it one that the guest would believe.
void Oracle::check_question(wire::Incarnation incarnation, const Stream& stream,
                            const wire::Segment& segment) {
  if (primary() == nullptr || segment.flags != wire::kAck || !segment.payload.empty() ||
      kept_alive_.contains(incarnation)) {
    return;
  }
  const auto& connections = primary()->state()->connections;
  const auto* live =
      std::ranges::find(connections, incarnation, &GuestMemory::Connection::incarnation);
  if (live == connections.end() || live->tcp.acked != live->tcp.written_end() ||
      segment.sequence.distance_from(stream.initial) != live->tcp.acked - 1) {
    return;
  }
  world_.count("questions to idle clients");
  world_.require(segment.ack.distance_from(live->tcp.peer_initial) != live->tcp.received,
                 "P3: a forgetful NAT would have reset port {}", stream.tuple.client_port);
}

void Oracle::note_furthest(Stream& stream, const wire::Segment& segment) {
  if (!segment.has(wire::kAck) || segment.has(wire::kRst)) return;
  const auto raise = [](wire::Sequence& number, wire::Sequence to) {
    if (to.distance_from(number) < kLongestStreamBytes) number = to;
  };
  if (!stream.furthest) {
    stream.furthest.emplace().flags = wire::kAck;
    stream.furthest->sequence = stream.initial;
    stream.furthest->ack = segment.ack;
  }
  raise(stream.furthest->sequence, segment.sequence + segment.payload.size());
  raise(stream.furthest->ack, segment.ack);
}

void Oracle::check_same_as_before(Stream& stream, const wire::Segment& segment) {
  size_t place = segment.sequence.distance_from(stream.initial);
  stream.bytes.resize(std::max(stream.bytes.size(), place + segment.payload.size() + 1));
  for (uint8_t byte : segment.payload) {
    world_.require(std::exchange(stream.bytes[place], byte).value_or(byte) == byte,
                   "P2: byte {} to port {} was sent twice, differently", place,
                   stream.tuple.client_port);
    ++place;
  }
}

static uint32_t window_bytes(const wire::Segment& segment, uint8_t shift) {
  return uint32_t{segment.window} << (segment.has(wire::kSyn) ? 0 : shift);
}

// A segment with an older ACK was made earlier, and has only been overtaken.
void Oracle::check_window_is_kept(Stream& stream, const wire::Segment& segment, uint8_t shift) {
  if (!stream.first_ack || !segment.has(wire::kAck) || segment.has(wire::kRst)) return;
  const uint32_t ack = segment.ack.distance_from(*stream.first_ack);
  if (ack < stream.acknowledged || ack >= kLongestStreamBytes) return;
  stream.acknowledged = ack;
  const uint32_t offered = std::exchange(stream.offered, ack + window_bytes(segment, shift));
  world_.require(stream.offered >= offered, "P1: port {} had an offer of window taken back",
                 stream.tuple.client_port);
}

// A client would drop the segment, as an old duplicate.
void Oracle::check_timestamp_never_falls(const wire::Segment& segment) {
  if (!segment.timestamps || segment.has(wire::kRst)) return;
  const wire::Incarnation incarnation = identify(segment, true);
  if (incarnation == 0) return;  // check_segment() has complained of that
  Stream& stream = streams_.at(incarnation);
  const uint32_t before = std::exchange(stream.timestamp, segment.timestamps->value);
  world_.require(stream.timestamp >= before, "P2: port {}'s timestamp went back",
                 stream.tuple.client_port);
}

const char* Oracle::part_missing_from(const GuestMemory& memory, wire::Incarnation incarnation,
                                      const Stream& stream, const wire::Segment& segment) {
  const char* missing = nullptr;
  auto require = [&](bool holds, const char* what) {
    if (!holds && missing == nullptr) missing = what;
  };
  uint32_t start = segment.sequence.distance_from(stream.initial);
  auto end = static_cast<uint32_t>(start + segment.payload.size());
  auto ack_from = [&](wire::Sequence peer_initial) {
    const bool precedes_stream = segment.ack + 1 == peer_initial;  // as a question's may
    return segment.has(wire::kAck) && !precedes_stream ? segment.ack.distance_from(peer_initial)
                                                       : 0;
  };

  const auto* live =
      std::ranges::find(memory.connections, incarnation, &GuestMemory::Connection::incarnation);
  if (live == memory.connections.end()) {
    if (segment.flags == wire::kRst) return nullptr;  // a RST for what is indeed no connection
    const End* ended = memory.ends.find(incarnation, older_ends_);
    require(ended != nullptr && end <= ended->written_end &&
                ack_from(ended->peer_initial) <= ended->received,
            "part of a connection");
    return missing;
  }
  const Tcp& tcp = live->tcp;
  uint32_t ack = ack_from(tcp.peer_initial);
  require(live->tuple == stream.tuple, "part of a connection");
  // In TIME_WAIT both streams are over, and twins forget them at different moments.
  require(!segment.has(wire::kRst) || tcp.state == Tcp::State::kTimeWait, "a RST");
  require(ack <= tcp.received, "an ACK");
  for (auto [from, to] : segment.sack.blocks) {
    require(to == 0 || ack + to <= tcp.received ||
                (ack + from >= tcp.early_start && ack + to <= tcp.early_end),
            "a SACK block");
  }
  // A FIN takes a number, and no room.
  require(
      ack + window_bytes(segment, tcp.window_shift()) <= std::max(tcp.window_end(), tcp.received),
      "a window");
  require(!segment.has(wire::kFin) || (tcp.fin_written && end == tcp.written + 1), "a FIN");
  require(end <= tcp.highest, "bytes");
  // Those that the client has acknowledged were checked when they first left.
  for (uint32_t place = std::max(start, tcp.acked); place < end; ++place) {
    require(tcp.outgoing[place % Tcp::kBufferBytes] == segment.payload[place - start], "bytes");
  }
  return missing;
}

}  // namespace abreast::sim
