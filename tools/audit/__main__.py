"""./run audit [TRIAL...]: records clients while nodes fail, and gives a verdict on each promise."""

import argparse
import functools
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

from audit import BUILD
from audit.deaths import SICKNESSES, UNTIL_DEATH, figures_of
from audit.faults import FOR_AGES, FOR_LONG, LONG_OUTAGE, MIDWAY, OUTAGE, SWITCHOVER, TWO_KILLS
from audit.go import run_go_trial
from audit.names import JUDGED_BY_NAMES, run_names_trial
from audit.power_cuts import POWER_CUT
from audit.trial import Job, run_trial
from audit.verdict import PROMISES, Verdict
from lab.go_servers import GO_SERVERS
from lab.named_gateways import KINDS
from lab.single_faults import SINGLE_FAULTS

CORES_FOR_TRIAL = 4
ACTIONS = ("kill", "pause", "cut", "kill-guest", "pause-guest")
OF_PRIMARY = [f"{action} primary" for action in ACTIONS]
OF_BACKUP = [f"{action} backup" for action in ACTIONS]
OF_JOINER = [f"{action} joiner" for action in ACTIONS] + ["pause joiner briefly"]
OF_CORES = [f"{action}-core {role}" for action in ACTIONS[:2] for role in ("primary", "backup")]
OF_NETWORK = ["cut link", "cut one-way", "cut clients"]
OF_ARBITER = [f"{action} arbiter" for action in ACTIONS[:3]]
LASTING = OF_PRIMARY + OF_BACKUP + OF_NETWORK + OF_ARBITER
BRIEF = [f"{fault} briefly" for fault in OF_PRIMARY + OF_BACKUP + OF_NETWORK]
FEW = OF_PRIMARY + ["kill backup", "cut link", "pause primary briefly", OUTAGE]
PLANNED = [SWITCHOVER] * 4 + ["stop primary", "stop backup"]
RACING = [fault + MIDWAY for fault in OF_PRIMARY[:4] + OF_BACKUP[:4] + ["cut link"]]
# These leave a machine in touch, and only partly able.
AILMENTS = ("slow primary", "slow backup", "cut backup-clients", "cut inbound")
AILING = [fault + FOR_LONG for fault in AILMENTS]
LINGERING = [fault + FOR_AGES for fault in ("cut clients", "cut backup-clients")]
WITH_CHURN = ["kill primary", "pause primary", "kill backup", "cut link", SWITCHOVER]
MUTED = ["mute backup", "mute backup briefly", "mute backup" + FOR_LONG]
TAKEOVERS = OF_PRIMARY + ["kill backup", "cut clients", SWITCHOVER]
OF_SPARE = ["kill spare", "pause spare"]
WITH_SPARE = [TWO_KILLS, "pause primary", "kill backup", "stop primary", *OF_SPARE]
OF_ALL_KINDS = [TWO_KILLS, *OF_PRIMARY[1:], "cut link", "mute backup", SWITCHOVER]
MOMENTS = ("at random", "in a failover", "while alone", "in a join", "in a recovery")
BAD_DISKS = ("with a wiped disk", "with a full disk", "with an old disk")
CUTS = [f"{POWER_CUT} {when}" for when in MOMENTS + BAD_DISKS]
MISHAPS = ("after failed syncs", "after a restart", "after failed syncs and a restart")
UNSYNCED = [f"{POWER_CUT} {when}" for when in (*MISHAPS, "with only a disk that had failed")]
KILLS = [f"kill {role}{UNTIL_DEATH}" for role in ("primary", "backup")]

HEARING, FAST = "--both-hear", "--timing fast"
WARM, CORES = "--spares 1 --fill", "--cores 3 --threads 3"
COLD = "--set machine.warm_spare=false"
# The pair can be protected again while a machine stays away only if the keeper is a fourth.
FOURTH = "--keeper"
THIRD_SEATS = {"": WARM, "-cold": f"{WARM} {COLD}", "-keeper": "--fill"}
COMBINED = f"{HEARING} {FAST} {WARM} {FOURTH} {CORES}"
# Only on such a link does a resync have a window, or get throttled.
THIN_LINK = "--link-rtt 1.4 --link-mbit 2000"
TIGHT = "--link-rtt 2 --machine-pps 200000"
# The store is then being compacted for most of the time.
COMPACTING = "--fill --churn 100 --churn-from local"
LOGGING = "--storage log --inject stack"  # with `all`, nothing would be logged
PACED = "--set service.max_frames_per_s="

