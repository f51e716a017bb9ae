"""Takes one lab through faults, and judges what was seen."""

import contextlib
import glob
import json
import os
import pickle
import re
import signal
import subprocess
import sys
import threading
import time
from datetime import datetime
from typing import NamedTuple

from audit import BUILD, PORT, ROOT, capture, cards, chain
from audit.deaths import UNTIL_DEATH, judge_kills, sicken_and_kill
from audit.faults import MIDWAY, OUTAGE, PROTECTED_WITHIN_S, SWITCHOVER, TWO_KILLS, Spans
from audit.faults import await_warm_spare, becomes_steady, check_who_went, lab, output_of
from audit.faults import notes_of, second_chance, status_of, strike, switch_over
from audit.power_cuts import GIVES_UP_AFTER_S, POWER_CUT, PowerCut
from audit.recorder import PATIENCE_S
from audit.stalls import MOST_STALL_S, Stalls

# tcpdump is given what the kernel has captured at least once a second.
CAPTURE_SETTLES_S = 1.2
# A third of the probes of the gateway go unanswered, as at a router that limits ARP.
LOSING_PROBES = """add table arp probes
add chain arp probes in { type filter hook input priority 0; }
add rule arp probes in arp saddr ip 0.0.0.0 numgen inc mod 3 0 drop"""
TURN = re.compile(r"^(\S+) \S+ (?:\S+ has caught up, and enters|Without a backup in epoch)", re.MULTILINE)
WARM_JOIN = re.compile("The joiner is warm")


class Job(NamedTuple):
    """The authorizer's background load. The audit's own cards come after its cards."""

    cards: int
    connections: int
    rate: int
    hw_share: float
    trickle: int = 0  # new connections a second


def chain_server(style, log="/dev/null"):
    return [os.path.join(BUILD, "chain_server"), style, log]


@contextlib.contextmanager
def among_clients(folder, command, **streams):
    with subprocess.Popen(lab("exec", folder, "--", *command), **streams) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def recording(folder, guest, first_card, verdict, outages, strikes=(), loss=0, patience_s=PATIENCE_S):
    """Clients of `guest` are at work inside the block, and are judged at its end.
    The list that it gives has their records from then on."""
    records = []
    status, path = status_of(folder), os.path.join(folder, "record.pickle")
    route = status["client_addresses"][-1], status["service_address"]
    program = os.path.join(ROOT, "tools/audit/clients.py")
    command = [sys.executable, "-I", program, guest, str(first_card), *route, path, str(patience_s)]
    with among_clients(folder, command, stdin=subprocess.PIPE) as clients:
        yield records
        clients.stdin.close()
        if clients.wait() != 0:
            raise RuntimeError("The audit's own clients failed.")
    with open(path, "rb") as file:
        records += pickle.load(file)
    verdict.check_connections(records)
    Stalls(verdict, outages, strikes, loss).judge_records(records)
    (cards if guest == "authorizer" else chain).judge(records, verdict)


@contextlib.contextmanager
def capturing(folder, path, verdict):
    wanted = f"arp or (tcp and host {status_of(folder)['client_addresses'][-1]})"
    command = ["tcpdump", "-i", "front", "-n", "-B", "65536", "-Z", "root", "-w", path, wanted]
    with among_clients(folder, command, stderr=subprocess.PIPE) as tcpdump:
        tcpdump.stderr.readline()
        yield
        time.sleep(CAPTURE_SETTLES_S)
        if tcpdump.poll() is not None:  # What it did not record would pass for silence.
            raise RuntimeError(f"tcpdump ended early: {tcpdump.stderr.read().decode()}")
        tcpdump.terminate()
        missed = re.search(rb"(\d+) packets? dropped by kernel", tcpdump.communicate()[1])
        verdict.check("P5", int(missed[1]) == 0, f"the capture missed {int(missed[1])} frames")


