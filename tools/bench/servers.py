"""Debian's own servers under a client of their own: bare, solo and protected.

To add one, write a context manager that prepares it and yields a `Server`, and give it a row in
SERVERS. Its clients are closed loops, so the p99 is that at the highest throughput.
"""

import contextlib
from typing import Callable, NamedTuple

from bench.watcher import Watcher
from lab import memcached, redis_server
from lab.driver import Lab

MODES = {"kernel": "bare", "solo": "solo", "lockstep": "protected"}


class Server(NamedTuple):
    command: list
    settings: list  # as for `--set`
    # measure(lab, seconds) returns (requests a second, p99 in ms). It raises LabError for a wrong
    # answer, a reset or an error.
    measure: Callable


@contextlib.contextmanager
def _memcached():
    def measure(lab, seconds):
        with memcached.Chains(lab, connections=50, keys=10_000, duration=seconds) as client:
            pass
        return client.result["rate"], client.result["p99_ms"]

    with memcached.example() as example:
        yield Server(example.command, example.settings, measure)


@contextlib.contextmanager
def _redis():
    yield Server(redis_server.command(), [], redis_server.measure)


SERVERS = {
    "redis": ("redis-benchmark's INCR of 10,000 keys on 50 connections", _redis),
    "memcached": ("four workers; gets and cas on 50 connections", _memcached),
}


def compare(prepare):
    """The scenario. Each mode's figures are requests a second, and p99 in ms."""

    def scenario(run):
        run.close_lab()
        options = {name: value for name, value in run.settings.lab.items() if name != "cards"}
        own = {}
        with prepare() as server:
            options["set"] = server.settings + options.get("set", [])
            for mode in [options.pop("mode")] if "mode" in options else MODES:
                lab = Lab(f"{run.folder}/{mode}", server.command, mode=mode, **options)
                with lab, Watcher(lab) as watcher:
                    rate, p99_ms = server.measure(lab, run.seconds)
                own[MODES.get(mode, mode)] = [round(rate), float(p99_ms)]
                if mode == "lockstep":
                    own["miscompares_per_s"] = watcher.total("miscompares_total") / run.seconds
                    if not all(status["protected"] for _, status in watcher.samples):
                        run.problems.append("The pair did not stay protected.")
        return own

    return scenario
