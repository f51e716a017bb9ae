"""The checking clients of docs/testing/load.md as context managers, running among a lab's clients."""

import itertools
import json
import os
import subprocess
import tempfile
import threading

from lab import ClientHarmed, LabError, ServiceAtFault, margins
from lab.driver import flags
from lab.layout import CLIENT_ADDRESSES, ROOT, SERVICE_ADDRESS, SERVICE_PORT, built

_serial_numbers = itertools.count(1)


def figures_in(line):
    """Those of a progress line, as text by name."""
    return dict(pair.split("=") for pair in line.split()[1:])


class Client:
    """Is under way inside `with`. Keywords are the program's options.

    Leaving the block normally calls `finish`, and raises LabError unless every check held. Set
    `may_fail` to judge `result` yourself. Progress goes to a log in the lab's folder.
    """

    name = program = ready = None  # `ready` starts the progress line that says it is under way
    defaults = {}

    def __init__(self, lab, may_fail=False, on_progress=lambda line: None, **options):
        self.result = None
        self._lab = lab
        self._may_fail = may_fail
        self._on_progress = on_progress
        self._options = {"server": f"{SERVICE_ADDRESS}:{SERVICE_PORT}", **self.defaults, **options}
        self._lines = []
        self._ended = False
        self._changed = threading.Condition()

    def __enter__(self):
        self._log_path = self._lab.layout.file(f"{self.name}-{next(_serial_numbers)}.log")
        self._output = tempfile.TemporaryFile("w+")
        words = self._lab.state().pinned("clients", [*self.program, *flags(self._options)])
        command = self._lab.layout.inside("clients", words)
        self._process = subprocess.Popen(
            command, stdout=self._output, stderr=subprocess.PIPE, text=True, errors="replace"
        )
        threading.Thread(target=self._follow, daemon=True).start()
        try:
            self.wait_for(self.ready)
        except BaseException:
            self._close()
            raise
        return self

    def __exit__(self, error, *_):
        try:
            if not error and not self.finish()["ok"] and not self._may_fail:
                kind = ServiceAtFault if self._has_only_waited() else ClientHarmed
                problems = self.result.get("problems") or self.result.get("problem")
                raise kind(f"{self.name} found the service at fault: {problems}\n{self.result}")
        finally:
            self._close()

    def _has_only_waited(self):
        """Whether the result shows that every request had its right answer in the end."""
        return False

    def wait_for(self, start, timeout_s=120):
        """Returns the first progress line, past or future, that starts with `start`."""

        def find():
            return next((line for line in self._lines if line.startswith(start)), None)

        with self._changed:
            self._changed.wait_for(lambda: find() or self._ended, timeout_s)
            if line := find():
                return line
            raise LabError(f"{self.name} never said `{start}`. It last said {self._lines[-5:]}")

    def said(self, start):
        """The latest progress line that starts with `start`, or an empty one."""
        with self._changed:
            return next((line for line in reversed(self._lines) if line.startswith(start)), "")

    def is_running(self):
        return self._process.poll() is None

    def finish(self, timeout_s=300):
        """Waits for the end, asking for it if the run has no duration, and returns the result."""
        if self.result is None:
            if self._options.get("duration") == 0:
                self._process.terminate()
            status = self._process.wait(timeout_s + float(self._options.get("duration", 0)))
            self._output.seek(0)
            text = self._output.read()
            with open(self._log_path, "a") as log:
                log.write(text)
            if status not in (0, 1) or not text:
                raise LabError(f"{self.name} exited with {status}: {self._lines[-5:]}")
            self.result = json.loads(text)
            self.result["ok"] &= status == 0
            # A client that stops at a wrong answer reports only that.
            limit_ms, stall_ms = self._options.get("max_stall_ms"), self.result.get("longest_stall_ms")
            if limit_ms and stall_ms is not None:
                margins.note(self._lab.layout.folder, f"the longest stall of {self.name}, in ms", stall_ms, limit_ms)
        return self.result

    def _follow(self):
        with self._process.stderr as progress, open(self._log_path, "a", buffering=1) as log:
            for line in progress:
                log.write(line)
                self._on_progress(line.rstrip())
                with self._changed:
                    self._lines.append(line.rstrip())
                    self._changed.notify_all()
        with self._changed:
            self._ended = True
            self._changed.notify_all()

    def _close(self):
        self._process.kill()
        self._process.wait()
        self._output.close()


class Load(Client):
    """The load generator. It runs until the block ends, and fails on a stall beyond promise P3."""

    name, program, ready = "load", [built("abreast-load")], "measuring"
    defaults = {
        "source": ",".join(CLIENT_ADDRESSES),
        "cards": 100_000,
        "duration": 0,
        "max_stall_ms": 2000,
    }

    def _has_only_waited(self):
        return not any(self.result[name] for name in ("wrong", "resets", "unanswered", "connect_failures"))


# Load's default cards end here, so the other clients can run beside it.
SPARE_CARD = Load.defaults["cards"]


class Download(Client):
    name, ready = "download", "connected"
    program = ["/usr/bin/python3", os.path.join(ROOT, "tools/load/download.py")]
    defaults = {"card": SPARE_CARD, "max_stall_ms": 2000}


class IsoClient(Client):
    name, ready = "iso-client", "connected"
    program = ["node", os.path.join(ROOT, "tools/iso-client/client.js")]
    defaults = {"card": SPARE_CARD + 1, "duration": 0, "max_stall_ms": 2000}
