"""With every store patched that can be, whole images stay equal through faults, for each example server."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from lab import java, memcached, redis_server
from lab.gateways import Example, Site, issuer
from lab.layout import built
from lab.single_faults import LASTING_S, Step, endure
from lab.wrk import Wrk
from support import CARDS
from test_images import ImageTest

FEW_CARDS = 20_000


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

    def verify_through_faults(self, lab, faults=("kill primary", "kill-guest primary", "pause backup")):
        self.verify_patched_writes(lab)
        for words in faults:
            endure(lab, Step(words, LASTING_S), timeout_s=60)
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
            self.assert_succeeds(lab.deploy(new, "--timeout", "20"))
            self.verify_patched_writes(lab)
            before = lab.status()
            lab.fault("kill all")
            lab.fault("restart")
            lab.wait_new_epoch(before, 60)
            self.verify_patched_writes(lab)


class Servers(PatchedTest):
    def verify_counters(self, example, **options):
        lab, _ = self.start_example(example, **options)
        with memcached.Chains(lab, connections=50, keys=1000, max_stall_ms=60_000):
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
