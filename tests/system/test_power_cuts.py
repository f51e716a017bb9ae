"""All that clients were told outlasts a loss of power on every machine at once (P7)."""

import os
import re
import shutil
import subprocess
import tempfile
import time
import tomllib
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from lab import power, processes, redis_server
from lab.layout import built
from lab.machines import STORAGE_KEY, write_toml
from lab.single_faults import wait_steady
from lab.state import State
from support import ServiceAtFault, obliging, on_cores
from support.faults import FaultTest
from support.obliging import ask
from test_redis import Connection
from test_security_secrets import CARD_NUMBER
from test_upkeep import change_settings

SERVES_WITHIN_S, PROTECTED_WITHIN_S = 15, 30
# Longer than a machine waits for the others before it claims the service from its disk.
CLAIMS_WITHIN_S = 10
# A replacement that fails is tried again every 30 s.
REPLACED_WITHIN_S = 100
NO_STORAGE = {"storage": {"mode": "none", "key_file": STORAGE_KEY}}
PARTS, PART_BYTES = 48, 1 << 20


def is_left_out(machine, status):
    return status["serving"] and machine not in status["storage"]["disks_that_count"]


def is_as_safe_as_it_gets(status):
    """A pair in which only one replica has storage is not protected while that disk counts."""
    primary = status["machines"].get(status["primary"]) or {}
    return status["protected"] or primary.get("obstacle") == "replica_without_storage"


class PowerCutTest(FaultTest):
    storage = None

    def cut_power(self, lab, while_off=lambda: None, protected=True):
        before = lab.status()
        lab.fault("kill all")
        while_off()
        lab.fault("restart")
        after = lab.wait_new_epoch(before, SERVES_WITHIN_S)
        return lab.wait_protected(PROTECTED_WITHIN_S) if protected else after

    def boot(self, lab, *nodes, wrapper=()):
        """Starts only those, from now on by way of `wrapper`."""
        with State.edit(lab.layout) as state:
            for node in nodes:
                state.nodes[node].command[:0] = wrapper
            power.restart(state, list(nodes))

    def copy_disk(self, lab, machine):
        """Gives a function that puts the copy back."""
        copy = os.path.join(self.enterContext(tempfile.TemporaryDirectory(dir=self.folder)), "disk")
        subprocess.run(["cp", "--sparse=always", lab.layout.disk(machine), copy], check=True)
        return lambda: shutil.move(copy, lab.layout.disk(machine))

    def start_counter(self, **options):
        """A lab, and a function that gives the next number, always on the same connection."""
        lab = self.start_lab(guest=obliging.COMMAND, **options)
        return lab, self.connect_counter(lab)

    def connect_counter(self, lab):
        client = self.connect(lab, timeout_s=30)
        ask(client, "exec('import itertools; numbers = itertools.count(1)', globals())")
        return lambda: ask(client, "next(numbers)")

    def assert_never_serves(self, lab):
        lab.fault("restart")
        with self.assertRaises(ServiceAtFault):
            lab.wait_for("the service", lambda status: status["serving"], CLAIMS_WITHIN_S)


