"""After every checkpoint the two images are equal, whatever the guest and its clients have done."""

import contextlib
import math
import time
from concurrent.futures import ThreadPoolExecutor

from audit.trial import chain_server, recording
from audit.verdict import Verdict
from lab.single_faults import LASTING_S, Step, endure
from support import Download, Load, SystemTest
from support.packets import forge, sender

FIRST_AUDITED_CARD = 120_000  # the load keeps below it


class ImageTest(SystemTest):
    """Verifying is too slow for the promise about stalls, so that alone is not checked."""

    cores = 4

    def start_lab(self, **options):
        return super().start_lab(**{"inject": "all", "verify": True} | options)

    def load(self, lab, **options):
        usual = {"connections": 50, "rate": 300, "hw_share": 0.05, "max_stall_ms": None}
        return Load(lab, **usual | options)

    @contextlib.contextmanager
    def audited(self, lab, guest):
        verdict = Verdict()
        with recording(lab.layout.folder, guest, FIRST_AUDITED_CARD, verdict, [(0, math.inf)]):
            yield
        self.assertFalse(verdict.complaints, verdict)

    def verify_more(self, lab, count):
        """Waits until the present backup has found that many more images to be equal."""
        before = lab.wait_protected(60)
        wanted = max(before["machines"][before["backup"]]["images_verified_total"], 1) + count

        def is_done(now):
            why = f"the backup was not there throughout: {now.get('reason')}"
            self.assertEqual(now["epoch"], before["epoch"], why)
            backup = now["machines"][before["backup"]]
            self.assertEqual((backup or {}).get("images_differed_total", 0), 0)
            for machine in filter(None, now["machines"].values()):  # or a repair could hide it
                self.assertEqual(machine["missed_pages_total"], 0)
            return backup and backup["images_verified_total"] >= wanted

        lab.wait_for(f"{count} more images to be verified", is_done, timeout_s=100)

    def verify_across_a_failover(self, lab, count):
        self.verify_more(lab, count)
        lab.kill("primary")
        lab.restart(timeout_s=60)
        self.verify_more(lab, count)


class NotedMemory(ImageTest):
    def test_syns_for_an_idle_connection_while_a_backup_joins(self):
        """Nothing else touches that connection's page, and only the primary hears them."""
        lab = self.start_lab(cards=10_000)
        syn = forge(self.connect(lab).getsockname())
        lab.kill("backup")
        lab.fault("restart")
        with sender(lab) as send, ThreadPoolExecutor() as pool:
            joined = pool.submit(lab.wait_protected)
            while not joined.done():
                send(syn)
                time.sleep(0.0005)
        self.verify_more(lab, 0)

    def test_redials_half_closes_and_slow_readers(self):
        lab = self.start_lab()
        with self.load(lab, redial_share=0.5, redial_every=0.5), self.audited(lab, "authorizer"):
            self.verify_across_a_failover(lab, 30)

    def test_a_slow_download_that_loses_packets(self):
        lab = self.start_lab(client_loss=2, client_rtt=4)
        slow = {"records": 3000, "rate_kb": 500, "pause_every": 1, "pause": 0.3}
        with self.load(lab, redial_share=0.2), Download(lab, max_stall_ms=None, **slow):
            self.verify_across_a_failover(lab, 30)


class FarReplicas(ImageTest):
    """Only these defer pages and compress deltas."""

    def test_more_pages_are_written_than_may_be_deferred(self):
        lab = self.start_lab(link_rtt=0.4)
        load = self.load(lab, connections=1000, rate=4000, hw_share=0.002)
        with load, self.audited(lab, "authorizer"):
            self.verify_across_a_failover(lab, 10)


class OtherGuests(ImageTest):
    """These set socket options, resize large blocks, sleep, and close or reset first."""

    def verify_guest(self, style, tracking):
        lab = self.start_lab(guest=chain_server(style), set=f"checkpoint.tracking={tracking}")
        with self.audited(lab, style):
            self.verify_across_a_failover(lab, 40)

    def test_a_blocking_guest(self):
        self.verify_guest("blocking", "log")

    def test_an_edge_triggered_guest(self):
        self.verify_guest("edge", "log")

    def test_tracking_by_scans(self):
        self.verify_guest("poll", "scan")

    def test_tracking_by_comparison(self):
        self.verify_guest("select", "compare")

    def test_a_spare_warms_there_too(self):
        self.start_lab(spares=1, verify=False, set="checkpoint.tracking=compare").wait_warm(60)


class Churn(ImageTest):
    def verify_churn(self, source):
        lab = self.start_lab(churn=20, churn_from=source)
        with self.load(lab, rate=20, connections=5, patience=90, clock_tolerance=90):
            self.verify_across_a_failover(lab, 3)

    def test_pages_that_the_backup_has_computed_too(self):
        self.verify_churn("shared")

    def test_pages_that_it_must_ask_for(self):
        self.verify_churn("local")

    def test_pages_that_a_guest_without_spare_time_protects_in_batches(self):
        lab = self.start_lab(churn=300, churn_from="local")
        with self.load(lab, rate=20, connections=5, patience=90, clock_tolerance=90):
            self.verify_more(lab, 3)
            status = lab.status()
            self.assertGreater(status["machines"][status["primary"]]["batched_protects_total"], 0)


class OldShadows(ImageTest):
    def test_a_replica_that_rejoins_with_one_after_each_kind_of_fault(self):
        lab = self.start_lab(guest=chain_server("edge"))
        faults = [
            f"{action} {role}"
            for action in ("pause", "cut", "kill-guest", "pause-guest")
            for role in ("primary", "backup")
        ]
        with self.audited(lab, "edge"):
            for words in [*faults, "cut link", "cut one-way", "cut clients"]:
                endure(lab, Step(words, LASTING_S), timeout_s=60)
                self.verify_more(lab, 5)
