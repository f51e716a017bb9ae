"""Reads the guests' captures, and forges packets."""

import contextlib
import socket
import struct
from typing import NamedTuple

from lab.layout import CLIENT_ADDRESSES, FRONT, SERVICE_ADDRESS, SERVICE_PORT

SYN, RST, ACK = 0x02, 0x04, 0x10
LINKTYPE_RAW = 101


class Segment(NamedTuple):
    client: tuple  # the destination's address and port
    ip_id: int
    sequence: int
    flags: int
    payload_bytes: int  # as sent
    captured_payload_bytes: int


def read_capture(path):
    """The TCP segments in a pcap file of raw IPv4, which may still be being written."""
    with open(path, "rb") as file:
        header = file.read(24)
        order = ">" if header[0] == 0xA1 else "<"
        assert struct.unpack_from(order + "I", header, 20) == (LINKTYPE_RAW,)
        while len(record := file.read(16)) == 16:
            [size] = struct.unpack_from(order + "I", record, 8)
            if len(packet := file.read(size)) < size:
                return
            if packet[9] != socket.IPPROTO_TCP:
                continue
            tcp = (packet[0] & 15) * 4
            total, ip_id = struct.unpack_from("!HH", packet, 2)
            port, sequence, offset, flags = struct.unpack_from("!2xHI4xBB", packet, tcp)
            headers = tcp + (offset >> 4) * 4
            client = (packet[16:20], port)
            yield Segment(client, ip_id, sequence, flags, total - headers, size - headers)


def _with_checksum(data, at, pseudo_header=b"", spoil=False):
    covered = pseudo_header + data + b"\0" * (len(data) % 2)
    total = sum(struct.unpack(f"!{len(covered) // 2}H", covered)) % 0xFFFF
    checksum = (0xFFFF - total) % 0xFFFF ^ (0x0100 if spoil else 0)
    return data[:at] + struct.pack("!H", checksum) + data[at + 2 :]


def forge(
    source=(CLIENT_ADDRESSES[0], 9999),
    sequence=1,
    acknowledgement=0,
    flags=SYN,
    timestamp=None,
    *,
    ip_words=5,
    tcp_words=5,
    tcp_bytes=20,
    claimed_extra_bytes=0,
    spoil_ip_checksum=False,
    spoil_tcp_checksum=False,
):
    """An IPv4 packet for the service. It is sound unless a keyword-only argument spoils it."""
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(SERVICE_ADDRESS)
    options = b"" if timestamp is None else struct.pack("!4BI4x", 1, 1, 8, 10, timestamp)
    tcp_words, tcp_bytes = tcp_words + len(options) // 4, tcp_bytes + len(options)
    fields = (source[1], SERVICE_PORT, sequence, acknowledgement, tcp_words << 4, flags, 8192)
    pseudo_header = addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20 + len(options))
    tcp = _with_checksum(struct.pack("!HHIIBBH4x", *fields) + options, 16, pseudo_header, spoil_tcp_checksum)
    total = 20 + tcp_bytes + claimed_extra_bytes
    ip = struct.pack("!BxH4xBB2x", 0x40 | ip_words, total, 64, socket.IPPROTO_TCP) + addresses
    return _with_checksum(ip, 10, spoil=spoil_ip_checksum) + tcp[:tcp_bytes]


@contextlib.contextmanager
def sender(lab):
    """A function that sends an IPv4 packet as it stands, to where the service is now.

    The clients must have talked to the service before.
    """
    with lab.inside("clients"), open("/proc/thread-self/net/arp") as neighbours:
        [mac] = (line.split()[3] for line in neighbours if line.split()[0] == SERVICE_ADDRESS)
        raw = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    destination = (FRONT, 0x0800, 0, 0, bytes.fromhex(mac.replace(":", "")))
    with raw:
        yield lambda packet: raw.sendto(packet, destination)


def send_to_service(lab, *packets):
    with sender(lab) as send:
        for packet in packets:
            send(packet)
