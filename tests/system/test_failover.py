"""Connections live through the loss of either machine, again and again."""

import itertools
import json
import re
import signal
import time

from lab import processes
from lab.single_faults import STEADY_S
from support import Download, IsoClient, Load, SystemTest

CONNECTIONS = 2000
SETTLE_S = 2
FAST_TIMEOUT_MS, LONGEST_BORNE_MS = 18, 400


def borne_ms(lab):
    """The longest silence that a fast pair may bear, after the pauses that it has had as a pair."""
    logs = (re.split("Resyncing|Joining", lab.log(machine), maxsplit=1)[1] for machine in "ab")
    pauses_ms = [int(ms) for log in logs for ms in re.findall(r"held up for (\d+) ms", log)]
    return min(max(1.5 * max(pauses_ms, default=0), FAST_TIMEOUT_MS), LONGEST_BORNE_MS)


class Failover(SystemTest):
    def lose_twice(self, role):
        """Returns the first status, and the status after each kill."""
        lab = self.start_lab(cards=1 << 20)
        statuses = [lab.status()]
        # The trickle opens connections before, between and during the faults.
        with Load(lab, connections=CONNECTIONS, rate=5000, hw_share=0.001, trickle=50) as load:
            time.sleep(SETTLE_S)
            statuses.append(lab.kill(role))
            self.assertFalse(statuses[-1]["protected"])
            time.sleep(SETTLE_S)
            lab.restart(timeout_s=10)
            time.sleep(SETTLE_S)
            statuses.append(lab.kill(role))
            time.sleep(SETTLE_S)
        self.assertGreater(load.result["hw_answered"], 0)
        self.assertGreater(load.result["connections_opened"], CONNECTIONS)
        self.assertEqual(load.result["closing_echoes"], load.result["connections_opened"])
        return [status["primary"] for status in statuses]

    def test_the_primary_dies_rejoins_and_the_new_primary_dies(self):
        self.assertEqual(self.lose_twice("primary"), ["a", "b", "a"])

    def test_the_backup_dies_rejoins_and_dies_again(self):
        self.assertEqual(self.lose_twice("backup"), ["a", "a", "a"])

    def test_a_spare_steps_in_without_a_restart(self):
        lab = self.start_lab(spares=1)
        first = lab.status()
        [spare] = set(first["machines"]) - {first["primary"], first["backup"]}
        with Load(lab, connections=200, rate=2000, hw_share=0.01, trickle=20):
            lab.kill("primary")
            self.assertEqual(lab.wait_paired()["backup"], spare)
            lab.restart()
            time.sleep(1)
            self.assertEqual(lab.kill("primary")["primary"], spare)
            time.sleep(1)

    def test_false_alarms_of_the_fast_profile_cost_no_answer(self):
        lab = self.start_lab(timing="fast")
        first_epoch = lab.status()["epoch"]

        def freeze(role, beyond_timeout_ms):
            machine = processes.family(lab.state().nodes[lab.wait_protected()[role]].process)
            # The kernel of a frozen backup still answers, so its primary bears the most.
            frozen_ms = (borne_ms(lab) if role == "primary" else LONGEST_BORNE_MS) + beyond_timeout_ms
            processes.send(machine, signal.SIGSTOP)
            time.sleep(frozen_ms / 1000)
            processes.send(machine[::-1], signal.SIGCONT)
            # Or one dial could lose its SYN to each of two failovers.
            time.sleep(STEADY_S if role == "primary" else 0.3)

        with Load(lab, connections=500, rate=5000, hw_share=0.01, trickle=20):
            # A machine wakes before, during and after the swap that replaces it.
            for role, beyond_timeout_ms in itertools.product(("primary", "backup"), (4, 10, 27)):
                freeze(role, beyond_timeout_ms)
            self.assertGreater(lab.wait_protected()["epoch"], first_epoch)
            # Those that woke before it have raised no alarm.
            if lab.wait_protected()["epoch"] < first_epoch + 2:
                freeze("primary", 100)
        self.assertGreaterEqual(lab.wait_protected()["epoch"], first_epoch + 2)

        program = lab.state().nodes["a"].command[0]
        doctor = [program, "doctor", "--json", "--config", lab.layout.configuration("a")]
        self.assertGreater(json.loads(lab.run_on("a", doctor).stdout)["timing"]["swap_ms"], 0)
        self.assertFalse(lab.wait_protected()["record_lost"])

    def test_the_arbiter_can_be_reached_over_tls(self):
        lab = self.start_lab(arbiter_tls=True)
        with Load(lab):
            lab.kill("primary")
            lab.restart()

    def test_a_client_written_with_iso_8583_is_answered_throughout(self):
        lab = self.start_lab()
        with IsoClient(lab, rate=50, hw_share=0.1) as client:
            client.wait_for("progress")
            lab.kill("primary")
            time.sleep(SETTLE_S)
            self.assertTrue(client.is_running())
        self.assertGreater(client.result["answered"], 50)


class SlowDownload(SystemTest):
    READER = {"rate_kb": 1500, "receive_buffer": 16384, "pause_every": 2, "pause": 0.5}

    def assert_whole(self, download):
        self.assertEqual(download.result["records"], 9999)
        self.assertGreater(download.result["bytes"], 10_000_000)

    def test_it_is_exact_across_checkpoints(self):
        lab = self.start_lab()
        with Download(lab, hw_before=1, hw_after=1, **self.READER) as download:
            download.wait_for("progress")
            enough = lab.status()["forced_checkpoints_total"] + 3
            with Load(lab, connections=10, rate=200, hw_share=0.1):
                lab.wait_for("checkpoints", lambda now: now["forced_checkpoints_total"] >= enough)
                self.assertTrue(download.is_running())
                download.finish()
        self.assert_whole(download)

    def test_it_is_exact_across_a_failover(self):
        lab = self.start_lab()
        with Download(lab, hw_before=1, hw_after=1, **self.READER) as download:
            download.wait_for("progress records=2000")
            lab.kill("primary")
            self.assertTrue(download.is_running())
        self.assert_whole(download)
