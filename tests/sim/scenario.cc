#include "sim/scenario.h"

namespace abreast::sim {

Scenario::Scenario(Random& random, Script& script) {
  uint32_t draw = random.below(100);
  weather = draw < 10 ? Weather::kCalm : draw < 55 ? Weather::kSingleFaults : Weather::kOverlapping;
  const bool overloaded = script.choose("weather", weather) == Weather::kOverload;
  if (!overloaded) script.pin("weather", weather);

  settings.service_address = kServiceAddress;
  if (random.percent(70)) settings.probed_gateway = kProbedGateway;
  if (script.choose("periodic", random.percent(20))) settings.mode = replica::Mode::kPeriodic;
  settings.max_connections = kMaxConnections;
  settings.least_limits.resize(2);  // so that each new primary's first batch carries some
  settings.pause_when_alone = random.percent(10);
  settings.pause_without_arbiter = random.percent(10);
  settings.checkpoint_spacing = random.one_of<Duration>({1ms, 5ms, 10ms, 25ms});
  machines = script.choose("machines", random.percent(60) ? 3 : 2);
  clients = 1 + random.below(4);

  nondeterministic = random.percent(weather == Weather::kCalm ? 30 : 80);
  guest_window_bytes = random.one_of({128, 400, 1024});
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
  settings.replicas_are_neighbours = random.percent(70);
  macs_change = random.percent(20);
  if (random.percent(25)) path_mtu = random.one_of({400, 576, 800});
  if (random.percent(20)) fragment_percent = 30;
  if (overloaded) overload(random, script);
  if (settings.mode == replica::Mode::kLockstep) share_mac(random, script);
  choose_timing(random, script);
  if (weather == Weather::kSingleFaults) choose_ailment(random, script);
  choose_seats(random, script);
  choose_pairing(random, script);
  choose_storage(random, script);
  pin_the_rest(script);
}

// It draws from a copy too.
void Scenario::choose_storage(Random random, Script& script) {
  random = Random(random.next() + 3);
  settings.stores = script.choose("stores", random.percent(50));
  if (settings.stores)
    sync_time = script.choose("sync_time", random.one_of<Duration>({200us, 1ms, 6ms}));
  settings.logs_input = script.choose("logs_input", false) && settings.stores;
  if (settings.logs_input) reports_draws = script.choose("reports_draws", random.percent(50));
  settings.logs_unread_code = !reports_draws;
}

// Likewise.
void Scenario::choose_seats(Random random, Script& script) {
  random = Random(random.next() + 5);
  has_keeper = machines == 2 || script.choose("keeper", random.percent(15));
  if (machines > 2) settings.warm_spare = script.choose("warm_spare", random.percent(70));
  if (weather != Weather::kOverlapping) return;
  if (random.percent(30)) only_faulty = random.below(hosts());
  script.pin("only_faulty", only_faulty);
  operator_is_hasty = script.choose("operator_is_hasty", random.percent(40));
  faults_may_last = script.choose("faults_may_last", random.percent(70));
}

// It draws from a copy, like share_mac().
void Scenario::choose_pairing(Random random, Script& script) {
  if (weather != Weather::kSingleFaults) return;
  random = Random(random.next() + 2);
  awaits_spare = script.choose("awaits_spare", feeds_spare() && random.percent(75));
  destroys_the_faulty = script.choose("destroys_the_faulty", random.percent(50));
}

// Those choices on which no other draw depends.
void Scenario::pin_the_rest(Script& script) {
  auto pin_address = [&](const char* name, std::optional<wire::Ipv4Address>& address,
                         wire::Ipv4Address usual) {
    address = script.choose(name, address.has_value()) ? std::optional(usual) : std::nullopt;
  };
  pin_address("probed_gateway", settings.probed_gateway, kProbedGateway);
  pin_address("gateway", settings.gateway, kGatewayAddress);
  script.pin("replicas_are_neighbours", settings.replicas_are_neighbours);
  script.pin("pause_when_alone", settings.pause_when_alone);
  script.pin("pause_without_arbiter", settings.pause_without_arbiter);
  script.pin("checkpoint_spacing", settings.checkpoint_spacing);
  script.pin("clients", clients);
  script.pin("nondeterministic", nondeterministic);
  script.pin("dialling_ports", dialling_ports);
  script.pin("guest_window_bytes", guest_window_bytes);
  script.pin("ring_records", ring_records);
  script.pin("batch_time", batch_time);
  script.pin("copy_time", copy_time);
  script.pin("drift_magnified", drift_magnified);
  script.pin("link_delay", link_delay);
  script.pin("arbiter_delay", arbiter_delay);
  script.pin("client_delay", client_delay);
  script.pin("loss_percent", loss_percent);
  script.pin("duplicate_percent", duplicate_percent);
  script.pin("reorder_percent", reorder_percent);
  script.pin("path_mtu", path_mtu);
  script.pin("fragment_percent", fragment_percent);
  script.pin("macs_change", macs_change);
  script.pin("hostile", hostile);
  script.pin("wrap_percent", wrap_percent);
  script.pin("uneven_flood_percent", uneven_flood_percent);
  script.pin("unflooded_machine", unflooded_machine);
  script.pin("writers", writers);
  script.pin("gateways_echoes_per_second", gateways_echoes_per_second);
  script.pin("needs_no_revival", needs_no_revival);
  if (script.choose("crashing_requests", false)) {
    crash_takes = script.choose<Duration>("crash_takes", 30 * batch_time);
    kills_in_trials = script.choose("kills_in_trials", false);
    settings.restarts_server = true;
  }
  datagrams = script.choose("datagrams", false);
  if (script.choose("storms", false)) {
    settings.storm = {.even_on_one_core = true,
                      .miscompares_per_second = 1,
                      .excess_miscompares = 1.5,
                      .first_rest = 20ms,
                      .longest_rest = 300ms};
  }
  deploys = script.choose("deploys", false) && !strain && !ailment;
  restarts = script.choose("restarts", false) && settings.stores && !strain && !ailment;
  if (restarts) dialling_ports = 0;  // a new server would name its dials as the last one did
  if (!strain) return;
  script.pin("asks_every", asks_every);
  script.pin("network_load", network_load);
  script.pin("queue_depth", queue_depth);
  script.pin("link_has_own_network", link_has_own_network);
}

// It draws from a copy too. Only a gateway can show which machine's network is at fault.
void Scenario::choose_ailment(Random random, Script& script) {
  random = Random(random.next() + 1);
  if (random.percent(20)) ailment = static_cast<Ailment>(random.below(kAilmentNames.size()));
  script.pin("ailment", ailment);
  if (ailment && (ailment < Ailment::kStutter || ailment > Ailment::kPause))
    settings.probed_gateway = kProbedGateway;
}

// Like share_mac(), it draws from a copy.
void Scenario::choose_timing(Random random, Script& script) {
  if (!script.choose("fast_timing", Random(~random.next()).percent(30))) return;
  settings.drains_fast = true;
  settings.heartbeat = replica::kFastHeartbeat;
  settings.peer_timeout = replica::kFastPeerTimeout;
  settings.guest_timeout = replica::fast_guest_timeout(settings.mode);
}

// It draws from a copy of the generator, so the runs that it leaves alone don't depend on it.
void Scenario::share_mac(Random random, Script& script) {
  random = Random(random.next());
  if (!script.choose("both_hear", random.percent(40))) return;
  settings.shared_mac = kSharedMac;
  if (strain) return;
  if (random.percent(30)) uneven_flood_percent = random.one_of({2, 10});
  if (random.percent(15)) unflooded_machine = random.below(machines);
}

// A steady load on a network that is otherwise sound, so that whatever happens has one cause.
void Scenario::overload(Random& random, Script& script) {
  weather = Weather::kOverload;
  strain = random.one_of({Strain::kFullNetwork, Strain::kFullNetwork, Strain::kFullNetwork,
                          Strain::kOneCrawls, Strain::kOneCrawls, Strain::kBothCrawl,
                          Strain::kWriteFaults, Strain::kThinLink, Strain::kWritesOutrunLink});
  script.pin("strain", strain);
  settings.pause_when_alone = false;
  clients = kMaxConnections - 1;
  // Timers run out only on a connection that has nothing else under way.
  asks_every = strain == Strain::kFullNetwork ? 500ms : 60ms;
  network_load = random.one_of({0.3, 0.5, 0.6});
  queue_depth = random.one_of<Duration>({60ms, 120ms, 200ms, 300ms});

  nondeterministic = true;
  dialling_ports = 0;
  guest_window_bytes = 1024;
  batch_time = 20us;
  // A client that stands in for the gateway is a neighbour.
  if (!settings.probed_gateway) client_delay = std::min<Duration>(client_delay, 1ms);
  loss_percent = duplicate_percent = reorder_percent = fragment_percent = 0;
  hostile = macs_change = false;
}

// Loss and old packets meet each TCP at another phase of its timers.
bool Scenario::must_agree() const {
  return weather == Weather::kCalm && !nondeterministic && !clients_lose_packets() &&
         duplicate_percent == 0 && !hostile && !macs_change && drift_magnified == 1 && !deploys &&
         writers != Writers::kRace && writers != Writers::kLag;
}

}  // namespace abreast::sim
