"""Passes of the checks that always give the same verdict, kept by a hash of all that they read.

All clones share them. No failure is kept, and no pass of a test that runs in real time.
"""

import functools
import hashlib
import json
import os
import re
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from lab.layout import BUILD, ROOT
from runner.commands import CACHE, Outcome, is_source, output_of

FOLDER = CACHE / "verdicts"
# Beside tools/packages.txt: what the compilers, the linter and the programs that they build are made of.
TOOLCHAIN = re.compile(r"(gcc|g\+\+|cpp|clang|libclang|libllvm|binutils|libc6|libstdc\+\+|lib[a-z]*san\d)")
# The kernel stamps files by a clock that lags by up to a tick.
BEGAN = time.time() - 0.1


@functools.cache
def _packages() -> str:
    ours = set(re.findall(r"[^\s|]+", Path(ROOT, "tools/packages.txt").read_text()))
    lines = output_of(["dpkg-query", "-W", "-f", "${Package} ${Version}\n"]).splitlines()
    return "\n".join(line for line in lines if line.split()[0] in ours or TOOLCHAIN.match(line))


def _portable(text: str) -> str:
    return text.replace(BUILD, "BUILD").replace(ROOT, "ROOT")


@functools.cache
def _digest(path: str) -> str:
    content = Path(path).read_bytes() if os.path.isfile(path) else b""
    return f"{_portable(path)} {hashlib.sha256(content).hexdigest()}"


@functools.cache
def _with_contents(path: str) -> list[str]:
    return [path, *map(str, Path(path).rglob("*"))] if os.path.isdir(path) else [path]


@functools.cache
def _build_rules() -> list[str]:
    found = (path for top in ("src", "examples", "tools", "tests", "spec") for path in Path(ROOT, top).rglob("*.txt"))
    return [*map(str, found), f"{ROOT}/CMakeLists.txt", *_with_contents(f"{ROOT}/cmake")]


def _has_changed(path: str) -> bool:
    """Since this run began. The check may then have seen other files than those that were hashed."""
    return is_source(path) and (not os.path.exists(path) or os.stat(path).st_ctime > BEGAN)


def recall_or_run(description: str, inputs: Iterable[str], check: Callable[[], Outcome]) -> Outcome:
    """`description` says all that decides the verdict but for `inputs`, which are files and folders.

    A pass that is recalled took no time.
    """
    files = {file for path in inputs for file in _with_contents(path)}
    key = "\n".join([_packages(), _portable(description), *sorted(map(_digest, files))])
    kept = FOLDER / hashlib.sha256(key.encode()).hexdigest()
    if kept.exists():
        return Outcome(True, 0, json.loads(kept.read_text()))
    outcome = check()
    if outcome.passed and not any(map(_has_changed, [*files, *_build_rules()])):
        FOLDER.mkdir(parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile("w", dir=FOLDER, delete=False) as file:
            json.dump(outcome.output, file)
        os.replace(file.name, kept)
    return outcome
