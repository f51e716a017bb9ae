"""Servers that reserve far more addresses than they use."""

import contextlib
import http.client
import http.server
import select
import subprocess
import tempfile
import threading

from bench.watcher import memory_mib
from lab.layout import SERVICE_ADDRESS
from support.servers import Repeating, ServerTest

PORT = 7000


class SparseServer(ServerTest):
    def start_sparse(self, *settings, **options):
        self.lab = self.start_server(["tests/memory_server"], set=list(settings), **options)
        self.connection = self.connect(self.lab, port=PORT)
        self.answers = self.enterContext(self.connection.makefile())

    def ask(self, command):
        self.connection.sendall(f"{command}\n".encode())
        return int(self.answers.readline())

    def scatter_and_roam(self, step):
        self.assertEqual((self.ask("scatter"), self.ask("roam")), (step + 1, step + 1))

    def go_through_the_ordeal(self, tracking):
        """The limit is low, so that holes are punched all the time."""
        self.start_sparse(f"checkpoint.tracking={tracking}", "guest.memory_mib=16", verify=True)
        with Repeating(self.scatter_and_roam, pause_s=0.01) as client:
            self.ordeal(self.lab, client.progress)

    def test_tracked_by_the_log(self):
        self.go_through_the_ordeal("log")

    def test_tracked_by_scans(self):
        self.go_through_the_ordeal("scan")

    def test_tracked_by_comparison(self):
        self.go_through_the_ordeal("compare")

    def test_at_its_limit_malloc_fails_and_both_replicas_live(self):
        self.start_sparse("guest.memory_mib=64", verify=True)
        before = self.lab.status()
        self.assertIn(self.ask("fill"), range(56, 65))
        self.lab.checkpoint()
        self.assertEqual(self.lab.wait_protected()["epoch"], before["epoch"])
        self.lab.kill("primary")
        self.assertIn(self.ask("fill"), range(56, 65))
        self.ask("empty")
        self.assertIn(self.ask("fill"), range(56, 65))

    def test_both_machines_give_back_what_it_has_let_go_of(self):
        self.start_sparse()
        lab = self.lab
        before = memory_mib(lab)
        for step in range(400):
            self.assertEqual(self.ask("roam"), step + 1)

        def has_shrunk(_):
            return all(mib < before[machine] + 100 for machine, mib in memory_mib(lab).items())

        lab.wait_for("the memory to be given back", has_shrunk, timeout_s=60)
        lab.kill("primary")
        self.assertEqual(self.ask("roam"), 401)


NODE_SERVER = """
let count = 0;
require('http').createServer(async (request, response) => {
  const answer = await fetch(process.argv[1]);
  response.end(`${await answer.text()} ${++count}`);
}).listen(7000);
"""


class Upstream(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    wbufsize = -1

    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "7")
        self.end_headers()
        self.wfile.write(b"fetched")

    def log_message(self, *_):
        pass


class Node(ServerTest):
    def test_it_fetches_through_the_ordeal(self):
        upstream = "198.18.0.1", 8000
        lab = self.start_server(
            ["node", "-e", NODE_SERVER, "http://%s:%d/" % upstream],
            set=['outbound.allow=["%s:%d"]' % upstream],
        )
        with lab.inside("clients"):
            server = self.enterContext(http.server.ThreadingHTTPServer(upstream, Upstream))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        client = http.client.HTTPConnection(SERVICE_ADDRESS, PORT)
        client.sock = self.connect(lab, port=PORT)

        def fetch(step):
            client.request("GET", "/")
            self.assertEqual(client.getresponse().read().decode(), f"fetched {step + 1}")

        with Repeating(fetch, pause_s=0.01) as fetcher:
            self.ordeal(lab, fetcher.progress)


class MariaDb(ServerTest):
    def install(self):
        """Gives a data folder of the guest's user, and the server's options."""
        folder = self.enterContext(tempfile.TemporaryDirectory())
        options = ["--no-defaults", f"--datadir={folder}"]
        # Any MariaDB that starts deletes the temporary tables that it finds in /tmp.
        command = ["mariadb-install-db", *options, f"--tmpdir={folder}"]
        subprocess.run(command, check=True, capture_output=True)
        subprocess.run(["chown", "-R", "nobody", folder], check=True)
        return folder, [*options, f"--socket={folder}/socket", "--skip-grant-tables"]

    @contextlib.contextmanager
    def session(self, lab):
        command = ["mariadb", "--no-defaults", "-h", SERVICE_ADDRESS, "-Nn", "--skip-reconnect"]
        with lab.inside("clients"):
            shell = subprocess.Popen(command, stdin=-1, stdout=-1, text=True, bufsize=1)

        def ask(statements):
            shell.stdin.write(statements + "\n")
            self.assertTrue(select.select([shell.stdout], [], [], 5)[0], "There is no answer.")
            return shell.stdout.readline().split()

        with shell:
            try:
                yield ask
            finally:
                shell.kill()

    def test_no_row_is_lost_or_repeated_through_the_ordeal(self):
        folder, options = self.install()
        lab = self.start_server(["/usr/sbin/mariadbd", *options], set=[f'guest.volumes=["{folder}"]'])
        lab.wait_for("the server", lambda _: "ready for connections" in lab.log("a"))
        with self.session(lab) as ask:
            ask("CREATE TABLE test.steps (step INT PRIMARY KEY) ENGINE=InnoDB; SELECT 1;")

            def insert(step):
                sums = "SELECT COUNT(*), MAX(step) FROM test.steps;"
                answer = ask(f"INSERT INTO test.steps VALUES ({step}); {sums}")
                self.assertEqual(answer, [str(step + 1), str(step)])

            with Repeating(insert, pause_s=0.01) as client:
                self.ordeal(lab, client.progress)
