#include "sim/scenario.h"

#include <fmt/core.h>

namespace abreast::sim {

Scenario::Scenario(Random& random) {
  uint32_t draw = random.below(100);
  weather = draw < 10 ? Weather::kCalm : draw < 55 ? Weather::kSingleFaults : Weather::kOverlapping;

  settings.service_address = kServiceAddress;
  if (random.percent(70)) settings.witness = kWitnessAddress;
  if (random.percent(20)) settings.mode = replica::Mode::kPeriodic;
  settings.max_connections = kMaxConnections;
  settings.pause_when_alone = random.percent(10);
  settings.pause_without_arbiter = random.percent(10);
  settings.checkpoint_spacing = random.one_of<Duration>({1ms, 5ms, 10ms, 25ms});
  machines = random.percent(30) ? 3 : 2;
  clients = 1 + random.below(4);

  nondeterministic = random.percent(weather == Weather::kCalm ? 30 : 80);
  guest_window_bytes = random.one_of({128, 400, 1024});
  guest_window_shift = random.one_of({0, 0, 2});
  ring_records = random.one_of({4, 64, 4096});
  batch_time = random.one_of<Duration>({20us, 300us, 2ms});
  copy_time = random.one_of<Duration>({100us, 1ms, 8ms});

  drift_magnified = random.percent(15) ? 50000 : 1;

  link_delay = random.one_of<Duration>({30us, 300us, 2ms});
  arbiter_delay = random.one_of<Duration>({100us, 1500us, 8ms});
  client_delay = random.one_of<Duration>({50us, 1ms, 20ms});

  if (random.percent(30)) {
    loss_percent = random.one_of({0, 1, 8});
    duplicate_percent = random.one_of({0, 2, 15});
    reorder_percent = random.one_of({0, 2, 15});
  }
  hostile = random.percent(30);
  wrap_percent = random.one_of({0, 50, 100});

  if (random.percent(60)) dialling_ports = random.one_of({1, 3, 10000});
  settings.destinations = {{.subnet = {kIssuerAddress}}};
  if (random.percent(50)) settings.gateway = kGatewayAddress;
}

// Loss and old packets meet each TCP at another phase of its timers. Scaled windows are rounded at
// different moments, so one that is nearly shut may be open on one side only.
bool Scenario::must_agree() const {
  return weather == Weather::kCalm && !nondeterministic && !clients_lose_packets() &&
         duplicate_percent == 0 && !hostile && guest_window_shift == 0 && drift_magnified == 1;
}

std::string Scenario::text() const {
  constexpr std::array kWeathers = {"calm", "single faults", "overlapping faults"};
  return fmt::format(
      "{}; {} machines, {} clients; periodic {}, witness {}, pause alone {}, pause without arbiter "
      "{}; nondeterministic {}; window {} shift {}; ms: batch {}, copy {}, link {}, arbiter {}, "
      "clients {}; loss {}%, duplicates {}%, reordering {}%, hostile {}; dialling ports {}",
      kWeathers.at(static_cast<size_t>(weather)), machines, clients,
      settings.mode == replica::Mode::kPeriodic, settings.witness.has_value(),
      settings.pause_when_alone, settings.pause_without_arbiter, nondeterministic,
      guest_window_bytes, guest_window_shift, to_milliseconds(batch_time),
      to_milliseconds(copy_time), to_milliseconds(link_delay), to_milliseconds(arbiter_delay),
      to_milliseconds(client_delay), loss_percent, duplicate_percent, reorder_percent, hostile,
      dialling_ports);
}

}  // namespace abreast::sim
