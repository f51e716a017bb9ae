"""Servers of several processes keep their connections through a failover and a cut of all power."""

import contextlib
import http.client
import shutil
import tempfile
from pathlib import Path

from lab import postgresql, redis_server
from lab.layout import SERVICE_ADDRESS, built
from lab.single_faults import wait_steady
from support import obliging
from support.servers import ServerTest
from test_redis import Connection

SETTINGS = ["guest.max_processes=32"]
PATIENCE_S = 60
ATTACHING = """
import ctypes
if "counter" not in globals():
    libc = ctypes.CDLL(None)
    libc.shmat.restype = ctypes.c_void_p
    counter = ctypes.c_int.from_address(libc.shmat(libc.shmget(77, 100_000, 0o1600), None, 0) + 99_996)
counter.value += 1
"""
# It becomes a daemon, with a master and workers, as it does unless it is told otherwise.
NGINX = """
worker_processes 4;
pid nginx.pid;
error_log stderr warn;
events { }
http {
    access_log off;
    client_body_temp_path body; fastcgi_temp_path fastcgi; proxy_temp_path proxy;
    scgi_temp_path scgi; uwsgi_temp_path uwsgi;
    keepalive_requests 1000000000;
    keepalive_timeout 10m;
    server {
        listen 7000;
        location / { return 200 "$pid $connection_requests"; }
    }
}
"""


class ProcessesTest(ServerTest):
    cores = 2
    storage = None

    def start_forking(self, command, **options):
        return self.start_server(command, set=SETTINGS, **options)

    def go_through_everything(self, lab, step):
        """Each step is made on the same connections."""
        step(0)
        lab.checkpoint()
        step(1)
        self.assert_nothing_was_missed(lab)
        lab.kill("primary")
        step(2)
        before = lab.restart(PATIENCE_S)
        step(3)
        lab.fault("kill all")
        lab.fault("restart")
        lab.wait_new_epoch(before, PATIENCE_S)
        step(4)
        lab.wait_protected(PATIENCE_S)
        lab.checkpoint()
        step(5)
        self.assert_nothing_was_missed(lab)

    def assert_nothing_was_missed(self, lab):
        status = lab.wait_protected(PATIENCE_S)
        backup = status["machines"][status["backup"]]
        self.assertEqual(backup["images_verified_total"] > 0, "verify" in lab.options)
        self.assertEqual(backup["images_differed_total"], 0)
        self.assertEqual(status["refused_calls"], [])
        self.assertNotIn("Tracking missed", lab.log("a") + lab.log("b"))


class Forking(ProcessesTest):
    def stream_to(self, lab):
        return self.enterContext(self.connect(lab, PATIENCE_S, 7000).makefile("rwb", 0))

    def ask(self, stream, line="count"):
        stream.write(line.encode() + b"\n")
        return [int(word) for word in stream.readline().split()]

    def test_a_count_that_processes_share_has_no_gap(self):
        lab = self.start_forking([built("tests/forking_server")], verify=True)
        lasting = [self.stream_to(lab) for _ in range(4)]
        counts, processes = iter(range(1, 1 << 30)), {}

        def count_on(stream, own_count):
            of_all, own, process = self.ask(stream)
            self.assertEqual((of_all, own), (next(counts), own_count))
            return process

        def step(number):
            for stream in lasting:
                process = count_on(stream, number + 1)
                self.assertEqual(processes.setdefault(stream, process), process)
            with self.connect(lab, PATIENCE_S, 7000) as brief, brief.makefile("rwb", 0) as stream:
                self.assertNotIn(count_on(stream, 1), processes.values())

        self.go_through_everything(lab, step)
        self.assertEqual(len(set(processes.values())), len(lasting))

    def test_a_child_that_crashes_on_the_primary_alone_is_not_copied_over_its_twin(self):
        lab = self.start_forking([built("tests/forking_server")], storage="none", inject="none")
        stream = self.stream_to(lab)
        [address] = self.ask(stream, "where")
        wait_steady(lab)
        before = lab.status()
        guest = before["machines"][before["primary"]]["guest_pid"]
        [child] = Path(f"/proc/{guest}/task/{guest}/children").read_text().split()
        with open(f"/proc/{child}/mem", "r+b", buffering=0) as memory:
            memory.seek(address)
            memory.write(b"\1")
        self.assertEqual(self.ask(stream)[:2], [1, 1])
        self.assertEqual(lab.wait_new_epoch(before)["primary"], before["backup"])

    def test_a_deploy_can_be_rolled_back_under_its_children_and_can_replace_them(self):
        lab = self.start_forking([built("tests/forking_server")], verify=True)
        stream = self.stream_to(lab)
        self.assertEqual(self.ask(stream)[:2], [1, 1])
        self.assertIn("exited with status 1", lab.deploy(["/bin/false"], "--yes", "--timeout", "20").stderr)
        self.assertEqual(self.ask(stream)[:2], [2, 2])
        lab.wait_protected(PATIENCE_S)
        result = lab.deploy([built("tests/forking_server")], "--yes", "--timeout", "20")
        self.assertEqual(result.returncode, 0, result.stderr)
        stream = self.stream_to(lab)
        self.assertEqual(self.ask(stream)[:2], [1, 1])
        lab.checkpoint()
        self.assert_nothing_was_missed(lab)
        lab.kill("primary")
        self.assertEqual(self.ask(stream)[:2], [2, 2])