@contextlib.contextmanager
def background_load(folder, job, has_outage, patience, loss, spans, verdict):
    status, timeline = status_of(folder), os.path.join(folder, "timeline.csv")
    server = f"{status['service_address']}:{PORT}"
    command = [os.path.join(BUILD, "abreast-load"), "--server", server]
    command += ["--source", ",".join(status["client_addresses"][:-1]), "--duration", "0"]
    command += [f"--{name.replace('_', '-')}={value}" for name, value in job._asdict().items()]
    command += [] if has_outage or loss else [f"--max-stall-ms={MOST_STALL_S * 1000}"]
    command += ["--timeline", timeline, *(["--patience", str(patience)] if patience else [])]
    with among_clients(folder, command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as load:
        next(line for line in load.stderr if line.startswith(b"measuring"))
        # It reports each second, and would stand still once the pipe was full.
        threading.Thread(target=load.stderr.read, daemon=True).start()
        yield
        load.send_signal(signal.SIGTERM)
        result = load.stdout.read().decode()
        load.wait()
        with open(os.path.join(folder, "load.json"), "w") as file:
            file.write(result)
    figures = json.loads(result)
    wrong = f"the background load got {figures['wrong']} wrong answers: {figures['problems']}"
    verdict.check("P6", figures["wrong"] == 0, wrong)
    verdict.check("P6", load.returncode == 0, f"the background load said {result}")
    Stalls(verdict, spans.outages, spans.strikes, loss).judge_load(timeline, figures)


def in_logs(folder, pattern):
    found = []
    for path in glob.glob(os.path.join(folder, "?.log")):
        with open(path, errors="replace") as log:
            found += pattern.findall(log.read())
    return found


def inflict(folder, faults, verdict, spans, trial):
    undone, earlier = "the start", None
    with open(os.path.join(folder, "faults.log"), "w", buffering=1) as log:
        for done, fault in enumerate([*faults, None]):
            wire_s = trial.image_crosses_in_s if undone == TWO_KILLS else 0
            before = becomes_steady(folder, PROTECTED_WITHIN_S + wire_s)
            outcome = "steady" if before else f"unprotected: {notes_of(status_of(folder))}"
            print(f"{time.time():.3f} * {outcome}", file=log)
            verdict.check("P6", before, f"unprotected after {undone}")
            if earlier and before and not undone.startswith(POWER_CUT) and not undone.endswith(UNTIL_DEATH):
                check_who_went(undone, earlier, before, verdict)
            if not fault:
                return
            if before and trial.warms and status_of(folder)["spare"] != "warm":
                await_warm_spare(folder, verdict)
                before = becomes_steady(folder, steady_s=0)
            if not before and not trial.must_break:
                before = second_chance(folder, verdict)
            if not before:  # Striking a lone replica would only lose the state, as promised.
                verdict.count("faults left untried", len(faults) - done)
                return
            print(f"{time.time():.3f} {fault}", file=log)
            spans.successions.append((time.time(), 2 if fault.endswith(MIDWAY) else 1))
            if fault == SWITCHOVER:
                log.write(switch_over(folder, before, verdict))
            elif fault.startswith(POWER_CUT):
                log.write(PowerCut(folder, before, verdict, spans).inflict(fault))
            elif fault.endswith(UNTIL_DEATH):
                log.write(sicken_and_kill(folder, fault, before, verdict, spans))
            else:
                log.write(strike(folder, fault, before, verdict, spans))
            undone, earlier = fault, before


def run_trial(folder, trial, faults, verdict):
    guest, job, options = trial.guest, trial.job, trial.options.split()
    log = f"/tmp/abreast-audit-{os.getpid()}-{guest}.log"  # where the guest's user may write
    is_authorizer = guest == "authorizer"
    all_cards = str(job.cards + cards.CARD_COUNT)
    choice = ["--cards", all_cards] if is_authorizer else ["--", *chain_server(guest, log)]
    spans, pcap = Spans(), os.path.join(folder, "clients.pcap")
    options += ["--client-loss", str(trial.loss * 100)] if trial.loss else []
    has_outage = any(fault.startswith((OUTAGE, POWER_CUT)) for fault in faults)
    cuts_power = any(fault.startswith(POWER_CUT) for fault in faults)
    # Linux's timers double for as long as the power is off. Each wait is still judged by them.
    patience_s = GIVES_UP_AFTER_S if cuts_power else None
    load = background_load(folder, job, has_outage, patience_s, trial.loss, spans, verdict)
    conditions = spans.outages, spans.strikes, trial.loss, patience_s or PATIENCE_S
    try:
        output_of(lab("up", folder, "--inject", "all", *options, *choice))
        service_address = status_of(folder)["service_address"]
        if trial.loses_probes:
            output_of(lab("exec", folder, "--", "nft", LOSING_PROBES))
        with (
            load if is_authorizer else contextlib.nullcontext(),
            capturing(folder, pcap, verdict),
            recording(folder, guest, job.cards, verdict, *conditions) as records,
        ):
            inflict(folder, faults, verdict, spans, trial)
    finally:
        output_of(lab("down", folder))
        with contextlib.suppress(FileNotFoundError):
            os.remove(log)
    spans.turns = sorted(datetime.fromisoformat(at).timestamp() for at in in_logs(folder, TURN))
    if trial.kill_stall_ms:
        judge_kills(os.path.join(folder, "timeline.csv"), spans, trial.kill_stall_ms, verdict)
    if cuts_power:
        lost = [*verdict.complaints.get("P4", []), *verdict.complaints.get("P6", [])]
        verdict.check("P7", not lost, f"among power cuts, {lost[:1]}")
    if trial.warms:
        verdict.count("warm joins", len(in_logs(folder, WARM_JOIN)))
    with open(os.path.join(folder, "spans.json"), "w") as file:
        json.dump(vars(spans), file)
    capture.judge(pcap, service_address, records, spans, verdict, "--machine-pps" in options)
