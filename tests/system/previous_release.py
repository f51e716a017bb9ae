"""What an earlier release has stored runs on under this one. docs/internals/compatibility.md says how to run this."""

import os
import re
import shutil
import signal
import socket
import struct
import tempfile
import time
from pathlib import Path

from lab import arbiter, processes
from lab.fleet import SMALL_PAIRS, loads
from lab.layout import ROOT, SERVICE_PORT, built
from lab.single_faults import STEADY_S, wait_steady
from lab.state import State
from support import obliging, own_bugs
from support.obliging import ask
from test_deploy import PATIENT, storing
from test_input_log import COUNTER, SELDOM, UNREAD_CODE, InputLogTest
from test_package import OTHER_USER, as_the_unit
from test_signal import reload
from test_upkeep import Logins, change_settings


def previous():
    return str(Path(os.environ["PREVIOUS_BUILD"], "abreast").resolve())


def install(lab, program, machines=None):
    with State.edit(lab.layout) as state:
        for machine in machines or state.machines:
            state.nodes[machine].command[0] = program


def offered_window(client):
    """Linux's tcpi_snd_wnd."""
    return struct.unpack_from("I", client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), 228)[0]


class PreviousReleaseTest(Logins, InputLogTest):
    def start_previous(self, **options):
        """A lab that the previous release has created, without seats. Gives also the step that upgrades it."""
        lab = self.start_lab(unstarted=True, **options)
        paths = [*map(Path, map(lab.layout.configuration, lab.state().machines))]
        files = {file: file.read_text() for file in (*paths, *Path(lab.layout.folder).glob("services/*"))}
        for file, text in files.items():
            file.write_text(re.sub(r"(?m)^keeper = .*$", "", text))

        def upgrade(machines=None):
            others = set(lab.state().machines) - set(machines) if machines else ()
            for file, text in files.items():
                for line in re.findall(r"(?m)^keeper = .*$", text):
                    if line not in file.read_text() and file.stem not in others:
                        file.write_text(file.read_text().replace("[service]\n", f"[service]\n{line}\n"))
            install(lab, built("abreast"), machines)
            with State.edit(lab.layout) as state:
                state.keepers = keepers

        install(lab, previous())
        lab.fault("wipe arbiter")
        lab.wait_for("etcd", lambda _: arbiter.is_healthy(lab.state()), 30)
        if options.get("arbiter_tls"):
            self.turn_on_logins(lab)
        with State.edit(lab.layout) as state:
            keepers, state.keepers = state.keepers, []
        for service, machine in zip(lab.state().services or [None], lab.state().machines):
            lab.output_of(machine, "create", *(["--service", service] if service else []))
        lab.restart(30)
        return lab, upgrade

    def refusal(self, lab, machine="a"):
        return lab.run_on(machine, [built("abreast"), "check", "--join"]).stderr

    def tmpfs(self):
        return self.enterContext(tempfile.TemporaryDirectory(dir="/dev/shm"))

    def restart_one(self, lab, machine):
        """As `systemctl restart` does."""
        process = lab.state().nodes[machine].process
        lab.fault(f"stop {machine}")
        processes.wait_until_gone([process], 60)
        self.boot(lab, machine)

    def stop_and_upgrade(self, lab, upgrade, obstacle=None):
        self.assertIn("add a keeper. Then run `abreast stop`", self.refusal(lab))
        running = [node.process for name, node in lab.state().nodes.items() if name in lab.state().machines]
        upgrade()
        self.assertIn("no seats. Run `abreast stop`" if lab.state().keepers else "`abreast stop`", self.refusal(lab))
        lab.output_of("a", "stop", "--yes")
        processes.wait_until_gone(running, 30)
        lab.fault("restart")
        lab.wait_for("the pair", lambda now: now.get("obstacle") == obstacle if obstacle else now["protected"], 30)


