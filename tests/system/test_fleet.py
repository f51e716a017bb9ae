"""Many pairs that share spares and an arbiter. Every answer is checked, and every stall."""

import json
import random
import signal
import socket
import threading
import time
import tomllib
from pathlib import Path

from lab import arbiter, processes
from lab.fleet import SMALL_PAIRS, changed_pairs, loads
from lab.layout import built
from lab.machines import write_toml
from lab.single_faults import LASTING_S, wait_steady
from lab.state import State
from support import Load, SystemTest

CARDS = 4096
LOAD = {"connections": 50, "rate": 300, "hw_share": 0.01, "trickle": 5, "warm_up": 0.3}
COLD = "machine.warm_spare=false"  # for tests of what a warm spare would be too quick to show


class FleetTest(SystemTest):
    cores = 4

    def start_lab(self, settings=(), **options):
        return super().start_lab(**{"cards": CARDS} | options, set=[*SMALL_PAIRS, *settings])

    def loads(self, lab, services=None, may_pause=()):
        def options_for(name):
            patience = {"max_stall_ms": None} if name in may_pause else {}
            return LOAD | {"cards": CARDS, "workers": 1} | patience

        return loads(lab, services or lab.state().services, options_for)

    def kill(self, lab, *targets):
        """Kills one replica of each of some pairs at once, and waits for the others to serve."""
        before = lab.status()
        lab.fault("kill " + ",".join(targets))
        struck = {target.partition(":")[0] for target in targets}
        return lab.wait_for(
            "the survivors", lambda now: now["serving"] and changed_pairs(before, now) >= struck
        )

    def prove_backup(self, lab, service="pair1"):
        """Makes the backup serve, so that the load's checks judge the state that it was given."""
        wait_steady(lab, 30)
        backup = lab.wait_protected()["pairs"][service]["backup"]
        self.assertEqual(self.kill(lab, f"{service}:primary")["pairs"][service]["primary"], backup)
        return backup

    def wait_in_pool(self, lab, machine):
        lab.wait_for(
            f"{machine} to be in the pool",
            lambda now: machine in now["spares"] and now["machines"][machine]["service"] is None,
        )

    def wait_overview(self, lab, machine, condition):
        lab.wait_for("`abreast status` to agree", lambda _: condition(lab.report(machine, "status")))


class TenPairs(FleetTest):
    cores = 12

    def test_a_machine_is_destroyed_and_only_its_own_clients_notice(self):
        lab = self.start_lab(pairs=10, spares=2)
        with self.loads(lab):
            first = lab.wait_protected()
            self.kill(lab, "pair3:primary")
            self.assertIn(self.prove_backup(lab, "pair3"), first["spares"])
            last = lab.wait_protected()
        self.assertEqual(changed_pairs(first, lab.status()), {"pair3"})
        self.assertEqual(last["spares"], [])

        self.wait_overview(lab, "m1", lambda now: now["protected"] and now["machines_silent"] == 2)
        rows = [line.split()[:5] for line in lab.abreast("m1", "status").stdout.splitlines()]
        for name, pair in last["pairs"].items():
            row = [name, "protected", str(pair["epoch"]), pair["primary"], pair["backup"]]
            self.assertIn(row, rows)

    def test_two_primaries_die_at_once_and_nothing_is_lost(self):
        lab = self.start_lab(pairs=10, spares=2)
        with self.loads(lab):
            first = lab.wait_protected()
            self.kill(lab, "pair3:primary", "pair7:primary")
            paired = lab.wait_protected(30)["pairs"]
            self.assertCountEqual([paired[name]["backup"] for name in ("pair3", "pair7")], first["spares"])
            wait_steady(lab, 30)
            self.kill(lab, "pair3:primary", "pair7:primary")  # so the load judges the spares' state
            time.sleep(1)
        self.assertEqual(changed_pairs(first, lab.status()), {"pair3", "pair7"})


