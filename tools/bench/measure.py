"""`./run bench`: runs benchmarks one after another, and prints their figures last."""

import argparse
import collections
import contextlib
import dataclasses
import json
import os
import subprocess
import time

from bench.benchmarks import BENCHMARKS, MAIN_LAB, MAIN_LOAD
from bench.labs import Labs
from bench.run import Run
from lab import LabError
from lab.layout import built

LAB_OPTIONS = (
    "mode inject timing cores cards churn churn_from threads work pairs spares "
    "link_rtt link_mbit machine_pps machine_cores client_rtt client_loss client_rps storage disk disk_sync"
).split()
LOAD_OPTIONS = "connections rate hw_share card_skew connection_skew workers seed".split()
BRIEF_WIDTH = 189


def _parse(arguments):
    listing = "\n".join(f"  {name:24}{each.about}" for name, each in BENCHMARKS.items())
    parser = argparse.ArgumentParser(
        prog="./run bench",
        epilog=f"benchmarks:\n{listing}\n\nSee docs/testing/benchmarks.md, docs/testing/lab.md and docs/testing/load.md for the options.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("names", nargs="*", default=["main"], metavar="NAME")
    parser.add_argument("--brief", action="store_true", help="print one line for each, and no more")
    parser.add_argument("--seconds", type=float, help="the length of the measured part")
    parser.add_argument("--faults", type=int, metavar="N", help="how many, where a benchmark repeats them")
    parser.add_argument("--fault-seed", type=int, metavar="N", help="repeats their schedule")
    parser.add_argument("--dials", type=int, metavar="N", help="how many connections, for redial")
    parser.add_argument("--join-s", type=float, metavar="S", help="the longest wait for protection")
    for name in LAB_OPTIONS + LOAD_OPTIONS:
        parser.add_argument("--" + name.replace("_", "-"), metavar="X")
    parser.add_argument("--fill", action="store_true", default=None)
    parser.add_argument("--both-hear", action="store_true", default=None)
    parser.add_argument("--keeper", action="store_true", default=None)
    parser.add_argument("--routed", action="store_true", default=None)
    parser.add_argument("--set", action="append", metavar="SECTION.KEY=VALUE")
    parser.add_argument("--load", action="append", default=[], metavar="OPTION=VALUE")
    given = parser.parse_intermixed_args(arguments)
    if unknown := set(given.names) - set(BENCHMARKS):
        parser.error(f"there is no benchmark {', '.join(unknown)}; see --help")
    return given


def _settings(given, benchmark):
    """The benchmark, with the main job under it and the command line over it."""

    def overrides(*names):
        return {name: value for name in names if (value := getattr(given, name)) is not None}

    lab = MAIN_LAB | benchmark.lab | overrides(*LAB_OPTIONS, "fill", "both_hear", "routed", "keeper")
    if given.set:
        lab["set"] = [*lab.get("set", []), *given.set]
    load = MAIN_LOAD | benchmark.load | overrides(*LOAD_OPTIONS)
    for name, _, value in (each.partition("=") for each in given.load):
        load[name.replace("-", "_")] = value or True
    others = overrides("seconds", "faults", "fault_seed", "dials", "join_s")
    return dataclasses.replace(benchmark, lab=lab, load=load, **others)


def _show(value):
    if isinstance(value, list):
        return "/".join(map(_show, value))
    if isinstance(value, float):
        return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"
    return json.dumps(value)


def _line(figures):
    return " ".join(f"{name}={_show(value)}" for name, value in figures.items())


def _brief(run, own):
    if own is None:
        return f"{run.name} FAILED {' '.join(run.problems[-1].split())}"[:BRIEF_WIDTH]
    # The end of a long line is lost, so the reason for a failure comes before the rest.
    why = {"why": run.problems[0][-40:]} if run.problems else {}
    verdict = "FAILED" if run.problems else "missed" if _missed(run, own) else "ok"
    return f"{run.name} {verdict} {_line(_usual(run) | why | own)}"[:BRIEF_WIDTH]


def _missed(run, own):
    """A line for each figure that is over its target."""
    figures = dict(collections.ChainMap(own, *(run.figures or {}).values()))
    if "protected_share" in figures:
        figures["unprotected_share"] = 1 - figures["protected_share"]
    return [
        f"missed: {name}={_show(figures[name])} is over {most}"
        for name, most in run.settings.targets.items()
        if figures[name] > most
    ]


def _usual(run):
    if not run.figures:
        return {}
    pair = run.figures["pair"]
    return {
        **dict(zip(("p50", "p99", "p999", "stall"), run.figures["latencies"].values())),
        "epochs": pair["epoch_changes"],
        "prot": round(pair["protected_share"], 2),
        "stolen_s": round(run.figures["checks"]["stolen_s"]),
        "link": round(pair["link_mb_s"]),
        "link_bytes": round(run.figures["network"]["link_bytes"]),
    }


def _perform(run):
    """Returns the benchmark's own figures, or None if it could not be finished."""
    print(f"\n{run.name}: {run.settings.about}")
    try:
        own = run.settings.scenario(run)
    except (LabError, subprocess.TimeoutExpired) as error:
        own = None
        run.problems.append(str(error))
    with open(f"{run.folder}/result.json", "w") as file:
        record = {"problems": run.problems, "own": own, "details": run.details}
        json.dump(record | {"loads": run.records}, file, indent=1)
    print(f"plots in {run.folder}", *(f"problem {each}" for each in run.problems), sep="\n")
    if own is not None:
        figures = map(_line, [own, *(run.figures or {}).values()])
        print(*run.details, *_missed(run, own), *figures, sep="\n")
    return own


@contextlib.contextmanager
def _printing_to(path):
    with open(path, "a", buffering=1) as log:
        with contextlib.redirect_stdout(log), contextlib.redirect_stderr(log):
            yield


def main(arguments):
    given = _parse(arguments)
    folder = built(f"bench/{time.strftime('%Y%m%d-%H%M%S')}-{os.getpid()}")
    briefs, failed = [], False
    with Labs(folder) as labs:
        for number, name in enumerate(given.names, 1):
            run = Run(name, labs, f"{folder}/{number}-{name}", _settings(given, BENCHMARKS[name]))
            with _printing_to(f"{folder}/bench.log") if given.brief else contextlib.nullcontext():
                briefs.append(_brief(run, _perform(run)))
            if given.brief:
                print(briefs[-1])
            # After a failure the state of its cards is unknown.
            if run.problems or (run.result and not run.result["ok"]):
                labs.close()
            failed |= bool(run.problems)
    if len(briefs) > 1 and not given.brief:
        print("", *briefs, sep="\n")
    return int(failed)