class UnderLoad(PowerCutTest):
    def endure(self, strike, load=None, **options):
        lab = self.start_lab(**options)
        with self.load_through_an_outage(lab, trickle=0, patience=60, **load or {}) as client:
            time.sleep(0.5)
            strike(lab)
        self.assertEqual(client.result["closing_echoes"], client.result["connections_opened"])
        return lab

    def test_nothing_is_lost_and_no_disk_shows_a_card(self):
        def cut_and_search(lab):
            def search():
                for machine in "ab":
                    image = Path(lab.layout.disk(machine)).read_bytes()
                    self.assertIn(b".log", image)
                    self.assertIsNone(CARD_NUMBER.search(image), machine)

            self.cut_power(lab, search)

        self.endure(cut_and_search)

    def test_nor_with_a_spare_several_cores_and_a_tenth_of_answers_different(self):
        self.endure(self.cut_power, {"hw_share": 0.1}, spares=1, cores=2, threads=2)

    def test_nor_in_periodic_mode(self):
        self.endure(self.cut_power, mode="periodic")

    def test_nor_what_a_lone_replica_answered(self):
        def strike(lab):
            survivor = lab.kill("primary")["primary"]
            time.sleep(1)
            self.assertEqual(self.cut_power(lab)["primary"], survivor)

        self.endure(strike)

    def test_either_disk_is_enough(self):
        for role in ("primary", "backup"):
            with self.subTest(role):

                def strike(lab):
                    wiped = lab.status()[role]
                    self.assertNotEqual(self.cut_power(lab, lambda: lab.fault(f"wipe {wiped}"))["primary"], wiped)

                self.endure(strike).command("down")

    def test_a_full_disk_is_left_out_and_counts_again_once_it_has_room(self):
        def strike(lab):
            backup = lab.status()["backup"]
            filler = f"{lab.layout.state_folder(backup)}/filler"
            lab.run_on(backup, ["sh", "-c", f"fallocate -l 128G {filler}; sync {filler}"])
            status = lab.wait_for("the strike", lambda now: is_left_out(backup, now), 30)
            self.assertIn("Only the disk of", " ".join(status["risks"]))
            self.assertFalse(status["protected"])
            time.sleep(0.5)
            self.assertNotEqual(self.cut_power(lab, protected=False)["primary"], backup)
            lab.run_on(backup, ["rm", filler])
            lab.wait_protected(60)

        self.endure(strike)

    def test_a_skipped_sync_is_caught(self):
        lab = self.start_lab(plant="sync_skipped")
        with self.assertRaises(ServiceAtFault), self.load_through_an_outage(lab, trickle=0, patience=20):
            time.sleep(0.5)
            self.cut_power(lab)


class Compaction(PowerCutTest):
    def test_a_cut_while_both_disks_compact_loses_nothing(self):
        def is_compacting():
            stores = [machine["storage"] for machine in lab.status()["machines"].values() if machine]
            return len(stores) == 2 and all(each["compacting"] and each["compactions_total"] for each in stores)

        def write(part, seed):
            ask(client, f"parts[{part}].__setitem__(slice(None), Random({seed}).randbytes({PART_BYTES}))")
            expected[part] = zlib.crc32(Random(seed).randbytes(PART_BYTES))

        lab, expected = self.start_lab(guest=obliging.COMMAND), [zlib.crc32(bytes(PART_BYTES))] * PARTS
        client = self.connect(lab, timeout_s=60)
        ask(client, "exec('import zlib; from random import Random', globals())")
        ask(client, f"globals().update(parts=[bytearray({PART_BYTES}) for _ in range({PARTS})])")
        for seed in range(100 * PARTS):
            # The last answer then rests on a commit that lies among the pages of the new base.
            has_begun = seed >= PARTS and is_compacting()
            write(seed % PARTS, seed)
            if has_begun:
                break
        self.assertTrue(has_begun)
        self.cut_power(lab)
        self.assertEqual(ask(client, "list(map(zlib.crc32, parts))"), expected)


