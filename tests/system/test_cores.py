"""Guests whose threads run on several cores at once, and race."""

import contextlib

from lab import memcached
from lab.single_faults import CORE_FAULTS, LASTING_S, REPLICA_FAULTS, Step, endure, wait_steady
from support import ALONE, Load
from support.faults import FaultTest
from support.servers import Repeating, ServerTest

PORT = 7000
CORES = 3
AUTHORIZER = {"cores": CORES, "threads": CORES + 1, "work": 1}


class Servers(ServerTest):
    cores = 12

    def asker(self, lab):
        connection = self.connect(lab, port=PORT)
        answers = self.enterContext(connection.makefile())

        def ask(command):
            connection.sendall(f"{command}\n".encode())
            return answers.readline().strip()

        return ask

    def race_through(self, ordeal, **options):
        lab = self.start_server(["tests/racing_server"], cores=CORES, verify=True, **options)
        self.asker(lab)("spin")
        rounds = []
        with contextlib.ExitStack() as stack:
            racers = [
                stack.enter_context(Repeating(lambda _, ask=ask: rounds.append(int(ask("race")))))
                for ask in [self.asker(lab) for _ in range(CORES + 1)]
            ]
            ordeal(lab, *(racer.progress for racer in racers))
        self.assertEqual(sorted(rounds), list(range(1, len(rounds) + 1)))

    def every_fault(self, lab, *progress):
        wait_steady(lab)
        lab.switch_over()
        wait_steady(lab)
        for words, survivor in (REPLICA_FAULTS | CORE_FAULTS).items():
            print(words, flush=True)
            lab.checkpoint()
            _, before, during, _ = endure(lab, Step(words, LASTING_S))
            backup = before["machines"][before["backup"]]
            self.assertGreater(backup["images_verified_total"], 0)
            self.assertEqual(backup["images_differed_total"], 0)
            self.assertGreater(during["epoch"], before["epoch"], during)
            if survivor:
                self.assertEqual(during["primary"], before[survivor], during)
            self.assert_progress(words, *progress)

    def test_threads_that_race_map_and_protect_go_through_the_ordeal(self):
        self.race_through(self.ordeal)

    def test_the_same_through_every_fault_of_a_replica_or_a_core(self):
        self.race_through(self.every_fault)

    def test_the_same_when_their_writes_are_found_by_scanning(self):
        self.race_through(self.ordeal, set="checkpoint.tracking=scan")

    def test_memcacheds_cas_chains_are_unbroken_through_the_ordeal(self):
        example = self.enterContext(memcached.example())
        lab = self.start_server(example.command, set=example.settings, cores=4, verify=True)
        with memcached.Chains(lab, connections=16, keys=4) as client:
            self.ordeal(lab, client.progress)
        self.assertGreater(client.result["lost_races"], 100)


class Authorizer(FaultTest):
    cores = 12

    def test_every_fault_of_a_replica(self):
        lab = self.start_lab(**AUTHORIZER)
        with self.load(lab):
            for words in REPLICA_FAULTS:
                print(words, flush=True)
                outcome = endure(lab, Step(words, LASTING_S))
                self.assertTrue(outcome.during["serving"], outcome.during)
                self.assertGreater(outcome.during["epoch"], outcome.before["epoch"])

    def test_a_backup_with_a_stopped_core_is_dropped_though_its_guest_never_runs(self):
        lab = self.start_lab(**AUTHORIZER, mode="periodic")
        with self.load(lab):
            _, before, during, _ = endure(lab, Step("pause-core backup", LASTING_S))
        self.assertEqual(during["primary"], before["primary"])
        self.assertGreater(during["epoch"], before["epoch"], during)

    def test_verifying_catches_a_core_whose_writes_are_missed(self):
        lab = self.start_lab(**AUTHORIZER, verify=True, cards=10_000, plant="core_not_tracked")
        with Load(lab, may_fail=True, cards=10_000, rate=500, hw_share=0.05, patience=8):
            lab.wait_for(
                "an image to differ",
                lambda now: (now["machines"]["b"] or {}).get("images_differed_total"),
                timeout_s=30,
            )


class Storms(FaultTest):
    cores = ALONE

    def rest_through_a_takeover(self, storage):
        def rests(status):
            return status.get("twin_rests")

        lab = self.start_lab(cores=2, threads=2, storage=storage)
        with self.load(lab, rate=10_000, connections=4000, connection_skew=0, hw_share=1):
            lab.wait_for("the twin to rest", lambda now: now["protected"] and rests(now), timeout_s=60)
            outcome = endure(lab, Step("kill primary", LASTING_S))
            self.assertEqual(outcome.during["primary"], outcome.before["backup"])
            lab.wait_for("the new twin to rest", lambda now: now["protected"] and rests(now), timeout_s=60)
        lab.wait_for("it to wake", lambda now: now["protected"] and rests(now) is False, timeout_s=90)

    def test_a_twin_that_rests_in_a_storm_can_take_over_and_wakes_afterwards(self):
        self.rest_through_a_takeover("none")

    def test_the_pages_that_the_cores_copy_aside_meanwhile_are_the_guests(self):
        lab = self.start_lab(cores=2, threads=2, cards=10_000, verify=True)
        storm = {"rate": 10_000, "connections": 4000, "connection_skew": 0, "hw_share": 1}
        with self.load(lab, cards=10_000, max_stall_ms=None, **storm):
            status = lab.wait_for("the twin to rest", lambda now: now.get("twin_rests"), timeout_s=60)

            def count(status, what):
                return status["machines"][status["backup"]][f"images_{what}_total"]

            enough = count(status, "verified") + 50
            status = lab.wait_for("50 more images", lambda now: count(now, "verified") >= enough, timeout_s=60)
        self.assertEqual(count(status, "differed"), 0)

    def test_so_can_one_with_storage(self):
        self.rest_through_a_takeover(None)
