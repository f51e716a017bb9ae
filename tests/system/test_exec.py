"""Servers that a wrapper executes, scripts, and static programs."""

import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from lab.layout import built
from support import CARDS, Load, obliging, on_cores
from support.servers import ServerTest

PATIENCE_S = 60


class Executed(ServerTest):
    storage = None

    def setUp(self):
        super().setUp()
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root.chmod(0o755)

    def script(self, text):
        path = self.root / "start"
        path.write_text(text)
        path.chmod(0o755)
        return str(path)

    def counts_through_a_failover_and_a_power_cut(self, lab, count):
        self.assertEqual(count(), 1)
        lab.checkpoint()
        self.assertEqual(count(), 2)
        lab.kill("primary")
        self.assertEqual(count(), 3)
        lab.restart(PATIENCE_S)
        before = lab.wait_protected(PATIENCE_S)
        self.assertEqual(count(), 4)
        lab.fault("kill all")
        lab.fault("restart")
        lab.wait_new_epoch(before, PATIENCE_S)
        self.assertEqual(count(), 5)
        lab.wait_protected(PATIENCE_S)
        lab.checkpoint()
        status = lab.status()
        self.assertEqual(status["machines"][status["backup"]]["images_differed_total"], 0)
        self.assertEqual(status["refused_calls"], [])
        self.assertNotIn("still runs the old", str(status["advice"]))

    @on_cores(2)
    def test_a_script_in_python(self):  # Debian's has fixed addresses.
        lab = self.start_server([self.script("#!/usr/bin/env python3\n" + obliging.SERVER)], verify=True)
        client = self.connect(lab, PATIENCE_S)
        obliging.ask(client, "exec('import itertools; numbers = itertools.count(1)', globals())")
        self.counts_through_a_failover_and_a_power_cut(lab, lambda: obliging.ask(client, "next(numbers)"))

    @on_cores(2)
    def test_a_static_server_in_go(self):
        program = str(self.root / "counter")
        source = Path(__file__).parent / "support/counter.go"
        settings = {"CGO_ENABLED": "0", "GOCACHE": str(self.root / "cache"), "GOPATH": str(self.root / "go")}
        subprocess.run(["go", "build", "-o", program, source], env=os.environ | settings, check=True)
        doctor = subprocess.run([built("abreast"), "doctor", "--json", "--", program], capture_output=True)
        findings = json.loads(doctor.stdout)["server"]
        self.assertTrue(findings["ok"], findings)
        self.assertIn("statically linked", findings["findings"][0]["text"])

        lab = self.start_server([program], verify=True)
        os.remove(program)  # No machine needs it from now on.
        client = self.connect(lab, PATIENCE_S)
        answers = client.makefile()
        self.counts_through_a_failover_and_a_power_cut(lab, lambda: client.sendall(b"\n") or int(answers.readline()))

    def test_a_deploy_by_way_of_a_script_keeps_the_state_and_the_connections(self):
        def command(build):
            program = shutil.copy(built(build), self.root)
            return [self.script(f"#!/bin/sh\nexec {program} --port 8583 --cards {CARDS}\n")]

        lab = self.start_lab(guest=command("authorizer"))
        with Load(lab, connections=20, rate=500):
            result = lab.deploy(command("authorizer-moved"), "--timeout", "20")
            self.assertEqual(result.returncode, 0, result.stderr)
            lab.wait_protected(PATIENCE_S)
            lab.kill("primary")