class FiftyPairs(FleetTest):
    cores = 1024  # so that it runs first, and alone
    least_cores = 8
    timeout_s = 600

    def test_they_lose_a_tenth_of_their_replicas_and_end_protected(self):
        lab = self.start_lab(pairs=50, spares=10)
        struck = random.sample(list(lab.state().services), 10)
        print("Striking", *struck)
        with self.loads(lab, struck):
            first = lab.wait_protected()
            roles = ["primary", "backup"] * 5
            self.kill(lab, *(f"{name}:{role}" for name, role in zip(struck, roles)))
            last = lab.wait_protected(30)
        replicas = [pair[role] for pair in last["pairs"].values() for role in roles[:2]]
        self.assertEqual(len(set(replicas)), 100)
        self.assertLessEqual(set(first["spares"]), set(replicas))
        self.wait_overview(lab, replicas[0], lambda now: now["pairs_protected"] == 50)


class Claimants(FleetTest):
    def strike_claimant(self, fault, undoing, while_resyncing):
        """The first claimant is held where it is: by a thin link, or by a cut one."""
        # The grace leaves time to cut the link before anyone claims.
        grace = [] if while_resyncing else ["fleet.grace_ms=1500"]
        lab = self.start_lab([*grace, COLD], pairs=1, spares=2, cards=1 << 18, link_mbit=40)
        stage = "joining" if while_resyncing else "spare"

        def claimants(status):
            machines = status["machines"].items()
            return [name for name, it in machines if it and it["service"] and it["role"] == stage]

        with self.loads(lab):
            self.kill(lab, "pair1:backup")
            if not while_resyncing:
                lab.fault("cut link")
            [claimant] = claimants(lab.wait_for("a claim", claimants))
            lab.fault(f"{fault} {claimant}")
            self.assertIsNone(lab.status()["backup"])
            lab.fault("heal")
            self.assertNotEqual(lab.wait_protected(30)["backup"], claimant)
            lab.fault(undoing)
            self.wait_in_pool(lab, claimant)
            self.prove_backup(lab)

    def test_one_is_killed_while_claiming(self):
        self.strike_claimant("kill", "restart", while_resyncing=False)

    def test_one_is_paused_while_claiming(self):
        self.strike_claimant("pause", "resume", while_resyncing=False)

    def test_one_is_killed_while_resyncing(self):
        self.strike_claimant("kill", "restart", while_resyncing=True)

    def test_one_is_paused_while_resyncing(self):
        self.strike_claimant("pause", "resume", while_resyncing=True)

    def test_one_that_is_no_twin_says_why_and_blocks_nothing(self):
        lab = self.start_lab(pairs=1, spares=1, settings=['m3:guest.environment=["OTHER=1"]'])
        with self.loads(lab):
            self.kill(lab, "pair1:backup")
            self.wait_overview(lab, "m1", lambda now: "twin" in now["machines"]["m3"]["note"])
            self.assertEqual(lab.restart()["backup"], "m2")
            self.prove_backup(lab)

    def test_none_comes_from_the_primarys_own_host(self):
        lab = self.start_lab(pairs=1, spares=1, settings=["m3:machine.host=m1"])
        with self.loads(lab):
            self.kill(lab, "pair1:backup")
            time.sleep(LASTING_S)
            self.assertNotIn("Claimed", lab.log("m3"))
            lab.restart()
            self.assertEqual(self.prove_backup(lab), "m2")
            self.assertEqual(self.prove_backup(lab), "m3")


