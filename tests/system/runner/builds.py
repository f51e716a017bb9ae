"""The build folders, and what went into each of their programs."""

import functools
import os
import re
import shlex
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from lab.layout import BUILD, ROOT
from runner.commands import CORES, Outcome, is_source, output_of, run

# A macro whose value is a path, by which a test finds its samples.
PATH_MACRO = re.compile(r'-D\w+="(/.*)"')


class Build:
    def __init__(self, folder: str = "", options: Sequence[str] = ()) -> None:
        self.name = folder  # empty for the plain build
        self.folder = os.path.normpath(os.path.join(BUILD, folder))
        self._options = options
        self._lock = threading.Lock()

    def named(self, check: str) -> str:
        """The name under which a check of this build is reported."""
        return f"{self.name}/{check}" if self.name else check

    def configure(self) -> Outcome:
        os.makedirs(self.folder, exist_ok=True)
        cmake = ["cmake", "-S", ROOT, "-B", self.folder, "-G", "Ninja", "--log-level=WARNING", *self._options]
        return run(["flock", self.folder, *cmake])

    def _overtaken_objects(self) -> Iterator[str]:
        """Those of which a file has changed since the compiler began. Ninja misses one that was edited while it
        was being compiled, or has come with an older time, as from `mv` or `tar`."""
        log = Path(self.folder, ".ninja_log")
        rows = (line.split("\t") for line in (log.read_text().splitlines()[1:] if log.exists() else []))
        began = {name: int(at) - (int(end) - int(start)) * 10**6 for start, end, at, name, _ in rows}
        changed_at = functools.cache(lambda path: os.stat(path).st_ctime_ns if os.path.exists(path) else 0)
        for name, files in self._read_dependencies().items():
            if any(began.get(name, 0) < changed_at(path) for path in files if is_source(path)):
                yield name

    def make(self, targets: Iterable[str] = ()) -> Outcome:
        for name in self._overtaken_objects():
            Path(self.folder, name).unlink(missing_ok=True)
        # The three other builds run side by side, and at full width would want over 2 GiB for each core.
        jobs = max(1, CORES // 2) if self.name else CORES
        return run(["flock", self.folder, "ninja", "-C", self.folder, "--quiet", "-j", str(jobs), *targets])

    def _read_dependencies(self) -> dict[str, list[str]]:
        listing = output_of(["flock", self.folder, "ninja", "-C", self.folder, "-t", "deps"])
        blocks = (block.splitlines() for block in listing.split("\n\n") if block.strip())
        path_of = functools.cache(lambda line: os.path.normpath(os.path.join(self.folder, line.strip())))
        return {head.partition(":")[0]: list(map(path_of, files)) for head, *files in blocks}

    _dependencies = functools.cached_property(_read_dependencies)

    def files_read_for(self, object_file: str) -> list[str]:
        """The source and all the headers, as of the last build. None if it isn't built."""
        with self._lock:
            return self._dependencies.get(object_file, [])

    def recipe_of(self, program: str) -> tuple[str, set[str]]:
        """The commands that built a program, and all that those read: sources, headers, libraries and samples."""
        commands = output_of(["ninja", "-C", self.folder, "-t", "commands", program])
        files: set[str] = set()
        for words in map(shlex.split, commands.splitlines()):
            files.update(word for word in words if word.startswith("/") and os.path.isfile(word))
            files.update(found[1] for word in words if (found := PATH_MACRO.fullmatch(word)))
            if "-c" in words:
                object_file = words[words.index("-o") + 1]
                if not (read := self.files_read_for(object_file)):
                    raise RuntimeError(f"Ninja doesn't know what was read for {object_file} in {self.folder}.")
                files.update(read)
        return commands, files


PLAIN = Build()
ADDRESS = Build("sanitize-address-undefined", ["-DABREAST_SANITIZE=address,undefined"])
THREAD = Build("sanitize-thread", ["-DABREAST_SANITIZE=thread"])
FUZZING = Build("fuzzing", ["-DABREAST_FUZZ=ON", "-DCMAKE_C_COMPILER=clang", "-DCMAKE_CXX_COMPILER=clang++"])
