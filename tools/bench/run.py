"""One run of one benchmark: what a scenario drives, and the figures that every benchmark has."""

import contextlib
import os
import resource
import statistics
import sys
import time

from bench.labs import ledger_path
from bench.plot import write_plot
from bench.timeline import Span
from bench.watcher import Watcher, memory_mib
from lab.clients import Load
from lab.layout import BARE_MODES, PAIRED_MODES

CARDS_IN_MIB, JOURNAL_MIB, CHURN_TABLE_MIB = 4096, 64, 1024  # of the authorizer
CHECKS = "answered wrong resets unanswered connections_opened rate send_lag_p99_ms seed".split()
LATENCIES = ("p50_ms", "p99_ms", "p999_ms", "longest_stall_ms")


class Run:
    """A scenario calls `load` once or more. The attributes below describe the latest call."""

    lab = client = watcher = None
    began_unix_ms = None  # when the measured part did
    timeline_path = timeline = result = figures = None  # all but the path: once the load has ended

    def __init__(self, name, labs, folder, settings):
        self.name, self.folder, self.settings = name, folder, settings
        self.seconds = settings.seconds
        self.problems = []  # any of these fails the benchmark
        self.details = []  # lines that are too long for --brief
        self.records = []  # of each load, for result.json
        self._labs = labs
        os.makedirs(folder)

    @contextlib.contextmanager
    def load(self, lab_changes=None, **load_changes):
        """The block is the measured part. It lasts `seconds`, unless `duration` is 0."""
        lab_options = self.settings.lab | (lab_changes or {})
        self.start_lab(lab_changes)
        suffix = f"-{len(self.records) + 1}" if self.records else ""
        self.timeline_path = f"{self.folder}/timeline{suffix}.csv"
        options = self._load_options(lab_options, load_changes)
        with Load(self.lab, True, _show_progress, **options) as self.client:
            self.began_unix_ms = int(self.client.wait_for("measuring").partition("=")[2])
            with Watcher(self.lab) as self.watcher:
                yield
                self.sleep_until(float(options["duration"]))
        self.result, self.timeline = self.client.result, Span.read(self.timeline_path)
        self.problems += self.result["problems"]
        self.figures = {
            "checks": {name: self.result[name] for name in CHECKS}
            | {"stolen_s": self.watcher.stolen_s},
            "costs": self._costs(),
            "pair": self._pair(),
            "from_first": self._from_first(),
            "network": self._network(),
            "latencies": {name: self.result[name] for name in LATENCIES},
        }
        self.records.append(
            {"lab": lab_options, "load": options, "result": self.result, "figures": self.figures}
        )
        title = f"{self.name}, {lab_options.get('mode', 'lockstep')}"
        checkpoints = self.watcher.increases("checkpoints_total")
        plot = f"{self.folder}/latency{suffix}.svg"
        write_plot(plot, title, self.timeline.rows, self.lab.faults, checkpoints)

    def start_lab(self, changes=None):
        """Returns the lab that `load` will use."""
        self.lab = self._labs.get(self.settings.lab | (changes or {}), self.settings.join_s)
        return self.lab

    def close_lab(self):
        """For a scenario that starts labs of its own, and never calls `load`."""
        self._labs.close()

    def at(self, seconds):
        """The Unix time in ms of that second of the measured part."""
        return self.began_unix_ms + seconds * 1000

    def sleep_until(self, seconds):
        time.sleep(max(0, self.at(seconds) / 1000 - time.time()))

    def mark(self, words, unix_ms=None):
        """Puts something that is no `lab fault` on the plot."""
        self.lab.faults.append((unix_ms or time.time() * 1000, words))

    def _load_options(self, lab_options, changes):
        options = {
            "cards": lab_options["cards"],
            "duration": self.seconds,
            "ledger": ledger_path(self.lab),
            "timeline": self.timeline_path,
            "each_second": True,
            **self.settings.load,
            **changes,
        }
        # Unlike a guest, a bare server needs a real descriptor for each connection.
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1] - 100
        if lab_options.get("mode") in BARE_MODES and int(options["connections"]) > most:
            print(f"The limit on open files allows a bare server only {most} connections.")
            options["connections"] = most
        return options

    def _from_first(self) -> dict[str, list[float]]:
        """Shops open all at once, so these have the warm-up too."""
        first, *later = [each["max_ms"] for each in self.result["seconds"]] or [0]
        return {
            "from_first_p50_p99_p999_max_ms": list(self.result["from_first_request"].values()),
            "longest_of_first_median_worst_second_ms": [first, statistics.median(later or [0]), max(later or [0])],
        }

    def _costs(self):
        options, memory, costs = self.lab.options, memory_mib(self.lab), {}
        for machine, mib in memory.items():
            costs[f"{machine}_cores"] = round(self.watcher.cores(machine), 2)
            costs[f"{machine}_guest_cores"] = round(self.watcher.guest_cores(machine), 3)
            for name in ("write_faults", "patched_writes"):
                costs[f"{machine}_{name}_s"] = round(self.watcher.rate_on(machine, f"{name}_total"))
            costs[f"{machine}_memory_mib"] = mib
        tables_mib = int(options["cards"]) // CARDS_IN_MIB + JOURNAL_MIB
        tables_mib += CHURN_TABLE_MIB if int(options.get("churn", 0)) else 0
        copies = 2 if options.get("mode", "lockstep") in PAIRED_MODES else 1
        return costs | {"extra_mib": max(memory.values()) - copies * tables_mib, "busy": self.watcher.busy_shares()}

    def _pair(self):
        watcher, statuses = self.watcher, [status for _, status in self.watcher.samples]
        counted = ("checkpoints", "forced_checkpoints", "miscompares")
        pair = {name: watcher.total(f"{name}_total") for name in counted}
        for name in ("pause", "wait"):
            if (counter := f"checkpoint_{name}_ms_total") in statuses[0]:
                pair[f"mean_{name}_ms"] = watcher.total(counter) / max(pair["checkpoints"], 1)
        return pair | {
            "epoch_changes": watcher.epoch_changes(),
            "protected_share": statistics.mean(each["protected"] for each in statuses),
            "congested_share": statistics.mean(each["congested"] for each in statuses),
            "most_held_bytes": max(each["held_bytes"] for each in statuses),
            "link_mb_s": watcher.link_mb() / watcher.seconds(),
        }

    def _network(self):
        """The link's figures are for each request, and in pairs: from the primary, and to it."""
        watcher = self.watcher
        requests = max(self.result["rate"] * watcher.seconds(), 1)
        sent_bytes, sent_packets = (
            [total / requests for total in watcher.link_by_direction(count)]
            for count in ("link_bytes_sent", "link_packets_sent")
        )
        return {
            "link_bytes": sum(sent_bytes),
            "link_bytes_out_back": sent_bytes,
            "link_packets_out_back": sent_packets,
            **{f"{name}_pps": watcher.packets_per_s(name) for name in self.lab.state().machines},
        }


def _show_progress(line):
    print(line, file=sys.stderr, flush=True)
