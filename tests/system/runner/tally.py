import threading


class Tally:
    """Prints and counts outcomes, from any thread."""

    def __init__(self):
        self._passed = 0
        self._failed = []
        self._lock = threading.Lock()

    def record(self, name, passed, seconds, evidence=""):
        with self._lock:
            print(f"{'ok  ' if passed else 'FAIL'}  {name} ({seconds:.1f} s)")
            if passed:
                self._passed += 1
            else:
                self._failed.append(name)
                print("".join(f"      {line}\n" for line in evidence.splitlines()), end="")
        return passed

    def conclude(self):
        """Prints the last line, and returns the exit status."""
        for name in self._failed:
            print(f"failed: {name}")
        print(f"{self._passed} passed, {len(self._failed)} failed")
        return 1 if self._failed else 0
