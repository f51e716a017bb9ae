"""Everything but the system tests: format, layers, links, build, CTest, lint and sanitizers."""

import os
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.driver import RUN
from lab.layout import BUILD, ROOT
from runner import known_bugs, layers, links, lint, sources
from runner.commands import CORES, as_root, run
from runner.reasons import reason_in, stated

# A verdict that quotes a regular expression takes two lines.
CTEST_LINE = re.compile(r"Test +#\d+: (\S+) \.*[ *]*(\w.*?)(?:\n\])? +([\d.]+) sec$", re.MULTILINE)
GTEST_CASE = re.compile(r"^\[ RUN +\] (\S+)\n(.*?)^\[ +(?:OK|FAILED|SKIPPED) +\]", re.MULTILINE | re.DOTALL)
TEST_PROGRAMS = (
    "chain_server clock_server file_server memory_server racing_server shifted_clock "
    "debian_linux older_linux linux_without_scan static_program threaded_server drawing_server sealing_plugin"
).split()
CTEST_TIMEOUT_S = 1200
SANITIZERS = ("address,undefined", "thread")
# CTest's simulations and searches, which only compute. Its other tests have deadlines.
COMPUTING = "^(sim|spin)_"


def check_text(tally):
    """All that needs no build."""
    tally.record("clang-format", *run(["clang-format", "--dry-run", "--Werror", *sources.cpp()]))
    for name, check in (("layers", layers), ("links", links), ("known issues", known_bugs)):
        complaints = "\n".join(check.complaints())
        tally.record(name, not complaints, 0, complaints)
    lint.check_python(tally)


def build(tally, only_for_labs):
    tally.begin("Building")
    cmake = ["flock", BUILD, "cmake", "--build", BUILD]
    outcome = run([RUN, "build"] if only_for_labs else cmake)
    if only_for_labs and outcome.passed:
        outcome = run([*cmake, "--target", *TEST_PROGRAMS])
    return tally.record("build", *outcome)


def _ctest(tally, *selection):
    options = f"--output-on-failure --no-tests=error --timeout {CTEST_TIMEOUT_S} --parallel {CORES}"
    outcome = run(as_root(["ctest", "--test-dir", BUILD, *options.split(), *selection]))
    verdicts = CTEST_LINE.findall(outcome.output)
    # What a failed test has printed follows its verdict.
    outputs = CTEST_LINE.split(outcome.output)[CTEST_LINE.groups + 1 :: CTEST_LINE.groups + 1]
    for (name, verdict, seconds), output in zip(verdicts, outputs):
        tally.record(name, verdict == "Passed", float(seconds), stated(f"{verdict}. {reason_in(output)}"))
    # CTest knows whole programs only, so their tests of known bugs are counted from its log.
    log = Path(BUILD, "Testing/Temporary/LastTest.log")
    for name, output in GTEST_CASE.findall(log.read_text(errors="replace") if verdicts else ""):
        if bugs := known_bugs.met_in(output):
            tally.record(name, True, 0, bugs=bugs)
    if not outcome.passed:
        print(outcome.output)
        if all(verdict == "Passed" for _, verdict, _ in verdicts):
            tally.record("ctest", False, outcome.seconds)


def _tool(tally, name, *arguments):
    tally.record(" ".join([f"tools/{name}", *arguments]), *run([Path(ROOT, "tools", name), *arguments]))


def _side_by_side(tally, *jobs):
    """Each job is a function of the tally, and its further arguments."""
    with ThreadPoolExecutor(CORES) as pool:
        for future in [pool.submit(function, tally, *arguments) for function, *arguments in jobs]:
            future.result()


def compute(tally):
    """All that compiles, at once, so that no core stands idle."""
    tally.begin("Linting, fuzzing, and building with the sanitizers")
    # Three builds at full width would want over 2 GiB for each core.
    os.environ.setdefault("CMAKE_BUILD_PARALLEL_LEVEL", str(max(1, CORES // 2)))
    _side_by_side(
        tally,
        *((_tool, "sanitize", "--build-only", each) for each in SANITIZERS),
        (_tool, "fuzz", "10"),
        (lint.check_cpp,),
    )


def run_unit_tests(tally):
    """These have deadlines, so no compiler may run beside them."""
    tally.begin("Running the unit tests, plain and under the sanitizers")
    _ctest(tally, "--exclude-regex", COMPUTING)
    _side_by_side(tally, *((_tool, "sanitize", "--timed-only", each) for each in SANITIZERS))


def simulate(tally):
    """These have no deadlines, but would take the cores of tests that have."""
    tally.begin("Simulating, plain and under the sanitizers, and checking the models")
    _side_by_side(
        tally,
        (_ctest, "--tests-regex", COMPUTING),
        *((_tool, "sanitize", "--simulator-only", each) for each in SANITIZERS),
    )
