"""Takes a server that is written in Go through faults, while clients race to write."""

import contextlib
import socket
from collections.abc import Callable
from typing import Any

from audit.names import LASTING_STORES, endure_beside
from lab.driver import Lab
from lab.go_servers import GO_SERVERS, has_gap_or_repeat
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT

PATIENCE_S = 30


def run_go_trial(folder: str, trial: Any, faults: list[str], verdict: Any) -> None:
    server = GO_SERVERS[trial.guest]
    numbers: list[int] = []
    with Lab(folder, server.command, inject="all") as lab, contextlib.ExitStack() as stack:
        def connect() -> socket.socket:
            with lab.inside("clients"):
                return socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), PATIENCE_S)

        def afresh() -> None:
            with connect() as connection:
                numbers.append(server.client(connection)())

        def lasting() -> Callable[[], object]:
            write = server.client(stack.enter_context(connect()))
            return lambda: numbers.append(write())

        endure_beside([afresh, *(lasting() for _ in range(LASTING_STORES))], lab, trial.guest, faults, verdict)
    verdict.check("P2", not has_gap_or_repeat(numbers), "the writes' numbers have a gap or a repeat")
    verdict.count("writes", len(numbers))
