"""Holds src/ to the table in docs/internals/architecture.md: its order, and which folders do no I/O."""

import re
from pathlib import Path

from lab.layout import ROOT

ROW = re.compile(r"^\| `src/([\w/]+)` \|.*\|([^|]*)\|$", re.MULTILINE)
GUEST_ROW = re.compile(r"^\| `src/guest/(\w+)/` \|", re.MULTILINE)
GUESTS = re.compile(r'^#include "guest/(\w+)/', re.MULTILINE)
OURS = re.compile(r'^#include "([\w/]+)/[\w.]+"', re.MULTILINE)
INPUT_OR_OUTPUT = re.compile(
    r"^#include <(?:sys/|spdlog/|unistd|fcntl|poll|thread|mutex|fstream|filesystem|iostream).*"
    r'|^#include "base/(?:descriptor|doorbell|mailbox|poll|random|spin)\.h"|[cC]lock::now\(',
    re.MULTILINE,
)


def _within_the_guest():
    order = GUEST_ROW.findall(Path(ROOT, "docs/internals/architecture.md").read_text())
    guest = Path(ROOT, "src/guest")
    for path in sorted(guest.glob("*/**/*.*")):
        above = order[: order.index(path.relative_to(guest).parts[0]) + 1]
        for used in sorted(set(GUESTS.findall(path.read_text())) - set(above)):
            yield f"{path.relative_to(ROOT)} uses {used}, which is not above it in the table."


def _layer_of(folder, layers):
    """The innermost of `layers` that holds a folder of src/, or None."""
    holders = (layer for layer in layers if f"{folder}/".startswith(f"{layer}/"))
    return max(holders, key=len, default=None)


def complaints():
    yield from _within_the_guest()
    rows = dict(ROW.findall(Path(ROOT, "docs/internals/architecture.md").read_text()))
    order, source = list(rows), Path(ROOT, "src")
    for layer in order:
        if not Path(source, layer).is_dir():
            yield f"src/{layer} is in the table, but not in the tree."
    for path in sorted(source.rglob("*")):
        if path.suffix not in (".cc", ".h") or "test" in path.stem.split("_"):
            continue
        name, text = path.relative_to(ROOT), path.read_text()
        layer = _layer_of(path.parent.relative_to(source), order)
        if layer is None:
            yield f"{name} is in no folder of the table."
            continue
        above = order[: order.index(layer) + 1]
        for used in sorted(set(OURS.findall(text))):
            if _layer_of(used, order) not in above:
                yield f"{name} uses {used}, which is not above it in the table."
        for found in INPUT_OR_OUTPUT.findall(text) if rows[layer].strip() == "none" else ():
            yield f"{name} may do no I/O, but has {found}"
