"""What machines of their own bring: a routed network, a slow link, and processors that are not alike."""

import json
import re
import socket
import time
from datetime import datetime

from lab.layout import FRONT, LINK, port
from lab.namespaces import run_in
from support import Download, Load, SystemTest, obliging
from support.servers import Repeating

# A server with 40 MB that no compressor can shorten.
RANDOM_MEMORY = [*obliging.COMMAND[:-1], "import os; kept = os.urandom(40_000_000)" + obliging.SERVER]


class RoutedNetwork(SystemTest):
    def test_connections_and_full_packets_outlive_the_primary(self):
        lab = self.start_lab(routed=True, spares=1, keeper=True)
        with Load(lab, connections=100, hw_share=0.01), Download(lab, rate_kb=4000):
            before = lab.status()
            lab.fault("kill primary")
            lab.wait_new_epoch(before)
            before = lab.wait_protected()
            lab.fault("cut clients")
            self.assertNotEqual(lab.wait_new_epoch(before)["primary"], before["primary"])
        self.assertEqual(lab.status()["frames_not_sent_total"], 0)

    def test_an_interface_of_the_operator_is_never_replaced(self):
        lab = self.start_lab(routed=True, unstarted=True, set=["service.interface=link0"])
        result = lab.abreast("a", "run")
        self.assertEqual(result.returncode, 1)
        self.assertIn("link0 exists", result.stderr)


class DeadLinkNetwork(SystemTest):
    cores = 4
    storage = None

    def test_a_spare_keeps_the_commits_by_etcds_network_and_hands_them_to_the_loser(self):
        lab = self.start_lab(spares=1)
        before = lab.wait_warm(30)
        load = {"connections": 100, "rate": 1000, "hw_share": 0.01, "ledger": lab.layout.file("ledger.txt")}
        with Load(lab, **load):
            time.sleep(0.5)
            run_in(lab.layout, "switch", ["ip", "link", "set", "dev", LINK, "down"])
            lab.wait_new_epoch(before)
            time.sleep(2.5)
            self.assertEqual(lab.status()["released_alone_bytes_total"], 0)
        with Load(lab, **load, max_stall_ms=None):  # This fault is a second one.
            time.sleep(0.5)
            lab.kill("primary")

    def test_a_primary_whose_own_port_is_dead_still_makes_way(self):
        lab = self.start_lab(spares=1)
        before = lab.wait_warm(30)
        with Load(lab, connections=100, rate=1000, hw_share=0.01):
            run_in(lab.layout, "switch", ["ip", "link", "set", "dev", port(before["primary"], LINK), "nomaster"])
            self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])


class SlowLink(SystemTest):
    def test_requests_share_its_packets(self):
        lab = self.start_lab(set=["link.gather_us=10000"])
        counter = ["cat", "/sys/class/net/link0/statistics/tx_packets"]
        before = int(lab.run_on("b", counter).stdout)
        with Load(lab, connections=200, rate=4000) as load:
            time.sleep(2)
        packets = int(lab.run_on("b", counter).stdout) - before
        self.assertLess(packets, load.result["answered"] / 3)

    def test_a_resync_does_not_overflow_a_queue_on_its_way(self):
        # Beyond the delay line, so that the sender's kernel can't feel the queue.
        lab = self.start_lab(link_rtt=2, guest=RANDOM_MEMORY, unstarted=True)
        device = ["dev", port("b", LINK)]
        shaper = "root tbf rate 200mbit burst 20k limit 400k".split()
        lab.run_on("switch", ["tc", "qdisc", "replace", *device, *shaper])
        lab.restart(timeout_s=60)
        (queue,) = json.loads(lab.run_on("switch", ["tc", "-s", "-j", "qdisc", "show", *device]).stdout)
        self.assertGreater(queue["bytes"], 20e6)
        self.assertEqual(queue["drops"], 0)
        self.assertNotIn("could not join", lab.log("a"))

    def last_resync_s(self, lab):
        began, ended = (
            datetime.fromisoformat(re.findall(rf"(\S+) a {words}", lab.log("a"))[-1])
            for words in ("Resyncing b", "b has caught up")
        )
        return (ended - began).total_seconds()

    def test_a_resync_is_throttled_while_the_path_to_clients_is_congested(self):
        lab = self.start_lab(link_rtt=2, guest=RANDOM_MEMORY)
        lab.kill("backup")
        # A sender that blocks keeps a queue of about 20 ms, which the gateway's answers share.
        shaper = f"tc qdisc replace dev {FRONT} root tbf rate 5mbit burst 2k limit 1m".split()
        self.assertEqual(lab.run_on("clients", shaper).returncode, 0)
        with lab.inside("clients"):
            sender = self.enterContext(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, FRONT.encode())
        with Repeating(lambda _: sender.sendto(bytes(1400), ("<broadcast>", 9)), pause_s=0):
            lab.restart(timeout_s=60)
        # Its 40 MB go in windows of 110 kB, 16 ms apart. Otherwise they take about a second.
        self.assertGreater(self.last_resync_s(lab), 3)


class UnlikeProcessors(SystemTest):
    def test_a_richer_machine_joins_and_takes_over(self):
        lab = self.start_lab(set=['a:guest.hidden_features=["avx", "aes"]'])
        with Load(lab, connections=20, hw_share=0.01):
            before = lab.status()
            lab.fault("kill primary")
            lab.wait_new_epoch(before)

    def test_a_poorer_machine_is_told_what_it_lacks(self):
        lab = self.start_lab(unstarted=True, set=['b:guest.hidden_features=["aes"]'])
        lab.fault("restart")
        lab.wait_for("the refusal", lambda _: 'hidden_features = ["aes"]' in lab.log("b"))
        self.assertFalse(lab.status()["protected"])
