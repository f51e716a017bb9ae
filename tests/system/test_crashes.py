"""With storage, a request that crashes both servers costs only its own connection."""

import contextlib
import ctypes
import select
import socket
import struct
import time

from lab import redis_server
from lab.layout import CLIENT_ADDRESSES, FRONT, SERVICE_ADDRESS
from support import obliging, on_cores, own_bugs
from support.faults import FaultTest
from support.obliging import ask
from test_redis import Connection

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
BPF_RETURN, BPF_LOAD_BYTE, BPF_JUMP_IF_SET, TCP_FLAGS_AT, TCP_RST = 0x06, 0x30, 0x45, 13, 4
DROP_ALL = [(BPF_RETURN, 0, 0, 0)]
KEEP_ALL = [(BPF_RETURN, 0, 0, 65535)]
DROP_RESETS = [(BPF_LOAD_BYTE, 0, 0, TCP_FLAGS_AT), (BPF_JUMP_IF_SET, 0, 1, TCP_RST), *DROP_ALL, *KEEP_ALL]
CRASH = b"os.abort()"
DEADLOCK = b"next(numbers), threading.Event().wait()"
SLOW_HANDLER = """
import ctypes
libc = ctypes.CDLL(None)
handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: (libc.usleep(300_000), libc.abort()))
libc.signal(11, handler)
"""
CIRCLE = """
import ctypes
lock, first, second = ctypes.CDLL(None).pthread_mutex_lock, (ctypes.c_long * 8)(), (ctypes.c_long * 8)()
threading.Timer(3600, int).start()
def close_circle():
    lock(first)
    has_second = threading.Event()
    threading.Thread(target=lambda: (lock(second), has_second.set(), lock(first))).start()
    has_second.wait()
    lock(second)
"""
# This one dies of a connection that is reset.
FRAGILE = [*obliging.COMMAND[:-1], obliging.SERVER.replace("receive(key.fileobj)", "key.fileobj.recv(4096)")]
assert FRAGILE != obliging.COMMAND


def set_filter(connection, program):
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *each) for each in program))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", len(program), ctypes.addressof(code)))


