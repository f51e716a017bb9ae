"""`abreast restart` starts the server anew on its files, and loses nothing that a client was told."""

import contextlib
import os
import shutil
import signal
import socket
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import test_fleet
from lab import redis_server
from lab.layout import SERVICE_PORT
from lab.single_faults import wait_steady
from load import iso8583
from support import obliging, on_cores, own_bugs
from support.obliging import ask
from support.servers import ServerTest
from test_upkeep import change_settings

ORDER_IS_READ_EVERY_S = 0.4
LEDGER = """
import sqlite3
ledger = sqlite3.connect("ledger.db", isolation_level=None)
ledger.executescript("pragma journal_mode = wal; create table if not exists debits (number)")
"""


class RestartTest(ServerTest):
    storage = "checkpoint"

    def start(self, command, *settings, **options):
        self.data = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(self.data, 0o777)
        settings = [f'guest.volumes=["{self.data}"]', f"guest.folder={self.data}", *settings]
        return self.start_server(command, set=settings, **options)

    def restart(self, lab, machine="b"):
        self.assertIn("has started anew", lab.output_of(machine, "restart", "--yes"))

    def assert_reset(self, connection):
        with self.assertRaises(ConnectionError):
            connection.sendall(b"1\r\n")
            connection.recv(100)

    def assert_waiting_clients_are_reset(self, lab):
        clients = [self.connect(lab, timeout_s=5) for _ in range(20)]
        for client in clients[1:]:
            self.assertEqual(ask(client, "1"), 1)
        self.restart(lab)
        for client in clients:
            self.assertRaises(ConnectionResetError, client.recv, 1)

    def issuer(self, lab):
        with lab.inside("clients"):
            listener = self.enterContext(socket.create_server(("198.18.0.1", 7001)))
        listener.settimeout(20)
        return listener

    def open_ledger(self, lab):
        client = self.connect(lab, timeout_s=20)
        self.assertEqual(ask(client, "ledger"), "NameError")
        self.assertIsNone(ask(client, f"exec({LEDGER!r}, globals())"))
        return client

    def debit(self, client, numbers):
        for number in numbers:
            self.assertEqual(ask(client, f"ledger.execute('insert into debits values ({number})').rowcount"), 1)

    def assert_debits(self, client, count):
        found = ask(client, "ledger.execute('select count(*), sum(number) from debits').fetchone()")
        self.assertEqual(found, (count, sum(range(count))))


