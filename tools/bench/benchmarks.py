"""The named benchmarks. Those with the same lab stand together, so that they can share one."""

from dataclasses import dataclass, field
from typing import Callable

from bench import bulk, deploys, faults, fleet, handshakes, network, servers, spares, stages, storage, surges, volumes, vrrp
from bench.scenarios import agreement, costs, overload, rising_load, rising_size, steady, storm
from bench.scenarios import false_alarms, racing, rising_churn, rising_cores, what_is_told
from lab import java, memcached
from lab.fleet import SMALL_PAIRS

MAIN_LAB = {"cards": 16_777_216, "inject": "stack"}
MAIN_LOAD = {"connections": 40_000, "rate": 60_000, "hw_share": 0.001, "warm_up": 3}
MAIN_LOAD |= {"pipelined_share": 0.02, "split_share": 0.005, "large_share": 0.001}

SHARED, LOCAL = ({"churn": 500, "churn_from": source} for source in ("shared", "local"))
THIN = {"link_mbit": 2000}
FAR = {"link_rtt": 2}
TIGHT = FAR | {"machine_pps": 200_000}  # a sixth more than a server without a backup needs
QUICK = {"both_hear": True, "timing": "fast"}
DIALLING = {"trickle": 20}
# Linux repeats a SYN after a second, so a dial that is within this stall did not wait for that.
UNNOTICED = {"longest_stall_ms": 50, "rejoin_s": 12, "epoch_changes": 4}
LOSSES = ("kill primary", "pause primary", "cut primary", "kill backup")
WORKING = {"threads": 6, "work": 32, "cores": 6}
RACING = {"cores": 4, "inject": "all"}
FOUR_CORES = {"threads": 4, "cores": 4}
PROTECTED = {"unprotected_share": 0}
CHURNING = PROTECTED | {"p99_ms": 5}
CHURNING_RESYNC = {"p99_ms": 25, "copy_p99": 25, "epoch_changes": 1}
AGREEING = {"hw_share": 0}
MANY = {"connections": 100_000}
TWELVE_CORES = {"threads": 12, "cores": 12}
SALE_CARDS = {"cards": 67_108_864, "fill": True, "set": ["guest.memory_mib=20480"]}
SALE_LAB = FAR | TWELVE_CORES | SALE_CARDS | {"work": 32}
SALE_LOAD = MANY | {"rate": 150_000}
HALF_MILLION = {"rate": 500_000, "workers": 8}
# These end beyond what the pair can carry, where a long wait is the clients' own queueing.
OVERLOADING = {"max_stall_ms": None, "patience": 60}
ORDERLY = {"shortfall": 0.1, "wait": 2, "drain": 1.2}
CLIMBING = OVERLOADING | {"step_every": 3, "workers": 8}


@dataclass
class Benchmark:
    """The main job, with differences."""

    about: str
    scenario: Callable = steady
    lab: dict = field(default_factory=dict)  # options of `./run lab up`, over MAIN_LAB
    load: dict = field(default_factory=dict)  # options of abreast-load, over MAIN_LOAD
    seconds: float = 60
    join_s: float = 45  # after this long without protection, the load starts anyway
    faults: int = 200  # for soak, switchover and spare-failover
    fault_seed: int | None = None
    dials: int = 1_000_000  # for redial
    targets: dict = field(default_factory=dict)  # the most that a figure should be, by name


