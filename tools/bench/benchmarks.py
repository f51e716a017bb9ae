"""The named benchmarks. Those with the same lab stand together, so that they can share one."""

from dataclasses import dataclass, field
from typing import Callable

from bench import faults, fleet, servers, vrrp
from bench.scenarios import agreement, costs, overload, rising_load, rising_size, steady, storm
from bench.scenarios import what_is_told
from lab.fleet import SMALL_PAIRS

MAIN_LAB = {"cards": 16_777_216, "inject": "stack"}
MAIN_LOAD = {"connections": 40_000, "rate": 60_000, "hw_share": 0.001, "warm_up": 3}

SHARED, LOCAL = ({"churn": 500, "churn_from": source} for source in ("shared", "local"))
THIN = {"link_mbit": 2000}
AGREEING = {"hw_share": 0}
MANY = {"connections": 100_000}
# These end beyond what the pair can carry, where a long wait is the clients' own queueing.
CLIMBING = {"step_every": 3, "workers": 8, "max_stall_ms": None, "patience": 60}


@dataclass
class Benchmark:
    """The main job, with differences."""

    about: str
    scenario: Callable = steady
    lab: dict = field(default_factory=dict)  # options of `./run lab up`, over MAIN_LAB
    load: dict = field(default_factory=dict)  # options of abreast-load, over MAIN_LOAD
    seconds: float = 30
    join_s: float = 45  # after this long without protection, the load starts anyway
    faults: int = 200  # for soak and switchover
    fault_seed: int | None = None
    dials: int = 1_000_000  # for redial


BENCHMARKS = {
    "main": Benchmark("40,000 connections, 60,000 requests/s, 4 GiB, 0.1% truly different"),
    "uniform": Benchmark("every card as busy as any other", load={"card_skew": 0}),
    "identical": Benchmark(
        "no real differences, in 10 million responses", agreement, load=AGREEING, seconds=168
    ),
    "storm-1": Benchmark("1% differ", storm(0.01)),
    "storm-10": Benchmark("10% differ", storm(0.1)),
    "storm-bursts": Benchmark("10% differ, in five bursts", storm(0.1, in_bursts=True)),
    "storm-busy-cards": Benchmark("10% differ, on the 4 busiest cards", storm(0.1, hw_cards=4)),
    "frozen-backup": Benchmark("frozen five times for 50 ms", faults.frozen_backup, seconds=10),
    "slow-backup": Benchmark("its guest gets a tenth of a core, for good", faults.slow_backup),
    "failover": Benchmark("each role killed, paused and cut in turn", faults.failover),
    "switchover": Benchmark("twenty in a row", faults.switchover, faults=20),
    "endurance": Benchmark("thirty minutes", seconds=1800),
    "redial": Benchmark(
        "half the connections redial every 2 s, through failovers, a million times",
        faults.redial,
        load={"redial_share": 0.5, "redial_every": 2},
        seconds=8,
    ),
    "idle": Benchmark("connections without requests", costs, load={"rate": 0.01}, seconds=10),
    "headroom": Benchmark(
        "100,000 connections, 150,000 requests/s", costs, load=MANY | {"rate": 150_000}
    ),
    "curve-load": Benchmark(
        "p99 against load, until it passes 20 ms",
        rising_load,
        load=CLIMBING | {"rate": 20_000, "rate_step": 40_000},
        seconds=60,
    ),
    "max-rate": Benchmark(
        "the same with 100,000 connections",
        rising_load,
        load=CLIMBING | MANY | {"rate": 100_000, "rate_step": 25_000},
        seconds=60,
    ),
    "overload": Benchmark(
        "twice what the pair can carry, for 3 s",
        overload(offer_s=3),
        load=CLIMBING | {"rate": 100_000, "rate_step": 50_000, "step_every": 1},
    ),
    "curve-size": Benchmark("p99 against the guest's size", rising_size, seconds=10),
    "storm-races": Benchmark("10% differ, at --inject all", storm(0.1), {"inject": "all"}),
    "late-backup": Benchmark("5 ms late, nothing differs", agreement, {"link_rtt": 5}, AGREEING),
    "churn-shared": Benchmark("500 MiB/s rewritten alike", what_is_told, SHARED),
    "churn-local": Benchmark("500 MiB/s rewritten differently", what_is_told, LOCAL),
    "thin-link": Benchmark("2000 Mbit/s between the machines", what_is_told, THIN),
    "thin-link-churn-shared": Benchmark("with shared churn", what_is_told, THIN | SHARED),
    "thin-link-churn-local": Benchmark(
        "with local churn, which outruns the link", what_is_told, THIN | LOCAL, join_s=30
    ),
    "keepalived": Benchmark(
        "two bare servers and VRRP, with the primary killed", vrrp.takeover, {"mode": "keepalived"}
    ),
    "keepalived-fast": Benchmark(
        "the same at VRRP's fastest", vrrp.takeover, {"mode": "keepalived", "vrrp_interval": 0.01}
    ),
    "fleet": Benchmark(
        "ten small pairs and two spares, and one machine destroyed",
        fleet.lost_machine,
        lab={"pairs": 10, "spares": 2, "cards": 1 << 18, "set": SMALL_PAIRS},
        load={"connections": 1000, "rate": 2000, "workers": 1},
        seconds=10,
    ),
    "soak": Benchmark(
        "random single faults, one after another, with the same connections open throughout",
        faults.soak,
        lab={"cards": 1 << 20, "inject": "all"},
        load={"connections": 2000, "rate": 5000, "trickle": 5},
    ),
}
BENCHMARKS |= {
    name: Benchmark(about, servers.compare(prepare), seconds=10)
    for name, (about, prepare) in servers.SERVERS.items()
}