class PreviousRelease(PreviousReleaseTest):
    def upgrade_by_a_stop(self, **options):
        lab, upgrade = self.start_previous(storage=None, **options)
        with self.load_through_an_outage(lab, trickle=0, patience=60) as client:
            self.fail_over(lab)
            self.stop_and_upgrade(lab, upgrade)
            time.sleep(1)
            self.fail_over(lab)
            self.cut_power(lab)
        self.assertEqual(client.result["closing_echoes"], client.result["connections_opened"])

    def test_a_pair_is_stopped_and_given_a_keeper_and_keeps_its_connections(self):
        self.upgrade_by_a_stop()

    def test_a_pair_with_a_spare_needs_no_keeper(self):
        self.upgrade_by_a_stop(spares=1)

    def change_storage(self, lab, **settings):
        for role in "backup", "primary":
            status = lab.wait_for("a backup", lambda now: now["backup"] and now["serving"], 30)
            machine = status[role]
            change_settings(lab, machine, "storage", **{key: each.format(machine) for key, each in settings.items()})
            self.restart_one(lab, machine)
            lab.wait_for("it to join", lambda now: now["backup"] == machine and now["epoch"] > status["epoch"], 30)
        return lab.wait_protected(30)

    def test_a_pair_without_storage_stores_on_a_tmpfs_for_the_while(self):
        lab, upgrade = self.start_previous(storage="none")
        with self.load_through_an_outage(lab, trickle=0, patience=60) as client:
            self.assertIn("first turn storage on", self.refusal(lab))
            self.change_storage(lab, mode="checkpoint", folder=self.tmpfs() + "/{}")
            lab.wait_for("two disks", lambda now: len(now["storage"]["disks_that_count"]) == 2)
            self.stop_and_upgrade(lab, upgrade, "seat_without_storage")
            change_settings(lab, "a", "storage", mode="none")
            self.assertIn("first run `abreast deploy`", self.refusal(lab))
            change_settings(lab, "a", "storage", mode="checkpoint")
            self.assert_succeeds(lab.deploy([], *PATIENT))
            self.assertFalse(self.change_storage(lab, mode="none")["storage"]["disks_that_count"])
            self.fail_over(lab)
        self.assertEqual(client.result["closing_echoes"], client.result["connections_opened"])

    def roll_into_running_pair(self, storage):
        """The operator skips the stop. The old primary is then even paused, beside a keeper."""
        lab, upgrade = self.start_previous(storage=storage)
        with self.load_through_an_outage(lab, trickle=0, patience=60) as client:
            before = lab.status()
            upgrade([before["backup"]])
            self.boot(lab, "k")
            self.restart_one(lab, before["backup"])
            lab.wait_for("a refusal", lambda _: "`abreast check --join` says" in lab.log(before["backup"]), 15)
            processes.wait_until_gone([lab.state().nodes[before["backup"]].process], 15)
            lab.fault(f"stop {before['primary']}")
            lab.fault("pause primary")
            self.boot(lab, before["backup"])
            time.sleep(12)
            lab.fault("resume")
            lab.wait_for("the old primary", lambda now: now["serving"] and now["primary"] == before["primary"])
            install(lab, previous())
            file = Path(lab.layout.configuration(before["backup"]))
            file.write_text(re.sub(r"(?m)^keeper = .*$", "", file.read_text()))
            lab.fault(f"kill {before['backup']}")
            self.boot(lab, before["backup"])
            lab.wait_for("a switchover", lambda now: now["serving"] and now["primary"] == before["backup"], 30)
        self.assertEqual(client.result["closing_echoes"], client.result["connections_opened"])

    def test_a_running_pair_refuses_this_release_and_loses_nothing(self):
        self.roll_into_running_pair(None)

    def test_so_does_one_without_storage(self):
        self.roll_into_running_pair("none")

    def test_its_connections_keep_their_windows_under_the_new_runtime(self):
        lab, upgrade = self.start_previous(guest=storing(), storage=None)
        client = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(client, "os.write(ledger, b'1')"), 1)
        window = offered_window(client)
        self.cut_power(lab, upgrade)
        for size in 2, 3:
            wait_steady(lab, 30)
            self.assert_succeeds(lab.deploy(storing(), *PATIENT))
            self.assertEqual(ask(client, "os.write(ledger, b'1') and os.fstat(ledger).st_size"), size)
            self.assertAlmostEqual(offered_window(client), window, delta=window / 4)

    def test_its_store_its_input_log_and_its_archive_run_until_the_runtime_is_replaced(self):
        def on_archive(program, command, *options):
            self.assert_succeeds(lab.run_on("a", [program, command, lab.layout.file("archive"), *options]))

        def count():
            return ask(self.connect(lab, timeout_s=30), "next(numbers)")

        lab, upgrade = self.start_previous(guest=obliging.COMMAND, set=SELDOM + UNREAD_CODE)
        client = self.connect(lab, timeout_s=30)
        ask(client, COUNTER)
        lab.checkpoint()
        on_archive(previous(), "save", "--even-if-stale")
        told = self.answer_by_log(lab, lambda: ask(client, "next(numbers)"))
        self.cut_power(lab, upgrade)
        self.assertEqual(ask(client, "next(numbers)"), told + 1)
        wait_steady(lab)
        for _ in range(20):  # its replays might not match
            self.assertFalse(lab.status()["uses_input_log"])
            ask(client, "1")
        self.fail_over(lab)
        self.assertEqual(ask(client, "next(numbers)"), told + 2)
        for command in (["restart", "--drop-store"], ["deploy"]):
            lab.output_of("a", "stop", "--yes")
            on_archive(built("abreast"), "restore", "--yes")
            lab.restart(30)
            self.assertEqual(count(), 1)
            wait_steady(lab)
            lab.command("abreast", "primary", *command, "--yes")
            self.assertEqual(count(), "NameError")
            wait_steady(lab, 30)

    def test_a_signal_that_ends_a_server_on_its_runtime_costs_no_state(self):
        lab, upgrade = self.start_previous(guest=obliging.COMMAND, storage=None)
        client = self.connect(lab, timeout_s=30)
        handle = "__import__('signal').signal(1, lambda *_: os._exit(1) if heard else heard.append(1))"
        self.assertEqual(ask(client, f"[heard := [], {handle}][0]"), [])
        self.cut_power(lab, upgrade)
        for words in "has been given", "was not given":
            wait_steady(lab, 30)
            result = reload(lab)
            self.assertIn(words, result.stdout + result.stderr)
            self.assertEqual(ask(client, "heard"), [1])


