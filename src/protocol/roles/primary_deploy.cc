// The primary's steps of a deploy: see deploy.h.
#include <fmt/core.h>

#include "protocol/roles/primary.h"

namespace abreast::replica {
namespace {

using Stage = Deploy::Stage;

constexpr Duration kPreparedWithin = 2min;
// A disk may have left the checkpoint out, and then what it covers waits for the next.
constexpr Duration kSettlesWithin = 50ms;
constexpr const char* kNobodyTakesBuild =
    "No other machine is there to be given the new build. Start one, or first run `abreast "
    "serve-alone`.";

}  // namespace

bool Primary::files_are_held() const {
  return stage_ >= PartnerStage::kEnrolled ||
         replica_.file_copies.are_on_second_seat(session_.record());
}

// Null if there is no keeper, or that is silent.
const OtherSeat* Primary::taker_of_files() const {
  for (const OtherSeat& seat : replica_.seats.others()) {
    if (seat.name == durability_.keeper().name() && seat.is_heard) return &seat;
  }
  return nullptr;
}

// While the loser has them they would only hold a short tail up. A whole log outlasts the loser.
void Primary::supply_files() {
  if (!durability_.keeper().is_on() || (files_are_held() && !durability_.grows_tail())) [[likely]]
    return;
  if (const OtherSeat* taker = taker_of_files()) replica_.file_copies.supply(*taker);
}

std::optional<std::string> Primary::request_deploy(const DeployOrder& order) {
  if (deploy_.is_under_way() || !deploy_.output.empty()) return "A deploy is under way already.";
  if (!serving() || session_.swapping()) return "The service is not serving. See `abreast status`.";
  if (wants_switchover() || paused()) return "A switchover is under way.";
  if ((peer_ || session_.record().backup) && !is_in_step())
    return "A backup is joining or leaving. Try again after `abreast wait`.";
  if (!peer_ && !saves_alone() && !(order.is_restart && replica_.settings.mode == Mode::kSolo))
    return "With neither a backup nor storage, there would be no checkpoint to roll back to.";
  deploy_ = {};
  deploy_.order = order;
  deploy_.order.release.id = random_number(replica_.environment) | 1;
  deploy_.epoch = session_.record().epoch;
  deploy_.has_backup = peer_.has_value();
  deploy_.began_at = replica_.clocks.now;
  replica_.follower.forget();
  prepare_deploy();
  if (order.rehearsed_signal == 0) replica_.environment.log("A deploy begins.");
  return std::nullopt;
}

void Primary::prepare_deploy() {
  const DeployOrder& order = deploy_.order;
  if (order.rehearsed_signal != 0) return cut_for_deploy();
  deploy_.stage = Stage::kPreparing;
  replica_.environment.prepare_next_guest(
      {.release = order.release, .is_heir = true, .drops_store = order.drops_store});
}

// Says when to call again at the latest.
Time Primary::keep_deploy() {
  if (deploy_.stage != Stage::kPreparingBackup && !deploy_.holds_guest()) supply_files();
  if (!deploy_.is_under_way()) [[likely]]
    return Time::max();
  if (const auto hindrance = deploy_.stage <= Stage::kTrying ? hindrance_to_deploy() : std::nullopt)
    give_up_deploy(*hindrance);
  switch (deploy_.stage) {
    case Stage::kPreparing:
      offer_release();
      break;
    case Stage::kPreparingBackup:
      if (!peer_) await_taker();
      break;
    case Stage::kSettling:
      begin_trial();
      break;
    case Stage::kTrying:
      return keep_trial();
    case Stage::kCopying:
      if (!has_cut()) deploy_.stage = Stage::kAccepting;
      break;
    case Stage::kAccepting:
      accept_release();
      break;
    default:
      break;
  }
  return Time::max();
}

std::optional<std::string> Primary::hindrance_to_deploy() const {
  if (session_.record().epoch != deploy_.epoch || peer_.has_value() != deploy_.has_backup)
    return "The pair changed during the deploy.";
  if (session_.has_gone_back()) return "This machine has been put back to an earlier moment.";
  if (const auto fault = peer_ ? peer_fault() : std::nullopt)
    return fmt::format("The pair is parting: {}.", *fault);
  if (wants_switchover()) return "A switchover was asked for during the deploy.";
  if (deploy_.stage < Stage::kSettling && replica_.clocks.now > deploy_.began_at + kPreparedWithin)
    return "The machines took too long to prepare the new build.";
  return std::nullopt;
}

void Primary::offer_release() {
  const Work work = replica_.environment.preparation();
  if (work.state == Work::kFailed) give_up_deploy(work.failure);
  if (work.state != Work::kDone) return;
  if (!peer_ && durability_.is_alone()) return cut_for_deploy();
  deploy_.stage = Stage::kPreparingBackup;
  const Fingerprint next = replica_.environment.next_fingerprint();
  if (peer_) {
    replica_.environment.log("The backup loads the new build.");
    return peer_->send(0, ReleaseOffer{next});
  }
  const OtherSeat* taker = taker_of_files();
  if (taker == nullptr) return give_up_deploy(kNobodyTakesBuild);
  replica_.environment.log(fmt::format("{} is given the new build.", taker->name));
  replica_.file_copies.give(*taker, next.files);
}

// Before the trial, so that no client waits for the files, and a failure costs nothing.
void Primary::await_taker() {
  const Work work = replica_.file_copies.progress();
  if (work.state == Work::kDone) cut_for_deploy();
  if (work.state == Work::kFailed)
    give_up_deploy("The keeper cannot be given the new build. " + work.failure);
}

void Primary::on_release_answer(const ReleaseAnswer& answer) {
  if (deploy_.stage != Stage::kPreparingBackup || answer.release != deploy_.order.release.id)
    return;
  if (answer.failure.empty()) return cut_for_deploy();
  give_up_deploy("The backup is not ready for the new build. " + answer.failure);
}

// The backup installs one that is requested, so no miscompare is left to wait for the next.
void Primary::cut_for_deploy() {
  deploy_.stage = Stage::kCutting;
  request_checkpoint(Overwrite::kAlways);
}

void Primary::note_cut_for_deploy() {
  if (deploy_.stage == Stage::kCopying) {
    deploy_.stage = Stage::kAccepting;
    deploy_.checkpoint = has_cut() ? checkpointer_->last_cut() : 0;
  }
  if (deploy_.stage != Stage::kCutting) return;
  if (const auto hindrance = hindrance_to_deploy()) return give_up_deploy(*hindrance);
  deploy_.stage = Stage::kSettling;
  deploy_.batch = last_cut_.batch;
  deploy_.stalled_at = replica_.clocks.now;
  replica_.environment.freeze_shadow();
}

void Primary::begin_trial() {
  if (!deploy_.is_captured ||
      (peer_ && checkpointer_->last_confirmed() < checkpointer_->last_cut()))
    return;
  if (durability_.safe_through() < deploy_.batch &&
      replica_.clocks.now < deploy_.stalled_at + kSettlesWithin)
    return;
  deploy_.stage = Stage::kTrying;
  replica_.environment.log(
      deploy_.order.rehearsed_signal != 0
          ? "Clients wait while a signal is rehearsed. The server will be rolled back."
          : "Clients wait while the old build ends and the new one starts.");
  double pace = replica_.pacer.unhindered_frames_per_second();
  if (const size_t most = replica_.settings.max_frames_per_s)
    pace = std::min(pace, static_cast<double>(most));
  deploy_.trial = std::make_unique<BuildTrial>(
      replica_.environment, replica_.clocks, replica_.service_clock, deploy_.order, deploy_.batch,
      replica_.input_queue, pace, guest_.rewriter(), replica_.settings.service_address);
}

Time Primary::keep_trial() {
  BuildTrial& trial = *deploy_.trial;
  const Time next = trial.advance();
  if (trial.step() < BuildTrial::Step::kPassed) return next;
  if (trial.step() == BuildTrial::Step::kGuestLost) {
    on_guest_lost("could not be rolled back");
  } else if (trial.step() == BuildTrial::Step::kRolledBack) {
    deploy_.loss = trial.loss();
    if (deploy_.order.rehearsed_signal == 0)
      note_event(replica_.history, "rolled back", "a deploy failed", unix_ms(replica_.environment));
    give_up_deploy(std::exchange(deploy_.trial, nullptr)->failure());
  } else {
    deploy_.output = std::exchange(deploy_.trial, nullptr)->take_output();
    deploy_.stage = Stage::kCopying;
    batcher_.catch_up_with_clock();
    replica_.environment.log("The new build is ready, and is being checkpointed.");
    note_deploy(replica_.history, deploy_.order.release, unix_ms(replica_.environment));
    replica_.outflow.gate().cover(deploy_.batch + 1);
    let_guest_go();
    request_checkpoint(Overwrite::kAlways);
  }
  return replica_.clocks.now;
}

void Primary::accept_release() {
  if (!has_cut()) deploy_.checkpoint = 0;
  if (guest_.consumed() <= deploy_.batch || durability_.safe_through() <= deploy_.batch ||
      (has_cut() && checkpointer_->last_confirmed() < deploy_.checkpoint) ||
      !replica_.egress.has_lease())
    return;
  deploy_.stage = Stage::kDone;
  deploy_.stall = replica_.clocks.now - deploy_.stalled_at;
  replica_.environment.log(fmt::format("The new build is accepted. Clients waited {:.0f} ms.",
                                       to_milliseconds(deploy_.stall)));
}

// `sentence` is empty after a rehearsal that the server has outlived.
void Primary::give_up_deploy(const std::string& sentence) {
  if (deploy_.trial) return deploy_.trial->give_up(sentence);
  const bool held_guest = deploy_.holds_guest();
  deploy_.stage = sentence.empty() ? Stage::kDone : Stage::kFailed;
  deploy_.failure = sentence;
  if (held_guest) {
    deploy_.stall = replica_.clocks.now - deploy_.stalled_at;
    let_guest_go();
  }
  if (deploy_.order.rehearsed_signal != 0)
    return replica_.environment.log(sentence.empty() ? "The rehearsal has passed." : sentence);
  replica_.environment.discard_next_guest();
  if (peer_ && deploy_.has_backup) peer_->send(0, ReleaseOffer{});
  replica_.environment.log(fmt::format("{} The old build carries on.", sentence));
}

void Primary::let_guest_go() {
  replica_.environment.thaw_shadow();
  if (std::exchange(deploy_.is_captured, false))
    peer_ ? checkpointer_->on_image(ImageEvent::kCaptured) : end_save();
  if (std::exchange(deploy_.saver_failed, false)) restart_saving();
}

// Its guest is parked only if the next role is a spare, which starts another.
Primary::~Primary() {
  if (!deploy_.is_under_way()) return;
  deploy_.failure = fmt::format(
      "{}This machine stopped being the primary during the deploy.",
      deploy_.trial && !deploy_.trial->failure().empty() ? deploy_.trial->failure() + " " : "");
  if (deploy_.stage >= Stage::kSettling) deploy_.stall = replica_.clocks.now - deploy_.stalled_at;
  deploy_.stage = Stage::kInterrupted;
  deploy_.trial.reset();
}

}  // namespace abreast::replica
