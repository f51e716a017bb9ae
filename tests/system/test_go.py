"""Debian's servers that are written in Go. `./run audit go-all` takes them through every single fault."""

import email.utils
import http.client
import os
import re
import shutil
import struct
import tempfile
import time
from pathlib import Path
from unittest import mock

from lab.go_servers import GO_SERVERS, has_gap_or_repeat
from lab.layout import SERVICE_ADDRESS, built
from support import SystemTest, obliging

PATIENCE_S = 60


class Go(SystemTest):
    storage = None
    cores = 4

    def outlasts_two_failovers(self, name: str) -> None:
        server = GO_SERVERS[name]
        lab = self.start_lab(guest=server.command, inject="all")
        lasting = server.client(self.connect(lab, timeout_s=PATIENCE_S))
        numbers = [lasting()]
        for _ in range(2):
            lab.wait_protected(PATIENCE_S)
            numbers += [lasting() for _ in range(20)]
            lab.wait_protected(PATIENCE_S)
            lab.kill("primary")
            numbers += [lasting(), server.client(self.connect(lab, timeout_s=PATIENCE_S))()]
            lab.restart()
        self.assertFalse(has_gap_or_repeat(numbers), numbers)

    def test_etcd_numbers_each_write_once_through_two_failovers(self) -> None:
        self.outlasts_two_failovers("etcd")

    def test_nats_numbers_each_write_once_through_two_failovers(self) -> None:
        self.outlasts_two_failovers("nats")

    def test_etcd_has_the_services_clock_through_a_failover_where_the_vdso_is_sealed(self) -> None:  # bug 742
        folder, day_s = Path(self.enterContext(tempfile.TemporaryDirectory())), 86_400
        folder.chmod(0o755)
        sealer = shutil.copy(built("tests/libsealing_plugin.so"), folder)
        for machine in "ab":  # So the service's clock is a day ahead of the kernel's own vDSO.
            (folder / f"{machine}.toml").write_bytes(struct.pack("q", day_s * 10**9))
        shifted = {"LD_PRELOAD": built("tests/libshifted_clock.so"), "CLOCK_SHIFTS": str(folder)}
        self.enterContext(mock.patch.dict(os.environ, shifted))
        lab = self.start_lab(guest=GO_SERVERS["etcd"].command, set=[f'guest.environment=["LD_PRELOAD={sealer}"]'])
        for machine in lab.status()["machines"].values():
            mappings = Path(f"/proc/{machine['guest_pid']}/smaps").read_text()
            self.assertIn("sl", re.findall(r"\[vdso\].*?VmFlags:([^\n]*)", mappings, re.DOTALL)[0].split())
        talk = http.client.HTTPConnection(SERVICE_ADDRESS)
        talk.sock = self.connect(lab, timeout_s=PATIENCE_S)

        def assert_a_day_ahead() -> None:
            talk.request("GET", "/version")
            with talk.getresponse() as answer:
                answer.read()
                said = email.utils.parsedate_to_datetime(answer.headers["Date"]).timestamp()
            self.assertAlmostEqual(said, time.time() + day_s, delta=PATIENCE_S)

        assert_a_day_ahead()
        lab.wait_protected(PATIENCE_S)
        lab.kill("primary")
        assert_a_day_ahead()

    def test_splice_fails_in_the_one_way_at_which_go_copies_by_itself(self) -> None:
        client = self.connect(self.start_lab(guest=obliging.COMMAND))
        self.assertEqual(obliging.ask(client, "os.splice(key.fd, os.pipe()[1], 1)"), "EINVAL")
