"""A service takes new logs and volumes, and `check` and the status say where a machine's file differs."""

import os
import tempfile
from pathlib import Path

from support import LabError, obliging
from support.obliging import ask
from test_restart import RestartTest
from test_upkeep import change_settings


class ChangedSettings(RestartTest):
    cores = 2

    def make_folder(self, name):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix=name)))
        folder.chmod(0o777)
        return folder

    def give(self, lab, *words):
        lab.command("abreast", "primary", *words, "--yes")

    def take_new_paths_by(self, *command):  # bugs 154 and 1206
        logs, rates = self.make_folder("logs"), self.make_folder("rates")
        (rates / "visa").write_text("1")
        lab = self.start(obliging.COMMAND)
        client = self.open_ledger(lab)
        self.debit(client, range(3))
        read, write = f"open('{rates}/visa').read()", f"open('{logs}/log', 'a').write('line ' * 500_000)"
        self.assertEqual((ask(client, read), ask(client, write)), ("1", 2_500_000))
        self.assertIn(f"reads files in {rates} as", lab.output_of("a", "status"))
        for machine in "ab":
            change_settings(lab, machine, "guest", logs=[str(logs)], volumes=[self.data, str(rates)])
        self.assertIn("can join", lab.output_of("b", "check", "--join"))
        lab.kill("b")
        lab.restart(30)
        self.assertIn("this machine was started with others", lab.output_of("b", "status"))
        self.give(lab, *command)
        (rates / "visa").write_text("damaged")
        lab.wait_protected(30)
        lacks_files = ["env", f"STATE_DIRECTORY={logs}/absent"]
        self.assertIn("can join", lab.abreast("b", "check", "--join", wrapper=lacks_files).stdout)
        lab.fault("kill all")
        lab.restart(30)
        client = self.open_ledger(lab)
        self.assert_debits(client, 3)
        self.assertEqual(ask(client, read), "1")
        self.assertEqual((logs / "log").read_text(), "line " * 500_000)
        self.assertNotRegex(lab.output_of("a", "status"), "reads files in|started with others")

    def test_a_restart_takes_new_logs_and_volumes(self):
        self.take_new_paths_by("restart", "--as-configured")

    def test_so_does_a_deploy(self):
        self.take_new_paths_by("deploy", "--timeout", "20")

    def test_a_volume_that_has_files_cannot_be_left_out(self):
        rates = self.make_folder("rates")
        lab = self.start_server(obliging.COMMAND, set=[f'guest.volumes=["{rates}"]'])
        client = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(client, f"open('{rates}/visa', 'w').write('1')"), 1)
        for machine in "ab":
            change_settings(lab, machine, "guest", volumes=[])
        for command, words in (["deploy"], "still has files"), (["restart", "--as-configured"], "the old one is back"):
            with self.assertRaisesRegex(LabError, words):
                self.give(lab, *command, "--timeout", "20")
            self.assertEqual(ask(client, f"open('{rates}/visa').read()"), "1")
            lab.wait_protected(30)
        self.assertRegex(lab.log("a") + lab.log("b"), "(?s)An operator restarts.*still has files")

    def test_check_passes_nothing_that_a_join_would_refuse(self):  # bugs 1206 and 1210
        lab = self.start(obliging.COMMAND, spares=1)
        path = Path(lab.layout.configuration("c"))
        sound = path.read_text()
        for section, values, words in (
            ("service", {"mode": "periodic"}, "service.mode differs"),
            ("service", {"mss": 1000}, "service.mss differ"),
            ("service", {"address": "198.18.0.77"}, "service addresses differ"),
            ("service", {"interface": "absent"}, "absent"),
            ("machine", {"name": "a"}, "is called a too"),
        ):
            path.write_text(sound)
            change_settings(lab, "c", section, **values)
            result = lab.abreast("c", "check", "--join")
            self.assertEqual(result.returncode, 1, values)
            self.assertIn(words, result.stderr)
        lab.fault("kill c")
        lab.fault("restart")
        lab.wait_for("its word", lambda _: "is called a too" in lab.abreast("c", "status").stdout, 20)

    def test_the_status_tells_of_a_disk_that_will_fill_and_of_a_key_beside_it(self):
        lab = self.start(obliging.COMMAND)
        self.assertIn("The storage key lies beside the data", " ".join(lab.report("b", "status")["risks"]))
        disk = os.statvfs(lab.state_folder("b"))
        gauge = lab.report("b", "status")["limits"]["disk"]
        self.assertAlmostEqual(gauge["limit"] / (disk.f_blocks * disk.f_frsize), 1, delta=0.05)
        self.assertGreater(gauge["used"], 3 * lab.report("b", "status")["image_bytes"] + (300 << 20))
        with open(lab.state_folder("b") / "ballast", "w") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, gauge["limit"] * 3 // 4)
        self.assertIn("NEAR A LIMIT: disk", lab.output_of("b", "status"))
