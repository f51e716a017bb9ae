// A simulated machine's replica::DeployPort.
#include "sim/deploys.h"
#include "sim/host.h"
#include "sim/oracle.h"
#include "sim/pair_rule.h"

namespace abreast::sim {

using replica::Work;

// Every machine has the first build installed.
static std::string files_of(const replica::Release& release) {
  return release.id == 0 ? "" : std::to_string(release.id);
}

const std::string& Host::guest_files() const { return process_->files = files_of(guest_release()); }

void Host::give_files(const std::string& address, const std::vector<std::string>& sets) {
  process_->giving = {};
  auto finish = [this, address, sets, number = ++process_->gifts] {
    if (process_->gifts != number) return;
    Host& taker = *world_.hosts.at(address.at(0) - 'a');
    process_->giving = {Work::kFailed, "The other machine was silent."};
    if (!taker.answers(*this)) return;
    for (const std::string& set : sets) taker.kept_releases_.insert(std::stoull(set));
    process_->giving = {Work::kDone};
    world_.count("builds that were given to a keeper");
  };
  world_.scheduler.after(world_.random.up_to(60ms), [post = mailbox(), finish] { post(finish); });
}

void Host::work_later(Work& work, Duration takes, std::function<Work()> job) {
  work = {};
  auto finish = [this, &work, job = std::move(job), number = ++process_->deploy_jobs] {
    if (process_->deploy_jobs == number) work = job();
  };
  world_.scheduler.after(world_.random.up_to(takes), [post = mailbox(), finish] { post(finish); });
}

void Host::prepare_next_guest(const replica::NextGuest& next) {
  process_->other_release = next.release;
  if (next.is_heir) process_->deploy_asked_at = world_.now();
  work_later(process_->preparation, 60ms, [this, next]() -> Work {
    const auto has_them = [&](const std::string& address) {
      const Host& other = *world_.hosts.at(address.at(0) - 'a');
      return other.answers(*this) && other.kept_releases_.contains(next.release.id);
    };
    const bool has_files = next.is_heir || next.release.id == 0 ||
                           kept_releases_.contains(next.release.id) ||
                           (!next.source.empty() && has_them(next.source)) ||
                           std::ranges::any_of(next.seats, has_them);
    if (!has_files) return {Work::kFailed, "The other machine was silent."};
    kept_releases_.insert(next.release.id);
    return {Work::kDone};
  });
  world_.reached(next.is_heir ? Step::kDeployAsked : Step::kReleaseFetched, *this);
}

std::optional<Buffer> Host::take_spares_message() {
  const std::shared_ptr<Link>& link = process_->feed_link;
  if (!link || link->next_due(index_, Lane::kStream) > world_.now()) return std::nullopt;
  return link->take(index_, Lane::kStream).bytes;
}

replica::Fingerprint Host::fingerprint_of(const replica::Release& release) {
  Digest programs{};
  copy_bytes(bytes_of(release.id + 1), programs.data());
  return {.hashes = {{"programs", programs}}, .files = files_of(release), .release = release};
}

void Host::take_up_next_guest() {
  world_.require(process_->guest->parked(), "contract: {} replaced a guest that ran", name());
  end_feed();
  process_->release = process_->other_release;
  world_.reached(Step::kReleaseTakenUp, *this);
}

void Host::freeze_shadow() {
  process_->tracker->is_frozen = true;
  world_.reached(Step::kShadowFrozen, *this);
}

void Host::note_trial() {
  process_->before_trial = std::make_unique<GuestMemory>(process_->guest->memory());
  process_->guest->fate = fate_of(process_->other_release);
  world_.reached(Step::kOldBuildEnding, *this);
}

replica::Legacy Host::legacy() {
  const uint32_t stored = fate_of(process_->other_release) == Fate::kOldStoresNothing ? 0 : 1;
  return {.stored_sockets = stored, .stored_files = stored};
}

void Host::pass_to_heir() {
  const auto has_build = [&](const auto& host) {
    return host->kept_releases_.contains(process_->other_release.id);
  };
  world_.require(!world_.pair_rule->spare_is_warm_since(process_->deploy_asked_at) ||
                     std::ranges::count_if(world_.hosts, has_build) > 2,
                 "deploy: the warm spare lacks the new build");
  world_.require(process_->guest->parked(), "contract: {} replaced a guest that ran", name());
  work_later(process_->trial_work, 20ms, [this] {
    if (process_->guest_killed) return Work{Work::kFailed, "The guest died."};
    std::swap(process_->release, process_->other_release);
    process_->has_heir = true;
    process_->guest->become_heir();
    world_.reached(Step::kNewBuildStarting, *this);
    return Work{Work::kDone};
  });
}

void Host::roll_back() {
  Process& process = *process_;
  if (std::exchange(process.has_heir, false)) {
    std::swap(process.release, process.other_release);
    process.guest->end_heir();
    process.guest_killed = false;
  }
  world_.require(process.guest->parked(), "contract: {} rolled back a guest that ran", name());
  work_later(process.trial_work, 20ms, [this] {
    process_->guest->memory() = process_->tracker->shadow();
    world_.require(
        std::ranges::equal(
            process_->tracker->image().live,
            Bytes(reinterpret_cast<uint8_t*>(process_->before_trial.get()), sizeof(GuestMemory))),
        "deploy: {} was not rolled back to its checkpoint", name());
    world_.count("deploys that were rolled back");
    return Work{Work::kDone};
  });
  world_.reached(Step::kRollingBack, *this);
}

void Host::thaw_shadow() {
  process_->tracker->is_frozen = false;
  process_->before_trial.reset();
  process_->guest->fate = Fate::kSound;
  if (std::exchange(process_->has_heir, false)) world_.reached(Step::kNewBuildReady, *this);
}

void Host::watch_deploy() {
  const replica::DeployReport& deploy = process_->node->deploy();
  if (deploy.stage != replica::DeployReport::Stage::kDone ||
      std::exchange(process_->accepted_release, deploy.order.release.id) == deploy.order.release.id)
    return;
  const auto copies = std::ranges::count_if(world_.hosts, [&](const auto& host) {
    return host->kept_releases_.contains(deploy.order.release.id);
  });
  world_.require(std::cmp_greater_equal(copies + world_.oracle->holders().machines_robbed(), 2) ||
                     process_->node->record()->serves_alone,
                 "P8: a build was accepted that only one machine has");
  world_.deploys->on_accepted(deploy.order.release);
  world_.reached(Step::kReleaseAccepted, *this);
}

}  // namespace abreast::sim
