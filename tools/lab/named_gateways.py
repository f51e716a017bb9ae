"""The examples that find their issuer by name, with an issuer that can move, and clients for them."""

import collections
import contextlib
import functools
import itertools
import os
import socket
import socketserver
import ssl
import struct
import subprocess
import time
from collections.abc import Iterator
from typing import Any, NamedTuple

from lab import ClientHarmed, ServiceAtFault, names
from lab.driver import Lab
from lab.gateways import Example
from lab.layout import SERVICE_ADDRESS

ISSUER_NAME = "issuer.test"
ISSUER_ADDRESSES = ("198.19.0.1", "198.19.0.2")
PATIENCE_S = 30


def _read(connection: socket.socket, count: int) -> bytes:
    data = b""
    while len(data) < count:
        if not (more := connection.recv(count - len(data))):
            raise ConnectionError("The other end has closed.")
        data += more
    return data


class Framed:
    """Messages with two bytes of length in front."""

    def __init__(self, connection: socket.socket, is_server: bool) -> None:
        self.connection, self.is_server = connection, is_server

    def send(self, text: str) -> None:
        self.connection.sendall(struct.pack("!H", len(text)) + text.encode())

    def receive(self) -> str:
        return _read(self.connection, int.from_bytes(_read(self.connection, 2))).decode()


class Postgres(Framed):
    """As little of PostgreSQL's protocol as PgBouncer needs. A query is answered by its tag."""

    def __init__(self, connection: socket.socket, is_server: bool) -> None:
        super().__init__(connection, is_server)
        if is_server:
            self._body()
            version = self._message(b"S", b"server_version\x0015\0")
            connection.sendall(self._message(b"R", bytes(4)) + version + self._message(b"Z", b"I"))
        else:
            connection.sendall(self._message(b"", b"\0\3\0\0user\0store\0database\0cards\0\0"))
            self._until(b"Z")

    def send(self, text: str) -> None:
        kind, ready = (b"C", self._message(b"Z", b"I")) if self.is_server else (b"Q", b"")
        self.connection.sendall(self._message(kind, text.encode() + b"\0") + ready)

    def receive(self) -> str:
        return self._until(b"Q" if self.is_server else b"C")[:-1].decode()

    @staticmethod
    def _message(kind: bytes, body: bytes) -> bytes:
        return kind + struct.pack("!I", 4 + len(body)) + body

    def _body(self) -> bytes:
        return _read(self.connection, int.from_bytes(_read(self.connection, 4)) - 4)

    def _until(self, wanted: bytes) -> bytes:
        while True:
            kind, body = _read(self.connection, 1), self._body()
            if kind == b"E":
                raise ConnectionError(body)
            if kind == wanted:
                return body


class Kind(NamedTuple):
    file: str  # in the folder of examples/
    has_tls: bool = False
    protocol: type[Framed] = Framed
    port: int = 8583
    issuers_port: int = 8583


KINDS = {
    "java": Kind("gateway", has_tls=True),
    "node": Kind("gateway"),
    "haproxy": Kind("by-name"),
    "pgbouncer": Kind("pgbouncer", protocol=Postgres, port=6432, issuers_port=5432),
}


def _prepare_java(folder: str) -> None:
    """One certificate does for the gateway, the issuer and their authority."""
    for command in (
        "javac Gateway.java",
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -out certificate.pem "
        f"-subj /CN=lab -addext subjectAltName=DNS:{ISSUER_NAME},IP:{SERVICE_ADDRESS}",
        "openssl pkcs12 -export -in certificate.pem -inkey key.pem -out gateway.p12 -passout pass:changeit",
        "keytool -importcert -noprompt -file certificate.pem -keystore trusted.p12 -storepass changeit",
        "chmod -R a+r .",
    ):
        subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)


