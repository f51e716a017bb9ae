"""What stands in a stranger's way besides the checks themselves, and what doesn't yet."""

import base64
import contextlib
import json
import socket
import struct
import subprocess
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from lab import arbiter
from lab.layout import MEMBERS, SERVICE_ADDRESS, built
from lab.routed import UNDERLAY
from support import SystemTest

VXLAN_PORT, VXLAN_ID = 4789, 1


class Hardening(SystemTest):
    cores = 2

    def test_abreast_has_stack_protectors_and_fortified_calls(self):
        program = Path(built("abreast")).read_bytes()
        for name in (b"__stack_chk_fail\0", b"__memcpy_chk\0"):
            self.assertTrue(name in program, name)

    def test_the_runtimes_tcp_has_a_stack_protector(self):
        code = subprocess.check_output(["objdump", "-dC", "--no-show-raw-insn", built("libabreast-guest.so")], text=True)
        guarded = [each.split("\n")[0] for each in code.split("\n\n") if "<__stack_chk_guard>" in each]
        self.assertGreater(sum("tcp::" in each for each in guarded), 10, guarded)

    def test_each_service_has_addresses_of_its_own(self):
        def libc_of(lab):
            maps = Path(f"/proc/{lab.status()['guest_pid']}/maps").read_text().splitlines()
            return next(line for line in maps if "libc.so" in line).split("-")[0]

        first, second = (libc_of(self.start_lab(mode="solo")) for _ in range(2))
        with self.known_bug(64):
            self.assertNotEqual(first, second)

    def test_a_pair_with_the_default_settings_has_no_record_that_a_stranger_can_delete(self):
        lab = self.start_lab()
        everything = {"key": base64.b64encode(b"\0").decode()}
        everything["range_end"] = everything["key"]
        url = arbiter.client_url(MEMBERS[0], False) + "/v3/kv/deleterange"
        with lab.inside("a"), contextlib.closing(HTTPConnection(urlsplit(url).netloc, timeout=10)) as etcd:
            etcd.request("POST", urlsplit(url).path, json.dumps(everything))
            answer = json.load(etcd.getresponse())
        with self.known_bug(64):
            self.assertNotIn("deleted", answer)

    def test_a_stranger_on_the_underlay_is_not_heard_on_the_overlay(self):
        lab = self.start_lab(routed=True)
        own_mac, stranger = bytes.fromhex("020000000063"), f"{UNDERLAY}.99"
        lab.run_on("router", ["ip", "address", "add", f"{stranger}/24", "dev", "front"])
        asked = socket.inet_aton("198.18.0.99") + bytes(6) + socket.inet_aton(SERVICE_ADDRESS)
        arp = struct.pack("!HHHBBH", 0x0806, 1, 0x0800, 6, 4, 1) + own_mac + asked
        tunnelled = struct.pack("!II", 1 << 27, VXLAN_ID << 8) + b"\xff" * 6 + own_mac + arp
        with lab.inside("router"):
            mouth = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
            ear = self.enterContext(socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_UDP))
        for each in (mouth, ear):
            each.bind((stranger, 0))
        for host in (1, 2):
            mouth.sendto(tunnelled, (f"{UNDERLAY}.{host}", VXLAN_PORT))
        ear.settimeout(2)
        with self.known_bug(64), self.assertRaises(TimeoutError):
            ear.recv(999)
