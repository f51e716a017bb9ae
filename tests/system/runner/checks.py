"""Everything before the system tests: format, layers, links, build, CTest, lint and sanitizers."""

import contextlib
import json
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab.driver import RUN
from lab.layout import BUILD, ROOT, built
from runner import known_bugs, layers, links
from runner.commands import CORES, as_root, run

SOURCE_FOLDERS = ("src", "examples", "tools", "tests")
CTEST_LINE = re.compile(r"Test +#\d+: (\S+) \.*[ *]*(\w.*?) +([\d.]+) sec$", re.MULTILINE)
GTEST_CASE = re.compile(r"^\[ RUN +\] (\S+)\n(.*?)^\[ +(?:OK|FAILED|SKIPPED) +\]", re.MULTILINE | re.DOTALL)
TEST_PROGRAMS = (
    "chain_server clock_server file_server memory_server racing_server shifted_clock "
    "static_program threaded_server"
).split()
CTEST_TIMEOUT_S = 1200
# Tests under a sanitizer are slow and have deadlines, so they must not queue behind a compiler.
WHEN_IDLE = ("chrt", "--idle", "0")
INSTRUMENTED = (("sanitize", "address,undefined"), ("sanitize", "thread"), ("fuzz", "10"))


def _sources():
    found = (path for folder in SOURCE_FOLDERS for path in Path(ROOT, folder).rglob("*"))
    ours = (path for path in found if "node_modules" not in path.parts)
    return sorted(str(path) for path in ours if path.suffix in (".c", ".cc", ".h"))


def check_format(tally):
    tally.record("clang-format", *run(["clang-format", "--dry-run", "--Werror", *_sources()]))


def check_layers(tally):
    complaints = "\n".join(layers.complaints())
    tally.record("layers", not complaints, 0, complaints)


def check_links(tally):
    complaints = "\n".join(links.complaints())
    tally.record("links", not complaints, 0, complaints)


def check_known_issues(tally):
    complaints = "\n".join(known_bugs.complaints())
    tally.record("known issues", not complaints, 0, complaints)


def build(tally, only_for_labs):
    print("Building")
    cmake = ["flock", BUILD, "cmake", "--build", BUILD]
    outcome = run([RUN, "build"] if only_for_labs else cmake)
    if only_for_labs and outcome.passed:
        outcome = run([*cmake, "--target", *TEST_PROGRAMS])
    return tally.record("build", *outcome)


def _lint_one(entry):
    """Returns clang-tidy's complaints. A file that was clean is skipped until it is rebuilt."""
    compiled = Path(entry["directory"], re.search(r" -o (\S+)", entry["command"])[1])
    stamp = compiled.with_suffix(".tidy")
    with contextlib.suppress(FileNotFoundError):
        inputs = (compiled, Path(ROOT, ".clang-tidy"))
        if all(stamp.stat().st_mtime > path.stat().st_mtime for path in inputs):
            return ""
    outcome = run([*WHEN_IDLE, "clang-tidy", "--quiet", "-p", BUILD, entry["file"]])
    if not outcome.passed:
        return f"{entry['file']}:\n{outcome.output}"
    if compiled.exists():
        stamp.touch()
    return ""


def _lint(tally):
    start = time.monotonic()
    with open(built("compile_commands.json")) as file:
        entries = {os.path.realpath(entry["file"]): entry for entry in json.load(file)}
    ours = [entries[path] for path in map(os.path.realpath, _sources()) if path in entries]
    print(f"Linting {len(ours)} files")
    with ThreadPoolExecutor(CORES) as pool:
        complaints = "".join(pool.map(_lint_one, ours))
    tally.record("clang-tidy", bool(ours) and not complaints, time.monotonic() - start, complaints)


def run_unit_tests(tally):
    options = f"--output-on-failure --no-tests=error --timeout {CTEST_TIMEOUT_S} --parallel {CORES}"
    outcome = run(as_root(["ctest", "--test-dir", BUILD, *options.split()]))
    verdicts = CTEST_LINE.findall(outcome.output)
    for name, verdict, seconds in verdicts:
        tally.record(name, verdict == "Passed", float(seconds), verdict)
    # CTest knows whole programs only, so their tests of known bugs are counted from its log.
    log = Path(BUILD, "Testing/Temporary/LastTest.log")
    for name, output in GTEST_CASE.findall(log.read_text(errors="replace") if verdicts else ""):
        if bugs := known_bugs.met_in(output):
            tally.record(name, True, 0, bugs=bugs)
    if not outcome.passed:
        print(outcome.output)
        if all(verdict == "Passed" for _, verdict, _ in verdicts):
            tally.record("ctest", False, outcome.seconds)


def lint_and_run_instrumented(tally):
    """Each ends on a few cores, and none uses another's build, so they run side by side."""

    def run_one(tool, argument):
        tally.record(f"tools/{tool} {argument}", *run([Path(ROOT, "tools", tool), argument]))

    print("Running the sanitizers and fuzzers")
    with ThreadPoolExecutor(min(CORES, len(INSTRUMENTED) + 1)) as pool:
        runs = [pool.submit(run_one, *each) for each in INSTRUMENTED]
        for future in [*runs, pool.submit(_lint, tally)]:
            future.result()
