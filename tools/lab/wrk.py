"""wrk among a lab's clients, checking every answer."""

import json
import os
import re
import signal
import subprocess
import tempfile
import time

from lab import LabError

SCRIPT = os.path.join(os.path.dirname(__file__), "wrk.lua")
MAX_STALL_S = 2  # P3


class Wrk:
    """Asks for a `Site`'s page inside `with`, or for `seconds`. Then `result` has its figures.

    Leaving the block raises LabError if an answer was wrong or took 2 s, or a connection broke.
    """

    def __init__(self, lab, site, connections, pause_ms=0, seconds=None, threads=1, options=()):
        self.result = None
        self._lab = lab
        self._seconds = seconds
        limits = [f"-c{connections}", f"-t{threads}", f"-d{seconds or 3600}s", f"-T{MAX_STALL_S}s"]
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

    def stuck_connections(self):
        """Those that get nothing for 2 s from now. wrk itself times only answers that do come."""
        stuck, deadline = self._bytes_received(), time.monotonic() + MAX_STALL_S
        if not stuck:
            raise LabError("wrk has no connections.")
        while stuck and time.monotonic() < deadline:
            time.sleep(0.05)
            now = self._bytes_received()
            stuck = {end: count for end, count in stuck.items() if now.get(end, 0) <= count}
        return sorted(stuck)

    def _bytes_received(self):
        """By each connection's own address and port."""
        words = ["ss", "-HOtnip", "state", "established"]
        lines = self._lab.run_on("clients", words).stdout.splitlines()
        ours = (line for line in lines if f"pid={self._process.pid}," in line)
        counts = ((line.split()[2], re.search(r"bytes_received:(\d+)", line)) for line in ours)
        return {end: int(count[1]) if count else 0 for end, count in counts}

    def progress(self):
        """The answers so far, if there is a pause after each."""
        return os.fstat(self._dots.fileno()).st_size