SMALL_JOB = Job(cards=100_000, connections=500, rate=3000, hw_share=0.002)
# Only for faults that are seconds apart, since P3 excepts a dial that meets two.
DIALLING_JOB = SMALL_JOB._replace(trickle=20)
# Most connections that back off in an outage have not spoken again when the next fault comes.
IDLE_JOB = DIALLING_JOB._replace(connections=12_000, rate=6000)
MAIN_JOB = Job(cards=16_777_216, connections=40_000, rate=60_000, hw_share=0.001)


class Trial(NamedTuple):
    guest: str
    faults: list
    options: str = ""
    must_break: str = None  # for a planted bug, the promises whose checks must each catch it
    job: Job = SMALL_JOB
    loses_probes: bool = False  # whether the gateway leaves a third of them unanswered
    loss: float = 0  # the share of clients' packets, each way
    shuffled: bool = True
    image_crosses_in_s: float = 0  # at the link's full rate, as it must once no spare is left
    kill_stall_ms: float = 0  # if given, the most that the death of a sound machine may stall clients

    @property
    def warms(self):
        """Whether each fault waits for the spare to be warm."""
        return WARM in self.options and COLD not in self.options


def around(outage, job):
    """Clients remember an outage, so the order matters, and both orders are tried."""
    return Trial("authorizer", ["kill primary", outage, "kill primary"], job=job, shuffled=False)


