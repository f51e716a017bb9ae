"""A burst of TLS handshakes with a Java server, beside connections that ask at a steady rate."""

import contextlib
import os
import socket
import ssl
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from bench.servers import MODES, Server, labs_for
from bench.watcher import Watcher
from lab import LabError
from lab.layout import SERVICE_ADDRESS, Layout
from lab.machines import make_certificate

PORT, PASSWORD = 8443, "benchmark"
HANDSHAKES, AT_ONCE = 2400, 64
STEADY_CONNECTIONS, ASKS_EVERY_S = 10, 0.02


@contextlib.contextmanager
def _server() -> Iterator[tuple[Any, ssl.SSLContext]]:
    with tempfile.TemporaryDirectory(prefix="abreast-handshakes-") as folder:
        make_certificate(Layout(folder), "server", [f"subjectAltName=IP:{SERVICE_ADDRESS}"])
        export = f"openssl pkcs12 -export -in server.pem -inkey server.key -out server.p12 -passout pass:{PASSWORD}"
        subprocess.run(export.split(), cwd=folder, check=True)
        subprocess.run(["javac", "-d", folder, f"{os.path.dirname(__file__)}/TlsEcho.java"], check=True)
        os.chmod(folder, 0o755)
        os.chmod(f"{folder}/server.p12", 0o644)
        keys = [f"-Djavax.net.ssl.keyStore={folder}/server.p12", f"-Djavax.net.ssl.keyStorePassword={PASSWORD}"]
        command = ["/usr/bin/java", "-Xmx1g", *keys, "-cp", folder, "TlsEcho", str(PORT)]
        trust = ssl.create_default_context(cafile=f"{folder}/server.pem")
        yield Server(command, ["guest.memory_mib=4096"], _measure), trust


def _connect(lab: Any, trust: ssl.SSLContext) -> ssl.SSLSocket:
    with lab.inside("clients"):
        plain = socket.create_connection((SERVICE_ADDRESS, PORT), 60)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return trust.wrap_socket(plain, server_hostname=SERVICE_ADDRESS)


def _ask(connection: ssl.SSLSocket) -> None:
    connection.sendall(request := os.urandom(100))
    if connection.recv(1000) != request:
        raise LabError("The Java server gave a wrong answer.")


def _ask_steadily(connection: ssl.SSLSocket, is_over: Callable[[], bool]) -> list[float]:
    """Each wait in ms. Requests that fell due meanwhile count as answered with it."""
    waits_ms, due = [], time.monotonic()
    with connection:
        while not is_over():
            time.sleep(max(due - time.monotonic(), 0))
            _ask(connection)
            answered = time.monotonic()
            while due < answered:
                waits_ms.append((answered - due) * 1000)
                due += ASKS_EVERY_S
    return waits_ms


def _measure(lab: Any, trust: ssl.SSLContext) -> list[float]:
    def shake_hands() -> None:
        with _connect(lab, trust) as connection:
            _ask(connection)

    lab.wait_for("the server to listen", lambda status: status["serving"], 60)
    steady = [_connect(lab, trust) for _ in range(STEADY_CONNECTIONS)]
    with ThreadPoolExecutor(AT_ONCE) as dialling, ThreadPoolExecutor(STEADY_CONNECTIONS) as asking:
        began = time.monotonic()
        shakes = [dialling.submit(shake_hands) for _ in range(HANDSHAKES)]
        waits = [asking.submit(_ask_steadily, connection, shakes[-1].done) for connection in steady]
        for shake in shakes:
            shake.result()
        rate = HANDSHAKES / (time.monotonic() - began)
    waits_ms = [wait for each in waits for wait in each.result()]
    return [rate, statistics.median(waits_ms), max(waits_ms)]


def burst(run: Any) -> dict[str, Any]:
    """Each mode's figures are handshakes a second, and the others' median and longest wait in ms."""
    figures: dict[str, Any] = {}
    with _server() as (server, trust):
        for mode, lab in labs_for(run, server, MODES):
            with lab, Watcher(lab) as watcher:
                figures[MODES.get(mode, mode)] = server.measure(lab, trust)
            if mode == "lockstep":
                figures["miscompares"] = watcher.total("miscompares_total")
                figures["checkpoints"] = watcher.total("checkpoints_total")
                if watcher.epoch_changes():
                    run.problems.append("The pair parted.")
    return figures
