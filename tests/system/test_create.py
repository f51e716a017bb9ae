"""`abreast create` replaces only the record that it has found to be dead."""

import fcntl
import os
import subprocess
import tempfile
from pathlib import Path

from support import SystemTest


class Create(SystemTest):
    storage = None
    cores = 2

    def test_one_that_was_held_up_leaves_the_service_that_another_has_created(self):
        volume = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(volume, 0o777)
        lab = self.start_lab(set=[f'guest.volumes=["{volume}"]'])
        for words in ("kill a,b", "wipe a", "wipe b", "restart"):
            lab.fault(words)
        afresh = ["create", "--discard-state", "--yes"]
        # It writes about the volume after its census, and this pipe is full.
        source, sink = os.pipe()
        os.write(sink, bytes(fcntl.fcntl(sink, fcntl.F_GETPIPE_SZ)))
        node = lab.state().nodes["b"]
        lab.wait_for("both machines", lambda status: all(status["machines"].values()), 20)
        command = lab.layout.inside("b", [node.command[0], *afresh, lab.layout.configuration("b")])
        environment = os.environ | {"STATE_DIRECTORY": str(lab.state_folder("b"))}
        held = self.enterContext(subprocess.Popen(command, stdout=sink, stderr=subprocess.PIPE, env=environment))
        self.addCleanup(held.kill)
        os.close(sink)
        lab.wait_for("its census", lambda _: "pipe_write" in Path(f"/proc/{held.pid}/wchan").read_text(), 30)
        lab.output_of("a", *afresh)
        lab.wait_protected(30)
        with open(source, "rb") as output:
            output.read()
        self.assertIn(b"The record changed meanwhile", held.communicate()[1])
