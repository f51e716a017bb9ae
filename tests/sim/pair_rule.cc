#include "sim/pair_rule.h"

#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

constexpr Duration kWarmthIsKnownAfter = 50ms;
// By then the pair has parted, and mostly formed anew.
constexpr Duration kLatestDoom = 1600ms;

void PairRule::advance() {
  Host* backup = world_.oracle->backup();
  was_protected_ = world_.oracle->is_protected();
  // A backup takes a while to notice that its spare has been destroyed.
  const auto is_warm_spare = [](const auto& host) {
    const replica::Status status = host->status();
    return status.role == "spare" && status.spare == replica::Warmth::kWarm;
  };
  const bool is_warm = was_protected_ && backup->fed_spare() == replica::Warmth::kWarm &&
                       std::ranges::any_of(world_.hosts, is_warm_spare);
  warm_since_ = is_warm ? std::min(warm_since_, world_.now()) : kNever;
  if (doom_ && world_.now() >= doom_->at) destroy("at random");
}

bool PairRule::spare_is_warm() const { return world_.now() - kWarmthIsKnownAfter >= warm_since_; }

bool PairRule::awaits_spare() const {
  return world_.scenario.awaits_spare && !spare_is_warm() &&
         !(was_protected_ && world_.oracle->primary() != nullptr &&
           world_.oracle->primary()->status().congested);
}

void PairRule::on_fault(Host* machine) {
  const Scenario& scenario = world_.scenario;
  const bool applies = scenario.weather != Weather::kOverlapping && was_protected_;
  ++faults_;
  faulty_ = applies ? machine : nullptr;
  if (scenario.destroys_the_faulty) doom_ = choose_doom();
  if (faulty_ == nullptr) return doom_.reset();
  world_.trace("PAIR RULE: only {} is faulty", faulty_->name());
}

PairRule::Doom PairRule::choose_doom() {
  Random& random = world_.random;
  auto choose = [&](const char* name, auto drawn) {
    return world_.script.choose(fmt::format("destruction.{}.{}", faults_, name), drawn);
  };
  std::optional<Step> step;
  if (random.percent(60)) {
    step = random.percent(50) ? step_between(random, Step::kWelcomeSent, Step::kEnrolmentWritten)
                              : step_between(random, Step::kEvictionAsked, Step::kResending);
  }
  const Duration within =
      step ? kLatestDoom : random.up_to(random.one_of({kLatestDoom / 4, kLatestDoom}));
  return {choose("step", step), world_.now() + choose("within", within),
          choose("down_for", random.between(100ms, 2500ms)),
          choose("closes_links", random.percent(30))};
}

void PairRule::on_step(Step step) {
  // A pair that is still whole goes through a join's steps at each checkpoint.
  if (doom_ && doom_->step == step &&
      (step >= Step::kEnrolmentAsked || !world_.oracle->record().backup))
    destroy(name_of(step));
}

void PairRule::destroy(const std::string& moment) {
  const Doom doom = std::exchange(doom_, std::nullopt).value_or(Doom{});
  world_.trace("FAULT: {} is destroyed, {}", faulty_->name(), moment);
  ++world_.coverage.faults_by_step[moment]["destroy"];
  is_down_ = has_destroyed_ = true;
  faulty_->crash(doom.closes_links);
  faulty_->wipe_disk();
  world_.scheduler.after(doom.down_for, [this, machine = faulty_] {
    is_down_ = false;
    machine->start();
  });
}

}  // namespace abreast::sim
