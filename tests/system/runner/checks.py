"""Everything but the system tests: format, layers, links, builds, CTest, lint, sanitizers and fuzzers."""

import functools
from collections.abc import Collection

from lab.driver import RUN
from runner import ctests, known_bugs, layers, links, lint, sources
from runner.builds import ADDRESS, FUZZING, PLAIN, THREAD, Build
from runner.commands import run
from runner.jobs import Job
from runner.tally import Tally

TEST_PROGRAMS = (
    "chain_server clock_server file_server memory_server racing_server shifted_clock "
    "debian_linux older_linux linux_without_scan threaded_server drawing_server sealing_plugin "
    "forking_server"
).split()
# The parts of `--compute`.
PARTS = ("lint", *ctests.COMPUTING, "sanitizers")
DRAWING = ("units", "seeds", "fuzzers")
DRAWING_IN_REAL_TIME = ("mappings_test",)
SANITIZED = (ADDRESS, THREAD)


def check_text(tally: Tally) -> None:
    """All that needs no build."""
    tally.record("clang-format", *run(["clang-format", "--dry-run", "--Werror", *sources.cpp()]))
    for name, check in (("layers", layers), ("links", links), ("known issues", known_bugs)):
        complaints = "\n".join(check.complaints())
        tally.record(name, not complaints, 0, complaints)
    lint.check_python(tally)


def build(tally: Tally, only_for_labs: bool) -> bool:
    tally.begin("Building")
    outcome = PLAIN.make(TEST_PROGRAMS if only_for_labs else ())
    if only_for_labs and outcome.passed:
        outcome = run([RUN, "build"])
    return tally.record("build", *outcome)


def _tests_of(build: Build) -> list[ctests.Test]:
    """Those that an instrumented build is for."""
    tests = ctests.listed_in(build)
    if build == FUZZING:
        return [test for test in tests if "fuzzers" in test.labels]
    tests = [test for test in tests if "gtest" in test.labels or test.name == "sim_sanitized"]
    # What only computes has one thread. Tests of guests have no other but one that disposes of a dead guest, and
    # some map more images than the thread sanitizer leaves addresses for.
    return [test for test in tests if build != THREAD or not (test.computes or "guests" in test.labels)]


def build_instrumented(tally: Tally, build: Build) -> list[Job]:
    """Builds only what its tests run, and returns those that compute."""
    outcome = build.configure()
    tests = _tests_of(build) if outcome.passed else []
    if outcome.passed:
        outcome = build.make({target for test in tests for target in test.targets})
    is_built = tally.record(build.named("build"), *outcome)
    return [test.job(tally) for test in tests if is_built and test.computes]


def computing_jobs(tally: Tally, parts: Collection[str]) -> list[Job]:
    """All that gives the same verdict on any machine, however crowded. The plain build must be up to date."""
    jobs = [test.job(tally) for test in ctests.listed_in(PLAIN) if not test.labels.isdisjoint(parts)]
    if "lint" in parts:
        jobs += lint.cpp_jobs(tally)
    builds = [*(SANITIZED if "sanitizers" in parts else ()), *([FUZZING] if "fuzzers" in parts else ())]
    return jobs + [Job(functools.partial(build_instrumented, tally, each), 0, 0) for each in builds]


def real_time_jobs(tally: Tally, parts: Collection[str]) -> list[Job]:
    """The unit tests that have deadlines, so that no compiler may run beside them. All must be built."""
    tests = ctests.listed_in(PLAIN)
    if "sanitizers" in parts:
        tests += [test for build in SANITIZED for test in _tests_of(build)]
    return [test.job(tally) for test in tests if not test.computes]


def drawing_real_time_jobs(tally: Tally) -> list[Job]:
    return [test.job(tally) for test in ctests.listed_in(PLAIN) if test.program in DRAWING_IN_REAL_TIME]
