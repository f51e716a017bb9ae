"""Neither a member of etcd that has gone astray nor an operator's command brings back an old state."""

import os
import select
import shutil
import time
from pathlib import Path

from lab import arbiter, power, processes
from lab.layout import ARBITER, LINK, MEMBERS, address
from lab.single_faults import wait_steady
from lab.state import State
from lab.status import is_paired
from support.far_arbiter import FarArbiter, WithoutRestoration
from support.faults import FaultTest

COUNTER = """
import itertools, socket, threading
numbers = itertools.count(1)
def serve(connection):
    for _ in connection.makefile():
        connection.sendall(b"%d" % next(numbers))
listener = socket.create_server(("", 7000))
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
AFRESH = ("create", "--discard-state", "--yes")


def count(connection):
    connection.sendall(b"\n")
    return int(connection.recv(100))


class CounterTest(FaultTest):
    def start_counter(self, **options):
        lab = self.start_lab(guest=["/usr/bin/python3", "-c", COUNTER], **options)
        wait_steady(lab)
        return lab, self.connect(lab, timeout_s=20, port=7000)

    def wait_record_lost(self, lab, machine):
        lab.wait_for("the loss", lambda now: (now["machines"][machine] or {}).get("record_lost"))

    def assert_no_old_answer(self, lab, client, latest, heal=lambda: None):
        """Clients may have to wait until all machines are back, but the answers go on from `latest`."""
        client.sendall(b"\n")
        select.select([client], [], [], 5)
        heal()
        lab.fault("restart")
        self.assertEqual(int(client.recv(100)), latest + 1)
        lab.wait_protected(30)
        self.assertEqual(count(client), latest + 2)

    def assert_refused(self, result, reason):
        self.assertEqual(result.returncode, 1, result.stdout)
        self.assertIn(reason, result.stderr)


class Members(CounterTest):
    def take_disk(self, lab, member):
        lab.fault(f"kill {member}")
        processes.wait_until_gone(lab.state().nodes[member].dying)
        shutil.rmtree(lab.layout.file(os.path.join(arbiter.DATA, member)))

    def test_one_that_is_rebuilt_as_a_cluster_of_its_own_is_not_believed(self):
        lab, client = self.start_counter()
        self.take_disk(lab, "etcd1")
        with State.edit(lab.layout) as state:
            alone = f"--initial-cluster=etcd1=http://{address('etcd1', ARBITER)}:2380"
            state.nodes["etcd1"].command.append(alone)
        lab.fault("restart")
        stray = ["etcdctl", f"--endpoints={arbiter.client_url('etcd1', False)}"]
        lab.wait_for("the stray", lambda _: lab.run_on("a", [*stray, "get", "x"]).returncode == 0)
        wait_steady(lab)
        primary = lab.status()["primary"]
        for verb in ("add", "del"):
            for member in ("etcd2", "etcd3"):
                route = ["ip", "route", verb, "blackhole", str(address(member, ARBITER))]
                self.assert_succeeds(lab.run_on(primary, route))
            time.sleep(1.5)
        self.assertNotIn("lost the pair's record", lab.log(primary))
        self.fail_over(lab)
        self.assertEqual(count(client), 1)

    def test_one_that_has_lost_its_disk_stays_out_until_it_is_replaced_as_the_documents_say(self):
        lab, client = self.start_counter()
        self.assertEqual(count(client), 1)
        first = lab.state().nodes["etcd1"].command
        cluster = [word for word in first if word.startswith("--initial-cluster=")]
        usual = [word for word in first if word not in cluster]
        usual.append("--initial-cluster-state=existing")

        def etcdctl(member, *words):
            return lab.run_on(
                "a", ["etcdctl", f"--endpoints={arbiter.client_url(member, False)}", *words]
            )

        def insist(member, *words):
            lab.wait_for(" ".join(words), lambda _: etcdctl(member, *words).returncode == 0, 30)

        def start(command):
            with State.edit(lab.layout) as state:
                state.nodes["etcd1"].command = command
            lab.fault("restart")

        insist("etcd2", "member", "list")
        listed = etcdctl("etcd2", "member", "list").stdout.splitlines()
        [old] = [line.split(",")[0] for line in listed if "etcd1" in line]
        self.take_disk(lab, "etcd1")
        start(usual)
        processes.wait_until_gone([lab.state().nodes["etcd1"].process], 20)
        self.take_disk(lab, "etcd1")
        insist("etcd2", "member", "remove", old)
        peer_url = f"--peer-urls=http://{address('etcd1', ARBITER)}:2380"
        insist("etcd2", "member", "add", "etcd1", peer_url)
        start(usual + cluster)
        insist("etcd1", "endpoint", "health")
        lab.fault("kill etcd1")
        start(usual)
        insist("etcd1", "endpoint", "health")
        wait_steady(lab)
        lab.fault("kill primary,etcd2")
        self.assertEqual(count(client), 2)

    def test_one_that_stands_still_as_the_primary_dies_with_another_only_delays_the_takeover(self):
        lab, client = self.start_counter()
        self.assertEqual(count(client), 1)
        primary = lab.status()["primary"]
        lab.fault("pause etcd2")
        lab.fault(f"kill {primary},etcd1")
        time.sleep(2)
        lab.fault("resume")
        self.assertEqual(count(client), 2)

    def test_one_that_votes_with_an_empty_disk_does_not_bring_back_a_replaced_primary(self):
        lab, client = self.start_counter()
        before = lab.status()
        old, new = before["primary"], before["backup"]
        lab.fault(f"cut {old},etcd1")
        lab.wait_new_epoch(before)
        self.assertEqual(count(client), 1)
        self.take_disk(lab, "etcd2")
        for words in ("cut etcd2", "restart"):
            lab.fault(words)
        time.sleep(2)
        for words in (f"pause {new},etcd3", "heal", f"cut {new},etcd3", "resume"):
            lab.fault(words)
        client.sendall(b"\n")
        time.sleep(3)
        lab.fault("heal")
        self.assertEqual(int(client.recv(100)), 2)

    def test_a_backup_that_wakes_after_a_rollback_asks_the_spare_that_has_taken_its_place(self):
        lab, client = self.start_counter(spares=1)
        before = lab.wait_warm()
        [spare] = set(before["machines"]) - {before["primary"], before["backup"]}
        for words in ("cut arbiter", "snapshot arbiter", "pause backup", "heal"):
            lab.fault(words)
        lab.wait_for("the spare to join", lambda now: now["backup"] == spare and is_paired(now), 20)
        self.assertEqual(count(client), 1)
        link = ["ip", "link", "set", ARBITER]
        self.assert_succeeds(lab.run_on(spare, [*link, "down"]))
        for words in (f"kill {before['primary']}", "rollback arbiter", "resume"):
            lab.fault(words)
        self.assert_no_old_answer(lab, client, 1, lambda: self.assert_succeeds(lab.run_on(spare, [*link, "up"])))

    def test_a_backup_that_wakes_after_a_rollback_asks_its_primary(self):
        lab, client = self.start_counter()
        before = lab.status()
        for words in ("cut arbiter", "snapshot arbiter", "pause backup", "heal"):
            lab.fault(words)
        lab.wait_new_epoch(before)
        self.assertEqual(count(client), 1)
        lab.fault("rollback arbiter")
        lab.fault("resume")
        self.assertEqual(count(client), 2)
        lab.wait_protected()

    def test_a_backup_that_wakes_after_a_rollback_heeds_its_primarys_restarted_machine(self):
        lab, client = self.start_counter()
        before = lab.status()
        old = before["primary"]
        for words in ("cut arbiter", "snapshot arbiter", "pause backup", "heal"):
            lab.fault(words)
        lab.wait_new_epoch(before)
        self.assertEqual(count(client), 1)
        kept = lab.state_folder(old) / "records/lab"
        lab.wait_for("the disk", lambda _: '"backup":null' in kept.read_text())
        for words in (f"kill {old}", "rollback arbiter", "restart"):
            lab.fault(words)
        lab.wait_for("the spare", lambda now: (now["machines"][old] or {}).get("epoch"))
        lab.fault("resume")
        self.assertEqual(count(client), 2)

    def test_a_fleets_stale_primary_does_not_return_with_a_rolled_back_record(self):
        lab = self.start_lab(pairs=1, spares=1, guest=["/usr/bin/python3", "-c", COUNTER])
        client = self.connect(lab, timeout_s=20, port=7000)
        wait_steady(lab)
        before = lab.status()
        stale = before["primary"]

        def block(verb):
            """So that no request of the stale primary's shows it a revision after the snapshot."""
            for member in MEMBERS:
                route = ["ip", "route", verb, "blackhole", str(address(member, ARBITER))]
                self.assert_succeeds(lab.run_on(stale, route))

        for words in ("cut arbiter", f"pause {stale}", "snapshot arbiter"):
            lab.fault(words)
        block("add")
        lab.fault("heal")
        after = lab.wait_new_epoch(before, 20)
        self.assertEqual(count(client), 1)
        for words in (f"kill {after['primary']}", "rollback arbiter"):
            lab.fault(words)
        block("del")
        lab.fault("resume")
        self.assert_no_old_answer(lab, client, 1)

    def restore_by_etcdctl_while_the_backup_sleeps(self, extra_sleep_s):
        lab, client = self.start_counter()
        before, snapshot = lab.status(), lab.layout.file("snapshot")
        old, stale = before["primary"], before["backup"]
        etcdctl = ["etcdctl", f"--endpoints={arbiter.client_url('etcd1', False)}", "snapshot"]
        self.assert_succeeds(lab.run_on(old, ["ip", "link", "set", ARBITER, "down"]))
        time.sleep(2)  # for some revisions
        lab.fault(f"pause {stale}")
        self.assert_succeeds(lab.run_on("etcd1", [*etcdctl, "save", snapshot]))
        self.assert_succeeds(lab.run_on(old, ["ip", "link", "set", ARBITER, "up"]))
        lab.wait_new_epoch(before)
        self.assertEqual(count(client), 1)
        time.sleep(extra_sleep_s)
        lab.fault(f"kill {old}")
        for member in MEMBERS:
            self.take_disk(lab, member)
            kept = ("--name=", "--data-dir=", "--initial-cluster=", "--initial-advertise-peer")
            flags = [word for word in lab.state().nodes[member].command if word.startswith(kept)]
            self.assert_succeeds(lab.run_on("clients", [*etcdctl, "restore", snapshot, *flags]))
        with State.edit(lab.layout) as state:
            power.restart(state, MEMBERS)
        lab.fault("resume")
        return client

    def test_a_backup_that_wakes_after_etcdctl_has_restored_etcd_first_catches_up(self):
        self.assertEqual(count(self.restore_by_etcdctl_while_the_backup_sleeps(extra_sleep_s=1)), 2)

    def test_however_briefly_it_has_slept(self):
        """That takes under a second only now and then."""
        self.assertEqual(count(self.restore_by_etcdctl_while_the_backup_sleeps(extra_sleep_s=0)), 2)


