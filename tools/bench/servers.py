"""Debian's own servers under a client of their own: bare, solo and protected.

To add one, write a context manager that prepares it and yields a `Server`, and give it a row in
SERVERS. Most clients are closed loops, so the p99 is that at the highest throughput.
"""

import contextlib
import functools
import os
import random
import shutil
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterable, Iterator, NamedTuple

from bench.scenarios import P99_LIMIT_MS
from bench.watcher import Watcher
from lab import LabError, gateways, java, memcached, postgresql, redis_server
from lab.clients import Load
from lab.driver import Lab
from lab.single_faults import CORE_FAULTS, LASTING_S, SINGLE_FAULTS, Step, endure, random_schedule, wait_steady
from lab.wrk import Wrk

MODES = {"kernel": "bare", "solo": "solo", "lockstep": "protected"}
GATEWAY_CARDS, GATEWAY_RATE_STEP = 100_000, 10_000
REJOIN_LIMIT_S = 30
COLLECTIONS = 10
PGBENCH_CLIENTS, PGBENCH_SCALE = 50, 10
KEYS = 10_000  # for each client


class Server(NamedTuple):
    command: list
    settings: list  # as for `--set`
    # measure(lab, seconds, workers) returns (requests a second, p99 in ms), with so many times its
    # usual clients. It raises LabError for a wrong answer, a reset or an error.
    measure: Callable
    # It ends by overloading the pair, so it must itself see that its figures were protected.
    overloads: bool = False
    bare_wrapper: Iterable[str] = ()  # for one that refuses to run as root


def _chains(lab, **options):
    return memcached.Chains(lab, **{"connections": 50, "keys": KEYS} | options)


@contextlib.contextmanager
def _counters(make_example, warm_up_s=0):
    def run_client(lab: Lab, duration: float, number: int) -> dict[str, float]:
        with _chains(lab, duration=duration, first_key=number * KEYS) as client:
            pass
        return client.result

    def measure(lab, seconds, workers):
        for duration in filter(None, (warm_up_s, seconds)):
            with ThreadPoolExecutor(workers) as pool:
                results = list(pool.map(functools.partial(run_client, lab, duration), range(workers)))
        return sum(each["rate"] for each in results), max(each["p99_ms"] for each in results)

    with make_example() as example:
        yield Server(example.command, example.settings, measure)


@contextlib.contextmanager
def _redis(clients=50):
    yield Server(redis_server.command(), [], functools.partial(redis_server.measure, clients=clients))


@contextlib.contextmanager
def _syncing_redis() -> Iterator[Server]:
    with tempfile.TemporaryDirectory() as folder:
        shutil.chown(folder, "nobody")
        command = redis_server.command("--dir", folder, "--appendonly", "yes", "--appendfsync", "always")
        yield Server(command, [f'guest.volumes=["{folder}"]'], functools.partial(redis_server.measure, clients=1))


@contextlib.contextmanager
def _postgresql() -> Iterator[Server]:
    def measure(lab: Lab, seconds: float, workers: int) -> tuple[float, float]:
        with postgresql.Pgbench(lab, PGBENCH_CLIENTS * workers) as pgbench:
            time.sleep(seconds)
        return pgbench.rate, pgbench.p99_ms

    with postgresql.cluster(PGBENCH_SCALE) as cluster:
        yield Server(cluster.command, cluster.settings, measure, bare_wrapper=postgresql.AS_GUEST)


@contextlib.contextmanager
def _nginx(*options):
    def measure(lab, seconds, workers):
        with Wrk(lab, site, 64 * workers, seconds=round(seconds), threads=2 * workers, options=options) as wrk:
            pass
        return wrk.result["rate"], wrk.result["p99_ms"]

    with gateways.Site() as site:
        yield Server(site.command, site.settings, measure)


@contextlib.contextmanager
def _gateway(server):
    """The load is open loop, so this gives the highest of some rising rates that p99 bore."""

    def step(lab, rate, seconds):
        """The figures, or None if the pair was not protected throughout."""
        shape = {"connections": 1000, "duration": seconds, "warm_up": 0.5, "max_stall_ms": None}
        with gateways.issuer(lab, GATEWAY_CARDS), Watcher(lab) as watcher:
            with Load(lab, cards=GATEWAY_CARDS, rate=rate, **shape) as load:
                pass
        states = {(status["protected"], status["epoch"]) for _, status in watcher.samples}
        if lab.options["mode"] == "lockstep" and states != {(True, lab.status()["epoch"])}:
            return None
        return load.result["rate"], load.result["p99_ms"]

    def measure(lab, seconds, _workers):
        steps, held = [], []
        # One bad step may be chance.
        while len(steps) < 2 or any(held[-2:]):
            steps.append(step(lab, GATEWAY_RATE_STEP * (len(steps) + 1), seconds / 5))
            held.append(steps[-1] and steps[-1][1] <= P99_LIMIT_MS)
        if figures := steps[max(0, len(steps) - 3)]:
            return figures
        raise LabError("The pair did not stay protected even at the lowest rate.")

    with gateways.Example(server, "gateway") as example:
        yield Server(example.command, example.settings, measure, overloads=True)


