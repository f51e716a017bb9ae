"""The system tests, each as a job that runs in a process of its own."""

import functools
import os
import signal
import sys
import unittest
from pathlib import Path

from lab import margins
from lab.driver import RUN
from lab.waiting import log_tail
from runner import known_bugs, thief
from runner.commands import CORES, as_root, run, seed
from runner.history import MARGINS, expected_s
from runner.jobs import Job
from runner.reasons import reason_in, stated
from support import SystemTest, folder_of

RUNNER = os.path.dirname(os.path.abspath(__file__))
LOG_LINES_SHOWN = 25
STEAL_FIELD = 8  # of a core's line in /proc/stat
# This option gives the default storage to each lab whose test names none. These tests must pass so too.
STORED = "--stored"
ALSO_STORED = (
    "test_arbiter. test_gateways. test_joiners. test_last_copy. test_memcached. test_nginx. test_old_states. "
    "test_overload. test_pair_rule. test_redis. test_revival. test_security_secrets. test_switchover. "
    "test_warm_spare."
).split()
# These draw their faults, or their moments, from the seed.
DRAWING = ["test_faults_single.Schedules.test_random", "test_switchover.", "test_fleet.FiftyPairs"]


class _ExplainedResult(unittest.TextTestResult):
    """Hears of a failure before the test's labs are taken down."""

    def _explain(self, test, error):
        print("\n" + stated(f"{error[0].__name__}: {error[1]}"), flush=True)
        if isinstance(test, SystemTest):
            test.keep_statuses()

    def addError(self, test, error):
        super().addError(test, error)
        self._explain(test, error)

    def addFailure(self, test, error):
        super().addFailure(test, error)
        self._explain(test, error)

    def addSubTest(self, test, subtest, error):
        super().addSubTest(test, subtest, error)
        if error:
            self._explain(test, error)


def run_here(test_id):
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Shows where it was stuck.
    seed()
    runner = unittest.TextTestRunner(resultclass=_ExplainedResult)
    result = runner.run(unittest.defaultTestLoader.loadTestsFromName(test_id))
    return 0 if result.wasSuccessful() and not result.skipped else 1


def _flatten(suite):
    for test in suite:
        yield from _flatten(test) if isinstance(test, unittest.TestSuite) else [test]


def _evidence(folder):
    logs = (path for path in sorted(folder.rglob("*.log")) if not path.name.startswith("etcd"))
    tails = ((path, log_tail(path, LOG_LINES_SHOWN)) for path in logs)
    return "".join(f"\n--- {path}\n{tail}" for path, tail in tails if tail)


def _stolen_s(cores):
    """How long this machine's host has kept those cores waiting, on average, since it booted."""
    rows = {words[0]: words for words in map(str.split, Path("/proc/stat").read_text().splitlines())}
    ticks = sum(int(rows[f"cpu{core}"][STEAL_FIELD]) for core in cores)
    return ticks / os.sysconf("SC_CLK_TCK") / len(cores)


def _run_apart(tally, test, name=None):
    """Returns whether it passed. With a `name`, its measurements don't replace those of a usual run."""
    cores = os.sched_getaffinity(0)
    folder = Path(folder_of(test.id()))
    run(as_root(["rm", "-rf", str(folder)]))
    folder.mkdir(parents=True)
    limit = ["timeout", "--verbose", "--foreground", "--kill-after=30", str(test.timeout_s)]
    stolen_before_s = _stolen_s(cores)
    options = ["--one", test.id(), *([STORED] if SystemTest.storage is None else [])]
    outcome = run(as_root([*limit, sys.executable, "-I", "-S", RUNNER, *options]))
    host = f"The host stole {_stolen_s(cores) - stolen_before_s:.1f} s from each of its {len(cores)} cores."
    for state in folder.glob("*/lab.json"):
        run([RUN, "lab", "down", str(state.parent)])
    evidence = ""
    if not outcome.passed:
        reason = "It ran out of time" if outcome.seconds > test.timeout_s else reason_in(outcome.output)
        shortage = f" It needs {test.least_cores}." if CORES < test.least_cores else ""
        report = f"{stated(f'{reason} {host}{shortage}')}\n{outcome.output}"
        Path(folder, "failure.txt").write_text(report)
        evidence = report + _evidence(folder)
    margins.note(str(folder), "its whole time, in s", outcome.seconds, test.timeout_s)
    # A test that passes beyond a limit has expected that.
    MARGINS.new[name or test.id()] = max(
        each for each in margins.noted_under(folder) if each.share <= 1 or not outcome.passed
    )
    bugs = known_bugs.met_in(outcome.output)
    module = test.id().partition(".")[0]
    return tally.record(name or test.id(), outcome.passed, outcome.seconds, evidence, bugs, module)


def matching(tally, names):
    """The tests with one of `names` in theirs, or all."""
    loader = unittest.TestLoader()
    tests = list(_flatten(loader.discover(os.path.dirname(RUNNER))))
    if loader.errors:
        tally.record("loading the system tests", False, 0, "".join(loader.errors))
        return []
    for name in names:
        if not any(name in test.id() for test in tests):
            tally.record(name, False, 0, "No system test has this in its name.")
    return [test for test in tests if not names or any(name in test.id() for name in names)]


def _expected_s(test):
    # Of tests that have never run here, the long ones are those that ask for more time.
    return expected_s(test.id(), max(10, test.timeout_s - SystemTest.timeout_s))


def jobs(tally, tests):
    def work(test):
        _run_apart(tally, test)

    return [Job(functools.partial(work, test), test.cores, _expected_s(test)) for test in tests]


def tightest(tally, tests, count):
    """Those that came nearest to a limit when they last ran."""
    measured = [test for test in tests if test.id() in MARGINS.earlier]
    if not measured:
        tally.record("margins", False, 0, "None of these tests has run on this machine yet. Run them first.")
    return sorted(measured, key=lambda test: MARGINS.earlier[test.id()], reverse=True)[:count]


def jobs_with_stolen_time(tally, tests, times, share):
    """Each runs a test so many times. The folder of each failure is kept, with that run's number."""

    def work(test):
        folder = folder_of(test.id())
        with thief.stealing(share, as_root([])):
            for number in range(1, times + 1):
                if not _run_apart(tally, test, f"{test.id()} #{number}"):
                    run(as_root(["rm", "-rf", f"{folder}-{number}"]))
                    os.rename(folder, f"{folder}-{number}")

    return [Job(functools.partial(work, test), test.cores, _expected_s(test)) for test in tests]
