"""Two of Debian's servers that are written in Go. Each numbers the writes that it takes."""

import http.client
import json
import socket
from collections.abc import Callable
from typing import NamedTuple

from lab import LabError
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT

Write = Callable[[], int]  # makes one write, and gives its number


def _etcd_client(connection: socket.socket) -> Write:
    talk = http.client.HTTPConnection(SERVICE_ADDRESS)
    talk.sock, talk.auto_open = connection, False

    def write() -> int:
        talk.request("POST", "/v3/kv/put", json.dumps({"key": "Y2FyZA==", "value": "Y2FyZA=="}))
        answer = json.load(talk.getresponse())
        if "header" not in answer:
            raise LabError(f"etcd answered {answer}")
        return int(answer["header"]["revision"])

    return write


def _nats_client(connection: socket.socket) -> Write:
    stream = connection.makefile("rb")
    inbox = "inbox.%d" % json.loads(stream.readline().removeprefix(b"INFO"))["client_id"]
    connection.sendall(f'CONNECT {{"verbose":false}}\r\nSUB {inbox} 1\r\n'.encode())

    def ask(subject: str, text: str) -> dict[str, int]:
        connection.sendall(f"PUB {subject} {inbox} {len(text)}\r\n{text}\r\n".encode())
        while (line := stream.readline()) == b"PING\r\n":
            connection.sendall(b"PONG\r\n")
        if not line.startswith(b"MSG") or "error" in (answer := json.loads(stream.readline())):
            raise LabError(f"NATS refused {subject}, with {line!r}.")
        return dict(answer)

    ask("$JS.API.STREAM.CREATE.cards", json.dumps({"name": "cards"}))  # which may be repeated
    return lambda: ask("cards", "a payment")["seq"]


class GoServer(NamedTuple):
    command: list[str]
    client: Callable[[socket.socket], Write]


_URL = f"http://{SERVICE_ADDRESS}:{SERVICE_PORT}"
GO_SERVERS = {
    "etcd": GoServer(
        ["/usr/bin/etcd", "--data-dir=/tmp/abreast-etcd", f"--listen-client-urls={_URL}",
         f"--advertise-client-urls={_URL}"],
        _etcd_client,
    ),
    "nats": GoServer(
        ["/usr/sbin/nats-server", f"--port={SERVICE_PORT}", "--jetstream", "--store_dir=/tmp/abreast-nats"],
        _nats_client,
    ),
}


def has_gap_or_repeat(numbers: list[int]) -> bool:
    return sorted(numbers) != list(range(min(numbers), min(numbers) + len(numbers)))
