"""Takes one lab through faults, by the commands of docs/lab.md alone, and judges what was seen."""

import contextlib
import json
import os
import pickle
import random
import signal
import subprocess
import sys
import time

from audit import BUILD, PORT, ROOT, capture, cards, chain

UNDOING = {"kill": "restart", "pause": "resume", "cut": "heal"}
# Not a single failure: output must pause, from when the last vote has run out.
OUTAGE, VOTE_RUNS_OUT_S = "cut all", 1
LASTING_S, BRIEF_S, STEADY_S, PROTECTED_WITHIN_S = 2.3, 0.3, 0.8, 15


def lab(command, folder, *words):
    return [os.path.join(ROOT, "run"), "lab", command, folder, *words]


def output_of(command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def status_of(folder):
    return json.loads(output_of(lab("status", folder)))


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
def recording(folder, guest, verdict, outages=()):
    """Clients of `guest` are at work inside the block, and are judged at its end."""
    status, path = status_of(folder), os.path.join(folder, "record.pickle")
    route = status["client_addresses"][-1], status["service_address"]
    program = os.path.join(ROOT, "tools/audit/clients.py")
    command = [sys.executable, "-I", program, guest, *route, path]
    with among_clients(folder, command, stdin=subprocess.PIPE) as clients:
        yield
        clients.stdin.close()
        if clients.wait() != 0:
            raise RuntimeError("The audit's own clients failed.")
    with open(path, "rb") as file:
        records = pickle.load(file)
    verdict.check_connections(records, outages)
    (cards if guest == "authorizer" else chain).judge(records, verdict)


@contextlib.contextmanager
def capturing(folder, verdict, silences):
    status, path = status_of(folder), os.path.join(folder, "clients.pcap")
    wanted = f"arp or (tcp and host {status['client_addresses'][-1]})"
    command = ["tcpdump", "-i", "front", "-n", "-B", "65536", "-Z", "root", "-w", path, wanted]
    with among_clients(folder, command, stderr=subprocess.PIPE) as tcpdump:
        tcpdump.stderr.readline()
        yield
    capture.judge(path, status["service_address"], silences, verdict)


@contextlib.contextmanager
def background_load(folder, verdict):
    status = status_of(folder)
    server = f"{status['service_address']}:{PORT}"
    command = [os.path.join(BUILD, "abreast-load"), "--server", server]
    command += ["--source", ",".join(status["client_addresses"][:2]), "--cards", "100000"]
    command += "--connections 500 --rate 3000 --hw-share 0.002 --duration 0".split()
    with among_clients(folder, command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as load:
        next(line for line in load.stderr if line.startswith(b"measuring"))
        yield
        load.send_signal(signal.SIGTERM)
        result = load.communicate()[0].decode()
        verdict.check("P6", load.returncode == 0, f"the background load said {result}")


def becomes_steady(folder):
    """Waits until another fault would be the only one."""
    deadline = time.time() + PROTECTED_WITHIN_S
    while time.time() < deadline:
        if (before := status_of(folder))["protected"]:
            time.sleep(STEADY_S)
            after = status_of(folder)
            if after["protected"] and after["epoch"] == before["epoch"]:
                return True
    return False


def inflict(folder, faults, verdict, outages, silences):
    """A fault that ends in "briefly" is undone while its timeouts are still running."""
    undone = "the start"
    with open(os.path.join(folder, "faults.log"), "w", buffering=1) as log:
        for fault in [*faults, None]:
            steady = verdict.check("P6", becomes_steady(folder), f"unprotected after {undone}")
            if not steady or not fault:
                return
            words, began = fault.removesuffix(" briefly").split(), time.time()
            print(f"{began:.3f} {fault}", file=log)
            output_of(lab("fault", folder, *words))
            quiet_from = time.time() + VOTE_RUNS_OUT_S
            time.sleep(random.uniform(0, BRIEF_S) if fault.endswith("briefly") else LASTING_S)
            if fault == OUTAGE:
                silences.append((quiet_from, time.time()))
                outages.append((began, time.time()))
            output_of(lab("fault", folder, UNDOING[words[0].removesuffix("-guest")]))
            verdict.count("faults")
            undone = fault


def run_trial(folder, guest, options, faults, verdict):
    log = f"/tmp/abreast-audit-{os.getpid()}-{guest}.log"  # where the guest's user may write
    is_authorizer = guest == "authorizer"
    choice = ["--cards", "131072"] if is_authorizer else ["--", *chain_server(guest, log)]
    outages, silences = [], []
    try:
        output_of(lab("up", folder, "--inject", "all", *options, *choice))
        with (
            background_load(folder, verdict) if is_authorizer else contextlib.nullcontext(),
            capturing(folder, verdict, silences),
            recording(folder, guest, verdict, outages),
        ):
            inflict(folder, faults, verdict, outages, silences)
    finally:
        output_of(lab("down", folder))
        with contextlib.suppress(FileNotFoundError):
            os.remove(log)