class WarmSpares(FleetTest):
    def wait_warm_spares(self, lab, machine, expected):
        """`expected` is the sorted names of the pairs' warm spares. Returns them by service."""

        def by_service():
            pairs = lab.report(machine, "status")["pairs"].items()
            return {name: pair["warm_spare"] for name, pair in pairs if pair["warm_spare"]}

        lab.wait_for("warm spares", lambda _: sorted(by_service().values()) == expected, 30)
        return by_service()

    def test_one_warms_every_pair_and_joins_the_first_that_needs_it(self):
        lab = self.start_lab(["fleet.grace_ms=60000"], pairs=3, spares=1, verify=True)
        with self.loads(lab):
            [spare] = lab.status()["spares"]
            self.wait_warm_spares(lab, spare, [spare] * 3)
            survivor = self.kill(lab, "pair2:primary")["pairs"]["pair2"]["primary"]
            status = lab.wait_protected()
            self.assertEqual(status["pairs"]["pair2"]["backup"], spare)
            self.assertIn("The joiner is warm", lab.log(survivor))
            self.wait_warm_spares(lab, spare, [])
            # Its agent, its replica and that one's guest: no other pair's data is left there.
            self.assertEqual(len(processes.family(lab.state().nodes[spare].process)), 3)
            self.assertEqual(lab.status()["machines"][spare]["images_differed_total"], 0)

            lab.restart()
            [next_spare] = lab.wait_for("a spare", lambda now: now["spares"])["spares"]
            self.wait_warm_spares(lab, spare, [next_spare] * 3)
            self.assertEqual(self.prove_backup(lab, "pair2"), spare)
            self.assertEqual(lab.wait_protected()["pairs"]["pair2"]["backup"], next_spare)

    def test_two_pairs_of_one_host_get_a_spare_each(self):
        lab = self.start_lab(["m2:machine.host=m1"], pairs=2, spares=2)
        first, late = sorted(lab.status()["spares"])
        lab.fault(f"kill {late}")
        self.wait_warm_spares(lab, first, [first, first])
        lab.restart()
        self.wait_warm_spares(lab, first, [first, late])

    def test_one_warms_only_what_its_memory_allows_and_still_fills_any_place(self):
        lab = self.start_lab(["fleet.warm_mib=400"], pairs=2, spares=1)
        with self.loads(lab):
            [spare] = lab.status()["spares"]
            self.wait_warm_spares(lab, spare, [spare])
            time.sleep(3)
            [cold] = set(lab.state().services) - set(self.wait_warm_spares(lab, spare, [spare]))
            self.kill(lab, f"{cold}:backup")
            self.assertEqual(self.prove_backup(lab, cold), spare)


class ChangedFiles(FleetTest):
    cores = 2

    def service_file(self, lab):
        return Path(lab.layout.file("services/pair1.toml"))

    def wait_for_copies(self, lab, spare, copies):
        lab.wait_for(f"{copies}", lambda now: (now["machines"][spare] or {}).get("copies") == copies, 20)

    def fail_over_to_newcomer(self, lab, machine, bring_in):
        with self.service_file(lab).open("a") as file:
            file.write("[guest]\nfiles_mib = 5000\n")
        bring_in()
        lab.wait_for("a new backup", lambda now: now["protected"] and now["backup"] == machine, 20)
        self.assertEqual(self.prove_backup(lab), machine)

    def assert_has_the_change(self, lab, machine):
        """A machine's higher limit applies once it serves."""
        lab.wait_for("the limit", lambda now: now["machines"][machine]["limits"]["files"]["limit"] == 5000 << 20)

    def test_a_warm_spare_fills_a_place_with_the_files_as_they_are_now(self):
        lab = self.start_lab(pairs=1, spares=1)
        [spare] = lab.status()["spares"]
        self.wait_for_copies(lab, spare, {"pair1": "warm"})
        self.fail_over_to_newcomer(lab, spare, lambda: self.kill(lab, "pair1:backup"))
        self.assert_has_the_change(lab, spare)

    def test_so_does_a_backup_that_was_dropped(self):
        lab = self.start_lab(pairs=1, spares=0)
        first = lab.status()
        lab.fault("pause backup")
        lab.wait_new_epoch(first)
        self.fail_over_to_newcomer(lab, first["backup"], lambda: lab.fault("resume"))
        with self.known_bug(87):
            self.assert_has_the_change(lab, first["backup"])

    def test_and_one_whose_link_comes_back_later(self):
        lab = self.start_lab(pairs=1, spares=0)
        first = lab.status()
        lab.fault("pause backup")
        lab.wait_new_epoch(first)

        def wake():
            """Without a link, since one that is back before its agent's next look is a backup like any other."""
            for words in ("cut link", "resume"):
                lab.fault(words)
            lab.wait_for("its replica's end", lambda _: "Left pair1" in lab.log(first["backup"]), 20)
            lab.fault("heal")

        self.fail_over_to_newcomer(lab, first["backup"], wake)
        self.assert_has_the_change(lab, first["backup"])

    def test_a_signal_needs_no_program_in_the_machines_file(self):
        lab = self.start_lab(pairs=1, spares=0)
        primary = lab.status()["primary"]
        path = lab.layout.configuration(primary)
        settings = tomllib.loads(Path(path).read_text())
        service = tomllib.loads(self.service_file(lab).read_text())
        write_toml(self.service_file(lab), service | {"guest": settings.pop("guest")})
        write_toml(path, settings)
        self.assertIn("doesn't handle SIGHUP", lab.run_on(primary, [built("abreast"), "signal", "HUP", path]).stderr)

    def test_a_reload_of_limits_reads_the_services_file(self):
        lab = self.start_lab(pairs=1, spares=0)
        with self.service_file(lab).open("a") as file:
            file.write("[guest]\nfiles_mib = 5000\n")
        primary = lab.status()["primary"]
        lab.output_of(primary, "limits", "--reload")
        self.assertEqual(lab.report(primary, "limits")["files"]["limit"], 5000 << 20)

    def test_another_services_broken_file_keeps_no_machine_from_coming_back(self):
        lab = self.start_lab(pairs=1, spares=0)
        self.service_file(lab).with_name("draft.toml").write_text("[service\n")
        backup = lab.status()["backup"]
        self.kill(lab, "pair1:backup")
        lab.restart(20)
        self.assertRegex(lab.log(backup), "draft.toml.*still works")

    def test_a_copy_does_not_outlast_its_services_file(self):
        lab = self.start_lab(pairs=1, spares=1)
        [spare] = lab.status()["spares"]
        self.wait_for_copies(lab, spare, {"pair1": "warm"})
        self.service_file(lab).unlink()
        self.wait_for_copies(lab, spare, {})