class Stopping(PowerCutTest):
    cores = 2

    @on_cores(4)
    def test_every_machine_ends_with_both_disks_counting_and_the_next_start_carries_on(self):
        lab = self.start_lab(spares=1)
        with self.load_through_an_outage(lab, trickle=0, patience=60):
            before, running = lab.status(), [lab.state().nodes[machine].process for machine in "abc"]
            unconfirmed = lab.run_on("c", ["sh", "-c", f"echo no | {built('abreast')} stop"])
            self.assertIn("not the service's name", unconfirmed.stderr)
            said = lab.command("abreast", "c", "stop", "--yes")
            self.assertCountEqual(re.findall(r"(\w+) has stopped", said), "abc")
            saved_on = re.search(r"saved on (\w+) and (\w+)", said).groups()
            self.assertCountEqual(saved_on, (before["primary"], before["backup"]))
            processes.wait_until_gone(running, 10)
            events = lab.report(lab.restart(PROTECTED_WITHIN_S)["primary"], "history")["events"]
            self.assertEqual(next(each["kind"] for each in events if each["epoch"] > before["epoch"]), "recovered")
            wait_steady(lab)

    @on_cores(4)
    def test_the_next_start_needs_no_spare(self):  # bug 997
        lab = self.start_lab(spares=1)
        # The load keeps the replicas saving to their last moment.
        with self.load_through_an_outage(lab, connections=10, rate=200, hw_share=0, trickle=0, patience=60):
            before, running = lab.wait_warm(30), [lab.state().nodes[machine].process for machine in "abc"]
            lab.output_of("a", "stop", "--yes")
            processes.wait_until_gone(running, 10)
            self.boot(lab, before["primary"], before["backup"])
            lab.wait_new_epoch(before, SERVES_WITHIN_S)

    def test_the_labs_restart_waits_for_its_stop(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        before = lab.status()
        lab.fault("stop all")
        lab.fault("restart")
        lab.wait_new_epoch(before, SERVES_WITHIN_S)
        self.assertEqual(count(), 2)

    def test_and_boots_etcd_after_a_stop_that_has_failed_without_it(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        for words in ("kill arbiter", "stop all", "restart"):
            lab.fault(words)
        members = lab.state().members
        lab.wait_for("etcd", lambda _: all(lab.state().nodes[member].process for member in members), 30)
        lab.wait_protected(PROTECTED_WITHIN_S)
        self.assertEqual(count(), 2)

    @on_cores(4)
    def test_a_second_stop_succeeds_and_no_order_comes_back_with_a_snapshot_of_etcd(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        for _ in range(2):
            lab.stop_service()
        for words in ("snapshot arbiter", "wipe arbiter", "restart"):
            lab.fault(words)
        wait_steady(lab, PROTECTED_WITHIN_S)
        lab.fault("rollback arbiter")
        wait_steady(lab, PROTECTED_WITHIN_S)
        self.assertEqual((count(), lab.log("a").count("An operator stops")), (2, 1))

    def test_two_stops_succeed_though_the_machines_take_different_orders(self):
        lab = self.start_lab(spares=1)
        spare = next(name for name, each in lab.wait_warm(30)["machines"].items() if each["role"] == "spare")
        lab.fault(f"pause {spare}")
        with ThreadPoolExecutor() as pool:
            replicas = set("abc") - {spare}
            stops = [pool.submit(lab.abreast, min(replicas), "stop", "--yes")]
            lab.wait_for("the first order", lambda _: all("An operator stops" in lab.log(each) for each in replicas))
            stops.append(pool.submit(lab.abreast, max(replicas), "stop", "--yes"))
            time.sleep(2)
            lab.fault("resume")
            for stop in stops:
                self.assert_succeeds(stop.result())

    def test_it_says_so_if_an_order_to_restart_stands(self):
        lab, count = self.start_counter()
        self.assertIn("It carries on", lab.stop_service())
        self.assertIn("the order stands", lab.abreast("a", "restart", "--yes", "--timeout", "1").stderr)
        self.assertIn("An order to restart stands", lab.stop_service())

    def test_a_machine_that_was_renamed_meanwhile_is_asked_to_take_its_name_back(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        lab.stop_service()
        change_settings(lab, "b", "machine", name="renamed")
        lab.fault("restart")
        lab.wait_for("the advice", lambda _: "If renamed is b under a new name" in lab.log("a"), 20)
        lab.fault("kill b")
        change_settings(lab, "b", "machine", name="b")
        lab.restart(PROTECTED_WITHIN_S)
        self.assertEqual(count(), 2)

    def test_without_etcd_nothing_is_stopped(self):
        lab, count = self.start_counter()
        lab.fault("pause arbiter")
        self.assertIn("Cannot reach etcd", lab.abreast("a", "stop", "--yes").stderr)
        self.assertEqual(count(), 1)

    def test_it_is_refused_without_storage(self):
        lab, count = self.start_counter(storage="none")
        self.assertEqual(count(), 1)
        self.assertIn("would lose", lab.abreast("a", "stop", "--yes").stderr)
        self.assertEqual(count(), 2)


class Upkeep(PowerCutTest):
    def service_each(self, lab, change, halfway="replica_without_storage", machines="ba"):
        """Restarts the machines in turn, with `change(machine, settings)` made to each one's file."""
        wait_steady(lab, PROTECTED_WITHIN_S)
        for machine in machines:
            running = lab.state().nodes[machine].process
            lab.fault(f"stop {machine}")
            processes.wait_until_gone([running], 20)
            path = Path(lab.layout.configuration(machine))
            change(machine, settings := tomllib.loads(path.read_text()))
            write_toml(path, settings)
            lab.fault("restart")
            if obstacle := {"b": halfway, "a": "k" in machines and "seat_without_storage"}.get(machine):
                lab.wait_for(obstacle, lambda now: now.get("obstacle") == obstacle, PROTECTED_WITHIN_S)
            else:
                wait_steady(lab, PROTECTED_WITHIN_S)

    def give_key(self, lab, name):
        Path(lab.layout.file(name)).write_text(os.urandom(32).hex())
        return {"mode": "checkpoint", "key_command": ["cat", lab.layout.file(name)]}

    def test_storage_is_turned_on_under_load(self):
        def change(machine, settings):
            settings["storage"] = {"mode": "checkpoint"} if machine == "k" else storage

        lab = self.start_lab(storage="none")
        storage = self.give_key(lab, "first.key")
        with self.load_through_an_outage(lab, trickle=0, patience=60):
            self.service_each(lab, change, machines="bak")
            lab.wait_for("both disks", lambda now: len(now["storage"]["disks_that_count"]) == 2)
            self.cut_power(lab)

    def test_the_key_is_changed_under_load(self):
        def change(machine, settings):
            lab.wait_for("the strike", lambda now: is_left_out(machine, now))
            lab.run_on(machine, ["rm", "-r", settings["storage"]["folder"]])
            settings["storage"] = storage

        lab = self.start_lab()
        storage = self.give_key(lab, "second.key")
        with self.load_through_an_outage(lab, trickle=0, patience=60):
            self.service_each(lab, change, "unlike_settings")
            self.cut_power(lab)

    def test_the_key_is_changed_on_two_machines_that_pause_when_alone(self):
        def change(machine, settings):
            lab.run_on(machine, ["rm", "-r", settings["storage"]["folder"]])
            settings["storage"] = storage

        lab, count = self.start_counter(set='service.when_alone="pause"')
        self.assertEqual(count(), 1)
        storage = self.give_key(lab, "second.key")
        self.service_each(lab, change, "unlike_settings")
        self.cut_power(lab)
        self.assertEqual(count(), 2)

    def test_storage_is_turned_off_under_load_and_no_disk_brings_back_its_old_state(self):
        lab = self.start_lab()
        with self.load(lab):
            self.service_each(lab, lambda _, settings: settings["storage"].update(mode="none"))
        self.assertEqual(lab.status()["storage"]["disks_that_count"], [])
        lab.fault("kill all")
        for path in map(Path, map(lab.layout.configuration, "ab")):
            path.write_text(path.read_text().replace('mode = "none"', 'mode = "checkpoint"'))
        self.assert_never_serves(lab)


class BackupWithoutStorage(PowerCutTest):
    def start(self):
        lab, count = self.start_counter()
        wait_steady(lab)
        backup = lab.status()["backup"]
        lab.kill("backup")
        path = Path(lab.layout.configuration(backup))
        write_toml(path, tomllib.loads(path.read_text()) | NO_STORAGE)
        lab.fault("restart")
        status = lab.wait_for("the pair", is_as_safe_as_it_gets, PROTECTED_WITHIN_S)
        self.assertEqual(count(), 1)
        return lab, count, status

    def test_its_takeover_does_not_give_up_the_only_disk(self):
        lab, count, before = self.start()
        lab.fault("kill primary")
        lab.wait_for("the takeover", lambda now: now["primary"] == before["backup"])
        time.sleep(1.5)
        self.cut_power(lab, protected=False)
        self.assertEqual((count(), before["protected"]), (2, False))

    def test_what_it_answers_meanwhile_outlasts_a_power_cut_on_that_disk_and_the_keepers(self):
        lab, count, _ = self.start()
        lab.kill("primary")
        self.assertEqual(count(), 2)
        self.cut_power(lab, protected=False)
        self.assertEqual(count(), 3)

    def test_nor_does_a_spare_without_storage_give_that_disk_up(self):
        lab, count = self.start_counter(spares=1)
        lab.wait_warm(PROTECTED_WITHIN_S)
        storing = lab.status()["primary"]
        others = set("abc") - {storing}
        lab.fault(f"kill {','.join(others)}")
        for path in map(Path, map(lab.layout.configuration, others)):
            write_toml(path, tomllib.loads(path.read_text()) | NO_STORAGE)
        lab.fault("restart")
        lab.wait_for("the pair", lambda now: not now["protected"] and is_as_safe_as_it_gets(now), PROTECTED_WITHIN_S)
        self.assertEqual(count(), 1)
        lab.fault(f"kill {storing}")
        lab.wait_for("a pair without it", lambda now: {now["primary"], now["backup"]} == others, PROTECTED_WITHIN_S)
        lab.fault("restart")
        self.assertEqual((count(), lab.status()["storage"]["disks_that_count"]), (2, [storing]))
        self.cut_power(lab, protected=False)
        self.assertEqual(count(), 3)

    def test_it_stops_with_the_rest(self):
        lab, count, before = self.start()
        self.assert_succeeds(lab.abreast(before["primary"], "stop", "--yes"))
        for words in ("kill all", "restart"):
            lab.fault(words)
        self.assertEqual(count(), 2)


class SlowDisks(PowerCutTest):
    def test_one_is_left_out_within_the_promised_stall_and_comes_back(self):
        lab = self.start_lab()
        with self.load(lab):
            for role in ("backup", "primary"):
                wait_steady(lab, PROTECTED_WITHIN_S)
                slow = lab.status()[role]
                lab.fault(f"slow-disk {slow}")
                lab.wait_for("the strike", lambda now: is_left_out(slow, now))
                lab.fault("heal")
            wait_steady(lab, PROTECTED_WITHIN_S)

    def assert_spare_replaces(self, role):
        lab = self.start_lab(spares=1)
        with self.load_through_an_outage(lab, trickle=0, patience=60):
            wait_steady(lab, PROTECTED_WITHIN_S)
            slow = lab.status()[role]
            others = set("abc") - {slow}

            def is_replaced(now):
                replicas = {now["primary"], now["backup"]}
                return now["protected"] and others == replicas == set(now["storage"]["disks_that_count"])

            lab.fault(f"slow-disk {slow}")
            # Only the disk of the machine that came in is left to serve from.
            wiped = lab.wait_for("the spare to replace it", is_replaced, REPLACED_WITHIN_S)["primary"]
            after = self.cut_power(lab, lambda: [lab.fault("heal"), lab.fault(f"wipe {wiped}")])
            self.assertEqual({after["primary"]}, others - {wiped})

    def test_a_spare_replaces_a_backup_whose_disk_was_struck(self):
        self.assert_spare_replaces("backup")

    def test_and_a_primary(self):
        self.assert_spare_replaces("primary")


class BadDisks(PowerCutTest):
    cores = 2

    def leave_a_disk_behind(self):
        """All is off, and only the survivor's disk and the keeper's have the second answer."""
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        survivor = lab.kill("backup")["primary"]
        self.assertEqual(count(), 2)
        lab.fault("kill all")
        return lab, count, survivor

    def test_a_disk_that_was_left_behind_goes_on_with_the_keepers_tail(self):
        lab, count, survivor = self.leave_a_disk_behind()
        lab.fault(f"wipe {survivor}")
        self.assertNotEqual(lab.restart(PROTECTED_WITHIN_S)["primary"], survivor)
        self.assertEqual(count(), 3)

    def test_and_without_that_waits_for_the_disk_that_counts(self):
        lab, count, survivor = self.leave_a_disk_behind()
        put_back = self.copy_disk(lab, survivor)
        lab.fault(f"wipe {survivor},k")
        self.assert_never_serves(lab)
        lab.fault(f"kill {survivor}")
        put_back()
        lab.fault("restart")
        self.assertEqual(count(), 3)

    def test_a_joiner_goes_on_from_its_old_disk_which_is_then_enough(self):
        lab, count, survivor = self.leave_a_disk_behind()
        (joiner,) = set("ab") - {survivor}
        for words in (f"slow-disk {survivor}", "restart"):
            lab.fault(words)
        lab.wait_for("the joiner to read its disk", lambda _: "has read its disk" in lab.log(joiner), 20)
        lab.fault("heal")
        self.assertEqual(count(), 3)
        self.assertEqual(lab.wait_protected(60)["machines"][joiner]["storage"]["compactions_total"], 0)
        self.assertEqual(self.cut_power(lab, lambda: lab.fault(f"wipe {survivor}"))["primary"], joiner)
        self.assertEqual(count(), 4)

    def test_old_copies_of_both_disks_never_serve(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        put_back = [self.copy_disk(lab, machine) for machine in "ab"]
        self.assertEqual(count(), 2)
        time.sleep(1)  # for the keeper to note how far the pair has come
        lab.fault("kill all")
        for each in put_back:
            each()
        self.assert_never_serves(lab)

    def test_an_old_copy_of_one_gives_way_to_the_other(self):
        lab, count = self.start_counter()
        put_back = self.copy_disk(lab, "a")
        self.assertEqual(count(), 1)
        self.assertEqual(self.cut_power(lab, put_back)["primary"], "b")
        self.assertEqual(count(), 2)

    def test_a_damaged_store_gives_way_to_the_other(self):
        def damage():
            with lab.disk("a") as folder:
                largest = max((folder / "store").iterdir(), key=lambda path: path.stat().st_size)
                with largest.open("r+b") as file:
                    file.seek(100_000)
                    file.write(b"damage")

        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        self.assertEqual(self.cut_power(lab, damage)["primary"], "b")
        self.assertEqual(count(), 2)

    def test_plain_create_does_not_start_empty_over_the_disks_after_etcd_is_wiped(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        for machine in "ab":
            kept = lab.state_folder(machine) / "records/lab"
            lab.wait_for("the kept record", lambda _: kept.exists() and "disks" in kept.read_text())
            lab.run_on(machine, ["sync", "--file-system", lab.layout.state_folder(machine)])
        for words in ("kill a,b,k", "wipe arbiter"):
            lab.fault(words)
        self.assert_create_is_refused_on_b(lab, "a")
        lab.fault("restart")
        self.assertEqual(count(), 2)

    def assert_create_is_refused_on_b(self, lab, disk):
        """Alone it can't bring the service back, which two seats would do by themselves."""
        self.boot(lab, "b")
        lab.wait_for("b", lambda status: status["machines"]["b"])
        refusal = lab.abreast("b", "create", "--yes")
        self.assertEqual(refusal.returncode, 1)
        self.assertRegex(refusal.stderr, f"may still be on the disk of {disk}")

    @on_cores(4)
    def test_nor_on_a_machine_that_has_never_seen_the_service(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        wait_steady(lab)
        for words in ("kill a,b,k", "wipe b", "wipe arbiter"):
            lab.fault(words)
        self.boot(lab, "a")
        lab.wait_for("a", lambda status: status["machines"]["a"])
        time.sleep(2)
        self.assert_create_is_refused_on_b(lab, "a")

    def test_a_wrong_key_gets_a_clear_error_and_harms_nothing(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        key = Path(lab.layout.file(STORAGE_KEY))
        right = key.read_text()
        lab.fault("kill all")
        key.write_text(os.urandom(32).hex())
        lab.fault("restart")
        processes.wait_until_gone([lab.state().nodes[machine].process for machine in "ab"], 30)
        for machine in "ab":
            # The lab's disk shares the log, and libfuse may complain as that is unmounted.
            lines = [line for line in lab.log(machine).splitlines() if not line.startswith("fuse: ")]
            self.assertRegex(lines[-1], re.compile("key", re.IGNORECASE))
        key.write_text(right)
        lab.fault("restart")
        self.assertEqual(count(), 2)


class Databases(PowerCutTest):
    def volume(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        shutil.chown(folder, "nobody")
        return folder

    def test_redis_that_syncs_each_write_loses_nothing(self):
        folder = self.volume()
        command = redis_server.command("--dir", folder, "--appendonly", "yes", "--appendfsync", "always")
        lab = self.start_lab(guest=command, set=f'guest.volumes=["{folder}"]')
        redis = Connection(self.connect(lab, timeout_s=30, port=redis_server.PORT))
        for debit in range(1, 301):
            self.assertEqual(redis("INCR", "debits"), debit)
        logged = re.search(r"aof_current_size:\d+", redis("INFO", "persistence"))[0]
        self.cut_power(lab)
        self.assertIn(logged + "\r\n", redis("INFO", "persistence"))
        self.assertEqual(redis("INCR", "debits"), 301)

    def test_sqlite_has_every_commit_in_its_file(self):
        folder = self.volume()
        lab = self.start_lab(guest=obliging.COMMAND, set=f'guest.volumes=["{folder}"]')
        client = self.connect(lab, timeout_s=30)
        opening = f"__import__('sqlite3').connect('{folder}/cards.db', isolation_level=None)"
        ask(client, f"globals().update(writer={opening})")
        ask(client, "writer.execute('create table debits (number)').rowcount")
        for number in range(100):
            self.assertEqual(ask(client, f"writer.execute('insert into debits values ({number})').rowcount"), 1)
        self.cut_power(lab)
        self.assertEqual(ask(client, f"{opening}.execute('pragma integrity_check').fetchall()"), [("ok",)])
        rows = ask(client, f"{opening}.execute('select count(*), sum(number) from debits').fetchone()")
        self.assertEqual(rows, (100, sum(range(100))))
