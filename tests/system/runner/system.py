"""Runs each system test in a process of its own, as many at once as the cores allow."""

import os
import signal
import sys
import unittest
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from pathlib import Path

from lab.driver import RUN
from lab.waiting import log_tail
from runner import known_bugs
from runner.commands import CORES, as_root, run
from support import folder_of

RUNNER = os.path.dirname(os.path.abspath(__file__))
LOG_LINES_SHOWN = 25
HEAVY_SHARE = 0.25  # of the tests, which run first


def run_here(test_id):
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # Shows where it was stuck.
    result = unittest.TextTestRunner().run(unittest.defaultTestLoader.loadTestsFromName(test_id))
    return 0 if result.wasSuccessful() and not result.skipped else 1


def _flatten(suite):
    for test in suite:
        yield from _flatten(test) if isinstance(test, unittest.TestSuite) else [test]


def _evidence(folder):
    logs = (path for path in sorted(folder.rglob("*.log")) if not path.name.startswith("etcd"))
    tails = ((path, log_tail(path, LOG_LINES_SHOWN)) for path in logs)
    return "".join(f"\n--- {path}\n{tail}" for path, tail in tails if tail)


def _run_apart(tally, test):
    folder = Path(folder_of(test.id()))
    run(as_root(["rm", "-rf", str(folder)]))
    limit = ["timeout", "--verbose", "--foreground", "--kill-after=30", str(test.timeout_s)]
    outcome = run(as_root([*limit, sys.executable, "-I", "-S", RUNNER, "--one", test.id()]))
    for state in folder.glob("*/lab.json"):
        run([RUN, "lab", "down", str(state.parent)])
    evidence = "" if outcome.passed else outcome.output + _evidence(folder)
    if not outcome.passed and CORES < test.least_cores:
        evidence += f"\nThis test needs {test.least_cores} cores, and has {CORES} here.\n"
    bugs = known_bugs.met_in(outcome.output)
    tally.record(test.id(), outcome.passed, outcome.seconds, evidence, bugs)


def run_matching(tally, names, filler=None):
    """`filler` is a function of the tally. It runs beside the tests, once the heavy ones have begun."""
    loader = unittest.TestLoader()
    tests = list(_flatten(loader.discover(os.path.dirname(RUNNER))))
    if loader.errors:
        tally.record("loading the system tests", False, 0, "".join(loader.errors))
        return
    for name in names:
        if not any(name in test.id() for test in tests):
            tally.record(name, False, 0, "No system test has this in its name.")
    chosen = [test for test in tests if not names or any(name in test.id() for name in names)]

    tally.begin(f"Running {len(chosen)} system tests")
    waiting = sorted(chosen, key=lambda test: -test.cores * test.usual_s)
    running = {}  # future -> the cores that its test needs
    filling = None
    with ThreadPoolExecutor(CORES) as pool, ThreadPoolExecutor(1) as background:
        while waiting:
            if filler and not filling and len(waiting) < len(chosen) * (1 - HEAVY_SHARE):
                filling = background.submit(filler, tally)
            free = CORES - sum(running.values())
            if fitting := [test for test in waiting if test.cores <= free or not running]:
                waiting.remove(test := fitting[0])
                running[pool.submit(_run_apart, tally, test)] = test.cores
                continue
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                future.result()
                del running[future]
        for future in running:
            future.result()
        if filler:
            (filling or background.submit(filler, tally)).result()
