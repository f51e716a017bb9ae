"""What is done to a lab, by the commands of docs/testing/lab.md and docs/operating.md alone."""

import json
import os
import random
import subprocess
import time

from audit import BUILD, ROOT

UNDOING = {"kill": "restart", "pause": "resume", "cut": "heal", "stop": "restart", "slow": "resume"}
UNDOING["mute"] = "heal"
# Not a single failure: output must pause, from when the last lease has run out.
OUTAGE, LEASE_RUNS_OUT_S = "cut all", 1
# This outlasts a client's fourth try, at 3 s, which leaves that client with a timer of over 2 s.
FOR_LONG, LONG_S = " for long", 4
# As long a rest follows, so that the next fault finds that client answered, and idle.
LONG_OUTAGE = OUTAGE + FOR_LONG
# This outlasts a resync at the main load, so the machine comes back with its fault.
FOR_AGES, AGES_S = " for ages", 12
SWITCHOVER, MIDWAY = "switchover", " midway"
# The spare takes the empty place, and is then the only one left with the state.
TWO_KILLS, KILLS_APART_S = "kill primary twice", 2
WARM_WITHIN_S = 60
# A fault of the joiner comes within this of its boot, which is about as long as a resync takes.
JOINING_S = 3
LASTING_S, BRIEF_S, STEADY_S, PROTECTED_WITHIN_S = 2.3, 0.3, 0.8, 15
# A pair that has missed that has failed, but may yet show what the remaining faults do.
SECOND_CHANCE_S = 30
# The replica that a fault of each target leaves well.
WELL = {"primary": "backup", "clients": "backup", "backup": "primary", "backup-clients": "primary"}
WELL["joiner"] = "primary"
# A switchover is over in about this time.
MOST_HEAD_START_S = 0.04


def lab(command, folder, *words):
    return [os.path.join(ROOT, "run"), "lab", command, folder, *words]


