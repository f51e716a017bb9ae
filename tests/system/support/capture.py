"""Records the frames on a cable, in memory."""

import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from lab.layout import FRONT, SERVICE_ADDRESS, port

ETH_P_ALL, SOL_PACKET, PACKET_STATISTICS, SO_TIMESTAMP, SO_RCVBUFFORCE = 3, 263, 6, 29, 33
IPV4, ARP = b"\x08\x00", b"\x08\x06"
ICMP, ECHO_REQUEST = 1, 8
BUFFER_BYTES = 256 << 20
SERVICE = socket.inet_aton(SERVICE_ADDRESS)


class Frame(NamedTuple):
    """Nobody in a lab sends IP options, so each field has a fixed place."""

    unix_s: float  # by the kernel, as it passed
    data: bytes

    def speaks_for_the_service(self):
        """A replica's probe of its gateway does not: that comes from no address."""
        kind = self.data[12:14]
        return self.data[26:30] == SERVICE if kind == IPV4 else self.data[28:32] == SERVICE

    def is_tcp_from(self, end):
        return self._has_end(26, 34, *end)

    def is_tcp_to(self, end):
        return self._has_end(30, 36, *end)

    def _has_end(self, host_at, port_at, host, port_number):
        found = self.data[12:14], self.data[host_at:][:4], self.data[port_at:][:2]
        return found == (IPV4, socket.inet_aton(host), port_number.to_bytes(2, "big"))

    @property
    def is_arp(self):
        return self.data[12:14] == ARP

    @property
    def is_probe(self):
        """ARP, or a ping. Both replicas send those, whichever of them releases."""
        return self.is_arp or (self.data[23], self.data[34]) == (ICMP, ECHO_REQUEST)

    @property
    def sender_mac(self):
        return self.data[6:12]

    @property
    def sequence_and_ack(self):
        return struct.unpack_from("!II", self.data, 38)

    @property
    def tcp_flags(self):
        return self.data[47]


class Capture:
    """What a node sends on a network, or else what it is sent, whether or not a cut drops it.

    Records inside `with`. Read `frames` after the block, which fails if any was missed,
    or a capture that had broken down would pass for silence.
    """

    def __init__(self, lab, node, network=FRONT, received=False):
        self.frames = []
        self._received = received
        with lab.inside("switch"):
            self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, BUFFER_BYTES)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
        self._socket.settimeout(0.05)
        self._port = port(node, network)
        self._ending = False
        self._recorder = ThreadPoolExecutor(1)

    def __enter__(self):
        self._socket.bind((self._port, ETH_P_ALL))
        self._recording = self._recorder.submit(self._record)
        return self

    def __exit__(self, *_):
        self._ending = True
        with self._socket, self._recorder:
            self._recording.result()
            counts = self._socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8)
        _, missed = struct.unpack("II", counts)
        assert not missed, f"The capture missed {missed} frames."

    def _record(self):
        while True:
            if last_round := self._ending:
                self._socket.setblocking(False)
            try:
                data, [(_, _, stamp)], _, address = self._socket.recvmsg(1 << 17, 64)
            except (TimeoutError, BlockingIOError):
                if last_round:
                    return
                continue
            if (address[2] == socket.PACKET_OUTGOING) == self._received:
                seconds, microseconds = struct.unpack("ll", stamp)
                self.frames.append(Frame(seconds + microseconds / 1e6, data))

    def speech(self):
        return [frame for frame in self.frames if frame.speaks_for_the_service()]
