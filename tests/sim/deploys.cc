#include "sim/deploys.h"

#include "sim/faults.h"
#include "sim/host.h"
#include "sim/oracle.h"

namespace abreast::sim {

constexpr uint32_t kAllowedMs = 120;

static int number_of(const replica::Release& release) {
  return release.id == 0 ? 0 : std::stoi(release.command.front());
}

void Deploys::advance(bool is_awaited) {
  if (!world_.scenario.deploys) return;
  Host* primary = world_.oracle->primary();
  signals_.advance(primary);
  if (primary == nullptr) return;
  if (primary->status().serving) check_serves(*primary);
  if (world_.winding_down || (world_.now() < next_at_ && !is_awaited)) return;
  Random& random = world_.random;
  next_at_ = world_.now() + random.up_to(world_.faults->over() ? 4s : 1500ms);
  const uint64_t fate = random.percent(60) ? 0 : 1 + random.below(4);
  primary->ask_for_deploy({.release = {.command = {std::to_string(++asked_)}, .cores = fate},
                           .allowed_ms = kAllowedMs});
}

void Deploys::on_accepted(const replica::Release& release) {
  world_.count("deploys that were accepted");
  world_.require(fate_of(release) == Fate::kSound, "deploy: a faulty build was accepted");
  accepted_ = std::max(accepted_, number_of(release));
}

void Deploys::check_serves(const Host& host) const {
  world_.require(number_of(host.guest_release()) >= accepted_ || world_.oracle->has_revived(),
                 "deploy: {} serves with a build from before one that was accepted", host.name());
}

}  // namespace abreast::sim
