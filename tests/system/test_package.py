"""The .deb, and what its unit allows and expects. No systemd is run: the test takes its part."""

import contextlib
import os
import re
import shutil
import signal
import socket
import subprocess
import tempfile
from pathlib import Path

from lab import processes
from lab.driver import RUN
from lab.layout import ROOT, built
from lab.state import State
from support import Load, SystemTest

UNIT = Path(ROOT, "packaging/debian/abreast.service")
MAINTAINER = "Ann Smith & Co <ann@example.org>"
CAP_SYS_ADMIN = 21
OTHER_USER = "daemon"  # stands in for the package's own


def output_of(*command):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if result.returncode:
        raise AssertionError(f"{command} failed: {result.stdout}{result.stderr}")
    return result.stdout + result.stderr


def as_the_unit(command):
    """With its user and its capabilities."""
    granted = re.search("^AmbientCapabilities=(.*)", UNIT.read_text(), re.MULTILINE)[1]
    only = ",".join(["-all", *granted.lower().replace("cap_", "+").split()])
    setpriv = ["setpriv", f"--reuid={OTHER_USER}", f"--regid={OTHER_USER}", "--clear-groups"]
    setpriv += [f"--{kind}={only}" for kind in ("inh-caps", "ambient-caps", "bounding-set")]
    return [*setpriv, "--no-new-privs", *command]


class Package(SystemTest):
    cores = 2

    def test_it_is_whole_and_passes_debians_checks(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        made = output_of("env", "-u", "DEBFULLNAME", f"DEBEMAIL={MAINTAINER}", RUN, "package", root)
        package = re.search(r"^/.*\.deb$", made, re.MULTILINE)[0]
        self.assertEqual(output_of("dpkg-deb", "--field", package, "Maintainer"), f"{MAINTAINER}\n")
        output_of("lintian", "--allow-root", "--fail-on", "error,warning", package)
        output_of("dpkg-deb", "--extract", package, root)
        examples = {*os.listdir(root / "usr/share/doc/abreast/examples"), "authorizer"}
        self.assertEqual(examples, set(os.listdir(Path(ROOT, "examples"))))

        server = [root / "usr/lib/abreast/authorizer", "--port", "1", "--cards", "9"]
        output_of(root / "usr/bin/abreast", "doctor", "--", *server)
        self.assertIn("OLD_ABREAST", output_of(root / "usr/lib/abreast/upgrade-fleet", "--help"))
        manual = output_of("man", root / "usr/share/man/man8/abreast.8.gz")
        self.assertRegex(manual, "(?s)abreast wait\n.*--timeout SECONDS")
        completions = root / "usr/share/bash-completion/completions/abreast"
        typed = "COMP_WORDS=(abreast create --di) COMP_CWORD=2"
        script = f"source {completions}; {typed}; _abreast; echo $COMPREPLY"
        self.assertEqual(output_of("bash", "-c", script), "--discard-state\n")

        unit = root / "abreast.service"
        packed = (root / "lib/systemd/system/abreast.service").read_text()
        self.assertNotRegex(packed, "(?m)^WatchdogSec=")  # it would kill a paused pair
        self.assertIn("\nKillMode=process\n", packed)  # a lone replica outlives its agent
        for target in ("poweroff", "reboot"):
            added = root / f"lib/systemd/system/{target}.target.d/abreast.conf"
            self.assertIn("JobTimeoutSec=infinity", added.read_text())
        self.assertIn("daemon-reload", output_of("dpkg-deb", "--info", package, "postinst"))
        unit.write_text(packed.replace("=/usr/bin/", f"={root}/usr/bin/"))
        mount_unit = root / "abreast-mount.service"
        packed = (root / "lib/systemd/system/abreast-mount.service").read_text()
        # Each of these would give it a mount namespace, and so hide its mounts.
        self.assertNotRegex(packed, r"(?m)^(Protect|Private|Bind|Read|Inaccessible|Proc|Mount)")
        self.assertIn("\nKillMode=process\n", packed)  # bug 990
        mount_unit.write_text(packed.replace("=/usr/bin/", f"={root}/usr/bin/"))
        verified = output_of("systemd-analyze", "verify", "--man=no", unit, mount_unit)
        self.assertNotIn("abreast", verified)
        output_of("systemd-analyze", "security", "--offline=true", "--threshold=35", unit)


class Unit(SystemTest):
    def confine(self, lab, machine, folder):
        """Runs a machine as the unit does, and returns the socket on which it notifies."""
        listener = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        listener.bind(f"{folder}/{machine}")
        os.chmod(f"{folder}/{machine}", 0o666)
        shutil.chown(os.path.dirname(lab.layout.admin_socket(machine)), OTHER_USER)
        with State.edit(lab.layout) as state:
            node = state.nodes[machine]
            node.command = as_the_unit(node.command)
            node.environment |= {"NOTIFY_SOCKET": f"{folder}/{machine}", "WATCHDOG_USEC": "400000"}
        return listener

    def hear(self, listener, words):
        listener.settimeout(10)
        while words not in listener.recv(4096).decode():
            pass

    def test_its_privileges_are_enough_and_systemd_is_kept_informed(self):
        # "log" makes it an error, rather than a slower way, if a capability is missing.
        lab = self.start_lab(unstarted=True, set=['checkpoint.tracking="log"'])
        folder = self.enterContext(tempfile.TemporaryDirectory())
        a, b, k = (self.confine(lab, machine, folder) for machine in "abk")
        lab.fault("restart")
        for words in ("READY=1\nWATCHDOG_USEC=0", "STATUS=primary, protected"):
            self.hear(a, words)
        a.close()
        self.hear(k, "STATUS=keeper")
        k.close()
        before = lab.wait_protected()
        guest = before["machines"]["a"]["guest_pid"]
        self.assertRegex(Path(f"/proc/{guest}/status").read_text(), r"CapPrm:\s0+\n")
        replica = Path(f"/proc/{guest}/stat").read_text().split()[3]
        for thread in Path(f"/proc/{replica}/task").iterdir():  # bug 743
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                status = (thread / "status").read_text()
                self.assertFalse(int(re.search(r"CapPrm:\s(.*)", status)[1], 16) & 1 << CAP_SYS_ADMIN)
                self.assertRegex(status, r"Seccomp:\s2")
        process = processes.identify(guest)
        with Load(lab, connections=20, hw_share=0.01):
            output_of(built("abreast"), "checkpoint", lab.layout.configuration("a"))
            os.kill(int(Path(f"/proc/{guest}/stat").read_text().split()[3]), signal.SIGKILL)
            lab.wait_new_epoch(before)
            self.hear(b, "STATUS=primary, NOT PROTECTED")
        processes.wait_until_gone([process], 10)
