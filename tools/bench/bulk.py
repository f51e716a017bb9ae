"""How fast one connection uploads and downloads. Every byte is checked."""

import random
import socket
import time
from collections.abc import Callable
from typing import Any

from lab import LabError
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT
from load import iso8583

BLOCK_BYTES = 250_007
BLOCK = random.Random(1).randbytes(BLOCK_BYTES)
SERVER = f"""
import random, socket
block, listener = random.Random(1).randbytes({BLOCK_BYTES}), socket.create_server(("", {SERVICE_PORT}))
while True:
    with listener.accept()[0] as client, client.makefile("rb") as stream:
        try:
            if stream.read(1) == b"d":
                while True:
                    client.sendall(block)
            blocks = 0
            while stream.read(len(block)) == block:
                blocks += 1
            client.sendall(b"%d" % blocks)
        except OSError:
            pass
"""
COMMAND = ["/usr/bin/python3", "-I", "-S", "-c", SERVER]
SECONDS = 6
RECORDS = 9999  # the most that the authorizer sends for one request


def upload(client: socket.socket, goes_on: Callable[[int], bool]) -> int:
    """`goes_on` is given the count of blocks so far, which is also the result."""
    client.sendall(b"u")
    blocks = 0
    while goes_on(blocks):
        client.sendall(BLOCK)
        blocks += 1
    client.shutdown(socket.SHUT_WR)
    with client.makefile("rb") as stream:
        if stream.read() != b"%d" % blocks:
            raise LabError("The server got other bytes than were sent.")
    return blocks


def download(client: socket.socket, goes_on: Callable[[int], bool]) -> int:
    """Like upload()."""
    client.sendall(b"d")
    blocks = 0
    with client.makefile("rb") as stream:
        while goes_on(blocks):
            if stream.read(BLOCK_BYTES) != BLOCK:
                raise LabError("The client got other bytes than were sent.")
            blocks += 1
    return blocks


def each_way(run: Any) -> dict[str, float]:
    """With no other load, and counting slow start."""
    figures = {}
    lab = run.start_lab({"guest": COMMAND})
    for transfer in upload, download:
        with lab.inside("clients"):
            client = socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), 60)
        with client:
            began = time.monotonic()
            blocks = transfer(client, lambda _: time.monotonic() < began + SECONDS)
            figures[f"{transfer.__name__}_mb_s"] = blocks * BLOCK_BYTES / 1e6 / (time.monotonic() - began)
    return figures


def _download_records(client: socket.socket, seconds: float) -> int:
    """From the authorizer, with the next request always waiting. Gives the count of bytes."""
    request = iso8583.pack(iso8583.download(0, RECORDS))
    letters = [iso8583.record_letters(0, record).encode() for record in range(26)]
    ends_at, records, count = time.monotonic() + seconds, 0, 0
    client.sendall(request)
    with client.makefile("rb", 1 << 20) as stream:
        while time.monotonic() < ends_at:
            if records % RECORDS == 0:
                client.sendall(request)
            answer = stream.read(int.from_bytes(stream.read(2), "big"))
            if not answer.endswith(letters[records % RECORDS % len(letters)]):
                raise LabError("The client got other records than were sent.")
            records, count = records + 1, count + 2 + len(answer)
    return count


def beside_the_load(run: Any) -> dict[str, float]:
    """The main load runs alone for a while, and then for as long beside one download."""
    with run.load(duration=0, histograms=True):
        run.sleep_until(SECONDS)
        with run.lab.inside("clients"):
            client = socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), 60)
        with client:
            count = _download_records(client, SECONDS)
    return {
        "download_mb_s": count / 1e6 / SECONDS,
        "quiet_p99": run.timeline.within(run.at(0), run.at(SECONDS)).percentile_ms(0.99),
        "download_p99": run.timeline.within(run.at(SECONDS), run.at(2 * SECONDS)).percentile_ms(0.99),
    }