class UnfillablePlace(FleetTest):
    """The spare can't fill the place of pair2. That must not cost pair1 its warm copy."""

    cores = 2

    def start_warm(self):
        lab = self.start_lab(pairs=2, spares=1)
        [spare] = lab.status()["spares"]
        self.wait_for_warm(lab, spare, {"pair1", "pair2"})
        return lab, spare

    def wait_for_warm(self, lab, spare, services):
        copies = dict.fromkeys(services, "warm")
        lab.wait_for(f"{copies}", lambda now: (now["machines"][spare] or {}).get("copies") == copies, 30)

    def assert_copy_outlasts_the_tries(self, lab, spare):
        self.kill(lab, "pair2:backup")
        lab.wait_for("a second try", lambda _: lab.log(spare).count("Claimed the empty place of pair2") > 1, 30)
        self.wait_for_warm(lab, spare, {"pair1"})
        self.kill(lab, "pair1:backup")
        lab.wait_for("the spare to join", lambda now: now["pairs"]["pair1"]["backup"] == spare, 30)
        self.assertNotIn("Ending the copy of pair1", lab.log(spare))

    def outlast_setting(self, line):
        lab, spare = self.start_warm()
        with Path(lab.layout.file("services/pair2.toml")).open("a") as file:
            file.write(f"[guest]\n{line}\n")
        lab.wait_for("the old copy to end", lambda _: "Ending the copy of pair2" in lab.log(spare))
        self.assert_copy_outlasts_the_tries(lab, spare)

    def test_its_file_has_a_mistake(self):
        self.outlast_setting("memroy_mib = 9000")

    def test_its_guest_would_be_no_twin(self):
        self.outlast_setting('environment = ["OTHER=1"]')

    def test_its_primary_is_out_of_reach(self):
        lab, spare = self.start_warm()
        primary = Path(lab.layout.configuration(lab.status()["pairs"]["pair2"]["primary"]))
        address = tomllib.loads(primary.read_text())["link"]["address"].partition(":")[0]
        rule = f"table ip port {{ chain in {{ type filter hook input priority 0; ip saddr {address} drop; }}; }}"
        self.assertEqual(lab.run_on(spare, ["nft", rule]).returncode, 0)
        self.assert_copy_outlasts_the_tries(lab, spare)


