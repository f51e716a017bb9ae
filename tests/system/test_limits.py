"""A server that reaches a limit is told as Linux would tell it, and an operator can raise it."""

import re
import socket
import socketserver
import threading
from pathlib import Path

from lab import relay
from lab.layout import ROOT
from support import Load, SystemTest, obliging, on_cores
from support.obliging import ask

MIB = 1 << 20
WRITE_A_MIB = "os.write(kept, bytes(1 << 20))"


class Limits(SystemTest):
    cores = 2

    def start(self, *settings, **options):
        lab = self.start_lab(guest=obliging.COMMAND, set=list(settings), verify=True, **options)
        client = self.connect(lab)
        ask(client, "(kept := os.open('/var/kept', os.O_RDWR | os.O_CREAT))")
        return lab, client

    def fill_files(self, client):
        """Returns the file's size in MiB once it is full."""
        while (written := ask(client, WRITE_A_MIB)) != "ENOSPC":
            self.assertGreater(written, 0)
        return ask(client, "os.fstat(kept).st_size") // MIB

    def test_by_default_a_server_can_store_hundreds_of_mib_and_many_names(self):
        lab, client = self.start(mode="solo")
        for _ in range(300):
            self.assertEqual(ask(client, WRITE_A_MIB), MIB)
        for start in range(0, 70_000, 1000):
            made = f"len([os.mkdir(f'/var/{{n}}') for n in range({start}, {start + 1000})])"
            self.assertEqual(ask(client, made), 1000)
        self.assertEqual(lab.status()["limits"]["files"]["used"], 300 * MIB)

    def test_full_files_are_seen_on_both_machines_and_a_raise_outlives_both(self):
        lab, client = self.start("guest.files_mib=4")
        for _ in range(3):
            ask(client, WRITE_A_MIB)
        ask(client, "os.write(kept, bytes(1 << 16))")
        warning = "NEAR A LIMIT: files 4 of 4 MiB, with 0 refusals"
        lab.wait_for("warnings", lambda _: warning in lab.log("a") and warning in lab.log("b"))
        self.assertIn(warning, lab.output_of("b", "status"))
        ask(client, "os.ftruncate(kept, os.lseek(kept, 0, os.SEEK_SET))")
        self.assertEqual(self.fill_files(client), 4)
        self.assertIs(ask(client, "open('/proc/self/statm').read().endswith('\\n')"), True)

        def is_told(machine):
            text = relay.get(lab, machine, "/metrics")[1]
            series = re.findall(r'(?m)^abreast_(\w+){.*"(?:files|write)".*} (\S+)$', text)
            return {name: float(value) for name, value in series} == {
                "limit_used": 4 * MIB,
                "limit_size": 4 * MIB,
                "limit_refusals_total": 1,
                "calls_refused_total": 1,
            }

        lab.wait_for("the metrics", lambda _: is_told("a") and is_told("b"))
        for machine, wish in (("b", "files_mib=8"), ("a", "files_mib=2"), ("a", "flies_mib=8")):
            self.assertEqual(lab.abreast(machine, "limits", "--set", wish).returncode, 1)

        said = lab.output_of("a", "limits", "--set", "guest.files_mib=8")
        self.assertIn("file has guest.files_mib = 4", said)
        self.assertEqual(ask(client, WRITE_A_MIB), MIB)
        self.assertEqual(lab.status()["miscompares_total"], 0)
        lab.kill("primary")
        lab.restart()
        lab.kill("primary")  # so that a machine whose file says 4 serves, with a new guest
        self.assertEqual(self.fill_files(client), 8)
        self.assertEqual(lab.status()["limits"]["files"]["refusals"], 2)

    def test_a_raise_has_reached_a_periodic_backup_when_the_command_returns(self):
        lab, client = self.start("guest.files_mib=1", "checkpoint.period_ms=50", mode="periodic")
        lab.output_of("a", "limits", "--set", "files_mib=3")
        lab.kill("primary")
        self.assertEqual(self.fill_files(client), 3)

    def test_a_higher_limit_in_a_file_applies_on_a_reload_or_when_its_machine_serves(self):
        lab, client = self.start("a:guest.files_mib=1", "b:guest.files_mib=5")
        self.assertEqual(self.fill_files(client), 1)
        file = Path(lab.layout.configuration("a"))
        file.write_text(file.read_text().replace("files_mib = 1", "files_mib = 3"))
        lab.output_of("a", "limits", "--reload")
        self.assertEqual(self.fill_files(client), 3)
        lab.switch_over()
        self.assertEqual(self.fill_files(client), 5)
        lab.switch_over()
        self.assertEqual(lab.status()["limits"]["files"]["limit"], 5 * MIB)

    def test_the_command_works_with_a_replica_of_the_release_before(self):
        """An upgrade restarts nothing. That release's status had no `given`."""
        lab, _ = self.start()
        primary = lab.status()["primary"]
        path = Path(lab.layout.admin_socket(primary))
        real = path.rename(path.with_name("real"))
        self.addCleanup(real.rename, path)

        class Older(socketserver.StreamRequestHandler):
            def handle(self):
                with socket.socket(socket.AF_UNIX) as replica:
                    replica.connect(str(real))
                    replica.sendall(self.rfile.readline())
                    self.wfile.write(re.sub(rb'"given":\d+,', b"", replica.makefile("rb").read()))

        server = self.enterContext(socketserver.UnixStreamServer(str(path), Older))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        table = lab.output_of(primary, "limits", "--set", "guest.files_mib=8")
        self.assertRegex(table, r"(?m)^files .* 8 MiB")

    def test_each_kind_of_call_fails_at_its_limit_until_that_is_raised(self):
        lab, client = self.start()
        ask(client, "exec('import ctypes, resource, signal; libc = ctypes.CDLL(None)')")
        ask(client, "bool(signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGRTMIN]))")
        ask(client, "(held := [])")
        ask(client, "(door := socket.create_server('/door', family=socket.AF_UNIX)).fileno()")
        makers = {
            "file_names": ("os.mkdir(f'/var/{len(held)}')", "ENOSPC"),
            "threads": ("threading.Thread(target=threading.Event().wait).start()", "RuntimeError"),
            "timers": ("libc.timer_create(0, None, ctypes.byref(ctypes.c_long())) and 1 / 0", None),
            "queued_signals": ("libc.sigqueue(os.getpid(), signal.SIGRTMIN, 0) and 1 / 0", None),
            "unix_accept_queue": (
                "socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)"
                ".connect('/door')",
                "EAGAIN",
            ),
            "epoll_watches": ("ready.register(os.eventfd(0), selectors.EVENT_READ)", "ENOSPC"),
            "descriptors": ("os.dup(0)", "EMFILE"),
        }
        for name, (call, error) in makers.items():
            with self.subTest(name):
                gauge = lab.status()["limits"][name]
                for refusals, limit in enumerate((gauge["used"] + 16, gauge["used"] + 20), 1):
                    lab.output_of("a", "limits", "--set", f"{gauge['setting']}={limit}")
                    outcome = ask(client, f"[held.append({call}) for _ in range(100)]")
                    self.assertEqual(outcome, error or "ZeroDivisionError")
                    # A guest publishes its gauges just after its answers.
                    counted = lab.wait_for("the refusal", lambda status: status["limits"][name]["refusals"] >= refusals)
                    now = counted["limits"][name]
                    self.assertEqual(now["used"], limit)
                self.assertEqual(now["refusals"], 2)

        # A server's own lower limit is its state, which no new primary may undo.
        lab.output_of("a", "limits", "--set", "max_descriptors=2000000")
        self.assertEqual(ask(client, "os.dup2(0, 1999999)"), 1999999)
        ask(client, "resource.setrlimit(resource.RLIMIT_NOFILE, (100, 200))")
        lab.kill("primary")
        self.assertEqual(ask(client, "resource.getrlimit(resource.RLIMIT_NOFILE)"), (100, 200))

    def test_more_connections_than_either_file_allows_survive_a_rejoin(self):
        lab, first = self.start("service.max_connections=4")
        clients = [first, *(self.connect(lab) for _ in range(3))]
        self.assertRaises(socket.timeout, self.connect, lab, timeout_s=0.5)
        self.assertGreater(lab.status()["limits"]["connections"]["refusals"], 0)
        lab.output_of("a", "limits", "--set", "max_connections=100")
        clients += [self.connect(lab) for _ in range(60)]
        for _ in range(2):
            lab.kill("primary")
            self.assertEqual({ask(client, "6 * 7") for client in clients}, {42})
            lab.restart()

    @on_cores(4)
    def test_changes_under_load_disturb_no_client(self):
        lab = self.start_lab(inject="all")
        with Load(lab, connections=200, rate=2000, hw_share=0.01, trickle=20):
            for value in range(300_000, 300_010):
                lab.output_of("a", "limits", "--set", f"max_connections={value}")
            self.assertEqual(lab.kill("primary")["max_connections"], value)

    def test_the_guide_gives_every_limit_with_its_setting_and_default(self):
        limits = self.start_lab().status()["limits"]
        guide = Path(ROOT, "docs/guests.md").read_text().partition("\n## Limits\n")[2]
        rows = re.findall(r"(?m)^\| `(\w+)` \| (.*?) \| (.*?) \|", guide.partition("\n## ")[0])
        expected = {}
        for name, gauge in limits.items():
            in_mib = gauge["unit"] == "bytes"
            usual = f"{gauge['limit'] // MIB:,} MiB" if in_mib else f"{gauge['limit']:,}"
            expected[name] = (f"`{gauge['setting']}`" if gauge["setting"] else "none", usual)
        expected["machine_memory"] = expected["disk"] = ("none", "the machine's")
        self.assertEqual({name: tuple(rest) for name, *rest in rows}, expected)