def output_of(command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def status_of(folder):
    return json.loads(output_of(lab("status", folder)))


def notes_of(status: dict) -> str:
    answers = status["machines"] | status["keepers"]
    return " ".join(f"{name}: {its['note']}" for name, its in answers.items() if its and its.get("note"))


def becomes_steady(folder, within_s=PROTECTED_WITHIN_S, steady_s=STEADY_S):
    """Waits until another fault would be the only one, and gives the status then."""
    deadline = time.time() + within_s
    while time.time() < deadline:
        if (before := status_of(folder))["protected"]:
            if not steady_s:
                return before
            time.sleep(steady_s)
            after = status_of(folder)
            if after["protected"] and after["epoch"] == before["epoch"]:
                return after
    return None


def second_chance(folder, verdict):
    """Settles in the end for a moment of protection, which is all that the promises ask for. The
    fault may then land just after it, as a second failure, so the verdict tells of these."""
    if status := becomes_steady(folder, SECOND_CHANCE_S):
        return status
    if status := becomes_steady(folder, steady_s=0):
        verdict.count("struck in a mere moment of protection")
    return status


def await_warm_spare(folder, verdict):
    """No time is promised for this, so the verdict only tells how often it was in vain."""
    deadline = time.time() + WARM_WITHIN_S
    while status_of(folder)["spare"] != "warm":
        if time.time() > deadline:
            verdict.count("waits in vain for a warm spare")
            return
        time.sleep(0.1)


def machine_named(target, status):
    """Faults are given by name, since roles may change meanwhile."""
    if target == "spare":  # or the keeper, if the third seat is one
        return min({*status["machines"], *status["keepers"]} - {status["primary"], status["backup"]})
    return status.get(target, target)


def begin_switchover(folder, machine):
    program, file = os.path.join(BUILD, "abreast"), os.path.join(folder, f"{machine}.toml")
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen([program, "switchover", file], **streams)


class Spans:
    """Pairs of times that the judges need."""

    def __init__(self):
        self.outages = []  # no single failures, so P3's 2 s does not apply
        self.strikes = []  # just the time at which each single fault began
        self.plain_kills = []  # those of them that were the death of a machine that was well
        self.silences = []  # no replica had a lease
        self.switchovers = []  # in each, one is undone at once, and may be followed by a resync
        self.turns = []  # just the times at which a backup joined or was dropped
        self.successions = []  # from each time on, how often the primary may change


def switch_over(folder, before, verdict):
    asking = begin_switchover(folder, before[random.choice(("primary", "backup"))])
    said, after = asking.communicate()[0], status_of(folder)
    exchanged = (after["primary"], after["backup"]) == (before["backup"], before["primary"])
    verdict.check("P6", asking.returncode == 0 and exchanged, f"a switchover said {said}")
    verdict.count("switchovers")
    return said


def boot_once_ended(folder, machine, stopped_at):
    """A process with gigabytes to free takes seconds to end, and only then can it be booted."""
    while not status_of(folder)["machines"][machine]:
        if time.time() > stopped_at + PROTECTED_WITHIN_S:
            break
        output_of(lab("fault", folder, "restart"))
    return f"It answered again after {time.time() - stopped_at:.1f} s.\n"


def kill_successor(folder, first_kill_at, verdict, spans):
    """Waits longer if the pair isn't protected by then, since a lone replica's state is lost."""
    time.sleep(max(0, first_kill_at + KILLS_APART_S - time.time()))
    if not (status := status_of(folder))["protected"]:
        verdict.count("second kills put off")
        status = becomes_steady(folder, steady_s=0)
    if not verdict.check("P6", status, "no spare took the empty place"):
        return ""
    spans.strikes.append(now := time.time())
    spans.successions.append((now, 1))
    output_of(lab("fault", folder, "kill", status["primary"]))
    verdict.count("faults")
    return f"The second kill came after {now - first_kill_at:.2f} s.\n"


def make_joiner(folder, machine, verdict, spans):
    """Takes the backup away and brings it back, so that a fault can meet its resync."""
    spans.strikes.append(time.time())
    output_of(lab("fault", folder, "kill", machine))
    verdict.count("faults")
    boot_once_ended(folder, machine, time.time())
    time.sleep(random.uniform(0, JOINING_S))
    verdict.count("faults during a resync", not status_of(folder)["protected"])
    return machine


def duration_s(fault):
    if fault.endswith("briefly"):
        return random.uniform(0, BRIEF_S)
    return LONG_S if fault.endswith(FOR_LONG) else AGES_S if fault.endswith(FOR_AGES) else LASTING_S


def strike(folder, fault, before, verdict, spans):
    """A fault may end in "briefly", to be undone while its timeouts are still running, in
    "for long" or "for ages", or in "midway", to race with a switchover."""
    words, asking = fault.split()[:2], None
    target = machine_named(words[1], before)
    if target == "joiner":
        target = make_joiner(folder, before["backup"], verdict, spans)
    began = time.time()
    if fault.endswith(MIDWAY):
        asking = begin_switchover(folder, before["primary"])
        time.sleep(random.uniform(0, MOST_HEAD_START_S))
    output_of(lab("fault", folder, words[0], target))
    struck_at = time.time()
    said = kill_successor(folder, began, verdict, spans) if fault == TWO_KILLS else ""
    time.sleep(duration_s(fault))
    if fault.startswith(OUTAGE):
        spans.silences.append((struck_at + LEASE_RUNS_OUT_S, time.time()))
        spans.outages.append((began, time.time()))
    else:
        spans.strikes.append(began)
    output_of(lab("fault", folder, UNDOING[words[0].partition("-")[0]]))
    verdict.count("faults")
    if fault == LONG_OUTAGE:
        time.sleep(LONG_S)
    if fault == "stop primary":  # It switches over, and then leaves as the backup.
        spans.switchovers.append((began, time.time()))
    if words[0] == "stop":
        return boot_once_ended(folder, target, struck_at)
    if not asking:
        return said
    spans.switchovers.append((began, time.time()))
    return asking.communicate()[0]


def check_who_went(fault, before, after, verdict):
    """The sick machine is the one that goes, if either does. Neither does for the loss of the
    arbiter, or of a spare."""
    if fault.endswith(MIDWAY) or after["epoch"] == before["epoch"]:
        return
    verdict.count("epochs", after["epoch"] - before["epoch"])
    former = before["machines"][after["primary"]] or {}
    if replayed := after["replayed_segments_total"] - former.get("replayed_segments_total", 0):
        verdict.count("segments replayed", replayed)
    target = fault.partition(" ")[2].partition(" ")[0]
    verdict.check("P3", target not in ("arbiter", "spare"), f"the pair broke up after {fault}")
    if fault == TWO_KILLS:
        survived = after["primary"] == machine_named("spare", before)
        verdict.check("P6", survived, f"the spare is not the primary after {fault}")
    elif (well := WELL.get(target)) and not fault.endswith("briefly"):
        verdict.check("P3", after["primary"] == before[well], f"the {well} went after {fault}")
