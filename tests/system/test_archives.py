"""`abreast save` makes an archive under load, and `abreast restore` brings it back on other machines."""

import fcntl
import os
import re
import select
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.layout import built
from lab.machines import STORAGE_KEY
from lab.single_faults import wait_steady
from support import obliging
from support.faults import FaultTest
from support.obliging import ask
from support.servers import Repeating
from test_security_secrets import CARD_NUMBER


class Archives(FaultTest):
    storage = "checkpoint"

    def setUp(self):
        super().setUp()
        self.archive = Path(self.enterContext(tempfile.TemporaryDirectory(dir=self.folder)), "archive")

    def abreast(self, lab, machine, command, *options):
        program = lab.state().nodes[machine].command[0]
        return lab.run_on(machine, [program, command, str(self.archive), *options])

    def save(self, lab, machine, *options):
        self.assert_succeeds(result := self.abreast(lab, machine, "save", *options))
        return result

    def assert_refused(self, result, words):
        self.assertEqual(result.returncode, 1, result)
        self.assertIn(words, result.stderr)

    def start_counter(self, **options):
        lab = self.start_lab(guest=obliging.COMMAND, **options)
        client = self.connect(lab, timeout_s=30)
        ask(client, "exec('import itertools; numbers = itertools.count(1)', globals())")
        return lab, client

    def start_elsewhere(self, saved, **options):
        """Machines that are off, with empty disks, and the saved service's key."""
        lab = self.start_lab(unstarted=True, **options)
        shutil.copy(saved.layout.file(STORAGE_KEY), lab.layout.file(STORAGE_KEY))
        return lab

    def end_replicas(self, lab):
        lab.stop_service()

    def test_save_names_the_processors_features_that_not_every_machine_has(self):
        lab, _ = self.start_counter(set=["guest.processor=native"])
        rare = {"clflushopt", "xsavec", "sha_ni", "avx512f"} & set(Path("/proc/cpuinfo").read_text().split())
        named = self.save(lab, "a").stdout.replace(",", "").replace(".", "").split()
        self.assertLessEqual(rare, set(named))
        self.assertNotIn("avx2", named)

    def test_one_saved_while_clients_are_served_has_all_that_they_had_been_told(self):
        lab, client = self.start_counter()
        with Repeating(lambda number: self.assertEqual(ask(client, "next(numbers)"), number + 1)) as counting:
            time.sleep(0.5)
            told = counting.progress()
            self.assertRegex(self.save(lab, "b").stderr, r"Saving: \d+% of \d+ MiB")
            told_by_the_end = counting.progress()
        self.assertEqual((self.archive.stat().st_mode & 0o777, os.listdir(self.archive.parent)), (0o600, ["archive"]))
        lab.fault("kill all")
        other = self.restore_elsewhere(lab, "a")
        client = self.connect(other, timeout_s=30)
        self.assertTrue(told < (first := ask(client, "next(numbers)")) <= told_by_the_end + 2, first)
        self.assertIn("revived", other.output_of("a", "history"))
        wait_steady(other)
        other.kill("primary")
        other.fault("kill all")
        other.restart(30)
        self.assertEqual(ask(client, "next(numbers)"), first + 1)

    def test_one_passes_through_pipes_and_gives_up_its_files_with_no_service(self):
        lab, client = self.start_counter()
        ask(client, "os.mkdir('/tmp/books'), os.chdir('/tmp/books'), next(numbers)")
        ask(client, "os.pwrite(os.open('ledger', os.O_WRONLY | os.O_CREAT, 0o600), b'paid' * 50000, 1 << 20)")
        ask(client, "os.link('ledger', 'same'), os.symlink('ledger', 'latest')")
        program = lab.state().nodes["a"].command[0]

        def shell(line):
            words = line.format(abreast=program, archive=self.archive, file=lab.layout.configuration("a"))
            return lab.run_on("a", ["sh", "-c", words])

        self.assertEqual(lab.report("a", "status")["last_archive_unix_ms"], 0)
        self.assert_succeeds(shell("{abreast} save - {file} | cat > {archive}"))
        self.assertAlmostEqual(lab.report("a", "status")["last_archive_unix_ms"] / 1000, time.time(), -3)
        self.end_replicas(lab)
        self.assertIn("is whole", self.abreast(lab, "a", "verify").stdout)
        listing = self.abreast(lab, "a", "extract", "--list")
        self.assertRegex(listing.stdout, r"f 0600 +1248576 \S+ /tmp/books/ledger", listing.stderr)
        books = (folder := self.archive.with_name("files")) / "tmp/books"
        for command in ("verify -", f"extract - --to {folder}", "restore - --yes"):
            self.assert_refused(shell("head -c -5000 {archive} | {abreast} " + command), "cut short")
        self.assert_succeeds(self.abreast(lab, "a", "extract", "--to", str(folder)))
        self.assertEqual((books / "latest").read_bytes(), bytes(1 << 20) + b"paid" * 50000)
        self.assertTrue((books / "latest").is_symlink() and (books / "same").samefile(books / "ledger"))
        self.assert_refused(self.abreast(lab, "a", "extract", "--to", str(folder)), "exists")
        self.assert_succeeds(shell("cat {archive} | {abreast} restore - --yes"))
        lab.restart(30)
        self.assertEqual(ask(self.connect(lab, timeout_s=30), "next(numbers)"), 2)

    def test_a_client_that_connected_after_the_save_and_only_waits_is_reset(self):
        lab, earlier = self.start_counter()
        self.save(lab, "b")
        later = self.connect(lab, timeout_s=2)
        self.assertEqual(ask(later, "1"), 1)
        self.end_replicas(lab)
        self.assert_succeeds(self.abreast(lab, "a", "restore", "--yes"))
        lab.restart(30)
        self.assertRaises(ConnectionResetError, earlier.recv, 1)
        with self.known_bug(910):
            self.assertTrue(select.select([later], [], [], 2)[0])

    def test_what_a_killed_save_or_restore_leaves_is_cleared_up(self):
        lab, _ = self.start_counter()
        program, staging = lab.state().nodes["a"].command[0], f"{lab.layout.state_folder('a')}/store/restoring"
        lab.run_on("a", ["prlimit", "--fsize=100000", "--core=0", program, "save", f"{self.archive}-1"])
        self.assertIn(".partial", "".join(os.listdir(self.archive.parent)))
        with self.archive.with_name("busy.partial-abreast-123456").open("w") as busy:
            fcntl.flock(busy, fcntl.LOCK_EX)
            self.save(lab, "a")
        self.assertEqual(sorted(os.listdir(self.archive.parent)), ["archive", Path(busy.name).name])
        self.end_replicas(lab)
        self.assert_succeeds(lab.run_on("a", ["install", "-D", str(self.archive), f"{staging}/draft"]))
        lab.restart(30)
        self.assert_succeeds(lab.run_on("a", ["test", "!", "-e", staging]))

    def test_of_two_restores_at_once_the_loser_keeps_no_image(self):
        saved, _ = self.start_counter()
        self.save(saved, "a")
        saved.fault("kill all")
        lab = self.start_elsewhere(saved, guest=obliging.COMMAND)
        with ThreadPoolExecutor() as threads:
            results = list(threads.map(lambda machine: self.abreast(lab, machine, "restore", "--yes"), "ab"))
        print(results)
        for machine, result in zip("ab", results):
            files = lab.run_on(machine, ["ls", f"{lab.layout.state_folder(machine)}/store"]).stdout
            self.assertEqual(".log" in files, result.returncode == 0, (result, files))

    def restore_elsewhere(self, saved, machine, **options):
        lab = self.start_elsewhere(saved, **{"guest": obliging.COMMAND} | options)
        self.assert_succeeds(result := self.abreast(lab, machine, "restore", "--yes"))
        self.assertRegex(result.stderr, r"Restoring: \d+% of \d+ MiB")
        lab.restart(30)
        return lab

    def test_saving_during_compactions_costs_the_load_nothing_and_shows_no_card(self):
        lab = self.start_lab(churn=50, churn_from="shared")
        with self.load(lab):
            for machine in "abab":
                self.save(lab, machine)
        self.assertEqual(lab.status()["epoch"], 1)
        self.assertIsNone(CARD_NUMBER.search(self.archive.read_bytes()[: 64 << 20]))

    def test_going_back_resets_connections_and_repeats_no_entropy_even_through_a_power_cut(self):
        lab, client = self.start_counter()
        self.assertEqual(ask(client, "next(numbers)"), 1)
        generators = "os.urandom(8)", "__import__('ssl').RAND_bytes(8)"
        drawn = {ask(client, each) for each in generators}  # so that OpenSSL's is seeded in the archive
        self.save(lab, "a")
        drawn |= {ask(client, each) for each in generators}
        self.assertEqual(ask(client, "next(numbers)"), 2)
        self.assert_refused(self.abreast(lab, "a", "restore", "--yes"), "is not lost")
        for cuts_power in (False, True):
            self.end_replicas(lab)
            self.assert_refused(self.abreast(lab, "b", "restore"), "Type the service's name")
            self.assert_succeeds(self.abreast(lab, "b", "restore", "--yes"))
            if cuts_power:
                self.cut_power_once_claimed(lab)
            lab.restart(30)
            with self.assertRaises((ConnectionResetError, BrokenPipeError)):
                ask(client, "next(numbers)")
            client = self.connect(lab, timeout_s=30)
            self.assertEqual(ask(client, "next(numbers)"), 2)
            for each in generators:
                self.assertNotIn(random := ask(client, each), drawn)
                drawn.add(random)

    def cut_power_once_claimed(self, lab):
        """Before the revived state has reached the disk, which is slow."""
        claims = lab.log("b").count("Serving from this machine's disk")
        lab.fault("slow-disk b")
        lab.fault("restart")
        lab.wait_for("the claim", lambda _: lab.log("b").count("Serving from this machine's disk") > claims, 30)
        lab.fault("kill all")
        lab.fault("heal")

    def test_an_archive_that_cannot_be_used_is_refused_and_costs_the_state_nothing(self):
        lab, client = self.start_counter()
        self.save(lab, "a")
        self.assertEqual(ask(client, "next(numbers)"), 1)
        self.end_replicas(lab)
        whole = self.archive.read_bytes()
        for contents in (whole[:-8192], whole[:-8192] + bytes(8192), b"no archive"):
            self.archive.write_bytes(contents)
            self.assert_refused(self.abreast(lab, "a", "restore", "--yes"), "is damaged, cut short, or no archive")
        self.archive.write_bytes(whole)
        for file, old, new, words in (
            (lab.layout.file(STORAGE_KEY), None, "ab" * 32, "another storage key"),
            (lab.layout.configuration("a"), 'mode = "lockstep"', 'mode = "periodic"', "service.mode differs"),
        ):
            text = Path(file).read_text()
            Path(file).write_text(text.replace(old or text, new))
            self.assert_refused(self.abreast(lab, "a", "restore", "--yes"), words)
            Path(file).write_text(text)
        lab.restart(30)
        self.assertEqual(ask(client, "next(numbers)"), 2)

    def test_a_disk_that_does_not_count_is_saved_only_on_request(self):
        lab, client = self.start_counter()
        self.assertEqual(ask(client, "next(numbers)"), 1)
        wait_steady(lab)
        lab.kill("primary")
        self.assertEqual(ask(client, "next(numbers)"), 2)
        lab.fault("kill all")
        self.save(lab, "a", "--even-if-stale")
        other = self.restore_elsewhere(lab, "b")
        self.assertEqual(ask(self.connect(other, timeout_s=30), "next(numbers)"), 2)

    def test_nor_is_one_that_has_been_put_back_to_an_older_copy(self):
        lab, client = self.start_counter()
        old = self.archive.with_name("old")
        shutil.copytree(lab.state_folder("b") / "store", old, ignore=shutil.ignore_patterns("blank-*", "draft"))
        self.assertEqual(ask(client, "next(numbers)"), 1)
        time.sleep(1)  # for a touch of the record, which says how far each disk has come
        wait_steady(lab)
        self.end_replicas(lab)
        with lab.disk("b") as folder:
            shutil.rmtree(folder / "store")
            shutil.copytree(old, folder / "store")
        self.assert_refused(self.abreast(lab, "b", "save"), "has lost checkpoints")
        self.save(lab, "a")
        # Without a stop, nothing but the other seats can show that.
        lab.restart(30)
        for words in ("pause arbiter", "kill b", "kill keeper", "kill-guest a", "resume"):
            lab.fault(words)
        self.assert_refused(self.abreast(lab, "a", "save"), "Start the service first")

    def test_nor_one_that_a_keeper_stood_in_for_when_the_service_was_stopped(self):
        lab, client = self.start_counter()
        wait_steady(lab)
        lab.fault("fail-disk b")
        self.assertEqual(ask(client, "next(numbers)"), 1)
        self.assertIn("saved on a. The disk of b lacks", lab.stop_service())
        lab.fault("heal")
        self.assert_refused(self.abreast(lab, "b", "save"), "has lost checkpoints")
        self.save(lab, "a")

    def test_nor_one_that_counts_only_because_etcd_has_been_rolled_back(self):
        lab, client = self.start_counter()
        wait_steady(lab)
        before = lab.status()
        lab.fault("snapshot arbiter")
        lab.stop(before["backup"])
        lab.wait_new_epoch(before, 15)
        self.assertEqual(ask(client, "next(numbers)"), 1)
        lab.fault("pause keeper")
        time.sleep(0.6)  # for its word to lapse, or two seats would put the record right
        lab.fault("rollback arbiter")
        lab.wait_for("the loss", lambda now: now["machines"][before["primary"]]["record_lost"], 20)
        self.assert_refused(self.abreast(lab, before["backup"], "save"), "rolled back")

    def test_it_brings_its_command_along_and_is_saved_through_a_link(self):
        lab, client = self.start_counter(storage=None)
        self.assertEqual(ask(client, "next(numbers)"), 1)
        self.archive.with_name("target").write_text("older")
        self.archive.symlink_to("target")
        self.save(lab, "a")
        self.assertTrue(self.archive.is_symlink())
        program = lab.state().nodes["a"].command[0]
        self.assert_refused(lab.run_on("a", ["sh", "-c", f"echo | {program} restore /dev/fd/0"]), "no regular file")
        lab.fault("kill all")
        other = self.restore_elsewhere(lab, "a", guest=[*obliging.COMMAND, "another"], storage=None)
        self.assertEqual(ask(self.connect(other, timeout_s=30), "next(numbers), sys.argv"), (2, ["-c"]))

    def test_a_shell_saves_with_the_key_that_systemd_has_given_the_unit(self):
        lab, _ = self.start_counter(storage=None)
        settings = Path(lab.layout.configuration("a"))
        settings.write_text(re.sub("key_file = .*", 'key_credential = "key"', settings.read_text()))
        unseal = f"install -D {lab.layout.file(STORAGE_KEY)} /run/credentials/abreast.service/key"
        script = f"mount -t tmpfs none /run; {unseal}; {lab.state().nodes['a'].command[0]} save {self.archive}"
        self.assert_succeeds(lab.run_on("a", ["unshare", "--mount", "sh", "-ec", script]))

    def test_a_spare_names_the_machines_that_can_save(self):
        lab = self.start_lab(spares=1)
        backup = lab.status()["backup"]
        self.assert_refused(self.abreast(lab, "c" if backup == "b" else "b", "save"), f"Run this on a or {backup}")
        self.assertIn("no replica", self.save(lab, "c" if backup == "b" else "b", "--skip-on-spare").stdout)
        self.assertFalse(self.archive.exists())

    def test_it_brings_its_program_along_for_machines_that_have_a_later_one(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        program = shutil.copy(built("authorizer"), folder)
        command = [program, "--port", "8583", "--cards", "131072"]
        lab = self.start_lab(guest=command)
        self.save(lab, "a")
        lab.fault("kill all")
        shutil.copy("/bin/sleep", folder / "later")
        os.rename(folder / "later", program)
        other = self.start_elsewhere(lab, guest=command)
        self.assert_succeeds(self.abreast(other, "a", "restore", "--yes"))
        other.fault("restart")
        other.wait_for("the service", lambda status: status["serving"], 30)
        with self.load(other):
            time.sleep(0.3)
