"""Why a check failed, in one line: a log that is cut short keeps only the run's last lines."""

import re

# The most telling first.
PATTERNS = (
    r"^Reason: (.*)",
    r"^(SUMMARY: \w+Sanitizer.*)",
    r"^(\S+: Failure\n(?:(?!\[).*\n){1,6})",  # GoogleTest
    r"^(FAILED (?:seed|to reach).*)",  # the simulator
    r"^(.*(?:error|check failed): .*)",
    r"^(.*\S)\s*\Z",
)
END_LENGTH = 250


def _one_line(text: str) -> str:
    """A long one keeps both ends, since a message that quotes a log has the cause last."""
    line = " ".join(text.split())
    return line if len(line) <= 3 * END_LENGTH else f"{line[:END_LENGTH]} ... {line[-END_LENGTH:]}"


def stated(reason: str) -> str:
    """A line that `reason_in` prefers to all else."""
    return f"Reason: {_one_line(reason)}"


def reason_in(output: str) -> str:
    for pattern in PATTERNS:
        if found := re.search(pattern, output, re.MULTILINE):
            return _one_line(found[1])
    return "It printed nothing."
