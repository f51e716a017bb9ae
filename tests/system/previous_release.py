"""What an earlier release has stored runs on under this one. docs/compatibility.md says how to run this."""

import os
import re
import socket
import struct
import time
from pathlib import Path

from lab import arbiter, processes
from lab.layout import built
from lab.single_faults import wait_steady
from lab.state import State
from support import obliging
from support.obliging import ask
from test_deploy import PATIENT, storing
from test_input_log import COUNTER, SELDOM, UNREAD_CODE, InputLogTest
from test_signal import reload


def previous():
    return str(Path(os.environ["PREVIOUS_BUILD"], "abreast").resolve())


def install(lab, program):
    with State.edit(lab.layout) as state:
        for machine in state.machines:
            state.nodes[machine].command[0] = program


def offered_window(client):
    """Linux's tcpi_snd_wnd."""
    return struct.unpack_from("I", client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256), 228)[0]


class PreviousRelease(InputLogTest):
    def start_previous(self, **options):
        """A lab that the previous release has created, without seats. Gives also the step that upgrades it."""
        lab = self.start_lab(unstarted=True, **options)
        files = {file: file.read_text() for file in map(Path, map(lab.layout.configuration, lab.state().machines))}
        for file, text in files.items():
            file.write_text(re.sub(r"(?m)^keeper = .*$", "", text))
        with State.edit(lab.layout) as state:
            keepers, state.keepers = state.keepers, []

        def upgrade():
            for file, text in files.items():
                file.write_text(text)
            install(lab, built("abreast"))
            with State.edit(lab.layout) as state:
                state.keepers = keepers

        install(lab, previous())
        lab.fault("wipe arbiter")
        lab.wait_for("etcd", lambda _: arbiter.is_healthy(lab.state()), 30)
        lab.output_of("a", "create")
        lab.restart(30)
        return lab, upgrade

    def upgrade_by_a_stop(self, **options):
        lab, upgrade = self.start_previous(storage=None, **options)
        with self.load_through_an_outage(lab, trickle=0, patience=60) as client:
            self.fail_over(lab)
            checked = lab.run_on("a", [built("abreast"), "check", "--join"])
            self.assertIn("add a keeper. Then run `abreast stop`", checked.stderr)
            running = [node.process for name, node in lab.state().nodes.items() if name in lab.state().machines]
            lab.output_of("a", "stop", "--yes")
            processes.wait_until_gone(running, 30)
            upgrade()
            lab.restart(30)
            time.sleep(1)
            self.fail_over(lab)
            self.cut_power(lab)
        self.assertEqual(client.result["closing_echoes"], client.result["connections_opened"])

    def test_a_pair_is_stopped_and_given_a_keeper_and_keeps_its_connections(self):
        self.upgrade_by_a_stop()

    def test_a_pair_with_a_spare_needs_no_keeper(self):
        self.upgrade_by_a_stop(spares=1)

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
        for command in ("restart", "deploy"):
            lab.output_of("a", "stop", "--yes")
            on_archive(built("abreast"), "restore", "--yes")
            lab.restart(30)
            self.assertEqual(count(), 1)
            wait_steady(lab)
            lab.command("abreast", "primary", command, "--yes")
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
