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
    random_faults: int = 0  # if any, they take the place of `faults` and `seconds`


BENCHMARKS = {
    "main": Benchmark("40,000 connections, 60,000 requests/s, 4 GiB, 0.1% truly different"),
    "failover": Benchmark(
        "the main job, with the primary killed and restarted",
        faults=((0.2, "kill primary"), (0.3, "restart")),
        seconds=40,
    ),
    "soak": Benchmark(
        "random single faults, one after another, with the same connections open throughout",
        lab={"cards": 1 << 20, "inject": "all"},
        load={"connections": 2000, "rate": 5000, "trickle": 5},
        random_faults=200,
    ),
}