class Restart(RestartTest):
    cores = 2

    @on_cores(4)
    def test_redis_keeps_each_increment_that_it_confirmed_under_load(self):
        lab = self.start(redis_server.command("--appendonly", "yes", "--appendfsync", "always"))

        def increment(told):
            connection = self.connect(lab, port=redis_server.PORT, timeout_s=30)
            with contextlib.suppress(ConnectionError):
                while connection.sendall(b"INCR debits\r\n") or (reply := connection.recv(100)):
                    told.append(int(reply[1:]))

        last = 0
        for machine in "ab":
            client = threading.Thread(target=increment, args=[told := []])
            client.start()
            lab.wait_for("increments", lambda _: len(told) > 100)
            self.restart(lab, machine)
            client.join()
            self.assertIn(told[0] - last, (1, 2))  # The last may have been saved, and not told.
            self.assertEqual(told, list(range(told[0], told[-1] + 1)))
            last = told[-1]
            lab.wait_protected(20)
        connection = self.connect(lab, port=redis_server.PORT)
        connection.sendall(b"INCR debits\r\n")
        self.assertIn(int(connection.recv(100)[1:]) - last, (1, 2))

    def test_it_needs_no_spare_that_has_just_died(self):  # bug 1110
        def keep_it_saving():
            with contextlib.suppress(ConnectionError):
                while client.sendall(b"1") or client.recv(100):
                    pass

        lab = self.start(obliging.COMMAND, spares=1)
        before, client = lab.wait_warm(30), self.connect(lab, timeout_s=20)
        [spare] = set("abc") - {before["primary"], before["backup"]}
        lab.fault(f"kill {spare}")
        with ThreadPoolExecutor() as pool:
            pool.submit(keep_it_saving)
            self.restart(lab, before["primary"])
        self.assertEqual(ask(self.connect(lab, timeout_s=20), "1"), 1)

    def test_it_ends_a_hang_of_both_twins_and_the_new_server_is_protected_like_any(self):
        lab = self.start(obliging.COMMAND, spares=1, keeper=True)
        client = self.open_ledger(lab)
        self.debit(client, range(20))
        self.assertIsNone(ask(client, "globals().update(lock=threading.Lock())"))
        self.assertIsNone(ask(client, "threading.Timer(3600, int).start()"))  # Or the hang would be undone unasked.
        client.sendall(b"lock.acquire(), lock.acquire()")
        self.restart(lab, "c")
        self.assert_reset(client)
        client = self.open_ledger(lab)
        self.debit(client, range(20, 30))
        status = lab.wait_protected(20)
        self.assertIn("restarted", lab.output_of(status["primary"], "history"))
        listing = lab.run_on(status["backup"], ["ls", self.data]).stdout
        self.assertEqual(listing.split(), ["ledger.db", "ledger.db-shm", "ledger.db-wal"])
        lab.kill("primary")
        self.debit(client, range(30, 40))
        lab.fault("kill all")
        lab.restart(30)
        self.assert_debits(client, 40)

    def test_clients_that_only_wait_are_reset(self):
        self.assert_waiting_clients_are_reset(self.start(obliging.COMMAND, "guest.cores=2"))

    def plant_a_crash(self, lab):
        """It comes after the next checkpoint, and so after each recovery too."""
        client = self.open_ledger(lab)
        self.debit(client, range(20))
        self.assertIsNone(ask(client, "threading.Timer(1, os.abort).start()"))
        return client

    def test_a_state_that_crashes_by_itself_is_kept_until_the_operator_restarts_it(self):
        lab = self.start(obliging.COMMAND)
        client = self.plant_a_crash(lab)
        lab.wait_for("four more crashes", lambda _: max(lab.log(it).count("`abreast restart`") for it in "ab") >= 4, 60)
        self.assertNotIn("Starting the server anew", lab.log("a") + lab.log("b"))
        self.restart(lab)
        self.assert_reset(client)
        self.assert_debits(self.open_ledger(lab), 20)

    def test_or_the_setting_does(self):
        lab = self.start(obliging.COMMAND, "guest.restart=true")
        client = self.plant_a_crash(lab)
        lab.wait_for("a restart", lambda _: "Starting the server anew" in lab.log("a") + lab.log("b"), 60)
        lab.wait_protected(20)
        self.assert_reset(client)
        self.assert_debits(self.open_ledger(lab), 20)


