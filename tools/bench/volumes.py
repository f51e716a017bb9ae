"""How fast a volume is written, read and listed: through a mount, and by the server itself."""

import contextlib
import os
import socket
import tempfile
import time
from collections.abc import Iterator
from typing import Any

from lab import LabError
from lab.layout import SERVICE_ADDRESS, SERVICE_PORT

PRELUDE = """
import os, random, socket, sys
os.chdir(sys.argv[1])
os.makedirs("names", exist_ok=True)
file, block = os.open("large", os.O_RDWR | os.O_CREAT), random.Random(1).randbytes(1 << 20)
"""
SERVER = f"""{PRELUDE}
client = socket.create_server(("", {SERVICE_PORT})).accept()[0]
while step := client.recv(4096):
    exec(step)
    client.sendall(b".")
"""
PYTHON = ["/usr/bin/python3", "-I", "-S", "-c"]
QUIET_S = 10
STEP_LIMIT_S = 600


def _steps(mib: int, names: int) -> dict[str, str]:
    """Each is one statement, which either side runs in the volume."""
    return {
        "write": f"for _ in range({mib}): os.write(file, block)",
        "read": f"for n in range({mib}): assert os.pread(file, len(block), n * len(block)) == block",
        "make": f"for n in range({names}): os.close(os.open('names/%d' % n, os.O_CREAT))",
        "list": f"assert len(os.listdir('names')) == {names}",
        "stat": f"for n in range({names}): os.stat('names/%d' % n)",
    }


@contextlib.contextmanager
def _volume(run: Any) -> Iterator[tuple[str, dict[str, Any]]]:
    """Gives its path, and the options of a lab that has it."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        try:
            yield folder, {"set": [*run.settings.lab.get("set", []), f'guest.volumes=["{folder}"]']}
        finally:
            run.close_lab()


def through_a_mount(run: Any, mib: int = 1024, names: int = 100_000) -> dict[str, float]:
    """On the backup's machine, beside the main load."""
    spans, steps = {}, _steps(mib, names)
    with _volume(run) as (folder, options), run.load(options, duration=0, histograms=True):
        machine = run.lab.status()["backup"]
        for name, step in ({"quiet": f"__import__('time').sleep({QUIET_S})"} | steps).items():
            began_ms = time.time() * 1000
            result = run.lab.run_on(machine, [*PYTHON, PRELUDE + step, folder], STEP_LIMIT_S)
            if result.returncode:
                raise LabError(f"{name} failed: {result.stderr}")
            spans[name] = began_ms, time.time() * 1000
    figures = {f"{name}_s": (end - start) / 1000 for name, (start, end) in spans.items() if name in steps}
    return figures | {f"{name}_p99": run.timeline.within(*span).percentile_ms(0.99) for name, span in spans.items()}


def by_the_server(run: Any) -> dict[str, float]:
    """From a client's request for a step to its answer."""
    figures = {}
    with _volume(run) as (folder, options):
        lab = run.start_lab(options | {"guest": [*PYTHON, SERVER, folder]})
        epoch = lab.status()["epoch"]
        with lab.inside("clients"):
            client = socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), STEP_LIMIT_S)
        with client:
            for name, step in _steps(1024, 100_000).items():
                began = time.monotonic()
                client.sendall(step.encode())
                if client.recv(1) != b".":
                    raise LabError(f"{name} failed.")
                figures[f"{name}_s"] = time.monotonic() - began
            return figures | {"epoch_changes": lab.status()["epoch"] - epoch}
