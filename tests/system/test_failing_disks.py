"""A replica whose machine fails its server is not copied over its twin, and is no protection."""

import os
import tempfile
import time
from pathlib import Path

from lab.single_faults import wait_steady
from support import own_bugs
from support.faults import FaultTest
from support.obliging import ask

# For each line it adds the number in a file to a counter. If it can't, it drops the client, and exits a little later.
SERVER = """
import os, selectors, socket, sys, time
path, manner = sys.argv[1:]
listener, ready, counter, exits_at = socket.create_server(("", 7000)), selectors.DefaultSelector(), 0, None
ready.register(listener, selectors.EVENT_READ)
while exits_at is None or time.monotonic() < exits_at:
    for key, _ in ready.select(0.1):
        if key.fileobj is listener:
            ready.register(listener.accept()[0], selectors.EVENT_READ)
            continue
        try:
            name = path + key.fileobj.recv(100).decode().strip()
            os.path.exists(path + ".override")
            with open(name) as file:
                counter += int(file.read())
            key.fileobj.sendall(b"%d" % counter)
        except (OSError, ValueError):
            if manner == "carries on":
                key.fileobj.sendall(b"0")
                continue
            ready.unregister(key.fileobj).fileobj.close()
            if manner == "stops listening":
                ready.unregister(listener).fileobj.close()
            exits_at = time.monotonic() + 1.5
"""


def count(connection):
    connection.sendall(b"\n")
    return connection.recv(100).decode()


