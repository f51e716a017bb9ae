"""Clients wait for the disks as seldom as they can."""

import hashlib
import os
import socket
import struct

from lab.layout import SERVICE_PORT
from support import obliging
from support.faults import FaultTest

UPLOAD_BYTES, PART_BYTES = 32 << 20, 256 << 10
UNSCALED_WINDOW_BYTES = 64 << 10
HASHING_SERVER = f"""
import hashlib, socket
listener = socket.create_server(("", {SERVICE_PORT}))
while True:
    client = listener.accept()[0]
    client.sendall(hashlib.sha256(client.makefile("rb").read({UPLOAD_BYTES})).digest())
"""


def peers_window(client):
    """tcpi_snd_wnd."""
    return struct.unpack_from("I", client.getsockopt(socket.SOL_TCP, socket.TCP_INFO, 232), 228)[0]


class StoredLatency(FaultTest):
    storage = None

    def test_an_upload_is_offered_a_scaled_window_and_outlasts_a_takeover(self):
        lab = self.start_lab(guest=[*obliging.COMMAND[:-1], HASHING_SERVER])
        client, upload = self.connect(lab, timeout_s=60), os.urandom(UPLOAD_BYTES)
        windows = []
        for offset in range(0, UPLOAD_BYTES, PART_BYTES):
            if offset == UPLOAD_BYTES // 2:
                lab.fault("kill primary")
            client.sendall(upload[offset : offset + PART_BYTES])
            windows.append(peers_window(client))
        self.assertEqual(client.recv(32), hashlib.sha256(upload).digest())
        self.assertGreater(max(windows), 4 * UNSCALED_WINDOW_BYTES)