TRIALS = {
    "lasting": Trial("authorizer", LASTING + [OUTAGE], job=DIALLING_JOB),
    "idle-outage": around(LONG_OUTAGE, IDLE_JOB),
    "brief": Trial("authorizer", BRIEF * 2),
    "ailing": Trial("authorizer", AILING * 2 + ["cut backup-clients briefly"] * 4, "--link-rtt 10"),
    "planned": Trial("authorizer", PLANNED + RACING, "--link-rtt 10"),
    "far": Trial("authorizer", FEW, "--link-rtt 2 --link-mbit 1000 --client-rtt 10 --spares 1"),
    "periodic": Trial("authorizer", FEW, "--mode periodic"),
    "paced": Trial("authorizer", FEW + PLANNED, f"{THIN_LINK} {PACED}15000"),
    "paced-downloads": Trial("edge", PLANNED + RACING, f"{THIN_LINK} {PACED}10000"),
    "lost-probes": Trial("authorizer", FEW, THIN_LINK, loses_probes=True),
    "lossy": Trial("authorizer", FEW + PLANNED, loss=0.01),
    # The twins compute the same pages, so most cross only as hashes.
    "page-hashes": Trial("authorizer", FEW + PLANNED, "--churn 100 --churn-from shared"),
    # A delay on the link leaves more that only the backup's replay can save.
    "hearing": Trial("authorizer", FEW, f"{HEARING} --link-rtt 10", job=DIALLING_JOB),
    "hearing-downloads": Trial("edge", TAKEOVERS, f"{HEARING} {FAST} --link-rtt 2"),
    "lossy-uploads": Trial("edge", TAKEOVERS, f"{HEARING} --link-rtt 2", loss=0.01),
    "fast": Trial("authorizer", BRIEF + [OUTAGE], FAST),
    "warm": Trial("authorizer", WITH_SPARE, f"{WARM} {FOURTH} --churn 20 --churn-from local"),
    "cores": Trial("authorizer", TAKEOVERS, CORES),
    "cores-lasting": Trial("authorizer", LASTING + OF_CORES + [OUTAGE], CORES, job=DIALLING_JOB),
    "cores-brief": Trial("authorizer", BRIEF + [f"{fault} briefly" for fault in OF_CORES], CORES),
    "cores-planned": Trial("authorizer", PLANNED + RACING + AILING, f"{CORES} --link-rtt 10"),
    "cores-periodic": Trial("authorizer", FEW + OF_CORES, f"{CORES} --mode periodic"),
    "core_not_tracked": Trial(
        "authorizer", ["kill primary"] * 4, f"{CORES} --plant core_not_tracked", "P6"
    ),
    "joining": Trial("authorizer", OF_JOINER + ["kill primary"], "--fill --link-mbit 100"),
    "mute": Trial("authorizer", MUTED + ["kill primary"], "--link-rtt 2"),
    "combined": Trial("authorizer", OF_ALL_KINDS + [OUTAGE], COMBINED, job=DIALLING_JOB),
    "power": Trial("authorizer", CUTS),
    "log": Trial("authorizer", CUTS + CUTS[:1] * 4, LOGGING),
    **{f"deaths{seat}": Trial("authorizer", SICKNESSES, third, kill_stall_ms=400) for seat, third in THIRD_SEATS.items()},
    **{style: Trial(style, FEW) for style in ("blocking", "poll", "select", "edge")},
    **{
        bug: Trial(guest, faults, f"--plant {bug} --link-rtt 10", promise)
        for bug, guest, faults, promise in (
            ("early_release", "authorizer", ["kill primary"] * 4, "P1 P4"),
            ("lost_page", "authorizer", ["kill primary"] * 4, "P4 P6"),
            ("stale_offset_after_failover", "authorizer", ["kill primary"] * 2, "P3"),
            ("missing_fence", "authorizer", [OUTAGE], "P5"),
            ("primary_releases_early", "authorizer", ["kill primary"], "P5"),
        )
    },
}
USUAL = [*TRIALS]
# Together these are 315 cuts, which take about 15 s each. The name `power-all` stands for them.
POWER = {
    f"power-{name}": Trial("authorizer", CUTS * 5, options, job=job)
    for name, options, job in (
        ("plain", "", SMALL_JOB),
        ("far", "--link-rtt 2 --disk-sync 1", SMALL_JOB),
        ("spare", WARM, SMALL_JOB),
        ("compacting", COMPACTING, SMALL_JOB),
        ("cores", CORES, SMALL_JOB),
        ("storm", "", SMALL_JOB._replace(hw_share=0.1)),
        ("periodic", "--mode periodic", SMALL_JOB),
    )
}
NAMES = {f"names-{server}": Trial(server, SINGLE_FAULTS) for server in KINDS}
GO = {f"go-{server}": Trial(server, SINGLE_FAULTS) for server in GO_SERVERS}
# And these are 1,000 with the input log. In the last two, so many answers differ that it is only just used.
LOG = {
    f"log-{name}": Trial("authorizer", CUTS * 5 + CUTS[:1] * 160, f"{LOGGING} {options}", job=job)
    for name, options, job in (
        ("plain", "", SMALL_JOB),
        ("far", "--link-rtt 2 --disk-sync 1", SMALL_JOB),
        ("spare", WARM, SMALL_JOB._replace(hw_share=0)),
        ("differing", "", SMALL_JOB._replace(hw_share=0.005)),
        ("differing-far", "--link-rtt 2 --disk-sync 1", SMALL_JOB._replace(hw_share=0.01)),
    )
}
# These are 312, among failed syncs and restarts that keep the page cache.
SYNCS = {
    f"syncs-{mode}{name}": Trial("authorizer", CUTS * 2 + UNSYNCED * 15, f"{storage} {options}")
    for mode, storage in (("checkpoint", ""), ("log", LOGGING))
    for name, options in (("", ""), ("-far", "--link-rtt 2 --disk-sync 1"))
}
GROUPS = {"power-all": POWER, "names-all": NAMES, "go-all": GO, "log-all": LOG, "syncs-all": SYNCS}
TRIALS |= POWER | NAMES | GO | LOG | SYNCS
SMALL = [*TRIALS]
# Each of these needs 16 cores and 20 GiB to itself, so they run only if named, and in turn.
TRIALS |= {
    f"main-{name}": Trial("authorizer", faults, options, job=MAIN_JOB)
    for name, faults, options in (
        ("lasting", LASTING, ""),
        ("tight", OF_PRIMARY + OF_BACKUP + OF_NETWORK + ["cut arbiter", SWITCHOVER], TIGHT),
        ("ailing", AILING, TIGHT),
        ("lingering", LINGERING, TIGHT),
        ("planned", PLANNED + RACING, ""),
        ("churn", WITH_CHURN, "--churn 500 --churn-from local"),
        ("page-hashes", WITH_CHURN, "--churn 500 --churn-from shared"),
        ("paced", OF_PRIMARY + OF_BACKUP + OF_NETWORK + PLANNED, f"{THIN_LINK} {PACED}100000"),
        ("hearing", TAKEOVERS, HEARING),
        ("fast", TAKEOVERS + OF_PRIMARY, f"{HEARING} {FAST}"),
        ("cores", TAKEOVERS, CORES),
        ("joining", OF_JOINER + ["kill primary"], TIGHT),
        ("mute", MUTED, TIGHT),
        ("combined", OF_ALL_KINDS, COMBINED),
    )
}
TRIALS["main-power"] = Trial("authorizer", CUTS[:1] * 3, "--fill", job=MAIN_JOB)
TRIALS |= {
    f"main-deaths{name}{seat}": Trial("authorizer", faults, f"{third} {options}", job=MAIN_JOB, kill_stall_ms=most)
    for seat, third in THIRD_SEATS.items()
    for name, faults, options, most in (
        ("", SICKNESSES * 3 + KILLS * 7, "", 400),
        ("-in-memory", SICKNESSES * 3 + KILLS * 7, "--storage none", 400),
        ("-fast", KILLS * 5, f"{HEARING} {FAST}", 100),
    )
}
TRIALS["main-outage"] = around(OUTAGE, MAIN_JOB)
TRIALS["main-warm"] = Trial(
    "authorizer",
    [TWO_KILLS, "kill backup", "kill spare"],
    f"{WARM} {FOURTH} --link-mbit 2000",
    job=MAIN_JOB,
    image_crosses_in_s=4 * 2**30 * 8 / 2000e6,
)


