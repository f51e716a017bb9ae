"""Throwaway: reads what src/base/span.h noted, and says what went on during each second's longest wait."""

import collections
import mmap
import multiprocessing
import os
import statistics
import struct
import time

from bench import stages
from lab import processes

RECORD = struct.Struct("qqII16s")
WATCHED = ("loop", "guest", "image", "store", "send", "image-helper")


def read(pid):
    with open(f"{os.environ['ABREAST_TRACE']}/{pid}", "rb") as file:
        for began, ended, value, cpu, name in RECORD.iter_unpack(mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)):
            if not ended:
                return
            yield name.rstrip(b"\0").decode(), began, ended, value, cpu


def watch_queues(kinds, stop, out):
    """Linux adds a wait for a core to a thread's count once the wait is over."""
    files = [(kind, os.open(folder / "schedstat", os.O_RDONLY)) for kind, folders in kinds.items() if kind[2:] in WATCHED for folder in folders]
    last, found = {}, []
    while not stop.is_set():
        for kind, fd in files:
            try:
                queued = int(os.pread(fd, 99, 0).split()[1])
            except OSError:
                continue
            if (more := queued - last.get(fd, queued)) > 300_000:
                now = time.monotonic_ns() - 300_000
                found.append((kind + "-QUEUED", now - more, now, 0, 0))
            last[fd] = queued
        time.sleep(0.0005)
    out.put(found)


def share(values, part):
    return sorted(values)[int(part * (len(values) - 1))]


def traced(run):
    lab = run.start_lab()
    stop, out = multiprocessing.Event(), multiprocessing.Queue()
    multiprocessing.Process(target=watch_queues, args=(stages.thread_folders(lab), stop, out), daemon=True).start()
    with run.load():
        load_pid = run.client.wait_for("starting").rpartition("=")[2]
    stop.set()
    worst = {value: (began, ended, lag) for _, began, ended, value, lag in read(load_pid)}
    start, end = worst[0][0] - 10**9, worst[max(worst)][1]
    spans = out.get()
    state = lab.state()
    for machine in state.machines:
        pid = processes.family(state.nodes[machine].process)[0][0]
        spans += [(f"{machine}.{name}", *rest) for name, *rest in read(pid) if start < rest[0] < end]
    steady_from = worst[2][1]
    by_name = collections.defaultdict(list)
    for name, began, ended, value, cpu in spans:
        if steady_from < began < end:
            by_name[name].append(((ended - began) / 1e6, value, cpu / 1e3))
    seconds = (end - steady_from) / 1e9
    words = []
    for name, each in sorted(by_name.items()):
        times = [one[0] for one in each]
        if sum(times) / seconds >= (0.5 if "woke" in name else 25) and "asleep" not in name:
            word = f"{name}={len(each) / seconds:.0f}x{share(times, 0.5):.2f}/{share(times, 0.99):.1f}/{sum(times) / seconds / 10:.0f}%"
            word += f"v{value}" if (value := share([one[1] for one in each], 0.5)) else ""
            word += f"c{100 * cpu / sum(times):.0f}" if (cpu := sum(one[2] for one in each)) and name[2:] in ("search", "sync") else ""
            words.append(word.replace("x0.", "x.").replace("/0.", "/."))
    lines = ["STEPS " + " ".join(words)]

    def during(second):
        began, ended, lag = worst[second]
        overlap = collections.Counter({"client-late": lag / 1e3})
        for name, first, last, *_ in spans:
            if last > began and first < ended:
                overlap[name] += (min(last, ended) - max(first, began)) / 1e6
        return (ended - began) / 1e6, overlap

    def show(overlap, most, times=1):
        return " ".join(f"{name}={ms / times:.1f}" for name, ms in overlap.most_common(most))

    def totals(second):
        began, ended, _ = worst[second]
        found = collections.defaultdict(lambda: [0, 0, 0])
        for name, first, last, value, cpu in spans:
            if last > began and first < ended and (name[2:] in ("send", "round") or ".F:" in name):
                found[name] = [a + b for a, b in zip(found[name], ((last - first) / 1e6, cpu / 1e3, value))]
        return " ".join(f"{name}={ms:.1f}c{cpu:.1f}v{value}" for name, (ms, cpu, value) in found.items() if ms > 0.8)

    lines.append(f"FIRST-COUNTS {totals(0)}")
    wait, overlap = during(0)
    lines.append(f"FIRST {wait:.1f}@{(worst[0][0] - load_from(run)) / 1e6:.0f}: {show(overlap, 11)}")
    later = sorted((during(second) for second in worst if second > 0), key=lambda each: each[0])
    usual = later[: len(later) * 9 // 10]
    lines.append(f"LATER {statistics.mean(each[0] for each in usual):.1f}: {show(sum((each[1] for each in usual), collections.Counter()), 11, len(usual))}")
    lines.append(f"WORST {later[-1][0]:.1f}: {show(later[-1][1], 7)}")
    run.details += ["T " + line for line in lines]
    return {}


def load_from(run):
    return (run.began_unix_ms - 1000 * float(run.settings.load["warm_up"])) * 1e6 - (time.time_ns() - time.monotonic_ns())
