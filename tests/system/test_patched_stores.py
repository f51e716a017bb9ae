"""With every store patched that can be, whole images stay equal through faults, for each example server."""

import shutil
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import java, memcached, redis_server
from lab.gateways import Example, Site, issuer
from lab.layout import built
from lab.single_faults import LASTING_S, Step, endure
from lab.wrk import Wrk
from support import CARDS
from test_images import ImageTest

FEW_CARDS = 20_000

# For each byte that they get, both replace 200 scattered accounts with richer ones, and give the sum of all.
PYTHON_LEDGER = """
import random, socket
accounts = [{"sum": 0} for _ in range(20_000)]
listener = socket.create_server(("", 8583))
while True:
    client = listener.accept()[0]
    while client.recv(1):
        for index in random.choices(range(len(accounts)), k=200):
            accounts[index] = {"sum": accounts[index]["sum"] + 1, "note": "x" * random.randrange(300)}
        client.sendall(b"%d\\n" % sum(account["sum"] for account in accounts))
"""
NODE_LEDGER = """
const accounts = Array.from({length: 20000}, () => ({sum: 0}));
require("net").createServer(client => client.on("error", () => {}).on("data", () => {
  for (let left = 200; left > 0; --left) {
    const index = Math.floor(Math.random() * accounts.length);
    accounts[index] = JSON.parse(`{"sum": ${accounts[index].sum + 1}, "note": "${"x".repeat(left)}"}`);
  }
  client.write(accounts.reduce((sum, account) => sum + account.sum, 0) + "\\n");
})).listen(8583, "0.0.0.0");
"""


class PatchedTest(ImageTest):
    def start_patched(self, *settings, **options):
        return self.start_lab(set=[*settings, "checkpoint.patch_stores=true"], **options)

    def start_example(self, example, **options):
        example = self.enterContext(example)
        return self.start_patched(*example.settings, guest=example.command, **options), example

    def verify_patched_writes(self, lab):
        """Both twins note writes, and then their images are compared."""
        for _ in range(3):
            before = lab.wait_protected(60)

            def has_noted(now, name):
                earlier, later = (each["machines"][name] for each in (before, now))
                return later and later["patched_writes_total"] > earlier["patched_writes_total"]

            twins = before["primary"], before["backup"]
            lab.wait_for("patched writes", lambda now: all(has_noted(now, name) for name in twins), 60)
            verified = lab.wait_protected(60)["machines"][before["backup"]]["images_verified_total"]
            lab.checkpoint()
            lab.wait_for(
                "a comparison",
                lambda now: (now["machines"][before["backup"]] or {}).get("images_verified_total", 0) > verified,
                60,
            )
            self.verify_more(lab, 0)
            self.assertEqual(lab.status()["epoch"], before["epoch"])
        for name in twins:  # A machine's counts end with a fault, but its log stays.
            self.assertNotRegex(lab.log(name), "the images differ|Tracking missed writes")

    def verify_through_faults(self, lab, faults=("kill primary", "kill-guest primary", "pause backup")):
        self.verify_patched_writes(lab)
        for words in faults:
            endure(lab, Step(words, LASTING_S), timeout_s=60)
            self.verify_patched_writes(lab)

    def verify_through_a_power_cut(self, lab):
        before = lab.status()
        lab.fault("kill all")
        lab.fault("restart")
        lab.wait_new_epoch(before, 60)
        self.verify_patched_writes(lab)


class Authorizer(PatchedTest):
    def buy(self, lab):
        return self.load(lab, cards=FEW_CARDS, connections=500, rate=2000, hw_share=0.002)

    def test_on_one_core(self):
        lab = self.start_patched(cards=FEW_CARDS)
        with self.buy(lab):
            self.verify_through_faults(lab)

    def test_on_several_cores(self):
        lab = self.start_patched(cards=FEW_CARDS, cores=2, threads=3, work=1)
        with self.buy(lab):
            self.verify_through_faults(lab)

    def test_through_a_rollback_a_deploy_and_a_power_cut(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        new = [shutil.copy(built("authorizer-moved"), folder), "--port", "8583", "--cards", FEW_CARDS]
        lab = self.start_patched(cards=FEW_CARDS, storage=None)
        with self.buy(lab):
            self.verify_patched_writes(lab)
            self.assertIn("exited with status 1", lab.deploy(["/bin/false"], "--timeout", "20").stderr)
            self.verify_patched_writes(lab)
            deployed = lab.deploy(new, "--timeout", "20")
            self.assertEqual(deployed.returncode, 0, deployed.stderr)
            self.verify_patched_writes(lab)
            self.verify_through_a_power_cut(lab)


class Servers(PatchedTest):
    def verify_counters(self, example, **options):
        lab, _ = self.start_example(example, **options)
        with memcached.Chains(lab, connections=50, keys=20_000, max_stall_ms=60_000):
            self.verify_through_faults(lab)

    def test_memcached(self):
        self.verify_counters(memcached.example(), cores=2)

    def test_java(self):
        self.verify_counters(java.example())

    def test_redis(self):
        lab = self.start_patched(guest=redis_server.command())
        words = "-q -l -c 20 -P 16 -r 50000 -n 1000000000 SET key:__rand_int__ __rand_int__".split()
        command = lab.layout.inside("clients", ["redis-benchmark", *redis_server.WHERE, *words])
        client = self.enterContext(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        self.addCleanup(client.kill)
        self.verify_through_faults(lab)
        self.assertIsNone(client.poll())

    def test_nginx(self):
        lab, site = self.start_example(Site())
        with Wrk(lab, site, 32, pause_ms=10):
            self.verify_through_faults(lab)

    def test_haproxy(self):
        lab, _ = self.start_example(Example("haproxy", "gateway"))
        with issuer(lab, CARDS), self.load(lab, trickle=20):
            self.verify_through_faults(lab)

    def verify_ledger(self, command):
        lab = self.start_patched(guest=command, storage=None)
        client, is_over = self.connect(lab), threading.Event()
        client.settimeout(120)

        def pay():
            total = 0
            with client.makefile("rb") as answers:
                while not is_over.wait(0.02):
                    client.sendall(b"+")
                    total += 200
                    self.assertEqual(int(answers.readline()), total)

        with ThreadPoolExecutor() as pool:
            paying = pool.submit(pay)
            try:
                self.verify_through_faults(lab)
                self.verify_through_a_power_cut(lab)
            finally:
                is_over.set()
                paying.result()

    def test_python(self):
        self.verify_ledger(["/usr/bin/python3", "-I", "-c", PYTHON_LEDGER])

    def test_node(self):
        self.verify_ledger([shutil.which("node"), "-e", NODE_LEDGER])
