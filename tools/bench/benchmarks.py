"""The named benchmarks."""

from dataclasses import dataclass, field

MAIN_LAB = {"cards": 16_777_216, "inject": "stack"}
MAIN_LOAD = {"connections": 40_000, "rate": 60_000, "hw_share": 0.001, "warm_up": 3}


@dataclass
class Benchmark:
    """The main job, with differences."""

    about: str
    lab: dict = field(default_factory=dict)  # options of `./run lab up`, over MAIN_LAB
    load: dict = field(default_factory=dict)  # options of abreast-load, over MAIN_LOAD
    faults: tuple = ()  # (share of the run that has passed, words of `./run lab fault`)
    seconds: float = 30


BENCHMARKS = {
    "main": Benchmark("40,000 connections, 60,000 requests/s, 4 GiB, 0.1% truly different"),
    "failover": Benchmark(
        "the main job, with the primary killed and restarted",
        faults=((0.2, "kill primary"), (0.3, "restart")),
        seconds=40,
    ),
}
