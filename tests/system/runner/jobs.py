"""The one allocator of cores: each job is pinned to cores that no other job has."""

import os
import queue
import threading
from collections.abc import Callable, Iterable
from typing import NamedTuple


class Job(NamedTuple):
    # It runs on a thread of its own, whose cores its programs inherit. It returns the jobs that waited for it.
    work: Callable[[], Iterable["Job"] | None]
    # At most all that there are. A job with none, such as a build, shares every core with the others.
    cores: int
    seconds: float  # expected


def run_all(jobs: Iterable[Job]) -> None:
    """Starts the widest job that fits, and of those the longest. Raises what a job raised, once all have ended."""
    all_cores = sorted(os.sched_getaffinity(0))
    ended: queue.SimpleQueue[tuple[list[int], list[Job]]] = queue.SimpleQueue()
    errors: list[BaseException] = []

    def width(job: Job) -> int:
        return min(job.cores, len(all_cores))

    def precedence(job: Job) -> tuple[bool, int, float]:
        # A wide job would later have to wait for narrow ones to drain.
        return job.cores == 0, width(job), job.seconds

    def run(job: Job, cores: list[int]) -> None:
        further: list[Job] = []
        try:
            os.sched_setaffinity(0, cores or all_cores)
            further += job.work() or ()
        except BaseException as error:
            errors.append(error)
        ended.put((cores, further))

    waiting, free, running = list(jobs), all_cores, 0
    while waiting or running:
        if fitting := [job for job in waiting if width(job) <= len(free)]:
            waiting.remove(job := max(fitting, key=precedence))
            cores, free = free[: width(job)], free[width(job) :]
            threading.Thread(target=run, args=(job, cores), daemon=True).start()
            running += 1
        else:
            cores, further = ended.get()
            waiting, free, running = waiting + further, sorted(free + cores), running - 1
    if errors:
        raise errors[0]
