"""Holds src/ to the table in docs/architecture.md: its order, and which folders do no I/O."""

import re
from pathlib import Path

from lab.layout import ROOT

ROW = re.compile(r"^\| `src/(\w+)` \|.*\|([^|]*)\|$", re.MULTILINE)
GUEST_ROW = re.compile(r"^\| `src/guest/(\w+)/` \|", re.MULTILINE)
GUESTS = re.compile(r'^#include "guest/(\w+)/', re.MULTILINE)
OURS = re.compile(r'^#include "(\w+)/', re.MULTILINE)
INPUT_OR_OUTPUT = re.compile(
    r"^#include <(?:sys/|spdlog/|unistd|fcntl|poll|thread|mutex|fstream|filesystem|iostream).*"
    r'|^#include "base/(?:descriptor|doorbell|mailbox|poll|random|spin)\.h"|[cC]lock::now\(',
    re.MULTILINE,
)


def _within_the_guest():
    order = GUEST_ROW.findall(Path(ROOT, "docs/guests.md").read_text())
    for path in sorted(Path(ROOT, "src/guest").glob("*/*")):
        above = order[: order.index(path.parent.name) + 1]
        for used in sorted(set(GUESTS.findall(path.read_text())) - set(above)):
            yield f"{path.relative_to(ROOT)} uses {used}, which is not above it in docs/guests.md."


def complaints():
    yield from _within_the_guest()
    rows = dict(ROW.findall(Path(ROOT, "docs/architecture.md").read_text()))
    folders = {path.name for path in Path(ROOT, "src").iterdir() if path.is_dir()}
    for folder in sorted(folders ^ rows.keys()):
        yield f"src/{folder} must be both in the tree and in the table."
    above = set()
    for folder, does in rows.items():
        above.add(folder)
        for path in sorted(Path(ROOT, "src", folder).rglob("*")):
            if path.suffix not in (".cc", ".h") or path.stem.endswith("_test"):
                continue
            name, text = path.relative_to(ROOT), path.read_text()
            for used in sorted(set(OURS.findall(text)) - above):
                yield f"{name} uses {used}, which is not above it in the table."
            for found in INPUT_OR_OUTPUT.findall(text) if does.strip() == "none" else ():
                yield f"{name} may do no I/O, but has {found}"
