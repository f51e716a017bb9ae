"""One machine is sick, and then it dies. The other must have been left with the state."""

import time

from lab.layout import FRONT, LINK, port
from lab.single_faults import wait_steady
from support.faults import FaultTest


class SickMachine(FaultTest):
    usual_s = 15

    def drop(self, lab, *rules):
        chain = "chain passing { type filter hook forward priority 0; %s; }" % "; ".join(rules)
        self.assert_succeeds(lab.run_on("switch", ["nft", f"table bridge sick {{ {chain}; }}"]))

    def outlive(self, role, sicken):
        """The load checks each answer, and that none took over 2 s."""
        lab = self.start_lab()
        with self.load(lab):
            wait_steady(lab)
            before = lab.status()
            sick, well = before[role], before["primary" if role == "backup" else "backup"]
            sicken(lab, sick)
            self.assertEqual(lab.wait_new_epoch(before)["primary"], well)
            lab.fault(f"kill {sick}")
            time.sleep(1)

    def fail_card(self, lab, machine):
        ports = f'{{ "{port(machine, FRONT)}", "{port(machine, LINK)}" }}'
        self.drop(lab, f"iifname {ports} drop", f"oifname {ports} drop")

    def filter_ip(self, side):
        return lambda lab, name: self.drop(lab, f'{side} "{port(name, FRONT)}" ether type ip drop')

    def test_the_primarys_card_fails(self):
        self.outlive("primary", self.fail_card)

    def test_the_backups_card_fails(self):
        self.outlive("backup", self.fail_card)

    def test_the_primary_hears_arp_but_no_ip(self):
        self.outlive("primary", self.filter_ip("oifname"))

    def test_the_primary_sends_arp_but_no_ip(self):
        self.outlive("primary", self.filter_ip("iifname"))

    def test_a_backup_that_hears_arp_but_no_ip_is_no_protection(self):
        lab = self.start_lab()
        self.filter_ip("oifname")(lab, lab.wait_protected()["backup"])
        lab.wait_for("the obstacle", lambda status: status["obstacle"] == "backup_cut_off")
