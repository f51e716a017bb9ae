"""wrk among a lab's clients, checking every answer."""

import json
import os
import signal
import subprocess
import tempfile

from lab import LabError

SCRIPT = os.path.join(os.path.dirname(__file__), "wrk.lua")


class Wrk:
    """Asks for a `Site`'s page inside `with`, or for `seconds`. Then `result` has its figures.

    Leaving the block raises LabError if an answer was wrong or took 2 s, or a connection broke.
    """

    def __init__(self, lab, site, connections, pause_ms=0, seconds=None, threads=1, options=()):
        self.result = None
        self._seconds = seconds
        limits = [f"-c{connections}", f"-t{threads}", f"-d{seconds or 3600}s", "--timeout=2s"]
        script = ["-s", SCRIPT, site.url, "--", site.file("html/index.html"), str(pause_ms)]
        self._command = lab.layout.inside("clients", ["wrk", *limits, *options, *script])

    def __enter__(self):
        self._dots = tempfile.TemporaryFile()
        self._process = subprocess.Popen(self._command, stdout=subprocess.PIPE, stderr=self._dots)
        return self

    def __exit__(self, error, *_):
        with self._dots, self._process:
            if error or not self._seconds:
                self._process.send_signal(signal.SIGKILL if error else signal.SIGINT)
            try:
                output = self._process.communicate(timeout=(self._seconds or 0) + 10)[0].decode()
            finally:
                self._process.kill()
        if error:
            return
        if self._process.returncode:
            raise LabError(f"wrk exited with {self._process.returncode}: {output}")
        self.result = json.loads(output.splitlines()[-1])
        if self.result["wrong"] or self.result["errors"] or not self.result["answered"]:
            raise LabError(f"wrk found the service at fault: {output}")

    def progress(self):
        """The answers so far, if there is a pause after each."""
        return os.fstat(self._dots.fileno()).st_size
