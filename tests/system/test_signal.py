"""`abreast signal` reaches the server exactly once, and what it changes outlasts a failover."""

import hashlib
import os
import shutil
import socket
import socketserver
import ssl
import tempfile
import threading
from pathlib import Path

from lab.gateways import Site
from lab.layout import Layout
from lab.machines import make_certificate
from lab.single_faults import wait_steady
from support import obliging, on_cores, own_bugs
from support.obliging import ask
from support.servers import Repeating, ServerTest

# Loads its certificate again on SIGHUP, and answers each line with how often it has.
SERVER = """
import asyncio, signal, ssl, sys
context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
loads = []
def load():
    loads.append(context.load_cert_chain(sys.argv[1] + "/server.pem", sys.argv[1] + "/server.key"))
async def serve(reader, writer):
    while await reader.readline():
        writer.write(b"%d" % (len(loads) - 1))
    writer.close()
async def main():
    load()
    asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, load)
    await (await asyncio.start_server(serve, "0.0.0.0", 7000, ssl=context)).serve_forever()
asyncio.run(main())
"""
# The first SIGHUP moves it to another port. After the second it hangs up once it has greeted.
CHANGING = """
import signal, socket
signal.signal(signal.SIGHUP, signal.default_int_handler)
listener, clients = socket.create_server(("", 8583)), []
for reloads in range(9):
    try:
        while True:
            clients.append(listener.accept()[0])
            clients[-1].sendall(b"%d" % reloads)
            if reloads > 1:
                clients.pop().close()
    except KeyboardInterrupt:
        if reloads == 0:
            listener = socket.create_server(("", 7000))
"""
REBINDING_LATE = """
import signal, socket, sys, time
signal.signal(signal.SIGHUP, signal.default_int_handler)
try:
    with socket.create_server(("", 8583)):
        time.sleep(9999)
except KeyboardInterrupt:
    time.sleep(1.5)
listener = socket.create_server(("", 8583))
while True:
    client = listener.accept(), eval(sys.argv[1])
"""
# It computes for long enough that a busy client's next request has come.
ENDS_AT_NEXT_REQUEST = """
import signal, time
def on_signal(*_):
    globals().update(answer=lambda _: os._exit(0))
    end = time.monotonic() + 0.2
    while time.monotonic() < end:
        pass
signal.signal(signal.SIGHUP, on_signal)
"""


def reloads(connection):
    connection.sendall(b"\n")
    return int(connection.recv(10))


def reload(lab, *options):
    machine = lab.status()["primary"]
    program = lab.state().nodes[machine].command[0]
    return lab.run_on(machine, [program, "signal", "HUP", *options, lab.layout.configuration(machine)])


