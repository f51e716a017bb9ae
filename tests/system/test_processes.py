"""Servers of several processes keep their connections through failovers and a cut of all power."""

import contextlib
import http.client
import shutil
import tempfile
from pathlib import Path

from lab import postgresql
from lab.layout import SERVICE_ADDRESS, built
from support.servers import Repeating, ServerTest

SETTINGS = ["guest.max_processes=32"]
SERVES_WITHIN_S, PROTECTED_WITHIN_S = 15, 30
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
    storage = None

    def start_forking(self, command):
        return self.start_server(command, verify=True, set=SETTINGS)

    def go_through_everything(self, lab, step):
        """The last step is made across the power cut, on the same connections."""
        with Repeating(step) as client:
            self.ordeal(lab, client.progress)
        before = lab.restart(PROTECTED_WITHIN_S)
        step(client.steps)
        lab.fault("kill all")
        lab.fault("restart")
        lab.wait_new_epoch(before, SERVES_WITHIN_S)
        step(client.steps + 1)
        lab.wait_protected(PROTECTED_WITHIN_S)
        lab.checkpoint()
        step(client.steps + 2)
        status = lab.status()
        self.assertEqual(status["machines"][status["backup"]]["images_differed_total"], 0)
        self.assertEqual(status["refused_calls"], [])


class Forking(ProcessesTest):
    def test_a_count_that_processes_share_has_no_gap(self):
        lab = self.start_forking([built("tests/forking_server")])
        lasting = [self.connect(lab, timeout_s=30, port=7000).makefile("rwb", 0) for _ in range(4)]
        counts, processes = iter(range(1, 1 << 30)), {}

        def count_on(stream, own_count):
            stream.write(b"count\n")
            of_all, own, process = map(int, stream.readline().split())
            self.assertEqual((of_all, own), (next(counts), own_count))
            return process

        def step(number):
            for stream in lasting:
                process = count_on(stream, number + 1)
                self.assertEqual(processes.setdefault(stream, process), process)
            with self.connect(lab, timeout_s=30, port=7000) as brief, brief.makefile("rwb", 0) as stream:
                self.assertNotIn(count_on(stream, 1), processes.values())

        self.go_through_everything(lab, step)
        self.assertEqual(len(set(processes.values())), len(lasting))


class Nginx(ProcessesTest):
    def test_a_daemon_with_workers_carries_on(self):
        folder = Path(tempfile.mkdtemp(prefix="abreast-nginx-"))
        self.addCleanup(shutil.rmtree, folder)
        folder.chmod(0o755)
        (folder / "nginx.conf").write_text(NGINX)
        lab = self.start_forking(["/usr/sbin/nginx", "-p", f"{folder}/", "-c", "nginx.conf"])
        clients, workers = [], {}
        for _ in range(16):
            client = self.enterContext(contextlib.closing(http.client.HTTPConnection(SERVICE_ADDRESS)))
            client.sock, client.auto_open = self.connect(lab, timeout_s=30, port=7000), False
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
    def test_it_keeps_each_confirmed_transaction_and_its_clients(self):
        cluster = self.enterContext(postgresql.cluster())
        lab = self.start_server(cluster.command, set=cluster.settings)
        with postgresql.Pgbench(lab, 4, "--rate", "20") as pgbench:
            pgbench.wait_for_more()
            lab.kill("primary")
            pgbench.wait_for_more()
            before = lab.restart(PROTECTED_WITHIN_S)
            pgbench.wait_for_more()
            lab.fault("kill all")
            lab.fault("restart")
            lab.wait_new_epoch(before, PROTECTED_WITHIN_S)
            pgbench.wait_for_more()
        self.assertEqual(lab.status()["refused_calls"], [])
