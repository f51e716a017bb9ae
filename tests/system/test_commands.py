"""An operator's commands: init, check, status, wait, and starting afresh."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
from pathlib import Path
from unittest import mock

from lab.arbiter import client_url
from lab.layout import ARBITER, FRONT, LINK, MEMBERS, ROOT, SERVICE_ADDRESS, address, built
from lab.machines import write_toml
from support import Load, SystemTest

TPM = """#!/bin/bash
[[ $2 == has-tpm2 ]] || SYSTEMD_CREDENTIAL_SECRET={secret} exec {real} "${{@/=tpm2/=host}}"
"""


def abreast(*words):
    return subprocess.run([built("abreast"), *map(str, words)], capture_output=True, text=True)


def spare_in(status):
    return next(name for name, each in status["machines"].items() if each["role"] == "spare")


class CommandTest(SystemTest):
    def assert_says(self, result, status, pattern):
        self.assertEqual(result.returncode, status, result.stderr)
        self.assertRegex(result.stderr if status else result.stdout, pattern)


class Files(CommandTest):
    cores = 2

    def setUp(self):
        super().setUp()
        self.out = Path(self.folder, "machines")
        shutil.rmtree(self.out, ignore_errors=True)

    def init(self, *machines, options=(), command=("/bin/sleep", 'a "word"')):
        words = ["--service", "lab", "--address", SERVICE_ADDRESS, "--interface", FRONT, *options]
        for machine in machines:
            words += ["--machine", f"{machine}={address(machine, LINK)}"]
        for member in MEMBERS:
            words += ["--etcd", client_url(member, False)]
        return abreast("init", "--out", self.out, *words, "--", *command)

    def contents(self):
        return {path: path.read_bytes() for path in self.out.rglob("*") if path.is_file()}

    def test_every_command_has_help(self):
        for command in json.loads(abreast("describe").stdout)["commands"]:
            self.assert_says(abreast(command["name"], "--help"), 0, re.escape(command["help"]))
        self.assertIn("/etc/abreast/abreast.toml", abreast("status", "--help").stdout)

    def test_init_keeps_keys_private_and_overwrites_nothing(self):
        self.assert_says(self.init("a", options=["--gateway", "nonsense"]), 1, "service.gateway")
        self.assertFalse(self.out.exists())
        self.assert_says(self.init("a", "b"), 0, "/etc/abreast on b")
        for path in (self.out, *self.out.glob("ca.*"), self.out / "b/link.key", self.out / "b/ca.pem"):
            self.assertEqual(path.stat().st_mode & 0o077, 0, path)
        settings = tomllib.loads((self.out / "a/abreast.toml").read_text())
        self.assertEqual(settings["guest"]["command"], ["/bin/sleep", 'a "word"'])
        before = self.contents()
        self.assert_says(self.init("c", "b"), 1, "exists already")
        self.assertEqual(self.contents(), before)

    def test_init_gives_every_machine_one_storage_key_even_one_that_is_added_later(self):
        self.assert_says(self.init("a", "b"), 0, "storage.key safe")
        self.assertNotRegex(self.init("c").stdout, "Storage is off")
        keys = [self.out / "storage.key", *(self.out / machine / "storage.key" for machine in "abc")]
        self.assertEqual(len({key.read_text() for key in keys}), 1)
        self.assertEqual({key.stat().st_mode & 0o777 for key in keys}, {0o600})
        path = self.out / "c/abreast.toml"
        self.assertEqual(tomllib.loads(path.read_text())["storage"]["mode"], "checkpoint")
        keys[-1].chmod(0o644)
        self.assert_says(abreast("check", path), 0, "Anyone can read .*storage.key")
        for key in keys:
            key.write_text("1234\n")
        self.assert_says(abreast("check", path), 1, "64 hexadecimal digits")
        self.assert_says(self.init("d"), 1, "64 hexadecimal digits")
        self.assertFalse((self.out / "d").exists())

    def test_init_adds_no_machine_while_the_others_storage_key_is_away(self):
        self.assert_says(self.init("a"), 0, "storage.key safe")
        (self.out / "storage.key").unlink()
        before = self.contents()
        for options in [], ["--storage", "checkpoint"]:
            self.assert_says(self.init("b", options=options), 1, "put it back")
        self.assertEqual(self.contents(), before)

    def test_a_machine_that_is_added_has_its_own_address_and_the_others_authority_and_storage(self):
        self.assert_says(self.init("a", options=["--storage", "log"]), 0, "on a")
        before = self.contents()
        self.assert_says(self.init(options=["--machine", f"b={address('a', LINK)}"]), 1, "Another machine has")
        self.assertEqual(self.contents(), before)
        self.assert_says(self.init("b"), 0, "on b")
        self.assertEqual(tomllib.loads((self.out / "b/abreast.toml").read_text())["storage"]["mode"], "log")
        for file in self.out.glob("ca.*"):
            file.unlink()
        before = self.contents()
        self.assert_says(self.init("c"), 1, "others' authority")
        self.assertEqual(self.contents(), before)

    def test_and_all_that_was_changed_by_hand_in_their_files(self):  # bug 1212
        self.init("a", options=["--volume", "/srv/cards"])
        path = self.out / "a/abreast.toml"
        path.write_text(path.read_text().replace("# allow =", "allow =").replace('"a"', '"a"\nhost = "rack1"'))
        self.assert_says(self.init("b", command=["/bin/true"]), 0, "So is guest.command")
        first, added = (tomllib.loads((self.out / machine / "abreast.toml").read_text()) for machine in "ab")
        self.assertEqual(added["outbound"]["allow"], ["198.19.0.1:8583"])
        first["link"]["address"], first["machine"]["name"] = f"{address('b', LINK)}:7400", "b"
        del first["machine"]["host"]
        self.assertEqual(added, first)

    def test_init_makes_volumes_of_the_folders_that_the_server_reads_as_it_serves(self):  # bug 154
        rates = Path(self.enterContext(tempfile.TemporaryDirectory()))
        rates.chmod(0o755)
        (rates / "visa").write_text("1")
        client = f"bash -c 'exec 3<>/dev/tcp/$HOST/$PORT; for f in {rates}/visa /etc/debian_version; do "
        client += "echo read $f >&3; read <&3; done'"
        server = [built("tests/drawing_server")]
        report = json.loads(abreast("doctor", "--json", "--client", client, "--", *server).stdout)
        self.assertEqual(report["data_folders"], [str(rates), "/etc"])
        self.assert_says(self.init("a", options=["--client", client], command=server), 0, "/etc .* can't be a volume")
        self.assertEqual(tomllib.loads((self.out / "a/abreast.toml").read_text())["guest"]["volumes"], [str(rates)])

    def test_init_allows_processes_only_to_a_server_that_starts_one(self):
        def written():
            return tomllib.loads((self.out / "a/abreast.toml").read_text())["guest"].get("max_processes")

        self.assert_says(self.init("a", command=[built("tests/forking_server")]), 0, "starts processes")
        self.assertEqual(written(), 256)
        shutil.rmtree(self.out)
        self.assertEqual(self.init("a", command=[built("tests/drawing_server")]).returncode, 0)
        self.assertIsNone(written())

    def give_tpm(self):
        """systemd's own sealing, with a secret in a file in the place of the chip."""
        tools = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (tools / "systemd-creds").write_text(TPM.format(real=shutil.which("systemd-creds"), secret=tools / "secret"))
        (tools / "systemd-creds").chmod(0o755)
        self.enterContext(mock.patch.dict(os.environ, PATH=f"{tools}:{os.environ['PATH']}"))

    def assert_is_sealed(self, folder, drop_in, place):
        storage = tomllib.loads((folder / "abreast.toml").read_text())["storage"]
        self.assertEqual(storage, {"mode": "checkpoint", "key_credential": "storage-key"})
        self.assertIn(f"LoadCredentialEncrypted=storage-key:{place}/storage-key.cred\n", drop_in.read_text())
        words = ["systemd-creds", "decrypt", "--name=storage-key", folder / "storage-key.cred"]
        self.assertEqual(subprocess.check_output(words, text=True).strip(), (self.out / "storage.key").read_text().strip())

    def test_init_seals_the_key_of_the_machine_that_it_runs_on_and_a_command_the_others(self):
        self.give_tpm()
        self.assert_says(self.init("b", options=["--machine", "a=127.0.0.1"]), 0, "(?s)a is sealed.*beside the data on b")
        self.assert_is_sealed(self.out / "a", self.out / "a/key.conf", "/etc/abreast")
        self.assertFalse((self.out / "a/storage.key").exists())
        self.assert_says(abreast("save", "x", self.out / "a/abreast.toml"), 1, "key:/etc/abreast/storage-key.cred`")
        self.assert_says(self.init("c"), 0, "beside the data on c")
        self.assert_says(abreast("seal-key", self.out / "c/abreast.toml", "--unit-folder", self.out / "unit"), 0, "shred")
        self.assert_is_sealed(self.out / "c", self.out / "unit/key.conf", (self.out / "c").resolve())

    def settings(self, machine):
        return tomllib.loads((self.out / machine / "abreast.toml").read_text())

    def test_init_always_writes_three_seats(self):
        beside_etcd = f"{address(MEMBERS[0], ARBITER)}:7400"
        self.assert_says(self.init("a", "b"), 0, f"keeper is the third seat, at {beside_etcd}")
        self.assertEqual(self.settings("keeper")["link"]["address"], beside_etcd)
        self.assertFalse((self.out / "keeper/storage.key").exists())
        self.assert_says(abreast("check", self.out / "keeper/abreast.toml"), 0, "^[^\n]* is valid.\n$")
        self.assert_says(self.init("c"), 0, "on c")
        self.assertEqual({self.settings(machine)["service"]["keeper"] for machine in "abc"}, {beside_etcd})
        self.assert_says(self.init(options=["--keeper", "k=198.18.2.9"]), 1, "a keeper already")

        shutil.rmtree(self.out)
        self.assertNotIn("keeper", self.init("a", "b", "c").stdout)
        self.assertNotIn("keeper", self.settings("a")["service"])

    def test_init_puts_no_keeper_on_a_replicas_machine_and_can_add_one_later(self):
        on_etcds = [word for name in MEMBERS[:2] for word in ("--machine", f"{name}={address(name, ARBITER)}")]
        self.assert_says(self.init(options=[*on_etcds, "--keeper", "k=198.18.2.1:7401"]), 1, "runs no replica")
        self.assertFalse(self.out.exists())
        self.assert_says(self.init(options=on_etcds), 0, f"third seat, at {address(MEMBERS[2], ARBITER)}:")
        shutil.rmtree(self.out / "keeper")
        words = ["--out", self.out, "--service", "lab", "--address", SERVICE_ADDRESS, "--etcd", "http://198.18.2.1:2379"]
        self.assert_says(abreast("init", *words), 1, "Give --machine")
        self.assert_says(abreast("init", *words, "--keeper", "k=198.18.2.9"), 0, 'put keeper = "198.18.2.9:7400" under')
        self.assertEqual(self.settings("k")["storage"]["mode"], "checkpoint")

    def test_init_without_storage_makes_a_key_for_tails_and_says_what_it_risks(self):
        self.assert_says(self.init("a", options=["--storage", "none"]), 0, "Storage is off")
        self.assert_says(self.init("b"), 0, "Storage is off")
        self.assertEqual({self.settings(name)["storage"]["mode"] for name in ("a", "b", "keeper")}, {"none"})
        self.assertEqual(len({(self.out / machine / "storage.key").read_text() for machine in "ab"}), 1)
        self.assert_says(abreast("check", self.out / "b/abreast.toml"), 0, "is valid")

    def test_init_floods_requests_unasked_only_on_an_overlay_with_fast_timing(self):
        overlay, fast = ["--router", "198.18.3.254"], ["--timing", "fast"]
        cases = [
            (fast, False),
            (overlay, False),
            (["--both-hear"], True),
            (overlay + fast, True),
            ([*overlay, *fast, "--no-both-hear"], False),
        ]
        for machine, (options, floods) in zip("abcde", cases):
            self.assert_says(self.init(machine, options=options), 0, "/etc/abreast")
            settings = tomllib.loads((self.out / machine / "abreast.toml").read_text())
            self.assertEqual(settings["service"].get("both_hear", False), floods, options)

    def test_what_init_writes_makes_a_pair_even_with_a_machine_added_later(self):
        lab = self.start_lab(unstarted=True)
        command = tomllib.loads(Path(lab.layout.configuration("a")).read_text())["guest"]["command"]
        self.assert_says(self.init("a", options=["--keeper", f"k={address('k', ARBITER)}"], command=command), 0, "on k")
        self.assert_says(self.init("b", command=command), 0, "/etc/abreast on b")
        for machine in "abk":
            target = Path(lab.layout.configuration(machine))
            text = (self.out / machine / "abreast.toml").read_text()
            text = text.replace("/run/abreast/admin.sock", lab.layout.admin_socket(machine))
            target.write_text(re.sub(r'"(\w+\.(pem|key))"', rf'"{self.out / machine}/\1"', text))
            self.assert_says(lab.abreast(machine, "check"), 0, "^[^\n]* is valid.\n$")
        lab.fault("restart")
        self.assert_says(lab.abreast("b", "wait", "--protected", "--timeout", "20"), 0, "Protected")

    def test_each_example_fits_what_init_writes_if_it_is_used_as_it_says(self):
        self.init("a")
        path = self.out / "a/abreast.toml"
        first = path.read_text()
        for example in Path(ROOT).glob("examples/*/*.toml"):
            self.assertIn("in place of any keys of the same names", example.read_text())
            settings = tomllib.loads(first)
            for section, keys in tomllib.loads(example.read_text()).items():
                settings[section] |= keys
            write_toml(path, settings)
            # The example's server and folder need not be on this machine.
            self.assertNotRegex(abreast("check", path).stderr, r"abreast\.toml:\d+", example)

    def test_check_names_the_line_and_refuses_timeouts_that_break_the_promise(self):
        self.init("a", options=["--days", "3"])
        path = self.out / "a/abreast.toml"
        os.chmod(self.out / "a/link.key", 0o644)
        self.assert_says(abreast("check", path), 0, "(?s)expires in.*Anyone can read.*is valid")
        good = path.read_text()
        line = good.splitlines().index("# guest_timeout_ms = 300") + 1
        path.write_text(good.replace("# guest_timeout_ms = 300", "guest_timeout_ms = 1050"))
        self.assert_says(abreast("check", path), 1, f"abreast.toml:{line}: .*over 2 s")
        result = abreast("check", path, "--json")
        report = json.loads(result.stdout)
        self.assertEqual((result.returncode, report["ok"], report["error"]["line"]), (1, False, line))
        path.write_text(good.replace('key = "link.key"', 'key = "../ca.key"'))
        self.assert_says(abreast("check", path), 1, "ca.key")
        login = '[arbiter]\nuser = "abreast"\npassword_file = "absent"'
        path.write_text(good.replace("http://", "https://").replace("[arbiter]", login))
        self.assert_says(abreast("check", path), 1, "password file")