class Signal(ServerTest):
    cores = 2

    def new_certificate(self):
        make_certificate(self.files, "new", [])
        os.chmod(self.files.file("new.key"), 0o644)
        for ending in ("key", "pem"):
            os.rename(self.files.file(f"new.{ending}"), self.files.file(f"server.{ending}"))
        with open(self.files.file("server.pem"), encoding="ascii") as file:
            return hashlib.sha256(ssl.PEM_cert_to_DER_cert(file.read())).hexdigest()

    def secure_connection(self, lab, certificate):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        connection = self.enterContext(context.wrap_socket(self.connect(lab, port=7000)))
        self.assertEqual(hashlib.sha256(connection.getpeercert(True)).hexdigest(), certificate)
        return connection

    @on_cores(4)
    def test_a_server_changes_its_certificate_under_load_once_and_for_good(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        self.files = Layout(folder)
        first = self.new_certificate()
        lab = self.start_server(["/usr/bin/python3", "-c", SERVER, folder], storage=None)

        def signal(role, *words):
            machine = lab.status()[role]
            program = lab.state().nodes[machine].command[0]
            return lab.run_on(machine, [program, "signal", *words, lab.layout.configuration(machine)])

        busy, idle = (self.secure_connection(lab, first) for _ in range(2))
        with Repeating(lambda _: reloads(busy)) as client:
            wait_steady(lab)
            self.assertIn("Only the primary", signal("backup", "HUP").stderr)
            self.assertIn("must be HUP", signal("primary", "KILL").stderr)
            self.assertIn("doesn't handle SIGUSR1", signal("primary", "USR1").stderr)

            second = self.new_certificate()
            self.assertIn("has been given SIGHUP", signal("primary", "HUP", "--id", "7").stdout)
            lab.wait_for("the reload", lambda _: reloads(idle) == 1)
            self.secure_connection(lab, second)
            wait_steady(lab)
            lab.kill("primary")
            self.assert_progress("the kill", client.progress)
            self.assertIn("has been given SIGHUP", signal("primary", "HUP", "--id", "7").stdout)
            self.assertEqual(reloads(self.secure_connection(lab, second)), 1)
            self.assertEqual(signal("primary", "SIGHUP").returncode, 0)
            lab.wait_for("another reload", lambda _: reloads(idle) == 2)

    def test_one_that_was_lost_with_the_primarys_place_is_given_again(self):
        """To the command, its machine takes the signal, loses that state, and wins its place back."""
        handle = "import signal; heard = []; signal.signal(1, lambda n, _: heard.append(n))"
        lab = self.start_server([*obliging.COMMAND[:-1], handle + obliging.SERVER], storage=None)
        wait_steady(lab)
        primary, lost = lab.status()["primary"], []
        path = Path(lab.layout.admin_socket(primary))
        real = path.rename(path.with_name("real"))
        self.addCleanup(real.rename, path)

        class Forgetful(socketserver.StreamRequestHandler):
            def handle(self):
                if (command := self.rfile.readline()).startswith(b"signal") and not lost:
                    lost.append(command)
                    lab.switch_over()
                    lab.switch_over()
                    self.wfile.write(b'{"outcome": "given"}\n')
                    return
                with socket.socket(socket.AF_UNIX) as replica:
                    replica.connect(str(real))
                    replica.sendall(command)
                    self.wfile.write(replica.makefile("rb").read())

        server = self.enterContext(socketserver.ThreadingUnixStreamServer(str(path), Forgetful))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.assertIn("has been given", reload(lab, "--unrehearsed").stdout)
        self.assertEqual((len(lost), ask(self.connect(lab, 30), "heard")), (1, [1]))

    @on_cores(4)
    def test_an_id_stands_for_one_signal_and_outlasts_a_restart(self):
        def give(name):
            lab.command("abreast", "primary", "signal", name, "--id", "7", "--unrehearsed")
            return ask(self.connect(lab, 30), "heard")

        handle = "import signal; heard = []\nfor number in 1, 10: signal.signal(number, lambda n, _: heard.append(n))"
        lab = self.start_server([*obliging.COMMAND[:-1], handle + obliging.SERVER], storage=None)
        self.assertEqual([give(name) for name in ("HUP", "USR1", "USR1")], [[1], [1, 10], [1, 10]])
        lab.command("abreast", "primary", "restart", "--yes")
        wait_steady(lab, 30)
        self.assertEqual(give("HUP"), [])

    def test_a_signal_to_a_lone_primary_outlasts_a_power_cut(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        handle = "__import__('signal').signal(1, lambda *_: heard.append(1))"
        self.assertEqual(ask(client, f"[heard := [], {handle}][0]"), [])
        lab.kill("backup")
        lab.fault("slow-disk primary")
        lab.command("abreast", "primary", "signal", "HUP")
        lab.fault("kill all")
        lab.fault("heal")
        lab.restart(40)
        self.assertEqual(ask(client, "heard"), [1])

    def test_a_signal_that_would_soon_end_the_server_is_refused(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        handle = "__import__('signal').signal(1, lambda *_: heard.append(threading.Timer(0.5, os._exit, [0]).start()))"
        self.assertEqual(ask(client, f"[heard := [], {handle}][0]"), [])
        self.assertIn("would end the server", reload(lab).stderr)
        self.assertEqual(ask(client, "heard, threading.active_count()"), ([], 1))

    def test_so_is_one_whose_handler_computes_and_then_raises_it_again(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        self.assertEqual(ask(client, "(signal := __import__('signal')) and 0"), 0)
        handler = "lambda *_: (sum(range(500_000)), signal.signal(1, signal.SIG_DFL), signal.raise_signal(1))"
        self.assertEqual(ask(client, f"[signal.signal(1, {handler}), 0][1]"), 0)
        self.assertIn("would end the server", reload(lab).stderr)
        self.assertEqual(ask(client, "1"), 1)

    def test_and_one_whose_handler_is_still_computing_when_the_rehearsal_ends(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        self.assertEqual(ask(client, "[__import__('signal').signal(1, lambda *_: sum(range(1 << 40))), 0][1]"), 0)
        self.assertIn("was not given", reload(lab).stderr)
        self.assertEqual(ask(client, "1"), 1)

    def assert_each_is_refused(self, handlers, first=""):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        self.assertIsNone(ask(client, f"exec('import ctypes, signal; {first}', globals())"))
        before = lab.wait_protected()
        for handler, why in handlers.items():
            self.assertEqual(ask(client, f"[signal.signal(1, lambda *_: {handler}), 0][1]"), 0)
            self.assertIn(why, reload(lab).stderr)
            self.assertEqual(ask(client, "1"), 1)
        self.assertEqual(lab.wait_protected()["epoch"], before["epoch"])

    def test_one_that_would_crash_the_server_costs_no_failover(self):
        crashes = "os.abort()", "ctypes.string_at(8)", "signal.raise_signal(9)"
        self.assert_each_is_refused(dict.fromkeys(crashes, "would end the server"))

    def test_nor_does_one_whose_handler_overflows_its_stack(self):
        overflow = "(threading.stack_size(1 << 16), threading.Thread(target=hash, args=[nested]).start())"
        self.assert_each_is_refused(
            {
                overflow: "would end the server",
                f"(signal.signal(11, lambda *_: 0), {overflow})": "would end the server",
            },
            first="import functools; nested = functools.reduce(lambda inner, _: (inner,), range(10_000), ())",
        )

    def test_one_that_the_server_heeds_only_at_its_next_client_is_refused(self):
        self.assert_each_is_refused({'setattr(socket.socket, "accept", lambda _: os._exit(0))': "would end the server"})

    def test_or_at_a_request_that_waits_for_the_rehearsal(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        self.assertIsNone(ask(client, f"exec({ENDS_AT_NEXT_REQUEST!r}, globals())"))
        with Repeating(lambda _: self.assertEqual(ask(client, "1"), 1)):
            self.assertIn("would end the server", reload(lab).stderr)

    def test_one_that_would_end_or_deafen_the_server_much_later_is_refused(self):
        self.assert_each_is_refused(
            {
                "threading.Timer(90, os._exit, [0]).start()": "would end the server",
                "([threading.Event().wait(1) for _ in range(20)], os._exit(0))": "would end the server",
                "threading.Timer(5, listener.close).start()": "without a listener",
            }
        )

    def test_one_that_has_been_given_is_not_refused_when_its_id_is_repeated(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        handle = "__import__('signal').signal(1, lambda *_: os._exit(1) if heard else heard.append(1))"
        self.assertEqual(ask(client, f"[heard := [], {handle}][0]"), [])
        for _ in range(2):
            self.assertIn("has been given", reload(lab, "--id", "7").stdout)
            self.assertEqual(ask(client, "heard"), [1])

    def test_a_harmless_one_is_given_to_a_server_that_would_end_without_input(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        idle = "__import__('signal').signal(1, lambda *_: 0), threading.Timer(100, os._exit, [0]).start()"
        self.assertIsNone(ask(self.connect(lab, 30), f"[{idle}][1]"))
        self.assertEqual(reload(lab).returncode, 0)

    def test_but_not_one_that_would_end_it_sooner_or_otherwise(self):
        self.assert_each_is_refused(
            {
                "threading.Timer(50, os._exit, [0]).start()": "would end the server",
                "sys.argv.append(0)": "would end the server",
            },
            first="threading.Timer(100, lambda: os._exit(len(sys.argv))).start()",
        )

    def test_nginx_is_not_reloaded(self):
        site = self.enterContext(Site())
        lab = self.start_server(site.command, set=site.settings, storage=None)
        self.assertIn("nginx can't reload", reload(lab).stderr)

    def test_nor_is_it_under_another_name_on_a_machine_that_joined(self):
        site = self.enterContext(Site())
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o755)
        program = shutil.copy(site.command[0], f"{folder}/web")
        lab = self.start_server([program, *site.command[1:]], set=site.settings, storage=None)
        lab.command("abreast", "primary", "switchover")
        lab.wait_protected()
        self.assertIn("drop new clients", reload(lab).stderr)
        self.assertIn("has been given", lab.command("abreast", "primary", "signal", "USR1"))

    def test_a_server_that_drops_strangers_anyway_is_given_it(self):
        lab = self.start_server(obliging.COMMAND, storage=None)
        client = self.connect(lab, 30)
        accept = "lambda self, accept=socket.socket.accept: (each := accept(self), each[0].shutdown(1))[0]"
        drop = f"setattr(socket.socket, 'accept', {accept})"
        self.assertIsNone(ask(client, f"[__import__('signal').signal(1, lambda *_: 0), {drop}][1]"))
        self.assertEqual(reload(lab).returncode, 0)

    def test_one_that_moves_the_port_or_makes_the_server_greet_and_hang_up_is_given(self):  # bug 1091
        lab = self.start_server(["/usr/bin/python3", "-I", "-S", "-c", CHANGING], storage=None)
        for reloads_so_far in b"1", b"2":
            lab.wait_protected()
            result = reload(lab)
            self.assertEqual(result.returncode, 0, result.stderr)
            self.assertEqual(self.connect(lab, 30, 7000).recv(1), reloads_so_far)

    def reload_that_rebinds_late(self, then):
        lab = self.start_server(["/usr/bin/python3", "-I", "-S", "-c", REBINDING_LATE, then], storage=None)
        return reload(lab)

    def test_one_that_makes_the_server_rebind_late_and_end_at_its_next_client_is_refused(self):  # bug 1175
        self.assertIn("was not given", self.reload_that_rebinds_late("sys.exit()").stderr)

    def test_one_that_only_makes_it_rebind_late_is_given(self):
        result = self.reload_that_rebinds_late("0")
        with self.known_bug(1091):
            self.assertEqual(result.returncode, 0)

    def test_one_that_ends_an_idle_server_only_at_its_next_request_costs_neither_files_nor_store(self):
        lab = self.start_server(own_bugs.keeping_books(), storage="none")
        client = self.connect(lab, 5)
        self.assertEqual(ask(client, "pay()"), (1, 1))
        self.assertIsNone(ask(client, f"exec({ENDS_AT_NEXT_REQUEST!r}, globals())"))
        self.assertEqual(reload(lab).returncode, 0)
        client.sendall(b"pay()")
        own_bugs.wait_until_ended(lab)
        own_bugs.assert_restart_keeps(self, lab, 1)
