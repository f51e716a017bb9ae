"""The scenarios of a release day, and of an upgrade."""

import json
import shutil
import tempfile
import time
import tomllib
from pathlib import Path
from typing import Any

from bench.faults import IN_FLIGHT_MS, REJOIN_LIMIT_S
from bench.spares import WARMING_LIMIT_S
from lab import upgrades
from lab.layout import SERVICE_PORT, built
from lab.machines import write_toml

LIBC = "/lib/x86_64-linux-gnu/libc.so.6"
PAUSE_S = 3


def _patched(source: str, folder: Path, text: bytes) -> Path:
    """A copy in which that text is in capitals."""
    original = Path(source).read_bytes()
    assert text in original, f"{source} has no {text!r}."
    copy = folder / Path(source).name
    copy.write_bytes(original.replace(text, text.upper()))
    copy.chmod(0o755)
    return copy


def _patched_settings(lab: Any, folder: Path) -> Path:
    """The primary's, with another libc, another runtime and another number of cores."""
    settings = tomllib.loads(Path(lab.layout.configuration(lab.status()["primary"])).read_text())
    settings["guest"] |= {
        "environment": [f"LD_LIBRARY_PATH={_patched(LIBC, folder, b'stable release').parent}"],
        "runtime": str(_patched(built("libabreast-guest.so"), folder, b"too many libraries")),
        "cores": 2,
    }
    path = Path(lab.layout.file("patched.toml"))
    write_toml(path, settings)
    return path


def _figures(run: Any, began_ms: dict[str, float], statuses: list[Any]) -> dict[str, Any]:
    """The longest stall of each step."""
    ends_ms = [*list(began_ms.values())[1:], time.time() * 1000]
    machines = [each for status in statuses for each in status["machines"].values() if each]
    return {"alone_bytes": max(each["released_alone_bytes_total"] for each in machines)} | {
        f"{step}_ms": run.timeline.between(began - IN_FLIGHT_MS, end - IN_FLIGHT_MS).longest_stall_ms()
        for (step, began), end in zip(began_ms.items(), ends_ms)
    }


def release_day(run: Any) -> dict[str, Any]:
    """Two faulty builds, two sound ones, and then a kill of the primary."""
    lab = run.start_lab()
    arguments = ["--port", SERVICE_PORT, "--cards", lab.options["cards"], "--fill"]
    lab.wait_warm(WARMING_LIMIT_S)
    began_ms = {}
    with tempfile.TemporaryDirectory() as name, run.load(duration=0):
        (folder := Path(name)).chmod(0o755)
        moved = [shutil.copy(built("authorizer-moved"), folder), *arguments, "--threads", 2]
        for step, command, options in (
            ("exits", ["/bin/false"], []),
            ("hangs", ["/bin/sleep", 100], []),
            ("same", [shutil.copy(built("authorizer"), folder), *arguments], []),
            ("changed", moved, ["--config", str(_patched_settings(lab, folder))]),
        ):
            time.sleep(PAUSE_S)
            began_ms[step] = time.time() * 1000
            run.mark(f"deploy {step}")
            result = lab.deploy(command, *options)
            run.details.append(f"{step}: {(result.stdout or result.stderr).splitlines()[-1]}")
            if (result.returncode == 0) != (step in ("same", "changed")):
                run.problems.append(f"the deploy `{step}` ended with {json.dumps(result.stderr)}")
            lab.wait_warm(WARMING_LIMIT_S)
        time.sleep(PAUSE_S)
        before = lab.status()
        began_ms["kill"] = time.time() * 1000
        lab.kill("primary")
        after = lab.wait_paired(REJOIN_LIMIT_S)
        time.sleep(PAUSE_S)
    return _figures(run, began_ms, [before, after])


def upgrade(run: Any) -> dict[str, Any]:
    """The spare, the backup and the primary are restarted in turn, each as the next release."""
    with upgrades.next_release() as release:
        lab = run.start_lab()
        upgrades.install(lab, release)
    status = lab.wait_warm(WARMING_LIMIT_S)
    began_ms = {}
    statuses = []
    with run.load(duration=0):
        for role, machine in zip(("spare", "backup", "primary"), upgrades.in_turn(status)):
            time.sleep(PAUSE_S)
            began_ms[role] = time.time() * 1000
            run.mark(f"upgrade {role}")
            upgrades.stop(lab, machine, REJOIN_LIMIT_S)
            statuses.append(upgrades.start(lab, machine, WARMING_LIMIT_S))
        time.sleep(PAUSE_S)
    return _figures(run, began_ms, statuses)
