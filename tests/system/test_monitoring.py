"""What operators see over HTTP: health checks, metrics, and the page in a real browser."""

import contextlib
import json
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from lab import relay
from lab.fleet import SMALL_PAIRS
from lab.layout import ROOT
from support import Load, SystemTest
from support.browser import Browser

CHECKS = ("/livez", "/readyz", "/protected")
CONNECTIONS = 300


class Monitoring(SystemTest):
    def get(self, lab, machine, path, method="GET"):
        return relay.get(lab, machine, path, method, timeout_s=10)

    def expect_health(self, lab, machine, *codes):
        """HTTP is a quarter of a second behind the admin socket."""

        def health():
            return tuple(self.get(lab, machine, path)[0] for path in CHECKS)

        lab.wait_for(f"{codes} from {machine}", lambda _: health() == codes)

    def metrics(self, lab, machine):
        """Checked by promtool. Of series that differ only in their labels, the last is given."""
        text = self.get(lab, machine, "/metrics")[1]
        lint = subprocess.run(
            ["promtool", "check", "metrics"], input=text, capture_output=True, text=True
        )
        self.assertEqual((lint.returncode, lint.stdout + lint.stderr), (0, ""))
        return {name: float(value) for name, value in re.findall(r"(?m)^(\w+)\S* (\S+)$", text)}

    def test_health_and_metrics_follow_a_failover(self):
        lab = self.start_lab(link_rtt=4)
        self.expect_health(lab, "a", 200, 200, 200)
        self.expect_health(lab, "b", 200, 503, 200)
        self.assertEqual(self.get(lab, "a", "/metrics", "POST")[0], 405)
        with Load(lab, connections=CONNECTIONS, rate=1000, hw_share=0.01):
            lab.wait_for("miscompares", lambda status: status["forced_checkpoints_total"] > 10)
            paired = self.metrics(lab, "a")
            lab.kill("primary")
            self.expect_health(lab, "b", 200, 200, 503)
            heard = "abreast_takeover_connections_heard"
            lab.wait_for("all", lambda _: self.metrics(lab, "b").get(heard) == CONNECTIONS, 30)
            alone = self.metrics(lab, "b")
        self.assertRaises(ConnectionRefusedError, self.connect, lab, port=1)
        lab.wait_for("a reset to be counted", lambda status: status["resets_sent_total"] > 0)

        def mean_s(metrics, name):
            return metrics[f"abreast_{name}_seconds_sum"] / metrics[f"abreast_{name}_seconds_count"]

        # Nothing that waits for the backup can beat the link's round trip.
        for name in ("output_hold", "backup_lag", "checkpoint_wait"):
            self.assertTrue(0.002 < mean_s(paired, name) < 1, (name, mean_s(paired, name)))
        self.assertGreater(mean_s(paired, "checkpoint_pause"), 0)
        self.assertEqual(alone["abreast_takeover_connections"], CONNECTIONS)
        self.assertEqual(alone["abreast_takeover_resets"], 0)
        self.assertTrue(0.1 < alone["abreast_takeover_gap_seconds"] < 2)
        self.assertAlmostEqual(alone["abreast_last_failover_timestamp_seconds"], time.time(), -2)
        self.check_documents(set(alone))

    def test_the_operators_probe_shows_while_it_fails_and_changes_nothing(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        settings = [f'probe.command=["test", "!", "-e", "{folder}/wrong"]', "probe.every_s=1"]
        lab = self.start_lab(storage=None, set=settings)
        self.expect_health(lab, "a", 200, 200, 200)
        (folder / "wrong").touch()
        lab.wait_for("the failure", lambda _: lab.report("a", "status")["probe_failing"], 30)
        self.expect_health(lab, "a", 200, 503, 200)
        self.assertEqual(self.metrics(lab, "a")["abreast_probe_failing"], 1)
        self.assertRegex(lab.output_of("a", "status"), "(?s)FAILS ITS PROBE.*exit status 1")
        (folder / "wrong").unlink()
        self.expect_health(lab, "a", 200, 200, 200)
        self.assertEqual(lab.status()["epoch"], 1)

    def test_the_wait_for_slow_disks_shows_under_their_name_and_in_the_alerts_metric(self):
        lab = self.start_lab(storage="checkpoint", disk_sync=40)
        with Load(lab, connections=10, rate=200, duration=5):
            pass
        waits = lab.status()["waits_ms"]
        self.assertEqual(list(waits), ["server", "twin", "checkpoint", "disks", "total"])
        self.assertGreaterEqual(waits["disks"]["p50"], 30, waits)
        self.assertGreaterEqual(waits["total"]["p99"], waits["disks"]["p99"], waits)
        metrics = self.metrics(lab, "a")
        self.assertGreater(metrics["abreast_output_hold_seconds_sum"], 0.04 * metrics["abreast_output_hold_seconds_count"])
        text = self.get(lab, "a", "/metrics")[1]
        self.assertRegex(text, r'(?m)^abreast_answer_wait_seconds_sum{.*stage="disks"} [1-9]')
        trend = json.loads(self.get(lab, "a", "/page.json")[1])["trend"]
        self.assertGreaterEqual(max(point["disks_wait_p50_ms"] or 0 for point in trend), 16)

    def test_every_machine_of_a_fleet_names_the_services_that_it_has_files_for(self):
        lab = self.start_lab(pairs=1, spares=1, cards=4096, set=SMALL_PAIRS)

        def expect(*services):
            def named(machine):
                text = self.get(lab, machine, "/metrics")[1]
                return re.findall(rf'(?m)^abreast_configured{{machine="{machine}",service="(\w+)"}} 1$', text)

            lab.wait_for(f"{services}", lambda now: all(named(each) == list(services) for each in now["machines"]))

        expect("pair1")
        new = Path(lab.layout.file("services/south.toml"))
        new.write_text('[service]\naddress = "198.18.0.99"\n')
        expect("pair1", "south")
        self.assertIn("abreast_configured", self.metrics(lab, lab.status()["primary"]))
        new.unlink()
        expect("pair1")

    def check_documents(self, served):
        rules = Path(ROOT, "packaging/alerts.yml").read_text()
        self.assertLessEqual(set(re.findall(r"abreast_\w+", rules)), served)
        sections = re.findall(r"(?m)^## (Abreast\w+)", Path(ROOT, "docs/runbook.md").read_text())
        self.assertCountEqual(re.findall(r"alert: (\w+)", rules), sections)
        families = {re.sub(r"^abreast_|_(bucket|sum|count)$", "", name) for name in served}
        listed = re.findall(r"`(\w+)`", Path(ROOT, "docs/monitoring.md").read_text())
        self.assertLessEqual(families, set(listed))

    def test_hostile_clients_disturb_nothing(self):
        lab = self.start_lab()
        before = lab.status()
        stop = threading.Event()
        requests = (
            b"GET /page.json HTTP/1.1\r\n\r\n",
            b"GET /uplot.js HTTP/1.1\r\nRange: bytes=" + b"0-," * 4000 + b"0-\r\n\r\n",
            b"GET /" + b"a" * 8000 + b" HTTP/1.1\r\n\r\n",
            b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nffffffff\r\n",
            b"GET / HTTP/1.1\r\n" + b"x: y\r\n" * 200_000,
            bytes(range(256)) + b"\r\n\r\n",
        )

        def flood(request):
            while not stop.is_set():
                with contextlib.suppress(OSError), relay.connect(lab, "a") as connection:
                    connection.sendall(request)
                    connection.recv(1)

        with Load(lab, connections=100, rate=1000):
            silent = [self.enterContext(relay.connect(lab, "a", 10)) for _ in range(300)]
            floods = [threading.Thread(target=flood, args=[each]) for each in requests]
            try:
                for thread in floods:
                    thread.start()
                for _ in range(10):
                    self.expect_health(lab, "a", 200, 200, 200)
                    time.sleep(0.2)
            finally:
                stop.set()
                for thread in floods:
                    thread.join()
            self.assertEqual({connection.recv(1) for connection in silent}, {b""})
        self.assertEqual(lab.wait_protected()["epoch"], before["epoch"])

    def test_a_fleets_spare_and_primary_both_answer(self):
        lab = self.start_lab(pairs=1, spares=1, set=SMALL_PAIRS)
        status = lab.status()
        self.expect_health(lab, status["primary"], 200, 200, 200)
        self.assertIn("abreast_output_hold_seconds_count", self.metrics(lab, status["primary"]))
        spare = ({"m1", "m2", "m3"} - {status["primary"], status["backup"]}).pop()
        self.expect_health(lab, spare, 200, 503, 503)
        self.assertEqual(self.metrics(lab, spare)["abreast_serving"], 0)

    def test_the_page_shows_a_backup_resyncing(self):
        # Many cards and a thin link make the resyncing last through several of the page's refreshes.
        lab = self.start_lab(link_mbit=100, cards=2_097_152, unprotected=True)
        lab.fault("kill b")
        browser = self.enterContext(Browser())
        browser.open(self.enterContext(relay.Relay(lab, "a")).url)
        browser.wait_for("#headline", "^Serving, unprotected$")
        lab.fault("restart")
        browser.wait_for("#pair", r"Resyncing the backup: [\d.]+ MB of [\d.]+ MB")
        browser.screenshot(f"{self.folder}/resyncing.png", "dark")
        browser.wait_for("#pair", "Primary a in step Backup b connections", 60)

    def test_the_page_shows_a_failover(self):
        lab = self.start_lab(link_mbit=100)
        browser = self.enterContext(Browser())
        doomed = browser.open(self.enterContext(relay.Relay(lab, "a")).url)
        browser.wait_for("#headline", "^Protected$")
        follower = browser.open(self.enterContext(relay.Relay(lab)).url)
        browser.wait_for("#pair", "Primary a in step Backup b")
        browser.wait_for("#noticed", "no failover")

        with Load(lab, connections=CONNECTIONS, rate=1000, hw_share=0.01):
            browser.wait_for("#charts", r"Responses [1-9].* Hold time [\d.]+ ms.* lag [\d.]+ ms")
            browser.wait_for("#charts", r"wait for [\d.]+ ms ?server.* ms ?disks.* ms ?total")
            browser.wait_for("#charts", r"Miscompares [1-9].* Checkpoint pauses [\d.]+ ms")
            lab.kill("primary")
            browser.wait_for("#headline", "^Serving, unprotected$")
            browser.wait_for("#noticed", f"^{CONNECTIONS} connections carried.* None was reset")
            browser.wait_for("#takeover-figures", f"have sent more since {CONNECTIONS}", 30)
            browser.turn_to(doomed)
            browser.wait_for("#headline", "^Machine a is not answering$")
            browser.screenshot(f"{self.folder}/silent.png", "light")

            browser.turn_to(follower)
            lab.fault("restart")
            browser.wait_for("#pair", "Primary b in step Backup a", 60)
            browser.wait_for("#events", "Protected.*Failover to b.*Protected.*Started on a")
            browser.turn_to(doomed)
            browser.wait_for("#explanation", "This is the backup")
            self.assertEqual(lab.abreast("b", "switchover").returncode, 0)
            browser.wait_for("#noticed", f"^{CONNECTIONS} connections carried through the switch")
            browser.wait_for("#takeover-figures", r"resets sent 0 without a primary [\d.]+ ms")
        self.assertEqual(browser.complaints(), [])
