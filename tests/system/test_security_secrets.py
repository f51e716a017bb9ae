"""Card data stays in RAM, crosses the link only encrypted, and goes only to a certified peer."""

import contextlib
import json
import os
import pwd
import re
import resource
import signal
import socket
import ssl
import struct
import tempfile
import time
from pathlib import Path

from lab import processes
from lab.layout import LINK, LINK_PORT, Layout, address
from lab.machines import make_certificates
from lab.single_faults import Step, endure, wait_steady
from support.capture import Capture
from support.crash import crash
from support.faults import FaultTest

# Any of the load's. With only zeros the Luhn digit is wrong, and that is a constant in libgcrypt.
CARD_NUMBER = re.compile(rb"4000000000(?!000000)\d{6}")
LINK_CONNECTIONS = 7


def shows_a_card(capture):
    return any(CARD_NUMBER.search(frame.data) for frame in capture.frames)


class Link(FaultTest):
    def test_a_capture_of_inputs_outputs_checkpoints_and_a_join_shows_no_card(self):
        lab = self.start_lab()
        with Capture(lab, "a", LINK) as sent, Capture(lab, "b", LINK) as answered:
            with Capture(lab, "clients") as in_the_clear, self.load(lab, rate=500, hw_share=0.05):
                time.sleep(1)
                self.fail_over(lab)
        self.assertTrue(shows_a_card(in_the_clear))
        for capture in (sent, answered):
            self.assertGreater(sum(len(frame.data) for frame in capture.frames), 100_000)
            self.assertFalse(shows_a_card(capture))

    def dial(self, lab, identity, version=ssl.TLSVersion.TLSv1_3):
        """Asks the primary for a link as a spare would, and returns all that it is then told."""
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(lab.layout.file("ca.pem"))
        context.maximum_version = version or context.maximum_version
        if identity:
            context.load_cert_chain(f"{identity}.pem", f"{identity}.key")
        session, channels, told = os.urandom(16), [], b""
        with contextlib.ExitStack() as stack:
            for number in range(LINK_CONNECTIONS):
                with lab.inside("b"):
                    channel = socket.create_connection((address("a", LINK), LINK_PORT), 0.5)
                stack.enter_context(channel)
                with contextlib.suppress(OSError):
                    if version:
                        channel = context.wrap_socket(channel, server_hostname="a")
                        stack.enter_context(channel)
                    channel.sendall(struct.pack("<I7sB16s", 24, b"abreast", number, session))
                    channels.append(channel)
            for channel in channels:
                with contextlib.suppress(OSError):
                    while more := channel.recv(65536):
                        told += more
        return told

    def test_only_a_dialler_with_tls_1_3_and_a_valid_certificate_is_told_anything(self):
        lab = self.start_lab()
        strangers = Layout(self.enterContext(tempfile.TemporaryDirectory()))
        make_certificates(strangers, ["b"])
        with self.load(lab):
            before = lab.status()
            lab.stop("b")
            lab.wait_new_epoch(before)
            self.assertEqual(self.dial(lab, None), b"")
            self.assertEqual(self.dial(lab, strangers.file("b")), b"")
            self.assertEqual(self.dial(lab, lab.layout.file("b"), ssl.TLSVersion.TLSv1_2), b"")
            self.assertLessEqual(len(self.dial(lab, None, version=None)), 7)  # at most TLS's alert
            self.assertGreater(len(self.dial(lab, lab.layout.file("b"))), 100)
            lab.restart()


class Machine(FaultTest):
    def test_the_guest_has_no_privileges(self):
        lab = self.start_lab()
        nobody = pwd.getpwnam("nobody")
        for machine in lab.status()["machines"].values():
            lines = Path(f"/proc/{machine['guest_pid']}/status").read_text().splitlines()
            fields = {line.split(":")[0]: line.split()[1:] for line in lines}
            self.assertEqual(fields["Uid"], [str(nobody.pw_uid)] * 4)
            self.assertEqual(fields["Gid"], [str(nobody.pw_gid)] * 4)
            self.assertEqual(fields["Groups"], [])
            self.assertEqual(fields["NoNewPrivs"], ["1"])
            for kind in ("CapInh", "CapPrm", "CapEff", "CapAmb"):
                self.assertEqual(int(fields[kind][0], 16), 0, kind)

    def test_no_card_is_in_any_log_status_or_file(self):
        lab = self.start_lab(capture=True)
        with self.load(lab):
            self.fail_over(lab)
            wait_steady(lab)
            endure(lab, Step("kill-guest primary", 1))
        self.assert_no_card_is_kept(lab)

    def test_nor_when_images_are_found_to_differ(self):
        lab = self.start_lab(capture=True, verify=True, plant="lost_page")
        with self.load_through_an_outage(lab):  # Verifying is far too slow for the promise.
            lab.wait_for("a complaint", lambda _: "images differ" in lab.log("b"), 60)
        self.assert_no_card_is_kept(lab)

    def assert_no_card_is_kept(self, lab):
        self.assertNotRegex(json.dumps(lab.status()).encode(), CARD_NUMBER)
        folders = (lab.layout.folder, lab.layout.scratch)
        files = [path for folder in folders for path in Path(folder).rglob("*") if path.is_file()]
        self.assertLessEqual({"a.log", "b.log", "a.pcap", "db"}, {path.name for path in files})
        self.assertEqual([path for path in files if CARD_NUMBER.search(path.read_bytes())], [])

    def test_a_crash_leaves_no_core_dump(self):
        # The machines inherit the most permissive limit, and a folder that anyone may write to.
        most = resource.getrlimit(resource.RLIMIT_CORE)[1]
        resource.setrlimit(resource.RLIMIT_CORE, (most, most))
        folder = self.enterContext(tempfile.TemporaryDirectory())
        os.chmod(folder, 0o777)
        self.enterContext(contextlib.chdir(folder))
        lab = self.start_lab()
        with self.load(lab):
            for cause in (signal.SIGSEGV, signal.SIGABRT):
                for whole_machine in (False, True):
                    wait_steady(lab)
                    before = lab.status()
                    process = lab.state().nodes[before["primary"]].process
                    replica, guest = process[0], before["guest_pid"]
                    for pid in (replica, guest):
                        limits = Path(f"/proc/{pid}/limits").read_text()
                        self.assertRegex(limits, r"Max core file size +0 +0 ")
                    kept = Path(f"/proc/{replica}/coredump_filter").read_text()
                    self.assertEqual(int(kept, 16), 0)
                    # A dump that is piped to a program ignores the limit. Root owns this only if
                    # the process can't be dumped at all.
                    self.assertEqual(os.stat(f"/proc/{guest}/mem").st_uid, 0)
                    crash(replica if whole_machine else guest, cause)
                    lab.wait_new_epoch(before)
                    time.sleep(0.5)
                    if whole_machine:  # `restart` passes over a process that is still dying.
                        processes.wait_until_gone([process], 10)
                    lab.restart()
        self.assertEqual(os.listdir(folder), [])