class Crashes(FaultTest):
    cores = 2
    storage = "checkpoint"

    def start_counter(self, guest=obliging.COMMAND, **options):
        """A lab, and a function that gives the next number, always on the same connection."""
        lab = self.start_lab(guest=guest, **options)
        client = self.connect(lab, timeout_s=30)
        ask(client, "exec('import itertools; numbers = itertools.count(1)', globals())")
        return lab, lambda: ask(client, "next(numbers)")

    def assert_is_reset(self, lab, request, **where):
        culprit = self.connect(lab, timeout_s=30, **where)
        culprit.sendall(request)
        self.assertRaises(ConnectionResetError, culprit.recv, 4096)

    def slow_repeats(self, lab):
        """Connections that are made from now on repeat nothing while the test lasts."""
        route = ["ip", "route", "add", SERVICE_ADDRESS, "dev", FRONT, "rto_min", "100s"]
        self.assert_succeeds(lab.run_on("clients", route))

    def test_redis_keeps_what_it_confirmed_though_its_handler_writes_a_report_first(self):
        lab = self.start_lab(guest=redis_server.command("--enable-debug-command", "yes"))
        redis = Connection(self.connect(lab, timeout_s=30, port=redis_server.PORT))
        self.assertEqual(redis("INCR", "paid"), 1)
        self.assert_is_reset(lab, b"DEBUG SEGFAULT\r\n", port=redis_server.PORT)
        self.assertEqual(redis("INCR", "paid"), 2)
        lab.wait_protected()

    def test_a_client_that_asks_at_the_same_moment_is_answered_once(self):
        lab, count = self.start_counter(spares=1)
        self.assertEqual(count(), 1)
        bystander, culprit = self.connect(lab, timeout_s=30), self.connect(lab, timeout_s=30)
        culprit.sendall(CRASH)
        bystander.sendall(b"next(numbers)")
        self.assertRaises(ConnectionResetError, culprit.recv, 4096)
        self.assertEqual(bystander.recv(4096), b"2")
        self.assertEqual(count(), 3)
        self.assertEqual(lab.status()["crashing_connections_total"], 1)

    def test_so_it_is_in_periodic_mode(self):
        lab, count = self.start_counter(mode="periodic")
        self.assertEqual(count(), 1)
        self.assert_is_reset(lab, CRASH)
        self.assertEqual(count(), 2)

    def test_and_there_with_a_server_that_is_replaced_before_it_has_died(self):
        lab, count = self.start_counter(mode="periodic", spares=1)
        ask(self.connect(lab), f"exec({SLOW_HANDLER!r}, globals())")
        self.assert_is_reset(lab, b"libc.strlen(0)")
        self.assertEqual(count(), 1)

    def test_and_there_with_a_server_that_dies_of_the_reset_too(self):
        lab, count = self.start_counter(FRAGILE, mode="periodic")
        self.assertEqual(count(), 1)
        self.assert_is_reset(lab, CRASH)
        self.assertEqual(count(), 2)

    def test_a_server_that_dies_of_the_reset_too_is_given_a_fin(self):
        lab, count = self.start_counter(FRAGILE)
        culprit = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(culprit, "next(numbers)"), 1)
        culprit.sendall(CRASH)
        with contextlib.suppress(ConnectionResetError):
            self.assertEqual(culprit.recv(4096), b"")
        self.assertEqual(count(), 2)

    def test_a_client_that_repeats_its_request_on_other_connections_has_no_state_given_up(self):
        lab, count = self.start_counter(set=["guest.restart=true"])
        pool = [self.connect(lab, timeout_s=30) for _ in range(5)]
        for number, culprit in enumerate(pool, 1):
            self.assertEqual(ask(culprit, "next(numbers)"), number)
            culprit.sendall(CRASH)
            self.assertRaises(ConnectionResetError, culprit.recv, 4096)
        self.assertEqual(count(), 6)
        lab.wait_for("the advice", lambda now: "`abreast restart`" in now["machines"][now["primary"]]["note"], 20)

    def test_a_client_whose_handshake_crashes_the_server_is_reset(self):
        lab, count = self.start_counter()
        ask(self.connect(lab), "setattr(ready, 'register', lambda *_: os.abort())")
        self.assert_is_reset(lab, b"")
        self.assertEqual(count(), 1)

    def test_a_silent_culprit_is_sent_its_reset_again_when_the_pair_changes(self):
        lab, count = self.start_counter()
        lab.kill("backup")
        self.assertEqual(count(), 1)
        self.slow_repeats(lab)
        culprit = self.connect(lab, timeout_s=20)
        self.assertEqual(ask(culprit, "next(numbers)"), 2)
        set_filter(culprit, DROP_ALL)
        culprit.sendall(CRASH)
        lab.wait_for("the reset", lambda now: now.get("crashing_connections_total") and now.get("serving"), 20)
        self.assertEqual((count(), count()), (3, 4))
        culprit.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        lab.fault("restart")
        lab.wait_protected(20)
        lab.kill("backup")
        self.assertRaises(ConnectionResetError, culprit.recv, 4096)

    def test_so_is_one_that_has_received_more_since_and_by_the_other_machine(self):
        lab, count = self.start_counter()
        self.slow_repeats(lab)
        culprit = self.connect(lab, timeout_s=20)
        ask(culprit, "globals().update(culprit=key.fileobj)")
        set_filter(culprit, DROP_ALL)
        self.assertEqual(ask(self.connect(lab), "culprit.send(b'news')"), 4)
        culprit.sendall(CRASH)
        set_filter(culprit, DROP_RESETS)
        self.assertEqual(culprit.recv(4096), b"news")
        lab.wait_for("the reset", lambda now: now.get("crashing_connections_total") and now.get("serving"), 20)
        lab.wait_protected(20)
        self.assertEqual((count(), count()), (1, 2))
        culprit.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
        lab.kill("primary")
        self.assertRaises(ConnectionResetError, culprit.recv, 4096)

    def test_a_dial_whose_handshake_crashes_the_server_is_refused(self):
        issuer = (CLIENT_ADDRESSES[1], 9000)
        lab, count = self.start_counter(set=[f'outbound.allow=["{issuer[0]}"]'])
        with lab.inside("clients"):
            self.enterContext(socket.create_server(issuer))
        request = f"socket.socket().connect({issuer}), os.abort()"
        self.assertEqual(ask(self.connect(lab, timeout_s=30), request), "ECONNREFUSED")
        self.assertEqual(count(), 1)
        self.assertEqual((lab.log("a") + lab.log("b")).count("has crashed the server twice"), 1)

    def test_an_addresss_crashes_and_its_bar_follow_the_service_and_spare_its_open_connections(self):
        lab, count = self.start_counter()
        for number in (1, 2, 3):
            self.assert_is_reset(lab, CRASH)
            lab.wait_protected(20)
            if number == 2:
                self.assert_succeeds(lab.abreast(lab.status()["primary"], "switchover", "--yes"))
                lab.wait_protected(20)
        lab.kill("primary")
        self.assertEqual(count(), 1)
        self.assertRaises(TimeoutError, self.connect, lab, timeout_s=1.5)

    def test_a_request_that_comes_while_the_server_is_down_need_not_be_repeated(self):
        lab, count = self.start_counter()
        culprit = self.connect(lab, timeout_s=30)
        self.slow_repeats(lab)
        bystander = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(bystander, "next(numbers)"), 1)
        primary = lab.kill("backup")["primary"]
        self.assertEqual(count(), 2)
        culprit.sendall(CRASH)
        lab.wait_for("the crash", lambda _: "so this replica steps down" in lab.log(primary))
        self.assertEqual(ask(bystander, "next(numbers)"), 3)

    def test_a_request_that_ends_the_server_at_one_of_its_limits_is_undone(self):
        lab, count = self.start_counter(set=["guest.files_mib=8"])
        for greed, refusal in [
            ("bytearray(1 << 40)", "MemoryError"),
            ("open('/tmp/large', 'wb').write(bytes(16 << 20))", "ENOSPC"),
        ]:
            self.assert_is_reset(lab, f"next(numbers), answer({greed!r}) == {refusal!r} and os._exit(1)".encode())
        self.assertEqual(count(), 1)

    def test_the_search_ends_though_the_disk_of_the_machine_that_returns_is_full(self):
        lab, count = self.start_counter()
        self.assertEqual(count(), 1)
        culprit = self.connect(lab, timeout_s=30)
        culprit.sendall(CRASH)
        lab.wait_for("the crash", lambda now: not now.get("serving"))
        lab.run_on("a", ["fallocate", "-l", "128G", f"{lab.layout.state_folder('a')}/filler"])
        self.assertRaises(ConnectionResetError, culprit.recv, 4096)
        self.assertEqual(count(), 2)

    def assert_outlasts_a_deadlock(self, **options):
        lab, count = self.start_counter(**options)
        self.assertEqual(count(), 1)
        self.assert_is_reset(lab, DEADLOCK)
        self.assertEqual(count(), 2)
        lab.wait_protected(20)

    def test_a_request_that_deadlocks_the_whole_server_is_undone_like_a_crash(self):
        self.assert_outlasts_a_deadlock()

    def test_a_deadlock_is_undone_in_periodic_mode_too(self):
        self.assert_outlasts_a_deadlock(mode="periodic")

    def test_so_is_a_circle_of_mutexes_though_other_threads_have_timers(self):
        lab, count = self.start_counter()
        ask(self.connect(lab), f"exec({CIRCLE!r}, globals())")
        self.assert_is_reset(lab, b"next(numbers), close_circle()")
        self.assertEqual(count(), 1)

    def test_a_wait_that_nothing_will_end_beside_a_timer_takes_a_restart_which_keeps_files_and_store(self):
        lab, _ = self.start_counter(own_bugs.keeping_books())
        culprit, bystander = self.connect(lab), self.connect(lab)
        self.assertEqual(ask(bystander, "pay()"), (1, 1))
        ask(culprit, "threading.Timer(3600, int).start()")
        culprit.sendall(DEADLOCK)
        time.sleep(0.5)
        bystander.sendall(b"next(numbers)")
        answers = [bystander.recv(4096) for _ in select.select([bystander], [], [], 5)[0]]
        self.assertIn(answers, ([], [b"1"]))
        own_bugs.assert_restart_keeps(self, lab, 1)

    def test_a_wait_that_the_outside_can_end_is_no_deadlock(self):
        lab, count = self.start_counter()
        client, epoch = self.connect(lab, timeout_s=30), lab.status()["epoch"]
        setup = "import ctypes, signal; libc = ctypes.CDLL(None)"
        ask(client, f"exec({setup!r}, globals())")
        blocked = "[signal.pthread_sigmask(0, [10]), libc.signalfd(-1, (ctypes.c_uint64 * 16)(512), 0)][1]"
        handled = "[signal.signal(1, lambda *_: 0), os.pipe()[0]][1]"
        for number, (file, signal, result) in enumerate([(blocked, "USR1", b"128"), (handled, "HUP", b"-1")], 1):
            client.sendall(f"libc.read({file}, ctypes.create_string_buffer(4096), 4096)".encode())
            time.sleep(0.3)
            lab.command("abreast", "primary", "signal", signal)
            self.assertEqual(client.recv(4096), result)
            self.assertEqual((count(), lab.status()["epoch"]), (number, epoch))

    @on_cores(4)
    def test_a_lone_server_that_is_killed_under_load_comes_back_and_resets_nobody(self):
        lab = self.start_lab()
        with self.load_through_an_outage(lab, trickle=0, patience=30):
            before = lab.kill("backup")
            time.sleep(0.5)
            lab.fault("kill-guest primary")
            self.assertEqual(lab.wait_new_epoch(before, 15)["crash_recoveries_total"], 1)

    def test_files_and_store_outlast_a_request_that_crashes_the_server_later(self):
        lab, count = self.start_counter(own_bugs.keeping_books())
        self.assertEqual(count(), 1)
        client = self.connect(lab, timeout_s=6)
        self.assertEqual(ask(client, "pay()"), (1, 1))
        ask(client, "threading.Timer(1, os.abort).start()")
        time.sleep(2)
        client.sendall(b"next(numbers)")
        answers = [client.recv(4096) for _ in select.select([client], [], [], 5)[0]]
        self.assertIn(answers, ([], [b"2"]))
        own_bugs.assert_restart_keeps(self, lab, 1)

    def test_and_a_state_that_every_request_crashes(self):
        lab = self.start_lab(guest=own_bugs.keeping_books())
        client = self.connect(lab, timeout_s=30)
        self.assertEqual(ask(client, "pay()"), (1, 1))
        self.assertIsNone(ask(client, "globals().update(answer=lambda _: os.abort())"))
        self.assert_is_reset(lab, b"pay()")
        lab.wait_protected(30)
        own_bugs.assert_restart_keeps(self, lab, 1)