class FailingDisks(FaultTest):
    storage = "checkpoint"

    def make_tariff(self):
        self.disk = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(self.disk, 0o755)
        self.tariff = Path(self.disk, "tariff")
        self.tariff.write_text("1")

    def start(self, manner, has_volume=False, **options):
        self.make_tariff()
        if has_volume:
            options["set"] = [f'guest.volumes=["{self.disk}"]']
        lab = self.start_lab(guest=["/usr/bin/python3", "-I", "-S", "-c", SERVER, str(self.tariff), manner], **options)
        client = self.connect(lab, port=7000)
        self.assertEqual(count(client), "1")
        wait_steady(lab)
        return lab, client

    def spoil(self, lab, role, command=":"):
        """Puts an empty file system in the folder's place, on that machine alone."""
        machine = lab.status()[role]
        script = f"mount -t tmpfs -o size=64k,mode=755 none {self.disk} && {command}"
        self.assert_succeeds(lab.run_on(machine, ["sh", "-c", script]))
        return machine

    def assert_twin_answers(self, lab, client, command=":"):
        sick = self.spoil(lab, "primary", command)
        self.assertEqual(count(client), "2")
        time.sleep(2)
        self.assertEqual(count(client), "3")
        self.assertNotEqual(lab.status()["primary"], sick)

    def test_a_primary_that_has_lost_a_file_is_not_copied(self):
        self.assert_twin_answers(*self.start("goes on listening"))

    def test_nor_without_storage(self):
        self.assert_twin_answers(*self.start("goes on listening", storage="none"))

    def test_nor_brought_back_from_its_disk_after_a_power_cut(self):
        lab, client = self.start("stops listening")
        self.assert_twin_answers(lab, client)
        lab.fault("kill all")
        lab.restart(timeout_s=30)
        self.assertEqual(count(client), "4")

    def test_nor_in_periodic_mode(self):
        self.assert_twin_answers(*self.start("goes on listening", mode="periodic"))

    def test_nor_one_that_has_lost_the_mount_of_a_file_that_it_never_had(self):
        lab, client = self.start("goes on listening")
        self.tariff.with_suffix(".new").write_text("10")
        sick = self.spoil(lab, "primary")
        client.sendall(b".new\n")
        self.assertEqual(client.recv(100), b"11")
        self.assertEqual(count(client), "12")
        self.assertNotEqual(lab.status()["primary"], sick)

    def test_nor_one_that_may_no_longer_open_it(self):
        self.assert_twin_answers(*self.start("carries on"), f"install -m 600 /dev/null {self.tariff}")

    def test_nor_one_that_stops_listening_for_a_reason_that_no_call_shows(self):
        self.assert_twin_answers(*self.start("stops listening"), f"install -m 644 /dev/null {self.tariff}")

    def garble_primarys_tariff(self, lab):
        wrong = Path(self.disk, "wrong")
        wrong.write_text("?")
        self.assert_succeeds(lab.run_on(lab.status()["primary"], ["mount", "--bind", str(wrong), str(self.tariff)]))

    def test_nor_one_that_goes_on_listening_after_reading_wrong_contents(self):
        lab, client = self.start("goes on listening")
        self.garble_primarys_tariff(lab)
        self.assertEqual(count(client), "2")

    def test_nor_one_that_alone_lacks_a_file_that_it_never_had(self):
        lab, client = self.start("goes on listening")
        fuller = Path(self.disk, "fuller")
        fuller.mkdir()
        (fuller / "tariff").write_text("1")
        (fuller / "tariff.new").write_text("10")
        self.assert_succeeds(lab.run_on(lab.status()["backup"], ["mount", "--bind", str(fuller), self.disk]))
        client.sendall(b".new\n")
        self.assertEqual(client.recv(100), b"11")

    def assert_folder_is_named(self, lab):
        risks = lab.report(lab.status()["primary"], "status")["risks"]
        self.assertIn(f"reads files in {self.disk} as", " ".join(risks))

    def test_one_that_answers_from_wrong_contents_and_exits_later_costs_what_one_server_would(self):  # bug 154
        self.make_tariff()
        lab = self.start_lab(guest=own_bugs.keeping_books())
        client = self.connect(lab, timeout_s=20)
        charge = f"pay(), open('{self.tariff}').read() == '1' or threading.Timer(2, os._exit, [1]).start()"
        self.assertEqual(ask(client, charge), ((1, 1), True))
        wait_steady(lab)
        self.assert_folder_is_named(lab)
        self.garble_primarys_tariff(lab)
        self.assertEqual(ask(client, charge), ((2, 2), None))
        lab.wait_for("the advice", lambda _: "`abreast restart`" in lab.log("a") + lab.log("b"), 30)
        own_bugs.assert_restart_keeps(self, lab, 2)

    def test_and_with_that_folder_as_a_volume_neither_disk_matters(self):  # bug 154
        lab, client = self.start("carries on", has_volume=True)
        self.assertNotIn("reads files in", lab.output_of("a", "status"))
        self.tariff.write_text("?")
        self.assertEqual(count(client), "2")
        self.tariff.unlink()
        lab.kill("primary")
        self.assertEqual(count(client), "3")

    def test_a_backup_that_has_lost_a_file_is_no_protection_until_that_is_back(self):
        lab, client = self.start("goes on listening")
        sick = self.spoil(lab, "backup")
        self.assertEqual(count(client), "2")
        lab.wait_for("the obstacle", lambda now: now["machines"][now["primary"]]["obstacle"] == "backup_fails_server")
        time.sleep(6)
        self.assertFalse(lab.status()["protected"])
        self.assertIn(f"The server has had {self.tariff} before", lab.log(sick))
        self.assert_succeeds(lab.run_on(sick, ["umount", "--lazy", self.disk]))
        self.assertEqual(count(client), "3")
        lab.wait_protected(2)
        lab.kill("primary")
        self.assertEqual(count(client), "4")

    def test_a_file_that_only_the_backup_has_lost_seems_removed_at_a_takeover_and_costs_no_state(self):  # bug 154
        lab, client = self.start("carries on")
        self.assert_folder_is_named(lab)
        sick = self.spoil(lab, "backup")
        self.assertEqual(lab.kill("primary")["primary"], sick)
        self.assertEqual(count(client), "0")
        self.assert_succeeds(lab.run_on(sick, ["umount", "--lazy", self.disk]))
        self.assertEqual(count(client), "2")

    def test_a_file_that_both_machines_lose_costs_nothing(self):
        lab, client = self.start("carries on")
        before = lab.status()
        self.tariff.unlink()
        self.assertEqual(count(client), "0")
        lab.checkpoint()
        after = lab.status()
        self.assertEqual((after["epoch"], after["protected"]), (before["epoch"], True))
