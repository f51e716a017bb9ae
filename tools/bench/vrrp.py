"""What a user would pick instead: two bare servers behind keepalived."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab import LabError
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT
from load import iso8583

DIAL_TIMEOUT_S, DIAL_EVERY_S = 0.005, 0.002
TAKEOVER_LIMIT_S = 20
# Long enough for the retransmission that meets the new server's reset.
PATIENCE_S = 8


def _serves_a_new_connection():
    with contextlib.suppress(OSError):
        with socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), DIAL_TIMEOUT_S) as call:
            call.sendall(iso8583.pack(iso8583.echo(1)))
            return call.recv(1000)[2:6] == b"0810"
    return False


def _outage_ms(lab, kill_is_done):
    """The longest time between two new connections that were served, dialing throughout."""
    served = [time.monotonic()]
    with lab.inside():
        while time.monotonic() < served[-1] + TAKEOVER_LIMIT_S:
            is_after_kill = kill_is_done.is_set()
            if _serves_a_new_connection():
                served.append(time.monotonic())
                if is_after_kill:
                    return max(later - earlier for earlier, later in zip(served, served[1:])) * 1000
            time.sleep(DIAL_EVERY_S)
    raise LabError("The other machine never took over.")


def takeover(run):
    """Latency comes from a first load, without faults. A second one suffers the kill."""
    with run.load():
        pass
    figures, problems = run.figures, list(run.problems)
    with run.load(duration=0, warm_up=0, patience=PATIENCE_S):
        time.sleep(1)
        with ThreadPoolExecutor() as pool:
            outage_ms = pool.submit(_outage_ms, run.lab, kill_is_done := threading.Event())
            try:
                run.lab.fault("kill primary")
            finally:
                kill_is_done.set()
        run.mark("a new connection is served")
        time.sleep(1)
    # Lost connections are what is being measured. Wrong answers are not.
    run.figures = figures
    run.problems = problems + (run.result["problems"] if run.result["wrong"] else [])
    return {
        "connections": run.result["connections_opened"],
        "lost": run.result["connections_opened"] - run.result["closing_echoes"],
        "new_served_after_ms": outage_ms.result(),
    }
