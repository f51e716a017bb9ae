"""CTest's tests, each as a job. Their labels say to which part of the gate they belong."""

import functools
import json
import os
import re
import tempfile
from pathlib import Path
from typing import Any

from runner import known_bugs, verdicts
from runner.builds import Build
from runner.commands import BEHIND_BUILDS, SEED_TOOL, Outcome, as_root, is_source, output_of, run, seed
from runner.history import expected_s
from runner.jobs import Job
from runner.reasons import reason_in, stated
from runner.tally import Tally

# Tests with these labels have no deadlines, and give the same verdict on any machine.
COMPUTING = ("units", "seeds", "planted", "spin", "fuzzers")
REAL_TIME_CORES = 4  # unless the property PROCESSORS says otherwise
# A verdict that quotes a regular expression takes two lines.
VERDICT = re.compile(r"Test +#\d+: \S+ \.*[ *]*(\w.*?)(?:\n\])? +[\d.]+ sec$", re.MULTILINE)
PRINTED = re.compile(r"^\d+: (.*\n)", re.MULTILINE)
GTEST_CASE = re.compile(r"^\[ RUN +\] (\S+)\n(.*?)^\[ +(?:OK|FAILED|SKIPPED) +\]", re.MULTILINE | re.DOTALL)

_recipe_of = functools.cache(Build.recipe_of)


def _ctest(build: Build, scratch: str) -> list[str]:
    """CTest keeps its logs where it runs, so each of many at once needs a folder of its own."""
    Path(scratch, "CTestTestfile.cmake").write_text(f'subdirs("{build.folder}")\n')
    Path(scratch, "Testing/Temporary").mkdir(parents=True)
    return ["ctest", "--test-dir", scratch]


class Test:
    def __init__(self, build: Build, listing: dict[str, Any]) -> None:
        self.build = build
        self.name: str = listing["name"]
        self.program = self.name.partition(".")[0]  # of a GoogleTest, without the shard's number
        self._command: list[str] = listing.get("command", [])
        self._properties = {each["name"]: each["value"] for each in listing["properties"]}
        self.labels = set(self._properties.get("LABELS", []))
        programs = (word for word in self._command if word.startswith(f"{build.folder}/"))
        self.targets = [os.path.relpath(program, build.folder) for program in programs]
        self.computes = not self.labels.isdisjoint(COMPUTING)

    def job(self, tally: Tally) -> Job:
        """Its programs must be built."""
        cores = self._properties.get("PROCESSORS", 1 if self.computes else REAL_TIME_CORES)
        return Job(lambda: self._judge(tally), cores, expected_s(self.build.named(self.name)))

    def _run(self) -> Outcome:
        timeout_s = 2400 if self.computes else 600 if self.build.name else 1200
        options = ["--verbose", "--no-tests=error", "--timeout", str(timeout_s), "-R", f"^{re.escape(self.name)}$"]
        with tempfile.TemporaryDirectory() as scratch:
            command = [*_ctest(self.build, scratch), *options]
            return run([*BEHIND_BUILDS, *command] if self.computes else as_root(command))

    def _recall_or_run(self) -> Outcome:
        description = json.dumps([self._command, self._properties])
        if SEED_TOOL in self._command:
            description += f" seed {seed()}"
        inputs = set(self._properties.get("REQUIRED_FILES", []))
        for commands, files in (_recipe_of(self.build, target) for target in self.targets):
            description += commands
            inputs |= files
        inputs.update(word for word in self._command if is_source(word))
        return verdicts.recall_or_run(description, inputs, self._run)

    def _judge(self, tally: Tally) -> None:
        passed, seconds, output = self._recall_or_run() if self.computes else self._run()
        printed = "".join(PRINTED.findall(output))
        verdict = "".join(VERDICT.findall(output))
        evidence = f"{stated(f'{verdict}. {reason_in(printed or output)}')}\n{printed or output}"
        bugs = None if "gtest" in self.labels or "planted" in self.labels else known_bugs.met_in(printed)
        tally.record(self.build.named(self.name), passed, seconds, evidence, bugs, self.build.named(self._module()))
        # CTest knows whole programs only, so their tests of known bugs are counted from what they print.
        for case, said in GTEST_CASE.findall(printed) if not self.build.name else ():
            if bugs := known_bugs.met_in(said):
                tally.record(case, True, 0, bugs=bugs)

    def _module(self) -> str:
        return self.program if "gtest" in self.labels or not self.labels else min(self.labels)


def listed_in(build: Build) -> list[Test]:
    with tempfile.TemporaryDirectory() as scratch:
        listing = json.loads(output_of([*_ctest(build, scratch), "--show-only=json-v1"]))
    if not listing["tests"]:
        raise RuntimeError(f"CTest finds no test in {build.folder}.")
    return [Test(build, each) for each in listing["tests"]]
