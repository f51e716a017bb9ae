"""Tests that are expected to fail, each for a numbered bug of docs/known-issues.md."""

import re
from pathlib import Path

from lab.layout import ROOT

# What `SystemTest.known_bug` and tests/support/known_bug.h print.
REPORT = re.compile(r"Known bug (\d+) (showed|did not show)")
MARK = re.compile(r"(?:known_bug\(|Known-bug: )(\d+)")
KNOWN_ISSUES = "docs/known-issues.md"
LISTED = re.compile(r"\[(\d+)[a-z]?\]\(\.\./journal/bugs/")
# These show how a mark is written.
EXAMPLES = ("tests/support/known_bug.h", "tests/system/support/__init__.py")


def met_in(output):
    """Whether each bug that a test's output reports on has shown, by its number."""
    showed = {}
    for number, words in REPORT.findall(output):
        showed[int(number)] = showed.get(int(number), False) or words == "showed"
    return showed


def complaints():
    """Each bug that a test is marked for must be among the known issues."""
    listed = set(LISTED.findall(Path(ROOT, KNOWN_ISSUES).read_text()))
    for path in sorted(path for top in ("src", "tests") for path in Path(ROOT, top).rglob("*")):
        name = str(path.relative_to(ROOT))
        if (path.suffix in (".cc", ".h", ".py", ".patch") or path.name == "demands") and name not in EXAMPLES:
            for number in sorted(set(MARK.findall(path.read_text())) - listed):
                yield f"{name} is marked for bug {number}, which {KNOWN_ISSUES} lacks."
