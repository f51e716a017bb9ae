#include "protocol/health/monitor.h"

namespace abreast::replica {

void HealthMonitor::on_round(Duration late, Duration worked, bool guest_is_busy, bool is_in_pair) {
  triage.on_round(late, worked, guest_is_busy, is_in_pair);
  gateway_probe.check_card(triage.checks_card());
}

void HealthMonitor::on_arp(const wire::Arp& arp, bool is_shared, bool holds_address,
                           Duration waited) {
  if (is_shared) {
    shared_mac.on_arp(arp);
    if (holds_address) gateway_probe.on_shared_arp(arp, waited);
  } else {
    gateway_probe.on_arp(arp, waited);
    cross_check.on_arp(arp);
  }
}

bool HealthMonitor::takes_packet(Bytes packet, bool is_shared, bool has_lease) {
  echo_probe.on_packet();
  const auto echo = wire::parse_echo(packet);
  return echo && (path_probe.on_echo(*echo, clocks_.awake) ||
                  echo_probe.on_echo(*echo, is_shared) || cross_check.on_echo(*echo, has_lease));
}

void HealthMonitor::on_partner_gone() {
  triage.on_partner_gone();
  echo_probe.on_partner_gone();
  cross_check.on_partner_gone();
}

}  // namespace abreast::replica
