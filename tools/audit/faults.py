"""What is done to a lab, by the commands of docs/lab.md and docs/operating.md alone."""

import json
import os
import random
import subprocess
import time

from audit import BUILD, ROOT

UNDOING = {"kill": "restart", "pause": "resume", "cut": "heal", "stop": "restart"}
# Not a single failure: output must pause, from when the last vote has run out.
OUTAGE, VOTE_RUNS_OUT_S = "cut all", 1
# It outlasts a client's fourth try, at 3 s, which leaves that client with a timer of over 2 s.
# As long a rest follows, so that the next fault finds that client answered, and idle.
LONG_OUTAGE, LONG_OUTAGE_S = f"{OUTAGE} for long", 4
SWITCHOVER, MIDWAY = "switchover", " midway"
LASTING_S, BRIEF_S, STEADY_S, PROTECTED_WITHIN_S = 2.3, 0.3, 0.8, 15
# A pair that has missed that has failed, but may yet show what the remaining faults do.
SECOND_CHANCE_S = 30
# A switchover is over in about this time.
MOST_HEAD_START_S = 0.04


def lab(command, folder, *words):
    return [os.path.join(ROOT, "run"), "lab", command, folder, *words]


def output_of(command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def status_of(folder):
    return json.loads(output_of(lab("status", folder)))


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


def begin_switchover(folder, machine):
    program, file = os.path.join(BUILD, "abreast"), os.path.join(folder, f"{machine}.toml")
    streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return subprocess.Popen([program, "switchover", file], **streams)


class Spans:
    """Pairs of times that the judges need."""

    def __init__(self):
        self.outages = []  # no single failures, so P3's 2 s does not apply
        self.strikes = []  # just the time at which each single fault began
        self.silences = []  # no replica had a vote
        self.handovers = []  # in each, one primary may yield and take over again at once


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


def strike(folder, fault, before, verdict, spans):
    """A fault may end in "briefly", to be undone while its timeouts are still running, or in
    "midway", to race with a switchover."""
    words, began, asking = fault.split()[:2], time.time(), None
    target = before.get(words[1], words[1])  # by name, since roles may change meanwhile
    if fault.endswith(MIDWAY):
        asking = begin_switchover(folder, before["primary"])
        time.sleep(random.uniform(0, MOST_HEAD_START_S))
    output_of(lab("fault", folder, words[0], target))
    struck_at = time.time()
    lasting_s = LONG_OUTAGE_S if fault == LONG_OUTAGE else LASTING_S
    time.sleep(random.uniform(0, BRIEF_S) if fault.endswith("briefly") else lasting_s)
    if fault.startswith(OUTAGE):
        spans.silences.append((struck_at + VOTE_RUNS_OUT_S, time.time()))
        spans.outages.append((began, time.time()))
    else:
        spans.strikes.append(began)
    output_of(lab("fault", folder, UNDOING[words[0].removesuffix("-guest")]))
    verdict.count("faults")
    if fault == LONG_OUTAGE:
        time.sleep(LONG_OUTAGE_S)
    if words[0] == "stop":
        return boot_once_ended(folder, target, struck_at)
    if not asking:
        return ""
    spans.handovers.append((began, time.time()))
    return asking.communicate()[0]


def inflict(folder, faults, verdict, spans, perseveres):
    undone = "the start"
    with open(os.path.join(folder, "faults.log"), "w", buffering=1) as log:
        for done, fault in enumerate([*faults, None]):
            before = becomes_steady(folder)
            verdict.check("P6", before, f"unprotected after {undone}")
            if not fault:
                return
            if not before and perseveres:
                before = second_chance(folder, verdict)
            if not before:  # Striking a lone replica would only lose the state, as promised.
                verdict.count("faults left untried", len(faults) - done)
                return
            print(f"{time.time():.3f} {fault}", file=log)
            if fault == SWITCHOVER:
                log.write(switch_over(folder, before, verdict))
            else:
                log.write(strike(folder, fault, before, verdict, spans))
            undone = fault