BENCHMARKS = {
    "main": Benchmark("40,000 connections, 60,000 requests/s, 4 GiB, 0.1% truly different"),
    "stages": Benchmark("the same, with what answers waited for and what each thread did", stages.where_time_goes),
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
    "slow-primary": Benchmark(
        "its guest runs for a twentieth of the time", faults.crawling(0.05, "primary")
    ),
    "slow-primary-1": Benchmark(
        "for 1%, at 20,000 requests/s", faults.crawling(0.01, "primary"), load={"rate": 20_000}
    ),
    "slow-primary-10": Benchmark(
        "for 10%, at 40,000 requests/s", faults.crawling(0.1, "primary"), load={"rate": 40_000}
    ),
    "slow-pair": Benchmark(
        "both guests run for a fifth of the time",
        faults.crawling(0.2, "primary", "backup"),
        load=OVERLOADING,
        targets={"swaps": 1},
    ),
    "failover": Benchmark(
        "each role killed, paused and cut in turn", faults.in_turn(*faults.MACHINE_FAULTS)
    ),
    "resync": Benchmark("the backup killed three times", faults.in_turn(*["kill backup"] * 3)),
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
        "100,000 connections, 150,000 requests/s",
        costs,
        load=MANY | {"rate": 150_000},
        targets=PROTECTED | {"p99_ms": 20},
    ),
    "cores": Benchmark(
        "45 µs of work for each request, on six cores",
        racing,
        WORKING,
        targets=PROTECTED | {"p99_ms": 10},
    ),
    "cores-failover": Benchmark(
        "the same, with the primary killed",
        faults.in_turn("kill primary"),
        WORKING,
        targets={"worst_stall": 500},
    ),
    "cores-rate": Benchmark(
        "250,000 requests/s without work, on four cores",
        racing,
        FOUR_CORES,
        {"rate": 250_000},
        targets=PROTECTED | {"p99_ms": 10},
    ),
    "cores-rate-failover": Benchmark(
        "the same, with the primary killed",
        faults.in_turn("kill primary"),
        FOUR_CORES,
        {"rate": 250_000},
    ),
    "half-million": Benchmark(
        "500,000 requests/s without work, on four cores",
        racing,
        FOUR_CORES,
        HALF_MILLION,
        targets=PROTECTED | {"p99_ms": 10},
    ),
    "half-million-failover": Benchmark(
        "the same, with the primary killed", faults.in_turn("kill primary"), FOUR_CORES, HALF_MILLION
    ),
    "sale": Benchmark(
        "100,000 connections, 150,000 requests/s of 45 µs each, 16 GiB, twelve cores, 2 ms apart",
        racing,
        SALE_LAB,
        SALE_LOAD,
        join_s=120,
        targets=PROTECTED | {"p99_ms": 10},
    ),
    "sale-failover": Benchmark(
        "the same, with the primary killed",
        faults.in_turn("kill primary"),
        SALE_LAB,
        SALE_LOAD,
        join_s=120,
        targets={"worst_stall": 500, "rejoin_s": 60},
    ),
    "curve-cores": Benchmark(
        "the highest rate with a p99 of 10 ms, on 1, 2, 4 and 8 cores",
        rising_cores,
        load=CLIMBING | {"rate": 100_000, "rate_step": 25_000},
    ),
    "curve-load": Benchmark(
        "p99 against load, until it passes 20 ms",
        rising_load,
        load=CLIMBING | {"rate": 20_000, "rate_step": 40_000},
    ),
    "max-rate": Benchmark(
        "the same with 100,000 connections",
        rising_load,
        load=CLIMBING | MANY | {"rate": 100_000, "rate_step": 25_000},
    ),
    "overload": Benchmark(
        "twice what the pair can carry, for 3 s",
        overload(offer_s=3),
        load=CLIMBING | {"rate": 100_000, "rate_step": 50_000, "step_every": 1},
        seconds=30,
    ),
    "orderly": Benchmark(
        "1.2 and 2 times the pair's limit, for 10 s each",
        surges.orderly,
        load=CLIMBING | {"rate": 80_000, "rate_step": 20_000, "step_every": 1},
        seconds=30,
        targets={"partings": 0}
        | {f"{surge}_{name}": most for surge in surges.SURGES for name, most in ORDERLY.items()},
    ),
    "crowded": Benchmark("both machines under the fault `crowd`", surges.crowded, seconds=300, targets=PROTECTED),
    "curve-size": Benchmark("p99 against the guest's size", rising_size, seconds=10),
    "periodic": Benchmark("no comparison, as a baseline", lab={"mode": "periodic"}),
    "far": Benchmark(
        "2 ms between the machines",
        lab=FAR,
        targets={"p99_ms": 3.5, "p999_ms": 8, "epoch_changes": 0, "link_bytes": 450},
    ),
    "stored": Benchmark(
        "2 ms apart, with a full guest", storage.steady, FAR | {"fill": True}, targets={"p99_ms": 5}
    ),
    "power-cut": Benchmark(
        "the same, with every machine and etcd losing power",
        storage.power_cut,
        FAR | {"fill": True},
        load={"max_stall_ms": None, "patience": 120},
        seconds=30,
        targets={"serving_s": 15, "protected_s": 30},
    ),
    "rewind": Benchmark(
        "1 GiB of cards, taken back to each of three restore points",
        storage.rewind,
        FAR | {"fill": True, "cards": 1 << 22, "set": ["storage.point_every_s=5"]},
        seconds=9,
        targets={"over_power_cut": 2},
    ),
    "endurance-fast": Benchmark(
        "thirty minutes with fast timing, in which no alarm should be false",
        false_alarms,
        QUICK,
        DIALLING,
        seconds=1800,
        targets={"epoch_changes": 0},
    ),
    "unnoticed": Benchmark(
        "both hear, fast timing, 20 dials/s: the primary killed, paused, cut; the backup killed",
        faults.in_turn(*LOSSES),
        QUICK,
        DIALLING,
        targets=UNNOTICED,
    ),
    "unnoticed-guest": Benchmark(
        "the same, but the primary's guest alone dies, and then hangs",
        faults.in_turn("kill-guest primary", "pause-guest primary"),
        QUICK,
        DIALLING,
    ),
    "unnoticed-far": Benchmark(
        "the four losses again, 2 ms apart",
        faults.in_turn(*LOSSES),
        QUICK | FAR,
        DIALLING,
        targets=UNNOTICED,
    ),
    "tight": Benchmark(
        "2 ms apart, and 200,000 packets/s a machine",
        lab=TIGHT,
        targets={"p99_ms": 10, "epoch_changes": 0},
    ),
    "tight-failover": Benchmark(
        "the same, with the primary and then the backup killed",
        faults.in_turn("kill primary", "kill backup"),
        TIGHT,
        targets={"calm_p99": 10, "epoch_changes": 2, "longest_stall_ms": 1000, "rejoin_s": 35},
    ),
    "congested": Benchmark(
        "the same, with only 110,000 packets/s for a while", network.squeeze, TIGHT, OVERLOADING
    ),
    "slow-path": Benchmark(
        "2 ms apart, and a quarter of the clients' path dips three times", network.slow_path, FAR
    ),
    "backlog": Benchmark(
        "no backup, 190,000 packets/s, and the guest paused for 0.4 s",
        network.backlog,
        {"mode": "solo", "machine_pps": 190_000},
    ),
    "resync-far": Benchmark(
        "three resyncs, 2 ms apart at 2000 Mbit/s", faults.in_turn(*["kill backup"] * 3), FAR | THIN
    ),
    "warm-spare": Benchmark(
        "a full guest and a spare at 2000 Mbit/s, and two primaries killed 2 s apart",
        spares.two_losses,
        THIN | {"fill": True, "spares": 1, "keeper": True},
        targets={"warm_after_s": 60, "protected_after_s": 1.5, "second_kill_s": 2.1},
    ),
    "spare-failover": Benchmark(
        "a full guest, and each role killed twice beside a warm spare",
        spares.kills,
        {"fill": True, "spares": 1},
        faults=4,
        targets={"worst_stall": 400, "alone_bytes": 0},
    ),
    "deploy": Benchmark(
        "two builds that are rolled back, two that are deployed, and a kill of the primary",
        deploys.release_day,
        {"fill": True, "spares": 1},
        targets={"same_ms": 500, "changed_ms": 500, "kill_ms": 500, "hangs_ms": 2000, "alone_bytes": 0},
    ),
    "upgrade": Benchmark(
        "three machines upgraded in turn to a stand-in for the next release",
        deploys.upgrade,
        {"spares": 1},
        targets={"spare_ms": 100, "backup_ms": 100, "primary_ms": 100, "alone_bytes": 0},
    ),
    "far-spare": Benchmark(
        "`far`, with a warm spare",
        spares.steady_with_spare,
        FAR | {"spares": 1},
        targets={"p99_ms": 3.5, "p999_ms": 8, "epoch_changes": 0},
    ),
    "tight-spare": Benchmark(
        "`tight`, with a warm spare",
        spares.steady_with_spare,
        TIGHT | {"spares": 1},
        targets={"p99_ms": 10, "epoch_changes": 0},
    ),
    "storm-races": Benchmark("10% differ, at --inject all", storm(0.1), {"inject": "all"}),
    "late-backup": Benchmark("5 ms late, nothing differs", agreement, {"link_rtt": 5}, AGREEING),
    "churn-shared": Benchmark("500 MiB/s rewritten alike", what_is_told, SHARED, targets=CHURNING),
    "churn-shared-resync": Benchmark(
        "the same, with the backup killed",
        faults.in_turn("kill backup"),
        SHARED,
        targets=CHURNING_RESYNC,
    ),
    "churn-local": Benchmark(
        "500 MiB/s rewritten differently", what_is_told, LOCAL, targets=CHURNING
    ),
    "churn-local-resync": Benchmark(
        "the same, with the backup killed",
        faults.in_turn("kill backup"),
        LOCAL,
        targets=CHURNING_RESYNC,
    ),
    "curve-churn": Benchmark("p99 against local churn", rising_churn, LOCAL | {"churn": 2000}, seconds=10),
    "thin-link": Benchmark("2000 Mbit/s between the machines", what_is_told, THIN),
    "thin-link-churn-shared": Benchmark("with shared churn", what_is_told, THIN | SHARED),
    "thin-link-churn-local": Benchmark(
        "with local churn, which outruns the link", what_is_told, THIN | LOCAL, join_s=30
    ),
    "bulk": Benchmark("one upload and one download; try --client-rtt and --client-loss", bulk.each_way),
    "bulk-beside": Benchmark("one download beside the main load", bulk.beside_the_load),
    "volume": Benchmark(
        "1 GiB and 100,000 names through a mount, under load", volumes.through_a_mount, {"storage": "none"}
    ),
    "volume-stored": Benchmark(
        "16 MiB and 100 names, with storage", lambda run: volumes.through_a_mount(run, mib=16, names=100)
    ),
    "volume-server": Benchmark("1 GiB and 100,000 names by a server, with no other load", volumes.by_the_server),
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
BENCHMARKS |= {
    "memcached-faults": Benchmark(
        "every single fault in turn, on four cores", servers.every_fault(memcached.example), RACING
    ),
    "postgresql-faults": Benchmark(
        "random single faults under pgbench, with every transaction counted", servers.postgresql_soak, faults=100
    ),
    "jvm-faults": Benchmark(
        "the same, with a full collection after each",
        servers.every_fault(java.example, servers.collect_and_audit),
        RACING,
    ),
    "jvm-handshakes": Benchmark(
        "2,400 TLS handshakes, 64 at a time, beside a steady load, on four cores", handshakes.burst, {"cores": 4}
    ),
    "jvm-collections": Benchmark(
        "ten full collections under load, on four cores", servers.full_collections, {"cores": 4}
    ),
}