class Watching(CommandTest):
    cores = 2

    def test_status_and_wait_follow_a_failover_and_the_next_resync(self):
        lab = self.start_lab(cards=1 << 20, link_mbit=600)  # so that a resync lasts for seconds
        for machine in "ab":
            both = r"(?s)lab: protected.*\na .*primary +serving\nb .*backup +in step"
            self.assert_says(lab.abreast(machine, "status"), 0, both)
        self.assertTrue(lab.report("b", "status")["protected"])

        command = [built("abreast"), "status", lab.layout.configuration("b"), "--watch"]
        watch = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(watch.kill)

        def watch_until(pattern):
            self.assertTrue(any(re.search(pattern, line) for line in watch.stdout))

        watch_until("lab: protected")
        lab.kill("primary")
        watch_until("NOT PROTECTED")
        stopped = lab.run_on("b", [built("abreast"), "status", lab.layout.configuration("a")])
        self.assert_says(stopped, 1, "Cannot get an answer.*names b as the primary")
        self.assert_says(lab.abreast("b", "wait", "--protected", "--timeout", "0.3"), 1, "Not prot")

        lab.fault("restart")
        bar = r"\[#+\.+\] \d+%, \d+ of \d+ MiB"
        result = lab.abreast("a", "wait", "--protected", "--timeout", "60")
        self.assert_says(result, 0, "Protected")
        self.assertRegex(result.stderr, "joining, NOT PROTECTED: resyncing " + bar)
        watch_until("resyncing " + bar)
        watch_until("lab: protected")
        self.assertEqual([each["resync_total_bytes"] for each in lab.status()["machines"].values()], [0, 0])

    def test_a_spare_does_not_take_the_record_of_a_dead_pair_for_protection(self):
        lab = self.start_lab(spares=1)
        spare = spare_in(lab.status())
        self.assert_says(lab.abreast(spare, "wait", "--protected", "--timeout", "10"), 0, "Protected")
        for words in ("pause arbiter", "kill primary,backup", "resume"):
            lab.fault(words)
        self.assert_says(lab.abreast(spare, "wait", "--protected", "--timeout", "3"), 1, "Not prot")

    def test_a_spare_says_protected_only_if_the_replicas_do(self):
        lab = self.start_lab(spares=1)
        first = lab.status()
        wait = [spare_in(first), "wait", "--protected", "--timeout"]

        def change_routes_to_etcd(verb):
            for member in MEMBERS:
                lab.run_on(first["backup"], ["ip", "route", verb, "blackhole", address(member, ARBITER)])

        change_routes_to_etcd("add")
        lab.wait_for("an obstacle", lambda now: not now["machines"][now["primary"]]["protected"])
        self.assert_says(lab.abreast(*wait, "2"), 1, "Not protected")
        lab.wait_for("the reason", lambda _: "etcd failed: http" in lab.output_of(first["backup"], "status"))
        change_routes_to_etcd("delete")
        self.assert_says(lab.abreast(*wait, "20"), 0, "Protected")

    def test_wait_in_a_fleet(self):
        lab = self.start_lab(pairs=2, spares=0)
        wait = ["wait", "--protected", "--timeout"]
        self.assert_says(lab.abreast("m2", *wait, "10"), 0, "Protected")
        lab.kill("backup")
        self.assert_says(lab.abreast("m2", *wait, "0"), 1, r"\(pair1 is \w+\)")
        self.assert_says(lab.abreast("m2", *wait, "10", "--service", "pair2"), 0, "Protected")

    def test_wait_in_a_fleet_does_not_take_a_dead_pairs_last_words_for_protection(self):
        lab = self.start_lab(pairs=1, spares=1)
        [spare] = lab.status()["spares"]
        wait = [spare, "wait", "--protected", "--timeout"]
        self.assert_says(lab.abreast(*wait, "10"), 0, "Protected")
        lab.fault("kill pair1:primary,pair1:backup")
        self.assert_says(lab.abreast(*wait, "0"), 1, "Not protected")