class SystemV(ProcessesTest):
    def test_a_segment_outlasts_a_restart_and_a_deploy(self):
        lab = self.start_forking(obliging.COMMAND)

        def count():
            client = self.connect(lab, PATIENCE_S)
            self.assertIsNone(obliging.ask(client, f"exec({ATTACHING!r}, globals())"))
            return obliging.ask(client, "counter.value")

        self.assertEqual([count(), count()], [1, 2])
        lab.output_of("b", "restart", "--yes")
        lab.wait_protected(PATIENCE_S)
        self.assertEqual(count(), 3)
        result = lab.deploy([], "--yes", "--timeout", "20")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(count(), 4)
        lab.wait_protected(PATIENCE_S)
        lab.kill("primary")
        self.assertEqual(count(), 5)


class Scripts(ProcessesTest):
    def test_a_deploy_lets_a_server_save_whose_script_passes_no_signal_on(self):
        script = 'trap "exit 1" TERM; "$@" & wait'
        lab = self.start_forking(["/bin/sh", "-c", script, "sh", *redis_server.command()])

        def count():
            return Connection(self.connect(lab, PATIENCE_S, redis_server.PORT))("INCR", "counter")

        self.assertEqual(count(), 1)
        result = lab.deploy([], "--yes", "--timeout", "20")
        self.assertEqual(result.returncode, 0, result.stderr)
        self.assertEqual(count(), 2)


class Allowing(ProcessesTest):
    def test_a_deploy_allows_processes_to_a_service_that_had_one_and_the_service_keeps_that(self):
        lab = self.start_server(obliging.COMMAND, verify=True)
        obliging.ask(self.connect(lab, PATIENCE_S), "open('/tmp/kept', 'w').write('x')")
        file = Path(lab.layout.configuration(lab.status()["primary"]))
        file.write_text(file.read_text().replace("[guest]\n", "[guest]\nmax_processes = 8\n"))
        result = lab.deploy([], "--yes", "--timeout", "20")
        self.assertEqual(result.returncode, 0, result.stderr)
        client = self.connect(lab, PATIENCE_S)

        def step(number):
            self.assertEqual(obliging.ask(client, "os.system('printf x >>/tmp/kept')"), 0)
            self.assertEqual(obliging.ask(client, "len(open('/tmp/kept').read())"), number + 2)

        self.go_through_everything(lab, step)


class Nginx(ProcessesTest):
    def test_a_daemon_with_workers_carries_on(self):
        folder = Path(tempfile.mkdtemp(prefix="abreast-nginx-"))
        self.addCleanup(shutil.rmtree, folder)
        folder.chmod(0o755)
        (folder / "nginx.conf").write_text(NGINX)
        lab = self.start_forking(["/usr/sbin/nginx", "-p", f"{folder}/", "-c", "nginx.conf"], verify=True)
        clients, workers = [], {}
        for _ in range(16):
            client = self.enterContext(contextlib.closing(http.client.HTTPConnection(SERVICE_ADDRESS)))
            client.sock, client.auto_open = self.connect(lab, PATIENCE_S, 7000), False
            clients.append(client)

        def step(number):
            for client in clients:
                client.request("GET", "/")
            for client in clients:
                worker, requests = map(int, client.getresponse().read().split())
                self.assertEqual((worker, requests), (workers.setdefault(client, worker), number + 1))

        self.go_through_everything(lab, step)
        self.assertGreater(len(set(workers.values())), 1)


class PostgreSQL(ProcessesTest):
    cores = 4

    def test_it_keeps_each_confirmed_transaction_and_its_clients(self):
        cluster = self.enterContext(postgresql.cluster())
        lab = self.start_server(cluster.command, set=cluster.settings)
        with postgresql.Pgbench(lab, 4, "--rate", "20") as pgbench:
            self.go_through_everything(lab, lambda _: pgbench.wait_for_more())
