"""clang-tidy, flake8 and mypy."""

import functools
import hashlib
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.layout import BUILD, ROOT, built
from runner import sources
from runner.commands import CORES, WHEN_IDLE, run
from runner.tally import Tally

# An empty file for each set of inputs in which clang-tidy has found nothing. All clones share it.
CLEAN = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "abreast/clang-tidy")


def check_python(tally: Tally) -> None:
    names = sources.checked_python()
    tally.record("flake8", *run(["flake8", *names]))
    tally.record("mypy", *run(["mypy", *(name for name in names if not sources.is_test(name))]))


@functools.cache
def _digest(path: str) -> bytes:
    return hashlib.sha256(Path(BUILD, path).read_bytes()).digest()


def _files_read() -> dict[str, list[str]]:
    """For each object file, the source and all the headers that the compiler read for it."""
    listing = run(["ninja", "-C", BUILD, "-t", "deps"]).output
    blocks = (block.splitlines() for block in listing.split("\n\n") if block.strip())
    return {head.partition(":")[0]: [line.strip() for line in files] for head, *files in blocks}


def check_cpp(tally: Tally) -> None:
    """The build must be up to date."""
    start = time.monotonic()
    entries = json.loads(Path(built("compile_commands.json")).read_text())
    commands = {os.path.realpath(entry["file"]): entry["command"] for entry in entries}
    files_read = _files_read()
    linter = run(["clang-tidy", "--version"]).output + Path(ROOT, ".clang-tidy").read_text()
    CLEAN.mkdir(parents=True, exist_ok=True)

    def complaints_about(source: str) -> str:
        words = commands[source].split()
        inputs = files_read.get(words[words.index("-o") + 1], [])
        key = hashlib.sha256((linter + commands[source].replace(ROOT, "")).encode())
        key.update(b"".join(map(_digest, inputs)))
        stamp = CLEAN / key.hexdigest()
        if stamp.exists():
            return ""
        outcome = run([*WHEN_IDLE, "clang-tidy", "--quiet", "-p", BUILD, source])
        if outcome.passed and inputs:  # A file that is not built has none.
            stamp.touch()
        return "" if outcome.passed else f"{source}:\n{outcome.output}"

    ours = [path for source in sources.cpp() if (path := os.path.realpath(source)) in commands]
    with ThreadPoolExecutor(CORES) as pool:
        complaints = "".join(pool.map(complaints_about, ours))
    tally.record("clang-tidy", bool(ours) and not complaints, time.monotonic() - start, complaints)
