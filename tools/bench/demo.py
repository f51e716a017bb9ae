"""`./run demo`: both machines die in turn under load, then all at once, and no connection is lost."""

import argparse
import functools
import os
import sys
import time

from lab.clients import Load, figures_in
from lab.driver import Lab
from lab.layout import built
from lab.relay import Relay

CONNECTIONS, RATE, HW_SHARE = 2000, 5000, 0.001
MOST_FAILOVER_STALL_MS = 2000


def _show_progress(line, waits_ms):
    if line.startswith("problem"):
        print(f"      {line}")
    elif line.startswith("progress"):
        now = figures_in(line)
        waits_ms.append(float(now["max_ms"]))
        print(
            f"      {now['seconds']:>3} s {int(now['answered']):>9,} answers checked, "
            f"{now['wrong']} wrong, {now['resets']} resets, slowest {float(now['max_ms']):7.1f} ms"
        )


def _kill_primary(lab):
    status = lab.status()
    print(
        f"==> Cutting the power to the primary, machine {status['primary']}. So far: "
        f"{status['miscompares_total']} miscompares, {status['checkpoints_total']} checkpoints."
    )
    lab.kill("primary")
    status = lab.wait_for("the takeover's figures", lambda now: now.get("takeover"))
    print(
        f"==> Machine {status['primary']} took over after {status['takeover']['gap_ms']:.0f} ms, "
        f"with {status['takeover']['connections']:,} connections in mid-stream."
    )


def _restart(lab):
    print("==> Restarting the dead machine.")
    start = time.monotonic()
    backup = lab.restart(timeout_s=60)["backup"]
    print(f"==> Protected again after {time.monotonic() - start:.1f} s, with {backup} as backup.")


def _cut_all_power(lab):
    before = lab.status()
    print("==> Cutting the power to both machines and to etcd. Whatever was not synced is lost.")
    lab.fault("kill all")
    lab.fault("restart")
    start = time.monotonic()
    primary = lab.wait_new_epoch(before, 60)["primary"]
    print(f"==> Machine {primary} came back from its disk, {time.monotonic() - start:.1f} s after the power did.")
    lab.wait_protected(60)


def _summarise(result, failover_stall_ms):
    print(f"\n  answers checked        {result['answered']:,}")
    print(f"  wrong or missing       {result['wrong'] + result['unanswered']}")
    print(f"  connections reset      {result['resets']}")
    print(f"  still working          {result['closing_echoes']:,} of {CONNECTIONS:,} connections")
    print(f"  cards proved intact    {result['cards_verified']:,} of {result['cards_touched']:,}")
    print(f"  median latency         {result['p50_ms']:.2f} ms")
    print(f"  longest wait           {failover_stall_ms:.0f} ms in the failovers")
    print(f"                         {result['longest_stall_ms'] / 1000:.1f} s in the power cut\n")
    if failover_stall_ms > MOST_FAILOVER_STALL_MS:
        result["ok"] = False
        result["problems"].append("A failover stalled clients for longer than is promised.")
    if result["ok"]:
        print("The primary died twice, and then everything. No connection was lost, and no answer was wrong.")
    else:
        print("The demo FAILED:", *result["problems"], sep="\n  ")


def _parse(arguments):
    parser = argparse.ArgumentParser(prog="./run demo", description=__doc__)
    parser.add_argument(
        "--pause",
        type=float,
        default=10 if sys.stdout.isatty() else 3,  # A person needs time to open the page.
        metavar="SECONDS",
        help="between the acts (default: %(default)s)",
    )
    return parser.parse_args(arguments)


def main(arguments):
    pause_s = _parse(arguments).pause
    folder = built(f"demo/{os.getpid()}")
    print(f"==> Starting two replicas of a card authorizer, and etcd. Logs are in {folder}")
    with Lab(folder) as lab, Relay(lab) as page:
        print(f"\n    Watch it live at {page.url}\n")
        print(f"==> Opening {CONNECTIONS:,} connections, and sending {RATE:,} requests a second.")
        options = {"connections": CONNECTIONS, "rate": RATE, "hw_share": HW_SHARE}
        waits_ms = []
        show = functools.partial(_show_progress, waits_ms=waits_ms)
        with Load(lab, may_fail=True, on_progress=show, max_stall_ms=None, patience=90, **options) as load:
            time.sleep(pause_s)
            for act in (_kill_primary, _restart, _kill_primary, _restart):
                act(lab)
                time.sleep(pause_s)
            failover_stall_ms = max(waits_ms, default=0)
            _cut_all_power(lab)
            time.sleep(pause_s)
            print("==> Asking the service to prove that it holds every approval a client saw.")
    _summarise(load.result, failover_stall_ms)
    return 0 if load.result["ok"] else 1
