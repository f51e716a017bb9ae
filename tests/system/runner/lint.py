"""clang-tidy, flake8 and mypy."""

import functools
import json
import os
from pathlib import Path

from lab.layout import BUILD, ROOT, built
from runner import sources, verdicts
from runner.builds import PLAIN
from runner.commands import BEHIND_BUILDS, Outcome, run
from runner.history import expected_s
from runner.jobs import Job
from runner.tally import Tally


def check_python(tally: Tally) -> None:
    names = sources.checked_python()
    tally.record("flake8", *run(["flake8", *names]))
    tally.record("mypy", *run(["mypy", *(name for name in names if not sources.is_test(name))]))


def _tidy(source: str, command: str) -> Outcome:
    words = command.split()
    check = functools.partial(run, [*BEHIND_BUILDS, "clang-tidy", "--quiet", "-p", BUILD, source])
    if inputs := PLAIN.files_read_for(words[words.index("-o") + 1]):
        return verdicts.recall_or_run(f"clang-tidy {command}", [*inputs, f"{ROOT}/.clang-tidy"], check)
    return check()  # It is not built.


def cpp_jobs(tally: Tally) -> list[Job]:
    """The build must be up to date. All files count as one check, which the last job to end reports."""
    entries = json.loads(Path(built("compile_commands.json")).read_text())
    commands = {os.path.realpath(entry["file"]): entry["command"] for entry in entries}
    ours = [path for source in sources.cpp() if (path := os.path.realpath(source)) in commands]
    record_part = tally.in_parts("clang-tidy", len(ours))

    def job(source: str) -> Job:
        name = os.path.relpath(source, ROOT)
        return Job(lambda: record_part(name, _tidy(source, commands[source])), 1, expected_s(name))

    return list(map(job, ours))
