"""A spare keeps a trailing copy of the image."""

import os
import re
import signal
import time
from pathlib import Path

from lab import processes
from lab.single_faults import STEADY_S, wait_steady
from lab.status import is_paired
from support import Load, SystemTest

LOAD = {"connections": 200, "rate": 2000, "hw_share": 0.001, "trickle": 20}
WARM_JOIN = "The joiner is warm"
EVICTION = "Taking over in epoch|Without a backup in epoch"


def stop_until_evicted(lab, loser, survivor):
    """Returns the pid of its replica, which is still stopped."""
    replica = lab.state().nodes[loser].process[0]
    os.kill(replica, signal.SIGSTOP)
    give_up_at = time.monotonic() + 5
    while not re.search(EVICTION, lab.log(survivor)) and time.monotonic() < give_up_at:
        time.sleep(0.005)
    return replica


class WarmSpare(SystemTest):
    verifies = False

    def start_lab(self, **options):
        return super().start_lab(fill=True, verify=self.verifies, **{"spares": 1, "keeper": True} | options)

    def load(self, lab):
        return Load(lab, **LOAD)

    def spares(self, status):
        return {name: it for name, it in status["machines"].items() if it and it["role"] == "spare"}

    def warm_spare(self, lab):
        def names(status):
            return [name for name, it in self.spares(status).items() if it["spare"] == "warm"]

        status = lab.wait_for("a warm spare", lambda now: now["spare"] == "warm" and names(now), 20)
        return names(status)[0]

    def wait_for_twin(self, lab):
        return lab.wait_protected(20)

    def take_away(self, lab, action, spare):
        """Returns once the keeper has its seat, if it had one."""
        lab.fault(f"{action} {spare}")
        lab.wait_for("three seats", lambda now: now["protected"] and spare not in [it["name"] for it in now["seats"]], 20)

    def wait_for_lost_dials(self):
        """Or one could lose its SYN to each of two failovers, and so break the bound on stalls."""
        if not self.verifies:
            time.sleep(STEADY_S)

    def test_it_takes_either_place_ahead_of_a_cold_one_and_then_serves(self):
        lab = self.start_lab(spares=2)
        with self.load(lab):
            for role in ("backup", "primary"):
                spare = self.warm_spare(lab)
                time.sleep(0.5)
                survivor = lab.kill(role)["primary"]
                self.assertEqual(self.wait_for_twin(lab)["backup"], spare)
                self.assertEqual(lab.log(survivor).count(WARM_JOIN), 1)
            self.wait_for_lost_dials()
            self.assertEqual(lab.kill("primary")["primary"], spare)
            time.sleep(0.5)

    def test_it_can_take_over_as_soon_as_it_has_joined(self):
        lab = self.start_lab()
        with self.load(lab):
            spare = self.warm_spare(lab)
            survivor = lab.kill("backup")["primary"]
            self.assertEqual(self.wait_for_twin(lab)["backup"], spare)
            self.assertEqual(lab.kill("primary")["primary"], spare)
            self.assertIn(WARM_JOIN, lab.log(survivor))
            time.sleep(0.5)

    def test_it_is_still_warm_for_a_primary_that_is_stopped_for_servicing(self):
        lab = self.start_lab()
        with self.load(lab):
            spare = self.warm_spare(lab)
            first = lab.status()
            lab.stop(first["primary"])
            self.assertEqual(self.wait_for_twin(lab)["backup"], spare)
            self.assertIn(WARM_JOIN, lab.log(first["backup"]))

    def test_one_that_slept_through_another_pair_is_not_believed(self):
        lab = self.start_lab()
        with self.load(lab):
            spare = self.warm_spare(lab)
            self.take_away(lab, "pause", spare)
            lab.kill("backup")
            lab.restart()
            time.sleep(1)
            survivor = lab.kill("primary")["primary"]
            self.wait_for_lost_dials()
            lab.fault("resume")
            self.assertEqual(self.wait_for_twin(lab)["backup"], spare)
            self.assertNotIn(WARM_JOIN, lab.log(survivor))
            lab.kill("primary")
            time.sleep(0.5)

    def test_if_it_has_died_the_replica_that_was_put_out_joins_as_warm(self):
        for role, other in (("primary", "backup"), ("backup", "primary")):
            # A proof sends the whole image, for which the deadline leaves no time.
            lab = self.start_lab(set=["service.when_alone=pause"] if self.verifies else [])
            with self.load(lab):
                spare = self.warm_spare(lab)
                before = lab.status()
                loser = before[role]
                self.take_away(lab, "kill", spare)
                os.kill(stop_until_evicted(lab, loser, before[other]), signal.SIGCONT)
                lab.wait_for("the standby", lambda now: now["epoch"] > before["epoch"] and now["backup"] == loser)
                after = self.wait_for_twin(lab)
                self.assertIn(WARM_JOIN, lab.log(before[other]))
                for name, key in ((loser, "guest_pid"), (before[other], "released_alone_bytes_total")):
                    self.assertEqual(after["machines"][name][key], before["machines"][name][key])
                self.wait_for_lost_dials()
                lab.fault("kill primary")
                lab.wait_for("a takeover", lambda now: now["primary"] == loser)
                lab.fault("restart")
                self.wait_for_twin(lab)
                time.sleep(0.5)

    def test_it_never_serves_from_its_copy_and_can_start_the_service_anew(self):
        lab = self.start_lab()
        spare = self.warm_spare(lab)
        with self.load(lab):
            time.sleep(0.5)
        lab.fault("kill " + ",".join(set(lab.state().machines) - {spare}))
        time.sleep(3)
        status = lab.status()
        self.assertEqual((status["serving"], list(self.spares(status))), (False, [spare]))
        lab.output_of(spare, "create", "--discard-state", "--yes")
        lab.wait_for("the service", lambda now: now["serving"])
        with self.load(lab):
            time.sleep(0.5)


