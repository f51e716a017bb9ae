import threading
import time

from runner.reasons import reason_in


def _numbers(bugs):
    return ", ".join(map(str, sorted(bugs)))


class Tally:
    """Prints and counts outcomes, from any thread."""

    def __init__(self):
        self._passed = 0
        self._failed = []
        self._failed_as_expected = 0
        self._passed_unexpectedly = []
        self._lock = threading.Lock()
        self._began = time.monotonic()

    def begin(self, phase):
        print(f"{phase} ({time.monotonic() - self._began:.0f} s after the start)")

    def record(self, name, passed, seconds, evidence="", bugs=None):
        """`bugs` says, of each known bug that the test is marked for, whether it showed."""
        shown = [number for number, showed in (bugs or {}).items() if showed]
        hidden = [number for number in bugs or {} if number not in shown]
        with self._lock:
            if not passed:
                reason = reason_in(evidence)
                print(f"FAIL  {name} ({seconds:.1f} s): {reason}")
                print("".join(f"      {line}\n" for line in evidence.splitlines()), end="")
                self._failed.append(f"{name}: {reason}")
                return False
            if shown:
                print(f"known {name} ({seconds:.1f} s): bug {_numbers(shown)}")
                self._failed_as_expected += 1
            else:
                print(f"ok    {name} ({seconds:.1f} s)")
                self._passed += not hidden
            if hidden:
                self._passed_unexpectedly.append(f"{name} (bug {_numbers(hidden)})")
        return True

    def conclude(self):
        """Prints the last lines, and returns the exit status."""
        for name in self._passed_unexpectedly:
            print(f"expected to fail, but passed: {name}")
        for failure in self._failed:
            print(f"failed: {failure}")
        print(
            f"Of the tests of known bugs, {self._failed_as_expected} failed as expected, "
            f"and {len(self._passed_unexpectedly)} did not fail."
        )
        print(f"{self._passed} passed, {len(self._failed)} failed")
        return 1 if self._failed else 0
