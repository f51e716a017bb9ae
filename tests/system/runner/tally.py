import collections
import os
import threading
import time
from collections.abc import Callable, Iterable

from runner.commands import Outcome
from runner.history import DURATIONS, MARGINS
from runner.reasons import reason_in

TIGHTEST_SHOWN = 20


def _numbers(bugs: Iterable[int]) -> str:
    return ", ".join(map(str, sorted(bugs)))


class Tally:
    """Prints and counts outcomes, from any thread."""

    def __init__(self) -> None:
        self._passed = 0
        self._failed: list[str] = []
        self._failed_as_expected = 0
        self._passed_unexpectedly: list[str] = []
        self._core_seconds: dict[str, float] = collections.defaultdict(float)
        self._lock = threading.RLock()
        self._began = time.monotonic()

    def begin(self, phase: str) -> None:
        print(f"{phase} ({time.monotonic() - self._began:.0f} s after the start)")

    def has_failed(self) -> bool:
        return bool(self._failed)

    def _charge(self, module: str, name: str, seconds: float) -> None:
        """The calling job has held its cores for so long."""
        if seconds:
            DURATIONS.new[name] = round(seconds, 1)
            self._core_seconds[module] += seconds * len(os.sched_getaffinity(0))

    def record(
        self,
        name: str,
        passed: bool,
        seconds: float,
        evidence: str = "",
        bugs: dict[int, bool] | None = None,
        module: str = "",
    ) -> bool:
        """`bugs` says, of each known bug that the test is marked for, whether it showed. A job names its `module`."""
        shown = [number for number, showed in (bugs or {}).items() if showed]
        hidden = [number for number in bugs or {} if number not in shown]
        took = "as before" if module and not seconds else f"{seconds:.1f} s"
        with self._lock:
            if module:
                self._charge(module, name, seconds)
            if not passed:
                reason = reason_in(evidence)
                print(f"FAIL  {name} ({took}): {reason}")
                print("".join(f"      {line}\n" for line in evidence.splitlines()), end="")
                self._failed.append(f"{name}: {reason}")
                return False
            if shown:
                print(f"known {name} ({took}): bug {_numbers(shown)}")
                self._failed_as_expected += 1
            else:
                print(f"ok    {name} ({took})")
                self._passed += not hidden
            if hidden:
                self._passed_unexpectedly.append(f"{name} (bug {_numbers(hidden)})")
        return True

    def in_parts(self, name: str, count: int) -> Callable[[str, Outcome], None]:
        """For a check that is so many jobs. Each gives its own name and outcome to the function that this returns."""
        outcomes: dict[str, Outcome] = {}

        def record_part(part: str, outcome: Outcome) -> None:
            with self._lock:
                self._charge(name, part, outcome.seconds)
                outcomes[part] = outcome
                if len(outcomes) == count:
                    complaints = "".join(f"{key}:\n{each.output}" for key, each in outcomes.items() if not each.passed)
                    self.record(name, not complaints, self._core_seconds[name], complaints)

        if not count:
            self.record(name, False, 0, "It has nothing to check.")
        return record_part

    def conclude(self) -> int:
        """Prints the last lines, and returns the exit status."""
        DURATIONS.keep()
        MARGINS.keep()
        if MARGINS.new:
            print("The tests that came nearest to a limit:")
            for name in sorted(MARGINS.new, key=MARGINS.new.__getitem__, reverse=True)[:TIGHTEST_SHOWN]:
                print("{:8.0%} {name}, by {}".format(*MARGINS.new[name], name=name))
        if self._core_seconds:
            print("Core-seconds that each module held:")
            for module, seconds in sorted(self._core_seconds.items(), key=lambda each: -each[1]):
                print(f"{seconds:8.0f} {module}")
        print(f"It took {time.monotonic() - self._began:.0f} s.")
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