class VerifiedWarmSpare(WarmSpare):
    """The same, while whole images are compared at every checkpoint."""

    verifies = True

    def load(self, lab):
        """Each checkpoint now holds output while the whole image is sent, which P3 excludes."""
        return Load(lab, **LOAD, max_stall_ms=None)

    def wait_for_twin(self, lab):
        def backups(status):
            return status["machines"].get(status["backup"]) or {}

        status = lab.wait_for(
            "a verdict", lambda now: now["protected"] and backups(now)["images_verified_total"], 20
        )
        self.assertEqual(backups(status)["images_differed_total"], 0)
        return status


class WithoutAKeeper(SystemTest):
    """Three machines, as `abreast init` sets them up: the spare is the third seat."""

    cores = 4
    storage = None

    def test_it_takes_either_place_as_warm_and_can_then_take_over(self):
        lab = self.start_lab(fill=True, spares=1)
        with Load(lab, **LOAD):
            for role in ("backup", "primary"):
                wait_steady(lab, 20)
                before = lab.wait_warm(20)
                [spare] = set(before["machines"]) - {before["primary"], before["backup"]}
                [survivor] = {before["primary"], before["backup"]} - {before[role]}
                warm_joins = lab.log(survivor).count(WARM_JOIN)
                self.assertEqual(lab.kill(role)["primary"], survivor)
                self.assertEqual(lab.wait_paired(20)["backup"], spare)
                self.assertEqual(lab.log(survivor).count(WARM_JOIN), warm_joins + 1)
                lab.fault("restart")


class LateNews(SystemTest):
    cores = 4

    def test_a_primary_that_finds_its_link_reset_before_it_hears_of_its_eviction_still_joins_as_warm(self):
        lab = self.start_lab(fill=True, spares=1, keeper=True, set=["service.when_alone=pause"])
        with Load(lab, **LOAD, max_stall_ms=None):
            before = lab.wait_warm(20)
            [spare] = set(before["machines"]) - {before["primary"], before["backup"]}
            state = lab.state()
            etcd = [state.nodes[member].process for member in state.members]
            lab.fault(f"kill {spare}")
            replica = stop_until_evicted(lab, before["primary"], before["backup"])
            processes.send(etcd, signal.SIGSTOP)
            os.kill(replica, signal.SIGCONT)
            time.sleep(0.1)
            processes.send(etcd, signal.SIGCONT)
            lab.wait_for("the standby", lambda now: now["protected"] and now["backup"] == before["primary"], 20)
            self.assertIn(WARM_JOIN, lab.log(before["backup"]))


class ColdSpare(SystemTest):
    cores = 4

    def test_a_replica_whose_place_was_taken_keeps_nothing_of_the_image(self):
        cards_kib = 128 << 10
        lab = self.start_lab(cards=1 << 19, fill=True, spares=1, set=["machine.warm_spare=false"])
        backup = lab.status()["backup"]
        pid, _ = processes.family(lab.state().nodes[backup].process)[0]

        def private_kib():
            return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1])

        with_shadow_kib = private_kib()
        lab.fault("pause backup")
        lab.wait_for("the spare", lambda now: is_paired(now) and now["backup"] != backup, 20)
        lab.fault("resume")
        lab.wait_protected()
        lab.wait_for("its memory", lambda _: private_kib() < with_shadow_kib - cards_kib // 2)