SERVERS = {
    "redis": ("redis-benchmark's INCR of 10,000 keys on 50 connections", _redis),
    "redis-one": ("the same on one connection", functools.partial(_redis, clients=1)),
    "redis-syncs": ("the same, with each write synced to a file", _syncing_redis),
    "postgresql": ("pgbench's transactions from 50 clients, at the scale of 10", _postgresql),
    "nginx": ("HTTPS, a page of 1 KiB to wrk on 64 keep-alive connections", _nginx),
    "nginx-handshakes": (
        "the same with a new connection for each request",
        functools.partial(_nginx, "-H", "Connection: close"),
    ),
    "nginx-gateway": (
        "1,000 clients, each with a link to an unreplicated authorizer",
        functools.partial(_gateway, "nginx"),
    ),
    "haproxy-gateway": ("the same through HAProxy", functools.partial(_gateway, "haproxy")),
    "memcached": (
        "four workers; gets and cas on 50 connections",
        functools.partial(_counters, memcached.example),
    ),
    "jvm": (
        "the same from a Java server with a pool of threads",
        functools.partial(_counters, java.example, warm_up_s=5),
    ),
}


def _asked_for(run: Any, modes: Iterable[str]) -> Iterable[str]:
    return [run.settings.lab["mode"]] if "mode" in run.settings.lab else modes


def labs_for(run, server, modes):
    """Gives each mode, or the one that was asked for, and a lab for `with`."""
    run.close_lab()
    options = {name: value for name, value in run.settings.lab.items() if name not in ("cards", "mode")}
    options["set"] = server.settings + options.get("set", [])
    for mode in _asked_for(run, modes):
        command = server.command
        if mode == "kernel":
            command = [*getattr(server, "bare_wrapper", ()), *command]
        if mode == "kernel" and "cores" in options:
            processors = sorted(os.sched_getaffinity(0))[-int(options["cores"]) :]
            command = ["/usr/bin/taskset", "-c", ",".join(map(str, processors)), *command]
        yield mode, Lab(f"{run.folder}/{mode}", command, mode=mode, **options)


def compare(prepare):
    """The scenario. Each mode's figures are requests a second, and p99 in ms."""

    def scenario(run):
        own, workers = {}, int(run.settings.load.get("workers", 1))
        for mode in _asked_for(run, MODES):
            # Afresh, since a guest may not replace a file that the bare server has left.
            with prepare() as server:
                [(_, lab)] = labs_for(run, server, [mode])
                with lab, Watcher(lab) as watcher:
                    rate, p99_ms = server.measure(lab, run.seconds, workers)
                own[MODES.get(mode, mode)] = [round(rate), float(p99_ms)]
                if mode == "lockstep":
                    own["miscompares_per_s"] = watcher.total("miscompares_total") / watcher.seconds()
                    protected = all(status["protected"] for _, status in watcher.samples)
                    if not protected and not server.overloads:
                        run.problems.append("The pair did not stay protected.")
        return own

    return scenario


def every_fault(make_example, check=lambda lab: None):
    """The scenario: a switchover and each single fault in turn, under racing gets and cas."""

    def scenario(run):
        with make_example() as example:
            [(_, lab)] = labs_for(run, example, ["lockstep"])
            with lab, Watcher(lab) as watcher, _chains(lab, keys=100) as client:
                wait_steady(lab, REJOIN_LIMIT_S)
                lab.switch_over()
                rejoins_s = []
                for words in [*SINGLE_FAULTS, *CORE_FAULTS]:
                    outcome = endure(lab, Step(words, LASTING_S), REJOIN_LIMIT_S)
                    rejoins_s.append(outcome.protected_after_s)
                    epochs = outcome.during["epoch"] - outcome.before["epoch"]
                    print(f"{words}: epochs={epochs} answered={client.progress()}")
                    check(lab)
        return {
            "faults": len(rejoins_s),
            "stall": client.result["longest_stall_ms"],
            "rejoin_s": max(rejoins_s),
            "epochs": watcher.epoch_changes(),
            "stored": client.result["stored"],
            "lost_races": client.result["lost_races"],
        }

    return scenario


def postgresql_soak(run: Any) -> dict[str, float]:
    """Random single faults under pgbench, which keeps its connections."""
    seed = run.settings.fault_seed if run.settings.fault_seed is not None else random.randrange(10**6)
    print(f"The faults' seed is {seed}.")
    with _postgresql() as server:
        [(_, lab)] = labs_for(run, server, ["lockstep"])
        with lab, Watcher(lab) as watcher, postgresql.Pgbench(lab, PGBENCH_CLIENTS) as pgbench:
            wait_steady(lab, REJOIN_LIMIT_S)
            for step in random_schedule(random.Random(seed), run.settings.faults):
                outcome = endure(lab, step, REJOIN_LIMIT_S)
                print(f"{step.words}: protected after {outcome.protected_after_s:.1f} s", flush=True)
    return {
        "faults": run.settings.faults,
        "epochs": watcher.epoch_changes(),
        "transactions": pgbench.confirmed,
        "longest_transaction_ms": pgbench.longest_ms,
    }


def collect_and_audit(lab):
    for command in ("collect", "audit"):
        if (answer := java.ask(lab, command)) != "OK":
            raise LabError(f"The Java server answered `{command}` with `{answer}`.")


def full_collections(run):
    """Each mode's figures are the median collection and the clients' longest stall, in ms."""
    own = {}
    with java.example() as example:
        for mode, lab in labs_for(run, example, MODES):
            with lab:
                with _chains(lab, duration=5):  # for the compiler
                    pass
                took_ms = []
                with Watcher(lab) as watcher, _chains(lab) as client:
                    for _ in range(COLLECTIONS):
                        time.sleep(run.seconds / COLLECTIONS)
                        began = time.monotonic()
                        java.ask(lab, "collect")
                        took_ms.append((time.monotonic() - began) * 1000)
                collect_and_audit(lab)
            own[MODES.get(mode, mode)] = [
                statistics.median(took_ms),
                client.result["longest_stall_ms"],
            ]
    return own | {"epochs": watcher.epoch_changes()}