class PreviousFleet(PreviousReleaseTest):
    """By the steps of docs/upgrading.md."""

    CARDS = 4096

    def start_fleet(self, **options):
        lab, self.upgrade = self.start_previous(storage="none", cards=self.CARDS, set=SMALL_PAIRS, **options)
        self.script = shutil.copy(f"{ROOT}/packaging/upgrade-fleet", lab.layout.scratch)
        self.stores = self.tmpfs()
        return lab

    def loads(self, lab):
        options = {"connections": 50, "rate": 300, "hw_share": 0.01, "cards": self.CARDS, "workers": 1}
        self._keep_clients_asking(lab)
        return loads(lab, lab.state().services, lambda _: options | {"max_stall_ms": None, "patience": 90})

    def install_script(self, lab):
        self.upgrade()
        with State.edit(lab.layout) as state:
            for machine in state.machines:
                file = lab.layout.configuration(machine)
                state.nodes[machine].command = [self.script, previous(), file, "--folder", self.stores]

    def restart_in_turn(self, lab, *roles):
        before = lab.status()
        for role in roles:
            for machine in before["spares"] if role == "spare" else [pair[role] for pair in before["pairs"].values()]:
                self.restart_one(lab, machine)

    def wait_upgraded(self, lab):
        """Nothing but the old runtime then keeps a pair from being protected, on either of its machines."""

        def is_over(now):
            replicas = [pair[role] for pair in now["pairs"].values() for role in ("primary", "backup")]
            are_agents = all(each and "copies" in each for each in now["machines"].values())
            return are_agents and all(each and now["machines"][each]["obstacle"] == "old_runtime" for each in replicas)

        lab.wait_for("every agent", is_over, 90)
        self.assertEqual(os.listdir(self.stores), [])
        time.sleep(STEADY_S)
        return lab.wait_for("steady pairs", is_over, 30)

    def assert_upgraded(self, lab):
        before = self.wait_upgraded(lab)
        for pair in before["pairs"].values():
            self.assertEqual((len(pair["seats"]), pair["storage"]["disks_that_count"]), (2, []))
        lab.fault("kill " + ",".join(pair["primary"] for pair in before["pairs"].values()))
        lab.wait_new_epoch(before)

    def test_its_pairs_keep_their_states_and_their_connections(self):
        lab = self.start_fleet(pairs=2, spares=1, arbiter_tls=True)
        with self.loads(lab) as clients:
            self.assertIn("upgrade-fleet", self.refusal(lab, "m1"))
            self.install_script(lab)
            self.boot(lab, "k")
            self.restart_in_turn(lab, "spare", "backup", "primary")
            self.assert_upgraded(lab)
        for client in clients.values():
            self.assertEqual(client.result["closing_echoes"], client.result["connections_opened"])

    def test_a_restart_takes_the_new_runtime_and_from_then_on_a_crash_costs_no_file(self):
        def connect():
            with lab.inside("clients"):
                return self.enterContext(socket.create_connection((lab.state().services["pair1"], SERVICE_PORT), 30))

        def restart():
            words = [built("abreast"), "restart", "--yes", "--service", "pair1"]
            self.assert_succeeds(lab.run_on(lab.status()["primary"], words))

        lab = self.start_fleet(pairs=1, spares=1, guest=own_bugs.keeping_books())
        self.assertEqual(ask(connect(), "pay()"), (1, 1))
        self.install_script(lab)
        self.boot(lab, "k")
        self.restart_in_turn(lab, "spare", "backup", "primary")
        self.assertIn("`abreast restart --service NAME`", self.wait_upgraded(lab)["note"])
        self.assertEqual(ask(connect(), "pay()"), (2, 2))
        restart()
        self.assertEqual(ask(connect(), "pay()"), (3, 3))
        self.fail_over(lab)
        wait_steady(lab, 30)
        connect().sendall(b"os.abort()")
        own_bugs.wait_until_ended(lab)
        restart()
        self.assertEqual(ask(connect(), "pay()"), (4, 4))

    def test_a_machine_dies_half_way_and_a_spare_takes_its_part_with_the_units_privileges(self):
        lab = self.start_fleet(pairs=1, spares=1)
        with self.loads(lab):
            self.install_script(lab)
            self.restart_in_turn(lab, "spare", "backup")
            before = lab.wait_for("a backup", lambda now: now["backup"] and "waits for" in lab.log(now["backup"]), 30)
            [spare] = set(before["machines"]) - {before["primary"], before["backup"]}
            lab.kill("primary")
            lab.fault(f"kill {spare}")
            for folder in self.stores, lab.layout.scratch:
                shutil.chown(folder, OTHER_USER)
            with State.edit(lab.layout) as state:
                state.nodes[spare].command = as_the_unit(state.nodes[spare].command)
            lab.fault(f"wipe {spare}")
            owned = f"$STATE_DIRECTORY {lab.layout.admin_socket(spare)}*"
            lab.run_on(spare, ["sh", "-c", f"chown -R {OTHER_USER} {owned}; sync"])
            self.boot(lab, "k", spare)
            lab.wait_for("this release", lambda now: now["serving"] and "seats" in now, 60)
            lab.fault("restart")
            self.assert_upgraded(lab)

    def test_the_order_is_wrong_the_keeper_is_late_and_the_script_is_killed(self):
        lab = self.start_fleet(pairs=1, spares=0)
        with self.loads(lab):
            self.install_script(lab)
            self.restart_in_turn(lab, "primary", "backup")
            lab.wait_for("advice", lambda now: now["primary"] and "waits for a keeper" in lab.log(now["primary"]), 30)
            primary = lab.status()["primary"]
            processes.send([lab.state().nodes[primary].process], signal.SIGKILL)
            self.boot(lab, "k")
            lab.fault("restart")
            self.assert_upgraded(lab)
