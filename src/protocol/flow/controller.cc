#include "protocol/flow/controller.h"

#include <algorithm>

namespace abreast::replica {
namespace {

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

Duration held(const Readings& readings) {
  return std::max(readings.backup_lag, readings.checkpoint_wait);
}

// Even a pair that keeps up holds output for the link's least round trip.
Duration held_beyond_distance(const Readings& readings) {
  return held(readings) - (readings.round_trip - readings.queueing);
}

// Twins get the same input, so the shares of time in which they are busy compare their speeds.
bool crawls(const AverageRate& busy, const AverageRate& twins_busy, double at = tuning::kCrawlsAt) {
  return busy.per_second() > std::max(tuning::kMostlyBusy, at * twins_busy.per_second());
}

}  // namespace

const char* describe(Cause cause) {
  switch (cause) {
    case Cause::kNone:
      break;
    case Cause::kNetwork:
      return "the network is full";
    case Cause::kLoad:
      return "the load is too much for the guest";
    case Cause::kPrimary:
      return "the primary's guest is much slower than the backup's";
    case Cause::kTracking:
      return "the guest changes its memory too fast to be tracked and still serve";
    case Cause::kBackup:
      return "the backup could not keep up";
    case Cause::kImage:
      return "the guest changes its memory faster than the link carries it";
    case Cause::kDisk:
      return "the guest changes its memory faster than the primary's disk takes it";
    case Cause::kCapture:
      return "each checkpoint stops the guest for too long, to find what it has written";
    case Cause::kLink:
      return "the link to the backup is too slow";
    case Cause::kSilence:
      return "the backup was silent";
    case Cause::kDetour:
      return "the backup could not reach the clients, and the network had no room for a detour";
  }
  return "nothing is wrong";
}

void Controller::Strain::update(Time now, Duration elapsed, Duration delay, bool counts) {
  if (now >= next_look_) {
    next_look_ = now + tuning::kTrendTime;
    falling_ = delay < std::exchange(last_delay_, delay);
  }
  if (!counts) {
    built_ = std::max(built_ - elapsed / tuning::kStrainFadesSlower, Duration{});
  } else if (!falling_) {
    built_ += elapsed;
  }
}

void Controller::Blame::update(Duration elapsed, Cause cause, Duration most) {
  for (auto& [each, share] : shares_)
    share = std::max(share - elapsed / tuning::kStrainFadesSlower, Duration{});
  if (cause != Cause::kNone)
    shares_[cause] =
        std::min(shares_[cause] + elapsed + elapsed / tuning::kStrainFadesSlower, most);
}

Cause Controller::Blame::greatest() const {
  auto found = std::ranges::max_element(shares_, {}, [](const auto& each) { return each.second; });
  return found != shares_.end() ? found->first : Cause::kNone;
}

// If the network is full again soon after the flood has resumed, the flood probably fills it.
void Controller::FloodValve::update(Time now, bool has_room) {
  if (is_open_ && !has_room) {
    const bool recurs = now < changed_at_ + tuning::kFloodFillsWithin;
    pause_ = recurs ? std::min(2 * pause_, tuning::kLongestFloodPause) : tuning::kFirstFloodPause;
  } else if (is_open_ || !has_room || now < changed_at_ + pause_) {
    return;
  }
  is_open_ = !is_open_;
  changed_at_ = now;
}

void Controller::update(const Readings& readings) {
  if (!admit_at_) admit_at_ = leased_at_ = now_ = readings.now;
  const Duration elapsed = readings.now - std::exchange(now_, readings.now);
  follow_rates(readings, elapsed);
  follow_work(readings, elapsed);
  follow_delays(readings);
  follow_network(readings, elapsed);

  const Causes causes{.own = own_delay_ > settings_.lag_limit ? own_cause(readings) : Cause::kNone,
                      .replications = replications_cause(
                          readings, is_overdue() ? oldest_output_ : replication_delay_)};
  cause_ = causes.own == Cause::kNone || replication_delay_ > own_delay_ ? causes.replications
                                                                         : causes.own;
  if (brake_.is_on() && cause_ != Cause::kPrimary)
    cause_ = now_ < awaited_disk_at_ + tuning::kDiskHasHungAfter ? Cause::kDisk : Cause::kImage;
  ease_backlog(readings, causes);
  const bool crawls_running = causes.own == Cause::kPrimary && guest_runs(readings);
  primarys_strain_.update(now_, elapsed / (crawls_running ? tuning::kRunningGuestIsBorneLonger : 1),
                          own_delay_, causes.own == Cause::kPrimary);
  judge_backup(readings, causes, elapsed);
}

void Controller::follow_rates(const Readings& readings, Duration elapsed) {
  copier_.update(now_, readings.copier_has_work, readings.copier_ran, readings.image_effort);
  guest_busy_.update(now_, seconds(readings.guest_busy));
  load_.update(now_, seconds(readings.guest_busy));
  if (readings.guest_ran) {
    guest_ran_.update(now_, seconds(*readings.guest_ran));
    guest_just_ran_.update(now_, seconds(*readings.guest_ran));
  }
  // A joiner's count begins with all that its machine's guests have ever done. It is as busy as its
  // twin until it shows otherwise, or any busy primary would seem to crawl beside it.
  if (!std::exchange(knows_backups_guest_, readings.backups_guest_busy.has_value()) &&
      readings.backups_guest_busy)
    backups_guest_busy_.restart_from(seconds(*readings.backups_guest_busy),
                                     guest_busy_.per_second());
  backups_guest_busy_.update(now_, seconds(readings.backups_guest_busy.value_or(Duration{})));
  // These take in the shares above, so that they too pass over a joiner's first count.
  const double weight = std::min(seconds(elapsed) / seconds(tuning::kTwinsComparedOver), 1.0);
  shares_.primarys += weight * (guest_busy_.per_second() - shares_.primarys);
  shares_.backups += weight * (backups_guest_busy_.per_second() - shares_.backups);
  const bool is_level = readings.backup_lag - readings.round_trip < tuning::kCongestedAt;
  if (is_level && !has_backlog() && knows_backups_guest_)
    backups_speed_.keeps_up(elapsed, {guest_busy_.per_second(), backups_guest_busy_.per_second()});
  if (readings.write_faults)
    write_faults_.update(now_, static_cast<double>(*readings.write_faults));
  if (std::exchange(image_bytes_, readings.image_bytes) != readings.image_bytes)
    image_moved_at_ = now_;
}

// Once input is pushed back, only so much work is left. So no load can hide a failure for long.
void Controller::follow_work(const Readings& readings, Duration elapsed) {
  const checkpoint::Effort& effort = readings.image_effort;
  const bool keeps_up = !has_backlog() && !congested() && !brake_.is_on();
  const bool image_keeps_up = keeps_up && paired_at_ && !effort.is_behind;
  packets_.update(now_, elapsed, readings.packets, keeps_up);
  compared_.update(now_, elapsed, readings.compared_bytes, keeps_up);
  answers_.update(now_, static_cast<double>(readings.answers));
  if (keeps_up) usual_answers_.add(elapsed, answers_.per_second());
  const double busy = guest_busy_.per_second();
  const double sound_pace =
      std::max(usual_answers_.value() / tuning::kCrawlsAt, tuning::kLeastSoundAnswersPerSecond);
  const bool has_just_stopped = tuning::kMostlyStoppedAtOneIn * guest_just_ran_.per_second() < busy;
  if (busy > tuning::kMostlyBusy && guest_runs(readings) && !has_just_stopped &&
      answers_.per_second() > busy * sound_pace)
    guest_worked_at_ = now_;
  const Duration worth =
      std::max(carried_.update(now_, elapsed, readings.image_bytes, image_keeps_up),
               copied_.update(now_, elapsed, effort.pages, image_keeps_up));

  const bool a_copier_is_loaded = copier_.is_loaded() || readings.backups_copier_is_loaded;
  drift_bound_.update(now_, carried_.per_second(),
                      effort.is_behind && !effort.awaits_disk && !a_copier_is_loaded &&
                          resync_throttle() == checkpoint::Throttle::kNone);
  const Duration earns = std::max(a_copier_is_loaded ? 2 * elapsed : Duration{},
                                  effort.is_behind ? worth : Duration{});
  // What took long to send may take as long again to install.
  const Duration most = std::max({earned_, 2 * settings_.lag_limit, held(readings)});
  earned_ = std::clamp(earned_ + earns - elapsed, Duration{}, most);
  const bool image_is_loaded = earned_ > settings_.lag_limit / 2;
  const bool network_is_loaded = congested() && packets_.has_grown() &&
                                 packets_.per_second() > tuning::kPacketsThatMayFillANetwork;
  const bool outlet_is_loaded =
      readings.held_bytes >= tuning::kBytesHeldByDownloads / 2 && compared_.has_grown();
  if (image_is_loaded || network_is_loaded || outlet_is_loaded) loaded_at_ = now_;

  const bool needs_level_image = paired_at_ || slows_guest_for_joiner(readings);
  // No client gains from a joiner yet, so none waits long for it.
  brake_.update(
      now_, needs_level_image && image_is_loaded && (effort.is_behind || effort.awaits_disk),
      readings.input_wait > settings_.heartbeat, paired_at_ ? Duration(1h) : hold_limit());
  if (effort.awaits_disk) awaited_disk_at_ = now_;
  if (image_is_loaded && pushes_back()) takes_turns_until_ = now_ + 2 * tuning::kLongestTurn;
}

// A backlog that is older than the first hold drains first. One that the holds have made must not
// end them, or the joiner would lose what it had gained.
bool Controller::slows_guest_for_joiner(const Readings& readings) {
  if (!readings.outruns_joiner || throttles_resync()) return false;
  // One hold makes input wait for a hold limit. Beyond two, the holds cost more than the guest has
  // to spare, and the backlog would grow for as long as the join took.
  if (readings.joiner_can_wait && readings.input_wait > 2 * hold_limit()) return false;
  const Duration left = brake_.holds() ? Duration{} : tuning::kJoinerLetsBacklogDrainFor;
  backlog_may_drain_until_ = std::min(backlog_may_drain_until_, now_ + left);
  // Where a lone primary answers nobody, clients wait for the joiner.
  return now_ >= backlog_may_drain_until_ || readings.input_wait <= hold_limit() ||
         settings_.pause_when_alone;
}

void Controller::follow_delays(const Readings& readings) {
  own_delay_ = readings.input_wait + readings.guest_lag;
  release_wait_ = readings.release_wait;
  // Silence has a timeout of its own. What waited through one says nothing of the backup's speed.
  if (readings.backup_is_silent) silent_at_ = now_;
  replication_delay_ =
      std::max(std::min(held_beyond_distance(readings), now_ - silent_at_), Duration{});
  // A request that took the primary's guest long takes its twin long too.
  const Duration twin_takes =
      duration_cast<Duration>(readings.lagging_batch_took * backups_slowness());
  if (twin_takes > std::max(readings.backup_lag, guest_timeout())) loaded_at_ = now_;
  // To drop it for that wait would lose its twin as surely as the checkpoint would.
  if (readings.backup_suspects_primary) loaded_at_ = now_;
  unexplained_delay_ = std::min(replication_delay_, now_ - loaded_at_);
  if (own_delay_ + replication_delay_ > settings_.lag_limit) lagged_at_ = now_;
  if (!readings.lease_has_lapsed) leased_at_ = now_;
  const Duration counts_for = now_ - std::max(silent_at_, loaded_at_);
  round_trip_ = std::min(readings.round_trip, counts_for);
  // Output that needs the disks has also waited for the checkpoint before its own to be confirmed.
  const Duration head_start = std::max(readings.checkpoint_head_start,
                                       readings.disks_hold_output ? round_trip_ : Duration{});
  const Duration oldest = std::max({readings.backup_lag, readings.checkpoint_wait + head_start,
                                    now_ - leased_at_ + round_trip_ / 2});
  oldest_output_ = std::clamp(oldest, round_trip_, counts_for);
}

// The ladder's lower steps, which change nothing about the pair.
void Controller::ease_backlog(const Readings& readings, Causes causes) {
  const bool backup_is_saturated = backups_guest_busy_.per_second() > tuning::kSaturated;
  guests_backlog_ =
      std::max(readings.guest_lag,
               backup_is_saturated ? readings.backup_lag - readings.round_trip : Duration{});
  const Duration before_release =
      std::max(own_delay_ + held_beyond_distance(readings), network_delay_);
  if (before_release + readings.release_wait >= tuning::kHoldRepeatsAt) {
    backlog_until_ = now_ + tuning::kHoldRepeatsAt;
    const bool downloads = readings.held_bytes >= tuning::kBytesHeldByDownloads ||
                           compared_.per_second() >= tuning::kBytesPerSecondOfDownloads;
    const bool is_bulk = downloads && before_release + readings.release_wait < hold_limit();
    if (!is_bulk) pauses_matter_until_ = backlog_until_;
  }
  if (network_delay_ >= std::max(tuning::kCongestedAt, readings.guest_lag)) {
    congested_until_ = now_ + settings_.longest_timeout();
  }
  flood_valve_.update(now_, !congested() && !readings.flood_is_lossy);
  // A slower guest will be so many times further behind by the end of the input that it has.
  const bool backup_is_busy = backups_guest_busy_.per_second() > tuning::kMostlyBusy;
  const Duration lag = std::min(readings.backup_lag - readings.round_trip, replication_delay_);
  const Duration coming_lag =
      duration_cast<Duration>(lag * (backup_is_busy ? backups_slowness() : 0));
  pushes_back_ = causes.replications != Cause::kNetwork &&
                 std::max(replication_delay_ - readings.queueing, coming_lag) >
                     tuning::kPushBackAtLagLimits * settings_.lag_limit;
}

// As far as the pair waits for it.
double Controller::backups_slowness() const {
  return knows_backups_guest_ ? backups_speed_.slowness() : 1;
}

// A guest that takes turns with the copy of its image must get through all the input that has
// waited. Each batch of a turn is slow however little is in it, and the next cut is far off.
Duration Controller::longest_guest_lag() const {
  const Duration most =
      has_backlog() && !takes_turns() ? tuning::kGuestLagInBacklog : Duration::max();
  return duration_cast<Duration>(std::min(settings_.guest_timeout / 2, most) / backups_slowness());
}

// Of two guests that have all they can do, the backup's is usually the slower, and stays as far
// behind as input is let run. That is the load's doing if the pair gets more done than it did while
// it kept up.
bool Controller::load_has_grown() const {
  return backups_speed_.is_surge(load_.per_second()) &&
         backups_guest_busy_.per_second() > tuning::kMostlyBusy;
}

// A backup that has become much slower can't hide in a surge.
bool Controller::is_in_surge() const {
  return load_has_grown() && !backups_speed_.has_slowed(shares_);
}

void Controller::judge_backup(const Readings& readings, Causes causes, Duration elapsed) {
  const Cause replications = causes.replications;
  const bool awaits_only_primary = readings.cut_awaits_guest &&
                                   readings.guest_lag > settings_.lag_limit &&
                                   readings.backup_lag < settings_.lag_limit;
  const bool lags =
      (unexplained_delay_ > settings_.lag_limit && !awaits_only_primary) || is_overdue();
  // A sudden queue shows in the round trip only once several heartbeats have passed it.
  const bool heartbeats_wait_too = replications == Cause::kLink && readings.lease_has_lapsed;
  const Cause of_lag = heartbeats_wait_too ? Cause::kNetwork : replications;
  // A guest that is working off what something else kept from it adds nothing to the strain.
  const bool catches_up = of_lag == Cause::kBackup && backups_strain_.is_falling();
  blame_.update(elapsed, lags && !catches_up ? of_lag : Cause::kNone, hold_limit() / 2);
  // A path or a shared host slows for most of a second and comes back, and a drop would then stall
  // clients for longer than it did. So such delays count only by their share of the hold limit.
  const Duration delay = own_delay_ + replication_delay_;
  const bool is_behind = lags && replications != Cause::kNetwork && !is_in_surge();
  const double weight = is_behind ? std::min(seconds(delay) / seconds(hold_limit()), 1.0) : 1;
  backups_strain_.update(now_, duration_cast<Duration>(elapsed * weight), delay, is_behind);

  // A guest that crawls or hangs beside a healthy twin gets as long as the primary's would. One
  // that is only just starting on a backlog looks the same, but has not caused most of it.
  // So does one that is working off a surge, while its twin idles because input is pushed back.
  if (load_has_grown()) surged_at_ = now_;
  const bool was_in_surge = now_ < surged_at_ + hold_limit();
  const bool is_sick = replications == Cause::kBackup && blame_.greatest() == Cause::kBackup &&
                       unexplained_delay_ > guest_timeout() && !backups_strain_.is_falling() &&
                       crawls(backups_guest_busy_, guest_busy_) && !was_in_surge;
  // A drop takes a round trip, in which the backup has no lease. If the verdict wavered, output
  // would wait for a drop that never came, and the cause would be found in the drop's own delays.
  const bool must_go = is_sick || backups_strain_.built() + settings_.lag_limit > hold_limit() ||
                       unexplained_delay_ > hold_limit() || is_overdue();
  // Its pauses hold up every answer, yet each is over before it adds up to any strain.
  const bool stutters =
      readings.backup_stutters && pauses_may_matter() && !is_in_surge() && !was_loaded();
  if (stutters && !verdict_) verdict_ = Cause::kBackup;
  const bool detour_crowds = readings.backup_detours && congested();
  if (detour_crowds && !verdict_) verdict_ = Cause::kDetour;
  if (must_go && !verdict_) verdict_ = blame_.greatest();
  if (!must_go && !stutters && !detour_crowds && !readings.drop_has_begun) verdict_.reset();
}

void Controller::follow_network(const Readings& readings, Duration elapsed) {
  // Heartbeats that waited through a silence were in no queue.
  network_delay_ =
      std::max(std::min(readings.queueing, now_ - silent_at_), readings.gateway_queueing);
  // The gateway's answers show a queue sooner. But if heartbeats are prompt, it isn't the link's.
  const bool link_is_prompt =
      !readings.lease_has_lapsed && readings.queueing < tuning::kThrottleResyncAt;
  links_delay_ = link_is_prompt ? readings.queueing : network_delay_;
  if (elapsed == Duration{}) return;
  const bool still_waits =
      readings.checkpoint_wait > std::exchange(checkpoint_wait_, readings.checkpoint_wait);
  checkpoints_network_delay_ =
      std::max(links_delay_, still_waits ? checkpoints_network_delay_ : Duration{});
  // While there is a backlog, a pace that leapt whenever the queue dipped would flood it again. A
  // brief queue leaves none, and then the pace is back at once.
  const Duration memory = std::min(readings.release_wait, hold_limit()) / 2;
  const double kept = memory > elapsed ? 1 - seconds(elapsed) / seconds(memory) : 0;
  paced_queueing_ = std::max(network_delay_, duration_cast<Duration>(paced_queueing_ * kept));
}

// Crowded processors are shared out, so a guest waits for them more as its own load grows, and so
// does its twin. What it gets is enough if it does as much as it used to.
bool Controller::guest_runs(const Readings& readings) const {
  const bool keeps_pace =
      answers_.per_second() > std::max(tuning::kSoundShareOfUsual * usual_answers_.value(),
                                       tuning::kLeastSoundAnswersPerSecond);
  const double one_in = keeps_pace ? tuning::kMostlyStoppedAtOneIn : tuning::kCrawlsAt;
  return readings.guest_ran && one_in * guest_ran_.per_second() > guest_busy_.per_second();
}

Cause Controller::own_cause(const Readings& readings) const {
  // One that has the processor may only be doing what goes with its role.
  const bool runs = guest_runs(readings);
  const double crawls_at = tuning::kCrawlsAt * (runs ? tuning::kPrimarysWorkOverTwins : 1);
  // A twin that idles though it is behind is waiting for a checkpoint.
  const bool twin_waits = readings.backup_installs ||
                          (runs && readings.backup_lag - readings.round_trip > settings_.lag_limit);
  if (readings.backups_guest_busy && !twin_waits && readings.guest_lag > Duration{} &&
      crawls(guest_busy_, backups_guest_busy_, crawls_at)) {
    return Cause::kPrimary;
  }
  // A guest that gets no processor takes no faults either. Where its twin doesn't run, this is all
  // that shows that another machine would do better.
  if (readings.guest_ran &&
      guest_busy_.per_second() >
          std::max(tuning::kMostlyBusy, tuning::kStarvedAtOneIn * guest_ran_.per_second())) {
    return readings.backup_only_waits ? Cause::kPrimary : Cause::kLoad;
  }
  // Input may only be being pushed back.
  if (guest_busy_.per_second() < tuning::kSaturated) return Cause::kNone;
  // A flood of packets is no reason to give up the backup, or anyone could strip the pair of it.
  bool mostly_faults = readings.write_faults && write_faults_.per_second() > packets_.per_second();
  return mostly_faults ? Cause::kTracking : Cause::kLoad;
}

Cause Controller::replications_cause(const Readings& readings, Duration delay) const {
  const bool guest_is_behind = readings.backup_lag - readings.queueing > settings_.lag_limit &&
                               backups_guest_busy_.per_second() > tuning::kMostlyBusy;
  const int trips = guest_is_behind ? 1 : tuning::kRoundTripsInHold;
  const Duration queueing = guest_is_behind ? links_delay_ : checkpoints_network_delay_;
  if (queueing >= std::max(delay / trips / 2, tuning::kCongestedAt)) return Cause::kNetwork;
  if (delay <= settings_.lag_limit) return Cause::kNone;
  if (guest_is_behind) return Cause::kBackup;
  // Each of the link's connections comes back at its own next retransmission.
  if (held(readings) > now_ - silent_at_) return Cause::kSilence;
  if (readings.captures) return Cause::kCapture;
  // A link that carries nothing is no fault of the guest's writes.
  if (readings.image_is_behind && now_ - image_moved_at_ < delay / 2) return Cause::kImage;
  return backups_guest_busy_.per_second() > tuning::kMostlyBusy ? Cause::kBackup : Cause::kLink;
}

checkpoint::Throttle Controller::resync_throttle() const {
  using checkpoint::Throttle;
  if (!throttles_resync()) return Throttle::kNone;
  const bool is_harmless = network_delay_ + release_wait_ < tuning::kResyncMayDelayBy;
  const bool may_be_ours = packets_.per_second() > tuning::kPacketsThatMayFillANetwork;
  return is_harmless && may_be_ours && !has_backlog() ? Throttle::kPartly : Throttle::kFully;
}

Duration Controller::checkpoint_rest(Duration pause) const {
  return std::min(pause + tuning::kRestPerBacklog * guests_backlog_, tuning::kLongestRest);
}

bool Controller::primary_must_step_down() const {
  return primarys_strain_.built() + settings_.lag_limit >
         std::max(guest_timeout(), tuning::kShortestCrawl);
}

bool Controller::copier_is_starved() const {
  return checkpoint_wait_ > settings_.lag_limit && copier_.is_starved();
}

Duration Controller::longest_lease() const {
  return duration_cast<Duration>(tuning::kDeadlineInHoldLimits * hold_limit()) - oldest_output_;
}

// A resync slows the guest, and a join that fails ends in a resend, so it waits for a backlog or a
// full network to pass. But not for ever, or a flood could keep the pair unprotected.
bool Controller::admits_backup() const {
  // Through this queue a joiner's first heartbeats would come too late, so it could only do harm.
  if (network_delay_ > kDefaultPeerTimeout) return false;
  const bool is_busy = has_backlog() || congested();
  return admit_at_ && now_ >= *admit_at_ + (is_busy ? tuning::kLongestBackoff : Duration{});
}

// From then on clients wait for it. After a silence it takes a while to see whether a queue caused
// that.
bool Controller::lets_joiner_cut() const {
  return now_ > silent_at_ + 2 * kDefaultPeerTimeout && network_delay_ <= kDefaultPeerTimeout;
}

void Controller::on_paired(const std::string& machine) {
  paired_at_ = now_;
  backups_machine_ = machine;
  backups_speed_ = former_backups_[machine];
}

void Controller::on_backup_gone() {
  const bool short_lived = !has_lasted();
  // What goes with the guest will meet any backup. Anything else must first be seen to recur.
  const bool recurs = verdict_ == Cause::kImage || verdict_ == Cause::kCapture ||
                      (short_lived && backoff_ > Duration{});
  recurring_cause_ = recurs && verdict_ != Cause::kDetour ? verdict_ : std::nullopt;
  // One that clients don't hear will be no better for having lasted until then.
  backoff_ = backup_must_go() && (short_lived || verdict_ == Cause::kDetour)
                 ? std::clamp(2 * backoff_, tuning::kFirstBackoff, tuning::kLongestBackoff)
                 : Duration{};
  admit_at_ = now_ + backoff_;
  if (paired_at_) former_backups_[backups_machine_] = backups_speed_;
  paired_at_.reset();
  verdict_.reset();
  blame_ = {};
  primarys_strain_ = backups_strain_ = {};
  replication_delay_ = unexplained_delay_ = oldest_output_ = round_trip_ = earned_ = {};
  brake_ = {};
  takes_turns_until_ = {};
  backlog_may_drain_until_ = Time::max();
  pushes_back_ = false;
}

}  // namespace abreast::replica