class NamedGateway:
    """A protected lab whose guest is one of KINDS. Its issuer answers with its own address."""

    def __init__(self, lab: Any, kind: Kind, folder: str) -> None:
        self.lab, self._kind = lab, kind
        self.zone = {ISSUER_NAME: ISSUER_ADDRESSES[0], "statsd.test": names.ADDRESS}
        self.datagrams: list[bytes] = []  # to StatsD or syslog
        self.paid: list[str] = []
        self._seen_by_issuer: list[str] = []
        self._numbers = itertools.count()
        if kind.has_tls:
            certificate = os.path.join(folder, "certificate.pem")
            self._stores_tls = ssl.create_default_context(cafile=certificate)
            self._issuers_tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            self._issuers_tls.load_cert_chain(certificate, os.path.join(folder, "key.pem"))

    @contextlib.contextmanager
    def connect(self) -> Iterator[Framed]:
        with self.lab.inside("clients"):
            connection = socket.create_connection((SERVICE_ADDRESS, self._kind.port), PATIENCE_S)
        if self._kind.has_tls:
            connection = self._stores_tls.wrap_socket(connection, server_hostname=SERVICE_ADDRESS)
        with connection:
            yield self._kind.protocol(connection, False)

    def pay(self, store: Framed) -> str:
        """Returns the address at which the issuer approved it."""
        payment = f"PAY {next(self._numbers)}"
        store.send(payment)
        echo, _, address = store.receive().partition(" at ")
        if echo != payment:
            raise ClientHarmed(f"{payment} was answered with {echo}.")
        self.paid.append(payment)
        return address

    def pay_afresh(self) -> str:
        with self.connect() as store:
            return self.pay(store)

    def move_issuer(self) -> None:
        """Gives its name the other address, and waits until a new store's payment arrives there."""
        address = self.zone[ISSUER_NAME] = ISSUER_ADDRESSES[self.zone[ISSUER_NAME] == ISSUER_ADDRESSES[0]]
        deadline = time.monotonic() + PATIENCE_S
        while self.pay_afresh() != address:
            if time.monotonic() > deadline:
                raise ServiceAtFault(f"The gateway did not follow its issuer to {address}.")
            time.sleep(0.1)

    def not_seen_once(self) -> list[str]:
        seen = collections.Counter(self._seen_by_issuer)
        return [payment for payment in self.paid if seen[payment] != 1]

    def _serve_link(self, connection: socket.socket, *_: object) -> Any:
        with contextlib.suppress(OSError):
            if self._kind.has_tls:
                connection = self._issuers_tls.wrap_socket(connection, server_side=True)
            with connection:
                link = self._kind.protocol(connection, True)
                while True:
                    self._seen_by_issuer.append(payment := link.receive())
                    link.send(f"{payment} at {connection.getsockname()[0]}")

    def start_peers(self, stack: contextlib.ExitStack) -> None:
        name_server = functools.partial(names.answer_query, self.zone)
        stack.enter_context(names.udp_server(self.lab, names.DNS_PORT, name_server))
        for port in (names.STATSD_PORT, names.SYSLOG_PORT):
            stack.enter_context(names.udp_server(self.lab, port, self.datagrams.append))
        for address in ISSUER_ADDRESSES:
            names.add_address(self.lab, address)
            with self.lab.inside("clients"):
                issuer = socketserver.ThreadingTCPServer((address, self._kind.issuers_port), self._serve_link)
            issuer.daemon_threads = True
            issuer.socket.listen(128)
            stack.enter_context(names.serving(issuer))


@contextlib.contextmanager
def named_gateway(folder: str, server: str, **options: object) -> Iterator[NamedGateway]:
    """Keywords are the options of `./run lab up`."""
    with contextlib.ExitStack() as stack:
        example = stack.enter_context(Example(server, KINDS[server].file))
        if server == "java":
            _prepare_java(example.path)
        # A server may look names up as it starts, so its peers come first.
        lab = stack.enter_context(Lab(folder, example.command, set=example.settings, unstarted=True, **options))
        gateway = NamedGateway(lab, KINDS[server], example.path)
        gateway.start_peers(stack)
        lab.restart(2 * PATIENCE_S)
        yield gateway