class HiddenMembers(CounterTest):
    def test_bar_no_takeover(self):
        lab = self.start_lab(
            guest=["/usr/bin/python3", "-c", COUNTER],
            set=f'arbiter.endpoints=["{arbiter.client_url("etcd1", False)}"]',
        )
        client = self.connect(lab, timeout_s=20, port=7000)
        self.assertEqual(count(client), 1)
        for machine in "ab":
            for member in ("etcd2", "etcd3"):
                route = ["ip", "route", "add", "prohibit", str(address(member, ARBITER))]
                self.assert_succeeds(lab.run_on(machine, route))
        self.assert_refused(lab.abreast("a", *AFRESH), "is not lost")
        lab.kill("backup")
        lab.restart()
        wait_steady(lab)
        lab.kill("primary")
        self.assertEqual(count(client), 2)


class Commands(CounterTest):
    def wipe_etcd_and_create(self, lab, client, spare):
        """The pair would put its record back at once, and `create` then has no need to look for it."""
        self.assertEqual(count(client), 1)
        relays = [WithoutRestoration(lab, machine, 0) for machine in set("abc") - {spare}]
        lab.fault("wipe arbiter")
        self.assert_refused(lab.abreast(spare, "create", "--yes"), "is not lost")
        for relay in relays:
            relay.loses = False
        self.assertEqual(count(client), 2)

    def test_create_is_refused_beside_a_pair_whose_record_was_wiped(self):
        lab, client = self.start_counter(spares=1)
        [spare] = [name for name, its in lab.status()["machines"].items() if its["role"] == "spare"]
        self.wipe_etcd_and_create(lab, client, spare)

    def test_create_finds_a_silent_primary_of_which_it_knows_nothing(self):
        lab, client = self.start_counter()
        self.assertEqual(count(client), 1)
        survivor = lab.kill("b")["primary"]
        lab.fault("pause keeper")
        time.sleep(0.6)  # for its word to lapse, or two seats would put the record back
        lab.fault("wipe arbiter")
        self.wait_record_lost(lab, survivor)
        for words in ("wipe b", "restart"):
            lab.fault(words)
        self.assert_silent(lab, 1)
        self.assert_refused(lab.abreast("b", "create", "--yes"), f"{survivor} is alive")
        lab.fault("resume")
        self.assertEqual(count(client), 2)

    def reboot_and_build_etcd_at_new_addresses(self, survivor_is_told, disk_is_kept):
        lab, client = self.start_counter()
        self.assertEqual(count(client), 1)
        survivor = lab.kill("backup")["primary"]
        rebooted = "b" if survivor == "a" else "a"
        lab.fault("kill arbiter")
        with State.edit(lab.layout) as state:
            for member in state.members:
                command = state.nodes[member].command
                command[:] = [word.replace(":2379", ":2479") for word in command]
        for machine in "ab" if survivor_is_told else rebooted:
            file = Path(lab.layout.configuration(machine))
            file.write_text(file.read_text().replace(":2379", ":2479"))
        if not disk_is_kept:
            lab.fault(f"wipe {rebooted}")
        lab.fault("wipe arbiter")
        lab.fault("restart")
        lab.wait_for("its start", lambda now: now["machines"][rebooted])
        time.sleep(3)
        return lab, survivor, rebooted

    def test_and_one_that_has_yet_to_take_up_an_etcd_at_new_addresses(self):
        lab, survivor, rebooted = self.reboot_and_build_etcd_at_new_addresses(True, True)
        self.assert_refused(lab.abreast(rebooted, "create"), f"{survivor} is alive")

    def test_even_from_a_machine_with_a_new_disk(self):
        lab, survivor, rebooted = self.reboot_and_build_etcd_at_new_addresses(True, False)
        lab.wait_for("the notice", lambda _: "has been told" in lab.log(survivor), 20)
        self.assert_refused(lab.abreast(rebooted, "create", "--yes"), f"{survivor} is alive")

    def test_and_one_that_has_not_been_given_the_new_addresses(self):
        lab, survivor, rebooted = self.reboot_and_build_etcd_at_new_addresses(False, True)
        self.assert_refused(lab.abreast(rebooted, "create", "--yes"), f"{survivor} is alive")

    def test_create_is_refused_under_another_name_where_no_arp_can_tell(self):
        lab, client = self.start_counter(spares=1, routed=True)
        [spare] = [name for name, its in lab.status()["machines"].items() if its["role"] == "spare"]
        lab.stop(spare)
        file = Path(lab.layout.configuration(spare))
        file.write_text(file.read_text().replace('name = "lab"', 'name = "north"'))
        self.assert_refused(lab.abreast(spare, "create", "--yes"), "state of north is not lost")
        self.assertEqual(count(client), 1)

    def test_create_waits_for_the_living_to_reach_an_etcd_that_has_just_come_back_empty(self):
        lab, client = self.start_counter(spares=1, routed=True, set=["arbiter.touch_ms=3000"])
        [spare] = [name for name, its in lab.status()["machines"].items() if its["role"] == "spare"]
        lab.stop(spare)
        lab.fault(f"wipe {spare}")
        self.wipe_etcd_and_create(lab, client, spare)

    def test_create_finds_a_lone_primary_that_has_lost_only_etcd(self):
        lab, _ = self.start_counter()
        # b's replica stays down: one that had joined in time would be refused for having the state itself.
        lab.fault("stop b")
        lab.wait_for("a lone primary", lambda now: now["serving"] and now["backup"] is None and not now["machines"]["b"])
        self.assert_succeeds(lab.run_on("a", ["ip", "link", "set", ARBITER, "down"]))
        self.assert_silent(lab, 1)
        self.assert_refused(lab.abreast("b", *AFRESH), "a is alive")

    def wake_after_a_fresh_start(self, **options):
        lab, _ = self.start_counter(**options)
        stale = lab.kill("a")["primary"]
        lab.fault(f"pause {stale}")
        lab.fault("restart")
        self.assertIn("No answer from", lab.abreast("a", *AFRESH).stderr)
        lab.wait_for("the service", lambda now: (now["machines"]["a"] or {}).get("serving"))
        client = self.connect(lab, timeout_s=20, port=7000)
        self.assertEqual(count(client), 1)
        lab.fault("resume")
        self.wait_record_lost(lab, stale)
        return lab, client, stale

    def test_a_replica_that_has_lost_its_links_address_is_not_revived_over_its_successor(self):
        lab, client, stale = self.wake_after_a_fresh_start(routed=True)
        self.assert_succeeds(lab.run_on(stale, ["ip", "address", "flush", "dev", LINK]))
        revival = lab.abreast(stale, "restore-record", "--revive", "--yes")
        self.assert_refused(revival, "still writing")
        self.assertEqual(count(client), 2)

    def test_a_replica_that_was_given_up_is_not_revived_over_its_successor_and_can_be_stopped(self):
        lab, client, stale = self.wake_after_a_fresh_start()
        self.assert_refused(lab.abreast(stale, "restore-record", "--revive", "--yes"), "a is alive")
        self.assertEqual(count(client), 2)
        lab.fault(f"stop {stale}")
        processes.wait_until_gone([lab.state().nodes[stale].process], 10)


class UnansweredEnrolment(CounterTest):
    storage = None

    def test_a_primary_restores_the_record_beside_a_joiner_that_alone_has_read_its_enrolment(self):
        lab, client = self.start_counter()
        self.assertEqual(count(client), 1)
        primary = lab.status()["primary"]
        lab.kill("backup")

        def has_enrolled(_=None):
            return lab.log(primary).count("enters the record") > 1

        relay = FarArbiter(lab, primary, 0.02)
        relay.loses_answers = has_enrolled
        lab.fault("restart")
        lab.wait_for("the enrolment", has_enrolled, 30)
        time.sleep(1)  # for the joiner to read it
        lab.fault("wipe arbiter")
        relay.loses_answers = lambda: False
        lab.wait_protected(30)
        self.assertEqual(count(client), 2)
