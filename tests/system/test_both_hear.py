"""Both replicas hear the clients, and a new primary replays what the old one took with it."""

import socket
import time

from lab.layout import FRONT, SERVICE_ADDRESS, SERVICE_PORT, port
from lab.namespaces import run_in
from load import iso8583
from support import talk
from support.capture import Capture, Frame
from support.faults import FaultTest

VXLAN_BYTES, BARE_ACK_BYTES = 50, 66
MUTE = "table ip mute { chain out { type filter hook output priority 0; ip protocol tcp drop; }; }"

STORM_CONTROL = """table bridge storm { chain limiting { type filter hook prerouting priority 0
@ll,0,8 6 limit rate over 200/second drop
}; }"""


class BothHear(FaultTest):
    def wait_hearing(self, lab, hears):
        def is_so(status):
            return status["protected"] and status["backup_hears"] is hears

        return lab.wait_for(f"backup_hears to be {hears}", is_so)

    def assert_replays(self, fault, **options):
        """The clients are muted before the takeover, so that nothing else can bring an answer."""
        lab = self.start_lab(both_hear=True, set=["timing.peer_timeout_ms=600"], **options)
        self.wait_hearing(lab, True)
        established = self.connect(lab)
        talk.echo(established, 1)
        with lab.inside("clients"):
            dialling = self.enterContext(socket.socket())
        dialling.setblocking(False)

        lab.fault(fault)
        established.sendall(iso8583.pack(iso8583.echo(2)))
        dialling.connect_ex((SERVICE_ADDRESS, SERVICE_PORT))
        run_in(lab.layout, "clients", ["nft", MUTE])

        self.assertEqual(int(talk.next_answer(established)[11]), 2)
        lab.wait_for("the handshake", lambda _: self.is_established(dialling))
        self.assertEqual(lab.status()["replayed_segments_total"], 2)
        run_in(lab.layout, "clients", ["nft", "delete table ip mute"])
        dialling.settimeout(5)
        talk.echo(dialling, 3)

    @staticmethod
    def is_established(connection):
        return connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1) == b"\x01"

    def test_a_request_and_a_dial_are_replayed_on_a_flat_network(self):
        self.assert_replays("kill primary")

    def test_a_request_and_a_dial_are_replayed_on_the_overlay(self):
        self.assert_replays("pause primary", routed=True)

    def test_an_overlay_spares_the_backup_bare_acks_also_after_a_switchover(self):
        lab = self.start_lab(both_hear=True, routed=True)
        with self.load(lab):
            lab.switch_over()
            status = self.wait_hearing(lab, True)
            with Capture(lab, status["backup"], received=True) as capture:
                time.sleep(0.5)
        inner = [Frame(frame.unix_s, frame.data[VXLAN_BYTES:]) for frame in capture.frames]
        sizes = [len(each.data) for each in inner if each.is_tcp_to((SERVICE_ADDRESS, SERVICE_PORT))]
        self.assertGreater(len(sizes), 100)
        self.assertNotIn(BARE_ACK_BYTES, sizes)

    def test_hearing_lasts_through_a_switchover_and_a_failover_to_a_spare(self):
        lab = self.start_lab(both_hear=True, spares=1, keeper=True)
        with self.load(lab):
            self.wait_hearing(lab, True)
            lab.switch_over()
            for _ in range(2):
                self.wait_hearing(lab, True)
                time.sleep(0.3)
                self.assertGreater(lab.kill("primary")["replayed_segments_total"], 0)

    def test_a_switch_that_limits_flooding_costs_hearing_and_not_the_service(self):
        lab = self.start_lab(both_hear=True)
        with self.load(lab):
            epoch = self.wait_hearing(lab, True)["epoch"]
            run_in(lab.layout, "switch", ["nft", STORM_CONTROL])
            self.wait_hearing(lab, False)
            time.sleep(4)
        self.assertEqual(lab.status()["epoch"], epoch)

    def test_a_backup_that_does_not_hear_says_so_and_still_takes_over(self):
        lab = self.start_lab(both_hear=True)
        with self.load(lab):
            backup = self.wait_hearing(lab, True)["backup"]

            def flood(word):
                cable = ["dev", port(backup, FRONT), "flood", word]
                run_in(lab.layout, "switch", ["bridge", "link", "set", *cable])

            flood("off")
            self.assertIn("does not hear", " ".join(self.wait_hearing(lab, False)["advice"]))
            self.assertEqual(lab.kill("primary")["primary"], backup)
            lab.restart()
            self.assertIn("miss the primary", " ".join(self.wait_hearing(lab, False)["advice"]))
            flood("on")
            self.assertEqual(self.wait_hearing(lab, True)["advice"], [])