class WithoutStorage(RestartTest):
    storage = "none"
    cores = 2

    def start_paid(self, first_statement="pass", **options):
        lab = self.start(own_bugs.keeping_books(first_statement), **options)
        client = self.connect(lab, timeout_s=20)
        self.assertEqual(ask(client, "pay()"), (1, 1))
        return lab, client

    def test_a_server_that_has_crashed_leaves_files_and_store_which_outlast_a_machine_too(self):
        lab, client = self.start_paid()
        client.sendall(b"os.abort()")
        before = own_bugs.wait_until_ended(lab)
        self.assertFalse(before["serving"])
        lab.fault(f"kill {before['primary']}")
        primary = before["backup"]
        lab.wait_for("a takeover", lambda now: now["primary"] == primary)
        self.assertIn("needs a backup", lab.abreast(primary, "restart", "--yes", "--timeout", "1").stderr)
        lab.fault("restart")
        backup = own_bugs.wait_until_ended(lab)["backup"]
        self.assertIn(f"Run this on {primary}", lab.abreast(backup, "restart", "--yes").stderr)
        own_bugs.assert_restart_keeps(self, lab, 1)
        self.assertRaises(ConnectionResetError, client.recv, 1)
        lab.kill("primary")
        self.assertEqual(ask(self.connect(lab, 20), "pay()"), (3, 3))

    def test_it_does_not_wait_for_a_keeper_that_is_away(self):
        lab, _ = self.start_paid()
        lab.fault("kill keeper")
        primary = lab.wait_for("the news", lambda now: now.get("obstacle") == "seat_away")["primary"]
        lab.output_of(primary, "restart", "--yes", "--timeout", "20")
        self.assertEqual(ask(self.connect(lab, 20), "pay()"), (2, 2))

    def test_so_does_one_in_periodic_mode_beside_a_spare(self):
        lab, client = self.start_paid(mode="periodic", spares=1)
        lab.wait_warm(30)
        # A request that ended it at once would be in no checkpoint, and might cost only a failover.
        self.assertIsNone(ask(client, "threading.Timer(1, os._exit, [0]).start()"))
        own_bugs.wait_until_ended(lab)
        own_bugs.assert_restart_keeps(self, lab, 1)

    def test_and_one_that_computes_for_ever_and_the_store_can_be_dropped(self):
        lab, client = self.start_paid()
        client.sendall(b"any(iter(int, 1))")
        time.sleep(2)
        lab.wait_protected(20)
        own_bugs.assert_restart_keeps(self, lab, 1)
        own_bugs.restart(lab, "--drop-store")
        self.assertEqual(ask(self.connect(lab, 20), "pay()"), (1, 3))

    def test_a_new_server_that_cannot_start_costs_nothing(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        lab, client = self.start_paid(f"os.listdir('{folder}') and (pay(), os._exit(1))")
        client.sendall(b"os.abort()")
        primary = own_bugs.wait_until_ended(lab)["primary"]
        os.mkdir(f"{folder}/mistake")
        self.assertIn("nothing is lost", lab.abreast(primary, "restart", "--yes").stderr)
        os.rmdir(f"{folder}/mistake")
        own_bugs.wait_until_ended(lab)
        own_bugs.assert_restart_keeps(self, lab, 1)

    def test_once_both_guests_are_killed_no_server_answers_without_its_files(self):  # bug 82
        lab, _ = self.start_paid()
        status = lab.wait_protected(20)
        guests = [status["machines"][machine]["guest_pid"] for machine in "ab"]
        for number in signal.SIGSTOP, signal.SIGKILL:
            for pid in guests:
                os.kill(pid, number)
        lab.wait_for("a note for the operator", lambda _: "--discard-state" in lab.abreast("a", "status").stdout, 30)
        self.assertEqual(lab.abreast("a", "restart", "--yes").returncode, 1)
        self.assertRaises(OSError, self.connect, lab, 1)

    def test_solo_mode_keeps_them_too_and_goes_back_if_the_new_server_cannot_start(self):  # bug 82
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        lab, client = self.start_paid(f"os.listdir('{folder}') and (pay(), os._exit(1))", mode="solo")
        for payments in 1, 2:
            client.sendall(b"os.abort()")
            lab.wait_for("an ended server", lambda now: "or crashed" in now["note"], 10)
            os.mkdir(f"{folder}/mistake")
            self.assertIn("nothing is lost", lab.abreast("a", "restart", "--yes").stderr)
            os.rmdir(f"{folder}/mistake")
            own_bugs.assert_restart_keeps(self, lab, payments)
            self.assertRaises(ConnectionResetError, client.recv, 1)
            client = self.connect(lab, timeout_s=20)

    def test_a_crash_of_either_twin_alone_costs_no_connection(self):
        lab, client = self.start_paid("import ctypes, time; fuse = ctypes.c_char()")
        address = ask(client, "ctypes.addressof(fuse)")
        watch = "[time.sleep(0.05) for _ in iter(lambda: fuse.value, b'!')], os.abort()"
        ask(client, f"threading.Thread(target=lambda: ({watch})).start()")
        # A twin that has ended has no such thread, and must not seem the sounder for that.
        ask(client, "threading.Thread(target=ctypes.CDLL(None).pthread_spin_lock, args=[(ctypes.c_int * 1)()]).start()")
        time.sleep(1.5)
        for payments, role in enumerate(["backup", "primary"], 2):
            before = lab.wait_protected(20)
            with open(f"/proc/{before['machines'][before[role]]['guest_pid']}/mem", "r+b", buffering=0) as memory:
                os.pwrite(memory.fileno(), b"!", address)
            if role == "backup":
                lab.wait_for("a checkpoint", lambda now: now["checkpoints_total"] > before["checkpoints_total"])
                self.assertIn("Its files are kept", lab.log(before["backup"]))
            else:
                self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])
            self.assertEqual(ask(client, "pay()"), (payments, payments))