class StartingAfresh(CommandTest):
    def test_it_is_refused_while_a_replica_lives(self):
        lab = self.start_lab(spares=1)
        before = lab.status()
        spare, afresh = spare_in(before), ["create", "--discard-state", "--yes"]
        with Load(lab, connections=20):
            self.assert_says(lab.abreast(before["backup"], *afresh), 1, "this machine holds it")
            self.assert_says(lab.abreast(spare, *afresh), 1, "still writing")
            for role in ("primary", "backup"):
                lab.run_on(before[role], ["ip", "link", "set", ARBITER, "down"]).check_returncode()
            time.sleep(0.5)
            self.assert_says(lab.abreast(spare, *afresh), 1, "something answers")
        self.assertEqual(lab.status()["epoch"], before["epoch"])

    def test_it_asks_for_the_name(self):
        lab = self.start_lab()
        for words in ("pause arbiter", "kill a", "kill b", "resume", "restart"):
            lab.fault(words)

        def answer(text):
            typing = ["sh", "-c", f'printf "{text}" | "$@"', "sh"]
            return lab.abreast("a", "create", "--discard-state", wrapper=typing)

        for text in ("", r"yes\n"):
            self.assert_says(answer(text), 1, "(?s)Type the service's name.*nothing was changed")
        self.assertFalse(lab.status()["serving"])
        self.assert_says(answer(r"lab\n"), 0, "Created")
        lab.wait_protected()
