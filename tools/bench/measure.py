"""`./run bench`: runs one benchmark in a lab of its own, and prints its figures last."""

import argparse
import json
import os
import resource
import statistics
import sys
import time

from bench.benchmarks import BENCHMARKS, MAIN_LAB, MAIN_LOAD
from bench.plot import write_plot
from bench.soak import Soak
from bench.watcher import Watcher, memory_mib
from lab.clients import Load
from lab.driver import Lab
from lab.layout import built

LAB_OPTIONS = (
    "mode inject cards churn churn_from spares link_rtt link_mbit client_rtt client_loss client_rps"
).split()
LOAD_OPTIONS = "connections rate hw_share card_skew connection_skew workers seed".split()
LATENCIES = ("p50_ms", "p99_ms", "p999_ms", "longest_stall_ms")


def _parse(arguments):
    listing = "\n".join(f"  {name:12} {each.about}" for name, each in BENCHMARKS.items())
    parser = argparse.ArgumentParser(
        prog="./run bench",
        epilog=f"benchmarks:\n{listing}\n\nSee docs/lab.md and docs/load.md for the options.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("name", nargs="?", choices=BENCHMARKS, default="main")
    parser.add_argument("--seconds", type=float, help="the length of the measured part")
    parser.add_argument("--faults", type=int, metavar="N", help="how many random faults")
    parser.add_argument("--fault-seed", type=int, metavar="N", help="repeats their schedule")
    for name in LAB_OPTIONS + LOAD_OPTIONS:
        parser.add_argument("--" + name.replace("_", "-"), metavar="X")
    parser.add_argument("--set", action="append", metavar="SECTION.KEY=VALUE")
    parser.add_argument("--load", action="append", default=[], metavar="OPTION=VALUE")
    return parser.parse_args(arguments)


def _options(given, benchmark):
    def overrides(names):
        return {name: value for name in names if (value := getattr(given, name)) is not None}

    lab = MAIN_LAB | benchmark.lab | overrides([*LAB_OPTIONS, "set"])
    load = MAIN_LOAD | {"cards": lab["cards"]} | benchmark.load | overrides(LOAD_OPTIONS)
    for name, _, value in (each.partition("=") for each in given.load):
        load[name.replace("-", "_")] = value or True
    load["duration"] = given.seconds or benchmark.seconds
    # Unlike a guest, a bare server needs a real descriptor for each connection.
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 100
    if lab.get("mode") == "kernel" and int(load["connections"]) > most:
        print(f"The limit on open files allows a bare server only {most} connections.")
        load["connections"] = most
    return lab, load


def _follow_schedule(lab, faults, seconds):
    start = time.monotonic()
    for share, words in (*faults, (1, None)):
        time.sleep(max(0, start + share * seconds - time.monotonic()))
        if words:
            lab.fault(words)
            print(f"fault {words}")


def _figures(lab, watcher, result, memory):
    """Lines of figures, the most important last."""
    counts = {
        name: sum(growth for _, growth in watcher.increases(f"{name}_total"))
        for name in ("checkpoints", "miscompares")
    }
    for name in ("pause", "wait"):
        total = sum(growth for _, growth in watcher.increases(f"checkpoint_{name}_ms_total"))
        counts[f"mean_{name}_ms"] = round(total / max(counts["checkpoints"], 1), 3)
    statuses = [status for _, status in watcher.samples]
    counts["epoch_changes"] = statuses[-1]["epoch"] - statuses[0]["epoch"]
    counts["protected_share"] = round(statistics.mean(each["protected"] for each in statuses), 2)
    for unix_ms, words in lab.faults:
        if words in ("restart", "resume", "heal"):
            counts["protected_again_s"] = watcher.protected_after_s(unix_ms)
    costs = {}
    for machine, mib in memory.items():
        costs[f"{machine}_cores"] = round(watcher.cores(machine), 2)
        costs[f"{machine}_memory_mib"] = mib
    checks = "ok answered wrong resets unanswered connections_opened rate send_lag_p99_ms seed"
    return [
        {name: result[name] for name in checks.split()},
        costs,
        counts,
        {name: result[name] for name in LATENCIES},
    ]


def _progress(line):
    print(line, file=sys.stderr, flush=True)


def main(arguments):
    given = _parse(arguments)
    benchmark = BENCHMARKS[given.name]
    lab_options, load_options = _options(given, benchmark)
    title = f"{given.name}-{lab_options.get('mode', 'lockstep')}"
    folder = built(f"bench/{title}-{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}")
    timeline, plot = f"{folder}/timeline.csv", f"{folder}/latency.svg"
    soak = None
    if count := given.faults or benchmark.random_faults:
        soak, load_options["duration"] = Soak(count, given.fault_seed), 0

    print(f"{title}: {benchmark.about}\nStarting a lab in {folder}")
    with Lab(folder, **lab_options) as lab:
        with Load(lab, True, _progress, timeline=timeline, **load_options) as load:
            with Watcher(lab) as watcher:
                if soak:
                    soak.run(lab, load)
                else:
                    _follow_schedule(lab, benchmark.faults, load_options["duration"])
        lines = _figures(lab, watcher, load.result, memory_mib(lab))

    write_plot(plot, title, timeline, lab.faults, watcher.increases("checkpoints_total"))
    with open(f"{folder}/result.json", "w") as file:
        record = {"lab": lab_options, "load": load_options, "result": load.result, "figures": lines}
        json.dump(record, file, indent=1)
    for problem in load.result["problems"]:
        print(f"problem {problem}")
    print(f"plot {plot}", *(soak.table(timeline) if soak else ()), sep="\n")
    for line in lines:
        print(" ".join(f"{name}={json.dumps(value)}" for name, value in line.items()))
    return 0 if load.result["ok"] else 1
