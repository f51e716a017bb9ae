"""Cuts the power of every machine and of the arbiter at once, at awkward moments."""

import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from typing import Any

from audit.faults import Spans, lab, output_of, status_of
from audit.stalls import FIRST_SYN_TIMER_S, next_try_by
from audit.verdict import Verdict

Status = dict[str, Any]

POWER_CUT = "power cut"
SERVES_WITHIN_S, PROTECTED_WITHIN_S = 15, 30
# A service that has missed those has failed, but may yet show what the remaining cuts do.
GIVES_UP_AFTER_S = 60
# About as long as each of these takes, from the fault or the boot that begins it.
FAILOVER_S, JOIN_S, RECOVERY_S, DISK_NOTICED_S = 0.4, 1.5, 5, 2
FAILING_S = 0.3
FILLER = '"$STATE_DIRECTORY/filler"'
FILL = f"fallocate -l 1T {FILLER} 2>/dev/null; sync {FILLER}"  # It keeps what it got before it failed.


class PowerCut:
    """One cut. Each kind has a method of its name, which ends with all of the power off."""

    def __init__(self, folder: str, before: Status, verdict: Verdict, spans: Spans) -> None:
        self._folder, self._before, self._verdict, self._spans = folder, before, verdict, spans
        self._replica: str = before[random.choice(("primary", "backup"))]
        self._began = 0.0

    def _fault(self, *words: str) -> None:
        output_of(lab("fault", self._folder, *words))

    def _on_replica(self, script: str) -> None:
        output_of(lab("on", self._folder, self._replica, "--", "sh", "-c", script))

    def _kill_first(self, machine: str) -> None:
        self._spans.strikes.append(time.time())
        self._fault("kill", machine)

    def _cut_within(self, seconds: float) -> None:
        time.sleep(random.uniform(0, seconds))
        self._began = self._began or time.time()
        self._fault("kill", "all")
        self._verdict.count("power cuts")

    def at_random(self) -> None:
        self._cut_within(1)

    def in_a_failover(self) -> None:
        self._kill_first(self._replica)
        self._cut_within(FAILOVER_S)

    def while_alone(self) -> None:
        self._kill_first(self._replica)
        time.sleep(1)
        self._cut_within(1)

    def in_a_join(self) -> None:
        self._kill_first(self._replica)
        time.sleep(1)
        self._fault("restart")
        self._cut_within(JOIN_S)

    def in_a_recovery(self) -> None:
        self._cut_within(1)
        self._fault("restart")
        self._cut_within(RECOVERY_S)

    def with_a_wiped_disk(self) -> None:
        self._cut_within(1)
        self._fault("wipe", self._replica)

    def with_a_full_disk(self) -> None:
        self._on_replica(FILL)
        self._cut_within(DISK_NOTICED_S)

    def with_an_old_disk(self) -> None:
        """The copy is from an earlier moment of the same epoch, as a snapshot of a volume would be."""
        disk = os.path.join(self._folder, f"{self._replica}.disk")
        subprocess.run(["cp", "--sparse=always", disk, f"{disk}.old"], check=True)
        time.sleep(1)
        self._cut_within(1)
        shutil.move(f"{disk}.old", disk)

    def _fail_syncs(self, target: str) -> None:
        self._fault("fail-disk", target)
        time.sleep(random.uniform(0, FAILING_S))

    def _restart_without_reboot(self) -> None:
        """Each store is opened again, on whatever the page cache has."""
        self._began = self._began or time.time()
        self._fault("respawn", "all")
        self._fault("heal")
        self._wait("serving", time.time(), SERVES_WITHIN_S, "restart")
        self._verdict.count("restarts without a reboot")

    def after_failed_syncs(self) -> None:
        self._spans.strikes.append(time.time())
        self._fail_syncs(self._replica)
        self._fault("heal")
        self._cut_within(DISK_NOTICED_S)

    def after_a_restart(self) -> None:
        self._restart_without_reboot()
        self._cut_within(JOIN_S)

    def after_failed_syncs_and_a_restart(self) -> None:
        self._began = time.time()
        self._fail_syncs("all")
        self.after_a_restart()

    def with_only_a_disk_that_had_failed(self) -> None:
        """Once it counts again, it must have everything."""
        self._began = time.time()
        self._fail_syncs(self._replica)
        self._restart_without_reboot()
        self._wait("protected", time.time(), PROTECTED_WITHIN_S, "restart")
        self._cut_within(0)
        [other] = {self._before["primary"], self._before["backup"]} - {self._replica}
        self._fault("wipe", other)

    def _wait(self, field: str, since: float, within_s: float, kind: str) -> float:
        """Gives the time at which that field of the status came true."""
        while not (status := status_of(self._folder))[field] and time.time() < since + GIVES_UP_AFTER_S:
            time.sleep(0.05)
        took_s = time.time() - since
        notes = {name: its and its["note"] for name, its in status["machines"].items()}
        late = f"not {field} for {took_s:.1f} s after a {kind}: {json.dumps(notes)}"
        self._verdict.check("P7", status[field] and took_s <= within_s, late)
        longest = self._verdict.longest_stall_s
        longest[f"until {field}"] = max(longest[f"until {field}"], took_s)
        return since + took_s

    def inflict(self, fault: str) -> str:
        """Returns once clients have had the time to come back, so that no backoff meets the next cut."""
        method: Callable[[], None] = getattr(self, fault.removeprefix(POWER_CUT).strip().replace(" ", "_"))
        # A failover before the cut, and a recovery or two, may each move the address.
        self._spans.successions.append((time.time(), 3))
        method()
        self._spans.silences.append((time.time(), time.time() + 0.2))
        time.sleep(0.2)
        self._fault("restart")
        returned_at = time.time()
        served_at = self._wait("serving", returned_at, SERVES_WITHIN_S, fault)
        self._spans.outages.append((self._began, served_at))
        if method == self.with_a_full_disk:
            self._on_replica(f"rm -f {FILLER}; sync -f \"$STATE_DIRECTORY\"")
        protected_at = self._wait("protected", returned_at, PROTECTED_WITHIN_S, fault)
        time.sleep(max(0, next_try_by(self._began, served_at, FIRST_SYN_TIMER_S) - time.time()))
        return f"Serving after {served_at - returned_at:.1f} s, protected after {protected_at - returned_at:.1f}.\n"