class Pool(FleetTest):
    def test_places_wait_for_machines_that_come_back_under_their_old_names(self):
        lab = self.start_lab(pairs=3, spares=1)
        with self.loads(lab):
            self.kill(lab, "pair1:primary", "pair2:backup", "pair3:primary")
            survivor = lab.status()["primary"]
            self.wait_overview(lab, survivor, lambda now: now["pairs_protected"] == 1)
            states = [pair["state"] for pair in lab.report(survivor, "status")["pairs"].values()]
            self.assertEqual(sorted(states), ["protected", "unprotected", "unprotected"])
            self.assertRegex(lab.output_of("k", "status", "--machine"), r"(?s)keeper +keeping.*For pair\d: keeping")
            self.assertEqual(len(lab.restart()["spares"]), 1)
            wait_steady(lab)
            self.kill(lab, "pair1:primary", "pair2:primary", "pair3:primary")

    def test_a_place_that_is_empty_while_etcd_is_down_is_filled_afterwards(self):
        lab = self.start_lab(pairs=2, spares=1, settings=["fleet.grace_ms=2000", COLD])
        with self.loads(lab, may_pause=["pair1"]):
            first = lab.status()
            self.kill(lab, "pair1:backup")
            lab.fault("kill arbiter")
            time.sleep(2 * LASTING_S)
            during = lab.status()
            self.assertEqual([pair["serving"] for pair in during["pairs"].values()], [False, True])
            self.assertEqual(changed_pairs(first, lab.restart(30)), {"pair1"})
            self.prove_backup(lab)

    def test_a_pair_that_says_protected_just_after_a_restart_of_etcd_outlives_its_backup(self):
        lab = self.start_lab(pairs=1, spares=0)
        wait_steady(lab)
        lab.fault("kill arbiter")
        lab.fault("restart")
        lab.wait_for("etcd", lambda _: arbiter.is_healthy(lab.state()), 30)
        lab.wait_protected(30)
        lab.fault("pause backup")
        time.sleep(LASTING_S)
        serving = lab.status()["serving"]
        lab.fault("resume")
        lab.wait_protected(30)
        self.assertTrue(serving)

    def test_a_dropped_backup_keeps_its_image_until_its_place_is_filled(self):
        lab = self.start_lab(pairs=1, spares=1, settings=["fleet.grace_ms=3000", COLD])
        with self.loads(lab):
            first = lab.status()
            backup, [spare] = first["backup"], first["spares"]

            def replica_process():
                return processes.family(lab.state().nodes[backup].process)[1]

            holder_of_image = replica_process()
            lab.fault("pause backup")
            lab.wait_new_epoch(first)
            lab.fault("resume")
            self.assertEqual(lab.wait_protected()["backup"], backup)
            self.assertEqual(replica_process(), holder_of_image)

            lab.fault("pause backup")
            lab.wait_for("the spare", lambda now: now["protected"] and now["backup"] == spare)
            lab.fault("resume")
            self.wait_in_pool(lab, backup)
            self.assertFalse(processes.is_alive(holder_of_image))
            self.assertEqual(self.prove_backup(lab), spare)
            self.assertEqual(self.prove_backup(lab), backup)

    def test_a_host_with_several_machines_takes_no_pair_with_it(self):
        hosts = {"east": ["m1", "m3", "m5"], "west": ["m2", "m4", "m6"]}
        settings = [f"{each}:machine.host={host}" for host in hosts for each in hosts[host]]
        lab = self.start_lab(pairs=2, spares=2, settings=settings)
        with self.loads(lab):
            for machines in hosts.values():
                before = lab.status()
                lab.fault("kill " + ",".join(machines))
                time.sleep(LASTING_S)
                during = lab.status()
                self.assertEqual(changed_pairs(before, during), {"pair1", "pair2"})
                self.assertEqual([pair["backup"] for pair in during["pairs"].values()], [None] * 2)
                lab.restart()

    def test_a_replica_with_state_ignores_an_order_to_leave(self):
        lab = self.start_lab(pairs=1)
        with self.loads(lab):
            first = lab.status()
            for role in ("primary", "backup"):
                with socket.socket(socket.AF_UNIX) as replica:
                    replica.connect(lab.layout.admin_socket(first[role]) + ".replica")
                    replica.sendall(b"order 0 1\n")
                    self.assertEqual(json.loads(replica.makefile().read())["role"], role)
            time.sleep(0.5)
            self.assertEqual(changed_pairs(first, lab.wait_protected()), set())

    def test_a_command_to_a_stalled_replica_is_not_called_a_failure_while_it_may_yet_be_done(self):
        lab = self.start_lab(pairs=1, spares=0)
        self.kill(lab, "pair1:backup")
        primary = lab.status()["primary"]
        replica = processes.family(lab.state().nodes[primary].process)[1:2]
        processes.send(replica, signal.SIGSTOP)
        threading.Timer(0.8, processes.send, [replica, signal.SIGCONT]).start()
        self.assertIn("it has no backup", lab.abreast(primary, "switchover").stderr)

    def test_an_agent_or_its_replica_dies_alone(self):
        lab = self.start_lab(pairs=1, spares=1)
        with self.loads(lab):
            for generation in (1, 0):
                wait_steady(lab)
                before = lab.status()
                family = processes.family(lab.state().nodes[before["primary"]].process)
                processes.send([family[generation]], signal.SIGKILL)
                self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])
                processes.wait_until_gone(family[generation:], 10)
            self.prove_backup(lab)

    def test_a_spare_drops_a_permit_to_start_a_service_that_another_has_started(self):
        lab = self.start_lab(pairs=1, spares=1)
        for machine in "m1", "m2", "m3":
            lab.stop(machine)
        for machine in "m3", "m1":
            lab.output_of(machine, "create", "--service", "pair1", "--discard-state", "--yes")
        permit = Path(lab.layout.admin_socket("m3") + ".start-empty")
        self.assertTrue(permit.exists())
        lab.restart(20)
        lab.wait_for("the permit to go", lambda _: not permit.exists(), 30)
        self.assertNotIn("could not be started", lab.log("m3"))

    def test_create_finds_a_lone_primary_that_has_yet_to_miss_its_record(self):
        lab = self.start_lab(pairs=1, spares=1)
        [spare] = lab.status()["spares"]
        lab.fault("kill arbiter")
        lab.fault(f"kill {spare},pair1:backup")
        # At new addresses, to which an agent moves at once, and its replica only after a minute.
        with State.edit(lab.layout) as state:
            for member in state.members:
                command = state.nodes[member].command
                command[:] = [word.replace(":2379", ":2479") for word in command]
        for machine in lab.state().machines:
            file = Path(lab.layout.configuration(machine))
            file.write_text(file.read_text().replace(":2379", ":2479"))
        lab.fault("wipe arbiter")
        lab.fault("restart")
        self.wait_in_pool(lab, spare)
        result = lab.abreast(spare, "create", "--service", "pair1")
        self.assertIn("is not lost", result.stderr)

    def test_create_is_refused_on_a_spare_that_takes_a_place_meanwhile(self):
        lab = self.start_lab(pairs=2, spares=1)
        [spare] = lab.status()["spares"]
        lab.fault("kill pair1:primary,pair1:backup")
        said, may_type = (Path(lab.layout.file(name)) for name in ("said", "may-type"))
        said.touch()
        self.addCleanup(may_type.touch)
        typist = f'(until [ -e {may_type} ]; do sleep 0.1; done; echo pair1) | "$@" 2>{said}'
        words = spare, "create", "--service", "pair1", "--discard-state"
        options = {"wrapper": ["sh", "-c", typist, "sh"]}
        create = threading.Thread(target=lab.abreast, args=words, kwargs=options)
        create.start()
        lab.wait_for("the question", lambda _: "Type the service's name" in said.read_text(), 30)
        lab.fault("kill pair2:backup")
        lab.wait_for("the spare to join", lambda now: now["pairs"]["pair2"]["backup"] == spare, 30)
        may_type.touch()
        create.join()
        self.assertIn("start the service on a spare", said.read_text())

    def test_a_service_that_lost_both_replicas_waits_for_an_operator(self):
        lab = self.start_lab(pairs=2, spares=2)
        with self.loads(lab, ["pair2"]):
            spare = lab.status()["spares"][0]
            lab.fault("kill pair1:primary,pair1:backup")
            self.wait_overview(lab, "m2", lambda now: now["pairs"]["pair1"]["state"] == "down")
            self.assertEqual(len(lab.status()["spares"]), 2)
            anew = ["--service", "pair1", "--discard-state", "--yes"]
            self.assertIn("start the service on a spare", lab.abreast("m2", "create", *anew).stderr)
            self.assertEqual(lab.abreast(spare, "create", *anew).returncode, 0)
            self.assertEqual(lab.wait_protected()["primary"], spare)

    def test_a_loser_is_left_to_load_the_keepers_commits_however_long_that_takes(self):
        """Another pair has an empty place meanwhile, and the keeper is slow to answer."""
        lab = self.start_lab(pairs=2, spares=0, fill=True, cards=CARDS * 4)

        def wait_for_keeper(state):
            lab.wait_for(state, lambda now: now["keepers"]["k"]["keeps"]["pair1"]["keeping"]["state"] == state, 20)

        with self.loads(lab, ["pair1"], may_pause=["pair1"]):
            wait_for_keeper("idle")
            self.kill(lab, "pair2:backup")
            first = lab.status()
            lab.fault(f"cut {first['primary']}")
            wait_for_keeper("whole")
            lab.fault(f"kill {first['backup']}")
            slow = "tc qdisc add dev arbiter root tbf rate 2mbit burst 16k latency 20ms".split()
            self.assertEqual(lab.run_on("k", slow).returncode, 0)
            lab.fault("heal")
            lab.wait_for("the load", lambda _: "Loading the service" in lab.log(first["primary"]), 30)
            time.sleep(3)
            lab.run_on("k", "tc qdisc del dev arbiter root".split())
            lab.wait_for("the loser", lambda now: now["primary"] == first["primary"] and now["serving"], 30)

    def test_a_spare_revives_what_only_the_keeper_holds(self):
        lab = self.start_lab(pairs=1, spares=0)
        load = LOAD | {"cards": CARDS, "ledger": lab.layout.file("ledger.txt")}
        with Load(lab, **load):
            backup = lab.state().nodes[lab.status()["backup"]].process
            lab.fault("stop backup")
            processes.wait_until_gone([backup], 30)
        lab.fault("kill primary")
        lab.fault("restart")
        self.wait_in_pool(lab, "m2")
        self.wait_overview(lab, "m2", lambda now: "--revive" in now["pairs"]["pair1"]["note"])
        self.assertIn("m2 serves pair1", lab.output_of("m2", "restore-record", "--service", "pair1", "--revive", "--yes"))
        lab.wait_protected(30)
        with Load(lab, **load):  # It expects the counts that the first left.
            self.prove_backup(lab)


class StuckJoiner(FleetTest):
    def test_a_spare_whose_copy_stands_still_leaves_the_place_to_another(self):
        lab = self.start_lab([COLD], pairs=1, spares=2)
        before = lab.wait_for("two spares", lambda now: len(now["spares"]) == 2)
        bad, sound = before["spares"]
        black_hole = (
            "add table ip port; add chain ip port in { type filter hook input priority 0; };"
            "add rule ip port in iifname link0 meta length gt 8950 drop"
        )
        self.assertEqual(lab.run_on(bad, ["nft", black_hole]).returncode, 0)
        with self.loads(lab):
            lab.fault(f"pause {sound}")
            self.kill(lab, "pair1:backup")
            lab.wait_for("a join", lambda now: now["machines"][bad]["role"] == "joining")
            lab.fault("resume")
            self.assertEqual(lab.wait_protected(30)["pairs"]["pair1"]["backup"], sound)
