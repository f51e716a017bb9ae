#include "protocol/health/triage.h"

#include <cmath>

#include "protocol/flow/tuning.h"

namespace abreast::replica {
namespace {

double share_of(uint8_t percent) { return percent / 100.0; }

// Nothing shows beforehand whether these would befall any machine that had the role. For a guest, a
// twin that runs does.
bool may_go_with_role(Health health) {
  return health == Health::kLossy || health == Health::kHeldUp || health == Health::kGuestSlow ||
         health == Health::kCopierStarved || health == Health::kSlowCard;
}

}  // namespace

const char* describe(Health health) {
  switch (health) {
    case Health::kGuestStuck:
      return "the primary's guest was stuck";
    case Health::kGuestSlow:
      return describe(Cause::kPrimary);
    case Health::kLossy:
      return "the primary's network was losing frames";
    case Health::kHeldUp:
      return "the primary's machine kept standing still";
    case Health::kBlocked:
      return "the primary's network passed ARP but not IP";
    case Health::kCopierStarved:
      return "the primary's copying of its image was starved of the processor";
    case Health::kSlowCard:
      return "the primary's network card was much slower than the backup's";
    case Health::kDiskFailed:
      return "the primary had lost its disk";
    case Health::kLeftOutOnTrial:
      return "clients were waiting, so the other two machines were tried";
    default:
      return "the primary could not reach the clients";
  }
}

// Measuring.

void Triage::on_round(Duration late, Duration worked, bool guest_is_busy, bool is_in_pair) {
  if (!guest_is_busy) on_guest_progress();
  follow_loss();
  follow_card();
  listen_to_partners_machine();
  const Duration elapsed = clocks_.now - std::min(round_at_, clocks_.now);
  round_at_ = clocks_.now;
  auto fade = [](Duration time) { return std::exp(-1.0 * time / tuning::kHoldUpsAveragedOver); };
  late = late < tuning::kLeastHoldUp ? Duration{} : std::min(late, elapsed);
  if (clocks_.now > paused_at_ + tuning::kPauseIsRememberedFor) longest_pause_ = {};
  // Any longer one was a true alarm, and to bear it would be wrong.
  if (is_in_pair && late > longest_pause_ && late < tuning::kLongestForbearance) {
    longest_pause_ = late;
    paused_at_ = clocks_.now;
  }
  // To the partner a long round is a pause like any other. But it is the load's doing, and not the
  // machine's.
  late = std::min(late, elapsed - std::min(worked, tuning::kLongestWorkInRound));
  if (late < tuning::kLeastHoldUp) late = {};
  held_up_ *= fade(elapsed - late);
  if (late > Duration{})
    held_up_ = 1 - (1 - held_up_) * fade(std::min(late, tuning::kLongestCountedHoldUp));
}

// A cumulative sum: this replica's misses add to it, and each of its partner's takes several off.
void Triage::follow_loss() {
  const uint32_t missed = gateway_.probes_missed();
  const int added = static_cast<int>(missed - std::exchange(probes_missed_, missed));
  if (added > 0) {
    loss_halved_at_ = clocks_.awake;
    const bool compares = partner_ && partner_->reaches_gateway != 0 &&
                          clocks_.awake < partner_heard_at_ + settings_.longest_timeout();
    if (compares) loss_ = std::min(loss_ + added, tuning::kMostLoss);
  }
  if (clocks_.awake > loss_halved_at_ + tuning::kLossHalvesAfter) {
    loss_halved_at_ = clocks_.awake;
    loss_ /= 2;
  }
  if (gateway_.is_behind_a_queue()) loss_ = 0;
  if (gateway_.may_be_behind_a_queue() && !is_lossy_) loss_ = std::min(loss_, tuning::kSuspectLoss);
  // Ordinary probes alone would take 2 s to prove a loss of 5%, which is too long for P3.
  const bool is_proved =
      is_lossy_ || (partner_ && gateway_.card().finding().surely_loses_more_than(partner_->card));
  is_lossy_ = loss_ >= (is_proved ? tuning::kSuspectLoss : tuning::kSickLoss);
}

// A slow card may be all that the load needs. But once it has done harm, it counts until it is fast
// again: it would look well as soon as it had been relieved.
void Triage::follow_card() {
  const bool is_slow = partner_ ? card_is_slower() : gateway_.card().finding().is_slow();
  const bool was_too_slow = clocks_.now < card_is_too_slow_until_;
  const bool misses = loss_ >= tuning::kSuspectLoss;
  if (was_too_slow || loss_ >= tuning::kLossThatDrawsACheck) cards_doubted_at_ = clocks_.awake;
  // So does one with bit errors, which small probes hardly show.
  const bool has_done_harm = health_ == Health::kSlowCard || health_ == Health::kLossy;
  if (((was_too_slow || misses) && is_slow) || has_done_harm)
    card_is_too_slow_until_ = clocks_.now + tuning::kSlowCardCountsFor;
}

void Triage::listen_to_partners_machine() {
  const bool is_quiet = partner_ && clocks_.awake > partner_heard_at_ + settings_.peer_timeout / 3;
  const std::optional<uint64_t> before = std::exchange(
      acknowledged_, is_quiet ? std::optional(link_.control_acknowledged()) : std::nullopt);
  if (before && acknowledged_ > before) machine_answered_at_ = clocks_.awake;
}

Vitals Triage::vitals() const {
  return {.probes_missed = probes_missed_,
          .reaches_gateway = gateway_.gateway() != nullptr && !gateway_.is_lost(),
          .held_up_percent = static_cast<uint8_t>(100 * held_up_),
          .loss = static_cast<uint8_t>(loss_),
          .guest_stands_still = guest_stands_still(),
          .longest_pause_ms = static_cast<uint16_t>(longest_pause_ / 1ms),
          .hears_only_partner = gateway_.hears_only_primary(),
          .doubts_cards = doubts_cards(),
          .card = gateway_.card().finding()};
}

void Triage::on_partner(const Vitals& vitals, Duration deaf_for) {
  if (partner_) {
    const uint32_t added =
        std::min<uint32_t>(vitals.probes_missed - partner_->probes_missed, tuning::kMostLoss);
    loss_ = std::max(loss_ - tuning::kPartnersMissWeighs * static_cast<int>(added), 0);
  }
  partner_ = vitals;
  partner_heard_at_ = clocks_.awake;
  in_touch_at_ = std::max(in_touch_at_, clocks_.awake - deaf_for);
}

void Triage::on_partner_gone() {
  if (health_ == Health::kLeftOutOnTrial) primary_left_out_at_ = clocks_.now;
  if (partner_) {
    last_partners_held_up_ = share_of(partner_->held_up_percent);
    parted_at_ = clocks_.now;
  }
  partner_.reset();
  never_mind();
  examine_primary(std::nullopt);
}

bool Triage::hears_partner() const {
  return partner_ && clocks_.awake < partner_heard_at_ + settings_.joiner_timeout();
}

bool Triage::guest_stands_still() const {
  return clocks_.awake > guest_moved_at_ + tuning::kGuestIsSilentAfter;
}

bool Triage::card_is_slower() const {
  return partner_ && gateway_.card().finding().is_slower_than(partner_->card);
}

bool Triage::card_loses_more() const {
  return partner_ && gateway_.card().finding().loses_more_than(partner_->card);
}

bool Triage::partners_card_is_worse() const {
  const CardCheck::Finding own = gateway_.card().finding();
  return partner_ && (partner_->loss > 0 || partner_->card.loses_more_than(own) ||
                      partner_->card.is_slower_than(own));
}

double Triage::excess_held_up() const {
  return partner_ ? held_up_ - share_of(partner_->held_up_percent) : 0;
}

// One card may carry both the link and the clients, so after a silence of the partner's only an
// answer that came well into it shows that the card works.
bool Triage::lacks_gateways_answer(bool is_strict) const {
  if (!partner_ || partner_->reaches_gateway == 0 || gateway_.is_behind_a_queue()) return false;
  // A backup that is heard, and only slow, shows that. And if a queue has cost the primary its
  // lease it has not been probing, and an answer would take as long as that queue.
  if (verdict_since_ && hears_partner()) return false;
  const ArpProbe* gateway = gateway_.gateway();
  if (gateway == nullptr) return !gateway_.hears_only_primary();
  const bool is_silent = clocks_.awake > partner_heard_at_ + settings_.peer_timeout;
  return (is_strict &&
          clocks_.awake > gateway->answer_arrived_at() + tuning::kAnswerIsEvidenceFor) ||
         (is_silent &&
          gateway->answer_arrived_at() < partner_heard_at_ + settings_.peer_timeout / 3);
}

// A silence may be the first sign of loss, and then one lucky answer proves nothing. No queue
// excuses these, since an answer that is only late makes up for its probe as it comes.
int Triage::missed_in_silence() const {
  const ArpProbe* gateway = gateway_.gateway();
  if (!partner_ || partner_->reaches_gateway == 0 || gateway == nullptr ||
      clocks_.awake < in_touch_at_ + settings_.peer_timeout) {
    return 0;
  }
  return gateway->shortfall_since(in_touch_at_ + settings_.peer_timeout / 2);
}

// Putting the partner out.

Duration Triage::bearable(Duration pause) {
  return std::min(pause * 3 / 2, tuning::kLongestForbearance);
}

Duration Triage::partners_longest_pause() const {
  return partner_ ? partner_->longest_pause_ms * 1ms : 0ms;
}

// Its machine has answered well into its silence, and still does. So it has power, the link works,
// and the process has not ended.
bool Triage::partner_is_only_held_up() const {
  return partner_ && machine_answered_at_ > partner_heard_at_ &&
         clocks_.awake < machine_answered_at_ + settings_.heartbeat + tuning::kMachineAnswersWithin;
}

Duration Triage::shared_forbearance() const {
  return std::min(bearable(std::max(longest_pause_, partners_longest_pause())),
                  tuning::kLongestBeforeTakeover);
}

// A machine that stands still as a whole looks dead, so beyond a hiccup only its past speaks for
// it.
Duration Triage::primarys_forbearance() const {
  return partner_is_only_held_up() ? tuning::kLongestForbearance
                                   : bearable(partners_longest_pause());
}

// A primary that pauses is the sick one, unless its backup does so too.
Duration Triage::backups_forbearance() const {
  return backup_may_forbear() && partner_is_only_held_up() ? bearable(longest_pause_) : Duration{};
}

// It ends a little early, since an answer that is still on its way looks like one that was lost.
Duration Triage::probe_interval() const {
  const Duration silence = clocks_.awake - in_touch_at_;
  const Duration timeout = settings_.peer_timeout;
  const bool is_overdue = partner_ && silence > timeout / 2 && silence < timeout * 9 / 10;
  return is_overdue ? timeout / tuning::kProbesInTimeout : Duration::max();
}

// A gateway may police pings, and the backup sends no more than usual. So the primary must not make
// the loss that it then holds against itself.
Duration Triage::ping_interval(bool has_lost_one) const {
  if (probe_interval() != Duration::max()) {
    const bool a_card_loses = cross_check_.has_lost_some(in_touch_at_);
    return settings_.peer_timeout /
           (a_card_loses ? tuning::kPingsInTimeoutOfLoss : tuning::kPingsInTimeout);
  }
  return has_lost_one && doubts_cards() ? tuning::kPingInDoubtEvery : Duration::max();
}

Triage::Grade Triage::grade(bool is_strict) const {
  const int on_their_way = is_strict ? 0 : 1;
  const int missed =
      std::max(missed_in_silence() - on_their_way, cross_check_.pings_lost(in_touch_at_));
  if (is_ailing() || missed >= tuning::kSuspectLoss || has_runaway_ || is_lossy_ || loses_ip_ ||
      lacks_gateways_answer(is_strict) || excess_held_up() >= tuning::kSickHeldUp) {
    return Grade::kSick;
  }
  const bool has_missed = loss_ > 0 || gateway_.has_just_missed_a_probe();
  const bool loses_more = has_missed && partner_ && partner_->reaches_gateway != 0 &&
                          partner_->loss <= loss_ && !gateway_.is_behind_a_queue();
  const bool has_worse_card = card_is_slower() || card_loses_more() || doubts_ip_;
  const bool is_on_trial = health_ == Health::kLeftOutOnTrial && verdict_since_ &&
                           clocks_.now < left_out_at_ + tuning::kTroubleRecursWithin;
  return missed > 0 || is_on_trial || loses_more || has_worse_card ||
                 excess_held_up() >= tuning::kDoubtfulHeldUp
             ? Grade::kDoubtful
             : Grade::kWell;
}

bool Triage::may_put_out() {
  if (!wanted_since_) wanted_since_ = clocks_.now;
  if (is_cleared_) return true;
  if (guest_stands_still() && !(hears_partner() && partner_->guest_stands_still != 0)) return false;
  const Grade own = grade();
  const Duration wait = own == Grade::kSick       ? settings_.self_doubt
                        : own == Grade::kDoubtful ? settings_.self_doubt / 2
                                                  : Duration{};
  is_cleared_ = clocks_.now >= *wanted_since_ + wait;
  return is_cleared_;
}

void Triage::never_mind() {
  wanted_since_.reset();
  is_cleared_ = false;
}

bool Triage::makes_way() const {
  const bool has_sought =
      wanted_since_ && !is_cleared_ && clocks_.now > *wanted_since_ + tuning::kAnswerIsEvidenceFor;
  return health_ != Health::kHealthy || guest_stands_still() || grade(has_sought) != Grade::kWell;
}

bool Triage::partner_stutters() const { return -excess_held_up() >= tuning::kSickHeldUp; }

bool Triage::is_fit_to_join() const {
  const bool ails = is_lossy() || held_up_ - last_partners_held_up_ >= tuning::kSickHeldUp;
  return !ails || clocks_.now > parted_at_ + tuning::kSickJoinerWaits;
}

// Whether the primary is the one to go.

void Triage::examine_primary(const std::optional<Symptoms>& symptoms) {
  const Time now = clocks_.awake;
  if (symptoms && symptoms->waits_for_network) cards_doubted_at_ = now;
  if (!symptoms) unpaired_at_ = now;
  // The link's round trip passes the backup's queue too. If that is as long, the network is full.
  // While a queue grows, the gateway's few answers show it later than heartbeats do.
  const bool has_own_queue = symptoms && (symptoms->clients_wait || gateway_.queue_is_long()) &&
                             gateway_.queueing() >= tuning::kCongestedAt &&
                             symptoms->link_queueing < gateway_.most_queueing() * 3 / 2;
  if (!has_own_queue || now < unpaired_at_ + tuning::kNewPairDrainsWithin) unqueued_at_ = now;
  has_runaway_ = symptoms && symptoms->has_runaway;
  // One late answer passes for a queue. But a queue holds up ARP too, so it excuses no ping once
  // all the quick probes of a silence have been answered.
  const ArpProbe* gateway = gateway_.gateway();
  const bool is_silent = now > partner_heard_at_ + settings_.peer_timeout;
  const bool arp_has_passed =
      is_silent && gateway != nullptr &&
      gateway->shortfall_since(in_touch_at_ + settings_.peer_timeout / 2) <= 0;
  const bool pings_count = symptoms && (arp_has_passed || !gateway_.is_behind_a_queue());
  // A policer lets the first of the quick pings pass.
  const bool none_passed = pings_count && is_silent &&
                           symptoms->pings_unanswered_since.value_or(now) <
                               partner_heard_at_ + settings_.peer_timeout / 2;
  doubts_ip_ = symptoms && ((symptoms->loses_pings && !partners_card_is_worse()) || none_passed);
  // But it has no say in what passes between the replicas.
  loses_ip_ = pings_count && symptoms->lacks_an_echo && cross_check_.has_lost_some(in_touch_at_) &&
              !partners_card_is_worse();
  if (!symptoms || !symptoms->backup_must_go) {
    verdict_since_.reset();
  } else if (!verdict_since_) {
    verdict_since_ = clocks_.now;
  }
  // Where the way to the third seat has the link's queue too, a joiner's would. So that is as good
  // as a try of another backup, whose join would have had to pass this queue.
  const bool has_own_link_queue =
      verdict_since_ && symptoms->link_queueing >= tuning::kThrottleResyncAt &&
      symptoms->third_seats_queueing >= std::max(tuning::kCongestedAt, symptoms->link_queueing / 2);
  if (has_own_link_queue && symptoms->has_warm_spare) on_trying_without({});
  Health found = symptoms ? guests_health(*symptoms) : Health::kHealthy;
  if (symptoms && found == Health::kHealthy) found = machines_health(*symptoms);

  const bool may_recur =
      may_go_with_role(found) && (found != Health::kGuestSlow || !symptoms->twin_ahead_for);
  if (!symptoms || found != Health::kHealthy) ailing_at_ = now;
  if (now > ailing_at_ + tuning::kTakeoverHelpedAfter) futile_takeovers_ = 0;
  health_ = may_recur && takeovers_are_futile() ? Health::kHealthy : found;
  if (health_ == Health::kHealthy) healthy_at_ = now;
}

Health Triage::guests_health(const Symptoms& symptoms) const {
  const Duration timeout = settings_.guest_timeout;
  const Duration stuck_for = symptoms.guest_stuck_for;
  // If the backup's guest was stuck at the same input, the server is just busy, and a failover
  // would gain nothing.
  const bool twin_does_better =
      !symptoms.twin_ahead_for || *symptoms.twin_ahead_for > std::min(stuck_for / 2, timeout);
  if ((stuck_for > timeout && twin_does_better) || symptoms.parking_for > timeout)
    return Health::kGuestStuck;
  if (!symptoms.guest_crawls) return Health::kHealthy;
  return stuck_for > timeout / 2 ? Health::kGuestStuck : Health::kGuestSlow;
}

// A pair that has to part for its slowness does so at the cost of the machine that is worse off,
// even if only a little: what the primary took for its backup's lag may be its own doing.
Health Triage::machines_health(const Symptoms& symptoms) const {
  if (gateway_.is_cut_off() && symptoms.backup_reaches_clients) return Health::kClientsUnreachable;
  if (symptoms.is_blocked && symptoms.backup_reaches_clients) return Health::kBlocked;
  if (symptoms.disk_holds_all_up) return Health::kDiskFailed;
  if (!partner_ || partner_->guest_stands_still != 0) return Health::kHealthy;
  const bool must_part = verdict_since_ && hears_partner() && !is_cleared_;
  if (must_part && symptoms.copier_is_starved) return Health::kCopierStarved;
  const bool stays_in_doubt = must_part && symptoms.backup_must_go != Cause::kBackup &&
                              clocks_.now > *verdict_since_ + settings_.self_doubt / 4;
  const bool loses_more =
      loss_ > partner_->loss || (symptoms.loses_pings && !partners_card_is_worse());
  if (symptoms.backup_reaches_clients && (is_lossy_ || (stays_in_doubt && loses_more)))
    return Health::kLossy;
  if (symptoms.backup_reaches_clients && symptoms.backup_must_go != Cause::kBackup) {
    if (must_part && card_loses_more()) return Health::kLossy;
    if ((must_part || symptoms.is_congested) && card_is_slower()) return Health::kSlowCard;
    // Behind its own queue a slow card finishes only a few trains before the pair must part.
    if (must_part && gateway_.card().may_be_slower_than(partner_->card)) return Health::kSlowCard;
  }
  const bool stutters = excess_held_up() >= tuning::kSickHeldUp;
  if ((stutters && (symptoms.clients_wait || must_part)) ||
      (stays_in_doubt && excess_held_up() >= tuning::kDoubtfulHeldUp)) {
    return Health::kHeldUp;
  }
  return is_next_to_be_left_out(symptoms, must_part) ? Health::kLeftOutOnTrial : Health::kHealthy;
}

// The primary is tried last, once a second backup has done no better than the first. Or first, if
// clients wait while it has a queue of its own, or loses pings. If that does no good, the load is
// to blame, and the primaries stop changing.
bool Triage::is_next_to_be_left_out(const Symptoms& symptoms, bool must_part) const {
  if (!symptoms.backup_reaches_clients || symptoms.backup_must_go == Cause::kBackup ||
      symptoms.backup_must_go == Cause::kDetour ||
      clocks_.now < primary_left_out_at_ + tuning::kPrimaryIsLeftOutEvery) {
    return false;
  }
  if (must_part && symptoms.backup != left_out_ &&
      clocks_.now < left_out_at_ + tuning::kTroubleRecursWithin)
    return true;
  const bool is_in_doubt = symptoms.clients_wait && doubts_ip_;
  return symptoms.has_warm_spare &&
         (is_in_doubt || clocks_.awake > unqueued_at_ + tuning::kQueueIsBorneFor);
}

void Triage::on_trying_without(const std::string& machine) {
  left_out_ = machine;
  left_out_at_ = clocks_.now;
}

// A backup that can't reach the arbiter never takes over, and the service must go on without that.
bool Triage::primary_stands_aside() const {
  return is_ailing() && clocks_.awake < healthy_at_ + tuning::kTakeoverComesWithin;
}

void Triage::on_took_over(Health primarys) {
  if (primarys == Health::kLeftOutOnTrial) primary_left_out_at_ = clocks_.now;
  if (may_go_with_role(primarys))
    ++futile_takeovers_;  // until this replica has been well beside a backup
}

bool Triage::takeovers_are_futile() const {
  return futile_takeovers_ >= tuning::kMostFutileTakeovers;
}

}  // namespace abreast::replica
