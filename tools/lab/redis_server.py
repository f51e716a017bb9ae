"""Debian's Redis as a lab's guest, and its own clients."""

import csv
import os

from lab import LabError
from lab.layout import ROOT, SERVICE_ADDRESS

PORT = 6379
WHERE = ["-h", SERVICE_ADDRESS, "-p", str(PORT)]
TRIAL_REQUESTS_OF_CLIENT = 1000
SUM_OF_ALL = """local sum = 0
for _, key in ipairs(redis.call('KEYS', '*')) do sum = sum + redis.call('GET', key) end
return sum"""


def command(*more):
    """The settings of examples/redis, as arguments, since the guest's user may not reach the file."""
    with open(os.path.join(ROOT, "examples/redis/redis.conf"), encoding="utf-8") as file:
        settings = [line.split() for line in file if line.strip() and not line.startswith("#")]
    words = [word for name, value in settings for word in (f"--{name}", value.strip('"'))]
    return ["/usr/bin/redis-server", *words, "--dir", "/", *more]


def _run(lab, program, *words, timeout_s=60):
    result = lab.run_on("clients", [program, *WHERE, *map(str, words)], timeout_s)
    if result.returncode:
        raise LabError(f"{program} failed: {result.stderr.strip()}")
    return result.stdout


def measure(lab, seconds, workers, clients=50):
    """Requests a second and p99 in ms. The counters must add up to the requests that were sent."""

    def count_up(requests):
        threads = f"--threads {workers}" if workers > 1 else ""  # which make its clock coarse
        words = f"--csv {threads} -c {clients * workers} -r 10000 -n {requests} INCR key:__rand_int__".split()
        output = _run(lab, "redis-benchmark", *words, timeout_s=60 + 10 * seconds)
        (row,) = csv.DictReader(output.splitlines())
        return float(row["rps"]), float(row["p99_latency_ms"])

    # redis-benchmark can only be told how many requests to send, not for how long.
    trial = TRIAL_REQUESTS_OF_CLIENT * clients
    requests = round(count_up(trial)[0] * seconds)
    figures = count_up(requests)
    counted = int(_run(lab, "redis-cli", "EVAL", SUM_OF_ALL, 0))
    if counted != trial + requests:
        raise LabError(f"Redis counted {counted} of {trial + requests} requests.")
    return figures
