"""Tests that are expected to fail, each for a numbered bug of the README's known issues."""

import re

# What `SystemTest.known_bug` and tests/support/known_bug.h print.
REPORT = re.compile(r"Known bug (\d+) (showed|did not show)")


def met_in(output):
    """Whether each bug that a test's output reports on has shown, by its number."""
    showed = {}
    for number, words in REPORT.findall(output):
        showed[int(number)] = showed.get(int(number), False) or words == "showed"
    return showed
