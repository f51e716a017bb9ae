"""Takes a gateway that finds its issuer by name through faults. The issuer moves after each."""

import contextlib
import math
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import LabError
from lab.named_gateways import named_gateway
from lab.single_faults import LASTING_S, Step, endure, wait_steady

JUDGED_BY_NAMES = ("P2", "P3", "P6")
MAX_STALL_S = 2
LASTING_STORES = 4
PAUSE_S = 0.02


def _repeat(step: Callable[[], object], waits_s: list[float], stop: threading.Event) -> None:
    while not stop.wait(PAUSE_S):
        began = time.monotonic()
        step()
        waits_s.append(time.monotonic() - began)


def endure_beside(
    steps: list[Callable[[], object]], lab: Any, name: str, faults: list[str], verdict: Any,
    after_each: Callable[[], None] = lambda: None,
) -> None:
    """Takes the lab through the faults, while a thread repeats each of the steps."""
    waits_s: list[float] = []
    stop = threading.Event()
    with ThreadPoolExecutor(len(steps)) as pool:
        stores = [pool.submit(_repeat, step, waits_s, stop) for step in steps]
        try:
            wait_steady(lab, 15)
            for words in faults:
                before = len(waits_s)
                endure(lab, Step(words, LASTING_S), 15)
                after_each()
                longest_s = max(waits_s[before:], default=math.inf)
                print(f"{name}, {words}: the longest wait was {longest_s:.2f} s", flush=True)
                verdict.check("P3", longest_s <= MAX_STALL_S, f"a payment took {longest_s:.2f} s at `{words}`")
                verdict.count("P6", 1)  # the pair was protected again, or that would have raised
        except (LabError, OSError) as error:
            verdict.check("P6", False, f"the trial could not go on: {error}")
        finally:
            stop.set()
    for store in stores:
        verdict.check("P3", not store.exception(), f"a store's payment failed: {store.exception()!r}")


def run_names_trial(folder: str, trial: Any, faults: list[str], verdict: Any) -> None:
    with named_gateway(folder, trial.guest, inject="all") as gateway, contextlib.ExitStack() as stack:
        def lasting() -> Callable[[], object]:
            store = stack.enter_context(gateway.connect())
            gateway.pay(store)
            return lambda: gateway.pay(store)

        def move_issuer() -> None:
            gateway.move_issuer()
            verdict.count("moves of the issuer that were followed", 1)

        steps = [gateway.pay_afresh, *(lasting() for _ in range(LASTING_STORES))]
        endure_beside(steps, gateway.lab, trial.guest, faults, verdict, move_issuer)
        amiss = gateway.not_seen_once()
        verdict.check("P2", not amiss, f"the issuer did not see these once: {amiss[:10]}")
        counted = sum(b".payments:" in each for each in gateway.datagrams)
        verdict.check("P2", counted <= len(gateway.paid), f"StatsD counted {counted} of {len(gateway.paid)} payments")
        verdict.count("payments", len(gateway.paid))
        verdict.count("payments that StatsD counted", counted)
        verdict.count("datagrams to StatsD or syslog", len(gateway.datagrams))
