"""The controller in a real pair: what it does and says when something has too much to carry."""

import select
import time

from lab import relay
from lab.network import set_packet_rate
from lab.single_faults import wait_steady
from support import SystemTest, talk
from support.faults import FaultTest

AMPLE_PPS = 100_000
RATE = 2000

THREAD_FOR_EACH = """
import hashlib, socket, threading
def serve(client):
    while client.recv(1):
        client.sendall(hashlib.pbkdf2_hmac("sha256", b"", b"", 500_000))
listener = socket.create_server(("", 8583), backlog=100)
while True:
    threading.Thread(target=serve, args=[listener.accept()[0]]).start()
"""

SILENCE = "^the (backup|primary) was silent$"


class Overload(FaultTest):
    def metric_is(self, lab, value):
        return any(
            line.startswith("abreast_congested{") and float(line.split()[-1]) == value
            for line in relay.get(lab, "a", "/metrics", "GET", timeout_s=10)[1].splitlines()
        )

    def squeeze(self, lab, packets_per_s):
        """Until the primary says that its network is full, and then until it no longer does."""
        with self.load_through_an_outage(lab, rate=RATE, trickle=0):
            time.sleep(1)
            self.assertFalse(lab.status()["congested"])
            set_packet_rate(lab.layout, "a", packets_per_s)
            try:
                status = lab.wait_for("congestion", lambda status: status["congested"])
                text = lab.output_of("a", "status")
                lab.wait_for("its metric", lambda _: self.metric_is(lab, 1))
            finally:
                set_packet_rate(lab.layout, "a", AMPLE_PPS)
            lab.wait_for("its end", lambda status: not status["congested"])
            lab.wait_for("its metric's end", lambda _: self.metric_is(lab, 0))
        self.assertIn("the network is full", status["note"])
        self.assertIn("CONGESTED", text)

    def test_a_pair_says_that_its_network_is_full_and_blames_nothing_else(self):
        lab = self.start_lab(machine_pps=AMPLE_PPS)
        self.squeeze(lab, 3 * RATE)
        status = lab.wait_protected(timeout_s=20)
        self.assertEqual(status["primary"], "a")
        self.assertIn(status["reason"], ("the service started", "the network is full"))

    def test_a_lone_primary_says_so_too(self):
        self.squeeze(self.start_lab(mode="solo", machine_pps=AMPLE_PPS), 2 * RATE)

    def test_a_server_that_costly_requests_overload_says_so_while_that_lasts(self):
        lab = self.start_lab(work=1000, storage=None)
        with self.load_through_an_outage(lab, rate=2000, hw_share=0, trickle=0, duration=3, patience=60):
            time.sleep(1.5)  # the batch in which it is first preempted is slow, and so has always had a note
            lab.wait_for("the note", lambda status: "the load is too much for the guest" in status["note"], 3)
        lab.wait_for("the note's end", lambda status: not status["note"])

    def test_so_does_one_with_a_thread_for_each_connection(self):
        lab = self.start_lab(guest=["/usr/bin/python3", "-I", "-S", "-c", THREAD_FOR_EACH], storage=None)
        for client in [self.connect(lab) for _ in range(80)]:
            client.sendall(b"!")
        time.sleep(2)
        notes = []
        for _ in range(10):
            notes.append(lab.status()["note"])
            time.sleep(0.1)
        with self.known_bug(1105):
            self.assertGreater(sum("the load is too much for the guest" in note for note in notes), 5, notes)

    def test_a_primary_that_crawls_is_the_one_that_goes(self):
        lab = self.start_lab()
        with self.load(lab, rate=20_000, hw_share=0):
            wait_steady(lab)
            before = lab.status()
            lab.fault("slow primary")
            after = lab.wait_new_epoch(before)
            time.sleep(0.5)
        self.assertEqual(after["primary"], before["backup"])
        self.assertEqual(after["epoch"], before["epoch"] + 1)
        self.assertEqual(after["reason"], "the primary's guest is much slower than the backup's")

    def test_a_large_guest_keeps_its_backup_where_writes_are_found_by_comparing(self):
        """As before Linux 6.7. An eighth of the main load's guest, and of the usual limits."""
        settings = ["checkpoint.tracking=compare", "timing.hold_limit_ms=75", "timing.lag_limit_ms=10"]
        lab = self.start_lab(cards=1 << 21, fill=True, set=settings, unprotected=True)
        with self.load_through_an_outage(lab, duration=6):
            pass
        status = lab.status()
        self.assertEqual((status["protected"], status["epoch"]), (True, 1), status["note"])

    def test_but_a_runtime_that_is_too_old_to_unmap_its_pages_is_named_and_is_not_protected(self):  # bug 71
        lab = self.start_lab(set=["checkpoint.tracking=compare"], plant="old_runtime", storage=None, unprotected=True)
        status = lab.wait_for("the obstacle", lambda now: now["obstacle"] == "old_runtime", 30)
        self.assertEqual((status["serving"], status["protected"]), (True, False))
        with self.load(lab, duration=0.5):
            pass
        for words in status["note"], lab.output_of(status["primary"], "check"):
            self.assertIn("Run `abreast deploy`, or use a newer kernel", words)

    def test_a_partition_is_not_blamed_on_the_guests_writes(self):
        lab = self.start_lab(link_rtt=10)
        # Nearly always a checkpoint is under way, which the cut keeps from ending.
        with self.load_through_an_outage(lab, hw_share=0.5):
            wait_steady(lab)
            before = lab.status()
            lab.fault("cut all")
            time.sleep(1.5)
            lab.fault("heal")
            # The link may come back before etcd does, and then the pair carries on.
            time.sleep(2)
            wait_steady(lab)
            after = lab.status()
            if after["epoch"] != before["epoch"]:
                self.assertRegex(after["reason"], SILENCE)
            for fault in ("pause arbiter", "cut link"):
                lab.fault(fault)
            time.sleep(1.5)
            lab.fault("resume")
            self.assertRegex(lab.wait_new_epoch(after)["reason"], SILENCE)
            lab.fault("heal")


class ManyDownloads(SystemTest):
    cores = 12

    def test_downloads_at_full_speed_do_not_part_a_healthy_pair(self):
        lab = self.start_lab()
        clients = [self.connect(lab) for _ in range(100)]
        before = lab.wait_protected()["epoch"]
        for client in clients:
            for trace in range(1, 21):
                talk.ask_for_download(client, trace, 9999)
        room, until = bytearray(1 << 20), time.monotonic() + 6
        while time.monotonic() < until:
            for client in select.select(clients, [], [], 0.05)[0]:
                client.recv_into(room)
        after = lab.wait_for("service", lambda status: status["serving"])["epoch"]
        with self.known_bug(102):
            self.assertEqual(after, before)
