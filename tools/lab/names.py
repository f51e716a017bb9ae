"""A name server and a collector of datagrams, among a lab's clients. Neither forwards anything."""

import contextlib
import socket
import socketserver
import struct
import threading
from collections.abc import Callable, Iterator
from typing import Any

from lab.namespaces import run_in

# Beyond the clients' subnet, as the issuer is.
ADDRESS = "198.19.0.53"
DNS_PORT, SYSLOG_PORT, STATSD_PORT = 53, 514, 8125
HEADER_BYTES, TYPE_A, NO_SUCH_NAME, TTL_S = 12, 1, 3, 1


def add_address(lab: Any, address: str) -> None:
    run_in(lab.layout, "clients", ["ip", "address", "replace", address, "dev", "lo"])


@contextlib.contextmanager
def serving(server: socketserver.BaseServer) -> Iterator[None]:
    with server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


@contextlib.contextmanager
def udp_server(lab: Any, port: int, answer: Callable[[bytes], bytes | None]) -> Iterator[None]:
    """Calls `answer` with each datagram to that port of ADDRESS, and sends back what that gives."""

    class Server(socketserver.UDPServer):
        max_packet_size = 1 << 16

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            datagram, channel = self.request
            if (reply := answer(datagram)) is not None:
                channel.sendto(reply, self.client_address)

    add_address(lab, ADDRESS)
    with lab.inside("clients"):
        server = Server((ADDRESS, port), Handler)
    with serving(server):
        yield


def answer_query(zone: dict[str, str], query: bytes) -> bytes:
    """`zone` has an IPv4 address for each name."""
    labels, at = [], HEADER_BYTES
    while length := query[at]:
        labels.append(query[at + 1:at + 1 + length].decode().lower())
        at += 1 + length
    address = zone.get(".".join(labels))
    record = b""
    if address and struct.unpack_from("!H", query, at + 1) == (TYPE_A,):
        record = struct.pack("!HHHIH", 0xC000 | HEADER_BYTES, TYPE_A, 1, TTL_S, 4) + socket.inet_aton(address)
    flags = 0x8180 | (0 if address else NO_SUCH_NAME)
    return query[:2] + struct.pack("!5H", flags, 1, bool(record), 0, 0) + query[HEADER_BYTES:at + 5] + record