class InAFleet(test_fleet.FleetTest):
    def test_a_crashed_server_keeps_its_files_and_store_and_a_spare_can_then_serve_them(self):  # bug 82
        def connect():
            with lab.inside("clients"):
                return self.enterContext(socket.create_connection((lab.state().services["pair1"], SERVICE_PORT), 20))

        def has_ended(now):
            pair = now["pairs"]["pair1"]
            return pair["protected"] and "or crashed" in now["machines"][pair["primary"]]["note"]

        lab = self.start_lab(pairs=2, spares=1, guest=own_bugs.keeping_books())
        client = connect()
        self.assertEqual(ask(client, "pay()"), (1, 1))
        client.sendall(b"os.abort()")
        pairs = lab.wait_for("an ended server", has_ended, 40)["pairs"]
        restart = ["restart", "--yes", "--service", "pair1"]
        self.assertIn("Run this on", lab.abreast(pairs["pair2"]["primary"], *restart).stderr)
        lab.output_of(pairs["pair1"]["primary"], *restart)
        self.assertRaises(ConnectionResetError, client.recv, 1)
        client = connect()
        for payments in 2, 3:
            self.assertEqual(ask(client, "pay()"), (payments, payments))
            self.prove_backup(lab)
            lab.fault("restart")
        self.assertEqual(ask(client, "pay()"), (4, 4))