def run(seed, most_faults, name):
    trial, verdict, folder = TRIALS[name], Verdict(), os.path.join(BUILD, "audit", name)
    shutil.rmtree(folder, ignore_errors=True)
    random.seed(f"{seed} {name}")  # so its draws don't depend on which other trials run
    faults = random.sample(trial.faults, len(trial.faults)) if trial.shuffled else trial.faults
    faults = faults[:most_faults]
    offset_s = time.time() - time.monotonic()
    try:
        runner = run_names_trial if name in NAMES else run_go_trial if name in GO else run_trial
        runner(folder, trial, faults, verdict)
    except subprocess.CalledProcessError as error:  # The other trials' verdicts are still wanted.
        if trial.must_break:
            raise
        verdict.check("P6", False, f"the trial could not go on: {error}")
    if step_s := round(time.time() - time.monotonic() - offset_s):  # It excuses nothing.
        verdict.count("seconds by which the host's clock was stepped", step_s)
    print(f"\n{name}{' (planted)' if trial.must_break else ''}, seed {seed}: {verdict}", flush=True)
    return verdict


def is_caught(name, complaints):
    """Says what caught a planted bug, since that may be less than a wrong answer."""
    promises = TRIALS[name].must_break.split()
    for promise in promises:
        print(f"{name}, by {promise}: {complaints.get(promise, ['NOT CAUGHT'])[0][:160]}")
    return all(promise in complaints for promise in promises)


def main():
    parser = argparse.ArgumentParser(prog="./run audit", description=__doc__)
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help=" ".join(TRIALS))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the faults")
    parser.add_argument("--at-once", type=int, help="trials; by default, as the cores allow")
    parser.add_argument("--faults", type=int, metavar="N", help="only the first N of each trial's")
    arguments = parser.parse_args()
    names = [each for name in arguments.trials or USUAL for each in GROUPS.get(name, [name])]
    if unknown := set(names) - set(TRIALS):
        parser.error(f"no such trial: {' '.join(unknown)}")
    print(f"To draw the same faults again: --seed {arguments.seed}", flush=True)
    at_once = len(os.sched_getaffinity(0)) // CORES_FOR_TRIAL if set(names) <= set(SMALL) else 1
    with ProcessPoolExecutor(arguments.at_once or max(1, at_once)) as pool:
        verdicts = dict(zip(names, pool.map(functools.partial(run, arguments.seed, arguments.faults), names)))
    broken = {name: dict(verdict.complaints) for name, verdict in verdicts.items()}

    print(f"\nThe records are in {os.path.join(BUILD, 'audit')}.")
    bugs = [name for name in names if TRIALS[name].must_break]
    missed = [name for name in bugs if not is_caught(name, broken[name])]
    print(f"{len(bugs) - len(missed)} of {len(bugs)} planted bugs caught", *missed)
    real = [name for name in names if name not in bugs]
    for promise, words in PROMISES.items() if real else ():
        if promise == "P7" and not any(set(TRIALS[name].faults) & set(CUTS) for name in real):
            continue
        if promise == "P8" and not any(verdicts[name].counts[promise] for name in real):
            continue
        if promise not in JUDGED_BY_NAMES and set(real) <= set(NAMES | GO):
            continue
        where = [name for name in real if promise in broken[name]]
        print(f"{promise} {'BROKEN in ' + ', '.join(where) if where else 'held'}: {words}")
    for name in real:
        if verdicts[name].counts["deaths"]:
            print(f"{name}: {figures_of(verdicts[name])}")
    return 1 if missed or any(broken[name] for name in real) else 0


sys.exit(main())