class WithTheDefaultStorage(RestartTest):
    storage = None
    cores = 2

    def test_clients_that_only_wait_are_reset(self):
        self.assert_waiting_clients_are_reset(self.start(obliging.COMMAND))

    def test_the_authorizer_keeps_its_cards_unless_the_store_is_dropped(self):  # bug 1202
        def next_number():
            connection = self.connect(lab, 20)
            connection.sendall(iso8583.pack(iso8583.purchase(1, 1, 5)))
            return int(iso8583.unpack(connection.recv(4096)[2:])[62])

        lab = self.start_lab()
        self.assertEqual(next_number(), 1)
        self.restart(lab)
        self.assertEqual(next_number(), 2)
        lab.wait_protected(20)
        own_bugs.restart(lab, "--drop-store")
        self.assertEqual(next_number(), 1)

    def test_with_an_earlier_runtime_storage_cannot_be_turned_off(self):
        lab = self.start(obliging.COMMAND, plant="old_runtime")
        change_settings(lab, "b", "storage", mode="none")
        self.assertIn("Storage cannot be turned off", lab.abreast("b", "check").stderr)
        lab.kill("backup")
        lab.fault("restart")
        lab.wait_for("a refusal", lambda _: "Storage cannot be turned off" in lab.log("b"))
        self.assertEqual(lab.status()["storage"]["disks_that_count"][0], "a")

    def test_where_it_is_off_such_a_service_is_not_protected_and_can_be_restarted(self):
        lab = self.start(own_bugs.keeping_books(), plant="old_runtime", storage="none", unprotected=True)
        status = lab.wait_for("the obstacle", lambda now: now.get("obstacle") == "old_runtime", 30)
        self.assertIn("its crash would lose its files", status["note"])
        self.assertFalse(status["protected"])
        self.assertEqual(ask(self.connect(lab), "pay()"), (1, 1))
        own_bugs.assert_restart_keeps(self, lab, 1)

    def test_an_earlier_runtime_drops_the_store_only_if_told_to(self):
        lab = self.start(own_bugs.keeping_books(), plant="old_runtime")
        client = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(client, "pay()"), (1, 1))
        self.assertIn("restart --drop-store", lab.abreast("b", "restart", "--yes").stderr)
        self.assertEqual(ask(client, "pay()"), (2, 2))
        # With no primary to ask, the machine that loads the state refuses.
        for machine in "ab":
            os.kill(lab.state().nodes[machine].process[0], signal.SIGSTOP)
        self.assertIn("the order stands", lab.abreast("a", "restart", "--yes", "--timeout", "1").stderr)
        lab.fault("kill all")
        lab.restart(30)
        self.assertIn("restart --drop-store", lab.log("a") + lab.log("b"))
        self.assertEqual(ask(client, "pay()"), (3, 3))
        lab.wait_protected(30)
        own_bugs.restart(lab, "--drop-store")
        self.assertEqual(ask(self.connect(lab, 20), "pay()"), (1, 4))

    def test_a_power_cut_after_the_servers_first_folder_was_removed_costs_no_machine(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        lab = self.start_server(obliging.COMMAND, set=[f"guest.folder={folder}"])
        client = self.connect(lab, timeout_s=20)
        self.assertEqual(ask(client, "(kept := 7)"), 7)
        os.rmdir(folder)
        lab.fault("kill all")
        lab.restart(30)
        self.assertEqual(ask(client, "kept"), 7)
        lab.kill("primary")
        self.assertEqual(ask(client, "kept"), 7)

    def test_a_build_that_cannot_start_fails_the_command_and_the_old_server_is_back(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        flaw = f"import os; os.listdir('{folder}') and os._exit(1)"
        lab = self.start([*obliging.COMMAND[:-1], flaw + obliging.SERVER])
        client = self.open_ledger(lab)
        os.mkdir(f"{folder}/mistake")
        result = lab.abreast("a", "restart", "--yes")
        self.assertEqual(result.returncode, 1)
        self.assertIn("the old one is back", result.stderr)
        self.debit(client, range(3))

    def test_so_does_one_that_fails_slowly_while_a_client_dials(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        flaw = f"import os, time; os.listdir('{folder}') and (time.sleep(3), os._exit(1))"
        lab = self.start([*obliging.COMMAND[:-1], flaw + obliging.SERVER])
        client = self.open_ledger(lab)
        os.mkdir(f"{folder}/mistake")
        before = lab.status()
        with ThreadPoolExecutor() as pool:
            restart = pool.submit(lab.abreast, "a", "restart", "--yes", "--timeout", "25")
            lab.wait_for("the new server", lambda now: now["epoch"] > before["epoch"], 20)
            with contextlib.suppress(OSError):
                self.connect(lab, timeout_s=0.5)
            self.assertIn("the old one is back", restart.result().stderr)
        self.debit(client, range(3))

    def test_waiting_clients_are_reset_though_the_power_fails_before_a_server_that_dials_listens(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        dial = "socket.create_connection(('198.18.0.1', 7001)).recv(1)"
        start = f"import os, socket; os.listdir('{folder}') and {dial}"
        lab = self.start([*obliging.COMMAND[:-1], start + obliging.SERVER], 'outbound.allow=["198.18.0.1/32"]')
        issuer = self.issuer(lab)
        clients = [self.connect(lab, timeout_s=10) for _ in range(20)]
        for client in clients:
            self.assertEqual(ask(client, "1"), 1)
        os.mkdir(f"{folder}/dial")
        with ThreadPoolExecutor() as pool:
            restart = pool.submit(lab.abreast, "b", "restart", "--yes", "--timeout", "30")
            link = self.enterContext(issuer.accept()[0])
            lab.fault("kill all")
            lab.fault("restart")
            link.sendall(b"!")
            restart.result()
        lab.wait_protected(30)
        for client in clients:
            self.assertRaises(ConnectionResetError, client.recv, 1)

    def test_and_so_they_are_if_the_new_server_was_saved_without_a_lease(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        start = f"import os, time; os.listdir('{folder}') and time.sleep(3)"
        lab = self.start([*obliging.COMMAND[:-1], start + obliging.SERVER], "service.when_alone=pause")
        clients = [self.connect(lab, timeout_s=10) for _ in range(20)]
        for client in clients:
            self.assertEqual(ask(client, "1"), 1)
        os.mkdir(f"{folder}/slow")

        def starters(status):
            return {name for name, it in status["machines"].items() if it and "server to listen" in it["note"]}

        with ThreadPoolExecutor() as pool:
            pool.submit(lab.abreast, "a", "restart", "--yes", "--timeout", "8")
            (other,) = set("ab") - starters(lab.wait_for("the new server", starters, 20))
            lab.fault(f"kill {other}")
            time.sleep(6)
        lab.fault("kill all")
        lab.restart(40)
        for client in clients:
            self.assertRaises(ConnectionResetError, client.recv, 1)

    def test_a_new_service_that_may_not_serve_alone_can_dial_before_it_listens(self):
        dial = "import socket; socket.create_connection(('198.18.0.1', 7001)).recv(1)"
        settings = ["service.when_alone=pause", 'outbound.allow=["198.18.0.1/32"]']
        lab = self.start([*obliging.COMMAND[:-1], dial + obliging.SERVER], *settings, unstarted=True)
        issuer = self.issuer(lab)
        lab.fault("restart")
        self.enterContext(issuer.accept()[0]).sendall(b"!")
        lab.wait_for("service", lambda status: status["protected"] and status["serving"], 20)
        self.assertEqual(ask(self.connect(lab), "1"), 1)

    def test_a_server_that_may_not_serve_alone_has_its_timers_until_it_listens(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        start = f"import os, time; time.sleep(0.3); os.listdir('{folder}') and os._exit(1)"
        lab = self.start([*obliging.COMMAND[:-1], start + obliging.SERVER], "service.when_alone=pause")
        client = self.open_ledger(lab)
        os.mkdir(f"{folder}/mistake")
        self.assertIn("the old one is back", lab.abreast("a", "restart", "--yes", "--timeout", "15").stderr)
        self.debit(client, range(3))
        os.rmdir(f"{folder}/mistake")
        lab.wait_protected(20)
        self.assertIn("has started anew", lab.output_of("a", "restart", "--yes", "--timeout", "15"))
        self.assertRaises(ConnectionResetError, client.recv, 1)
        self.assert_debits(self.open_ledger(lab), 3)

    def assert_old_server_returns_in_spite_of(self, fault, undoing, *settings):
        def starting(status):
            return [name for name, each in status["machines"].items() if each and "server to listen" in each["note"]]

        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        start = f"import os, time; os.listdir('{folder}') and ([time.sleep(0.05) for _ in range(80)], os._exit(1))"
        lab = self.start([*obliging.COMMAND[:-1], start + obliging.SERVER], *settings)
        self.assertEqual(ask(self.connect(lab), "(balance := 900)"), 900)
        os.mkdir(f"{folder}/mistake")
        with ThreadPoolExecutor() as pool:
            pool.submit(lab.abreast, "a", "restart", "--yes", "--timeout", "10")
            [machine, *_] = starting(lab.wait_for("the new server", starting, 30))
            lab.fault(fault.format(machine))
            time.sleep(21)
            lab.fault(undoing)
        lab.wait_for("the old server", lambda now: now["serving"], 60)
        self.assertEqual(ask(self.connect(lab, 30), "balance"), 900)

    def test_an_outage_of_etcd_does_not_use_up_a_new_servers_time_to_fail(self):  # bug 1093
        self.assert_old_server_returns_in_spite_of("cut arbiter", "heal")

    def test_nor_does_a_machine_that_stands_still_where_none_may_serve_alone(self):  # bug 1173
        self.assert_old_server_returns_in_spite_of("pause {}", "resume", "service.when_alone=pause")

    def test_as_configured_with_a_missing_program_is_refused_and_harms_nothing(self):
        lab = self.start(obliging.COMMAND)
        client = self.open_ledger(lab)
        change_settings(lab, "a", "guest", command=["/no/such/server"])
        self.assertIn("/no/such/server", lab.abreast("a", "restart", "--yes", "--as-configured").stderr)
        self.debit(client, range(3))

    def test_a_program_that_cannot_be_loaded_costs_neither_the_state_nor_a_machine(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        program = Path(shutil.copy(obliging.COMMAND[0], folder))
        lab = self.start([str(program), *obliging.COMMAND[1:]])
        client = self.open_ledger(lab)
        lacks_library = program.read_bytes().replace(b"libz.so.1", b"libz.so.9")
        program.unlink()
        self.assertIn("the old one is back", lab.abreast("b", "restart", "--yes", "--timeout", "20").stderr)
        self.debit(client, [0])
        lab.wait_protected(20)
        program.write_bytes(lacks_library)
        program.chmod(0o755)
        result = lab.abreast("b", "restart", "--yes", "--as-configured", "--timeout", "20")
        self.assertIn("the old one is back", result.stderr)
        self.debit(client, [1])
        before = lab.wait_protected(20)
        other = str(program.rename(folder / "other"))
        for machine in "ab":
            change_settings(lab, machine, "guest", command=[other])
        lab.fault("kill all")
        lab.fault("restart")
        lab.wait_new_epoch(before, 30)
        backup = lab.wait_protected(30)["backup"]
        lab.kill(backup)
        lab.fault(f"wipe {backup}")
        os.remove(other)
        lab.restart(30)
        self.assert_debits(client, 2)

    def test_it_keeps_raised_limits_and_files_at_any_depth_with_their_numbers(self):
        lab = self.start(obliging.COMMAND, "guest.memory_mib=128")
        for machine in "ab":
            change_settings(lab, machine, "guest", memory_mib=512)
        lab.output_of("a", "limits", "--reload")
        descend = "[(os.makedirs('n' * 200, exist_ok=True), os.chdir('n' * 200)) for _ in range(21)]"

        def at_depth(statement):
            code = f"import os; os.chdir('{self.data}'); {descend}; {statement}; print(os.listdir(), open('b').read())"
            result = lab.run_on("b", ["/usr/bin/python3", "-c", code])
            self.assertEqual(result.returncode, 0, result)
            return result.stdout

        before = at_depth("open('a', 'w').write('kept'); os.link('a', 'b')")
        numbers = "[os.fstat(os.open(name, os.O_CREAT)).st_ino for name in 'zyx']"
        first = ask(self.connect(lab), numbers)
        self.restart(lab)
        self.assertEqual(lab.wait_protected(20)["limits"]["memory"]["limit"], 512 << 20)
        self.assertEqual(ask(self.connect(lab), numbers), first)
        self.assertEqual(at_depth("pass"), before)

    def spread_looks_at_the_order(self, lab):
        """A machine that has been stopped for a whole period looks at once, and so keeps that phase."""
        lab.wait_warm(30)
        machines = [lab.state().nodes[machine].process[0] for machine in "abc"]
        for pid in machines:
            os.kill(pid, signal.SIGSTOP)
        time.sleep(ORDER_IS_READ_EVERY_S)
        for pid in machines:
            time.sleep(ORDER_IS_READ_EVERY_S / len(machines))
            os.kill(pid, signal.SIGCONT)
        time.sleep(1)  # for any failover that this has caused to show
        wait_steady(lab, 30)

    @on_cores(4)
    def test_no_replica_takes_over_from_one_that_has_obeyed_first(self):
        lab = self.start(obliging.COMMAND, spares=1)
        for _ in range(3):
            self.spread_looks_at_the_order(lab)
            before = lab.wait_warm(30)
            self.restart(lab)
            events = lab.report(lab.wait_protected(20)["primary"], "history")["events"]
            self.assertEqual(next(each["kind"] for each in events if each["epoch"] > before["epoch"]), "restarted")

    def test_beside_a_disk_that_is_full_it_keeps_all_that_was_confirmed(self):
        lab = self.start(obliging.COMMAND)
        client = self.open_ledger(lab)
        fill = "cd $STATE_DIRECTORY; for size in 1T 64M 1M 64K 4K 4K; do fallocate -l $size $(mktemp -p .); done"
        lab.run_on("b", ["sh", "-c", fill])

        def is_struck(status):
            ask(client, "len(noise := os.urandom(8 << 20))")
            return status["storage"]["disks_that_count"] == ["a"]

        lab.wait_for("the disk to be struck", is_struck, 60)
        self.debit(client, range(3))
        lab.output_of("a", "restart", "--yes", "--timeout", "20")
        self.assert_debits(self.open_ledger(lab), 3)
