"""Processes, each named by [pid, start time] so that a reused pid is never taken for ours."""

import contextlib
import os
import signal
import time

from lab import LabError


def stat_fields(pid):
    """The fields of /proc/PID/stat from the state on, or None if there is no such process."""
    try:
        with open(f"/proc/{pid}/stat", "rb") as file:
            return file.read().rpartition(b")")[2].split() or None
    except OSError:
        return None


def identify(pid):
    fields = stat_fields(pid)
    return fields and [pid, int(fields[19])]


def is_alive(process):
    """True until its last thread has ended, and so until its sockets are closed."""
    fields = process and stat_fields(process[0])
    if not fields or int(fields[19]) != process[1]:
        return False
    return fields[0] not in (b"Z", b"X") or int(fields[17]) > 1


def how_it_ended(process: list[int]) -> str:
    """That can be told only until its parent has waited for it."""
    fields = stat_fields(process[0])
    if not fields or int(fields[19]) != process[1]:
        return "exited"
    code = os.waitstatus_to_exitcode(int(fields[49]))
    return f"exited by {signal.Signals(-code).name}" if code < 0 else f"exited with status {code}"


def send(processes, signal_number):
    for process in processes:
        if is_alive(process):
            with contextlib.suppress(ProcessLookupError):
                os.kill(process[0], signal_number)


def family(parent):
    """A process and its descendants, the parent first. Empty if it has ended."""
    if not is_alive(parent):
        return []
    children = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{parent[0]}/task"):
            with contextlib.suppress(OSError):
                with open(f"/proc/{parent[0]}/task/{thread}/children") as file:
                    children += file.read().split()
    return [parent, *(each for child in children for each in family(identify(int(child))))]


def in_namespaces(paths):
    """Every other process whose network namespace is one of those mounted at `paths`."""

    def key(path):
        with contextlib.suppress(OSError):
            status = os.stat(path)
            return status.st_dev, status.st_ino

    wanted = {key(path) for path in paths} - {None}
    if not wanted:
        return []
    everyone = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    pids = [pid for pid in everyone if key(f"/proc/{pid}/ns/net") in wanted]
    return [process for pid in pids if pid != os.getpid() and (process := identify(pid))]


def wait_until_gone(processes, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while alive := [process[0] for process in processes if is_alive(process)]:
        if time.monotonic() > deadline:
            raise LabError(f"Processes {alive} were killed but have not ended.")
        time.sleep(0.005)


def exterminate(known, namespace_paths):
    """Kills these processes and all in the namespaces, again and again in case one forks."""
    while doomed := [*filter(is_alive, known), *in_namespaces(namespace_paths)]:
        send(doomed, signal.SIGKILL)
        wait_until_gone(doomed)


def start_daemon(body, log_path, source=None):
    """Runs `body`, which ends in exec, in a session of its own and with none of our descriptors."""
    pid = os.fork()
    if pid:
        return identify(pid)
    try:
        os.setsid()
        os.dup2(os.open(os.devnull, os.O_RDONLY) if source is None else source, 0)
        os.dup2(os.open(log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), 1)
        os.dup2(1, 2)
        os.closerange(3, os.sysconf("SC_OPEN_MAX"))
        for number in (signal.SIGPIPE, signal.SIGXFSZ, signal.SIGINT, signal.SIGTERM):
            signal.signal(number, signal.SIG_DFL)
        body()
    except Exception as error:
        os.write(2, f"The lab could not start this: {error}\n".encode())
    finally:
        os._exit(1)


def become(command, environment):
    """Replaces this process with the command, as a shell would have started it."""
    for ignored_by_python in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(ignored_by_python, signal.SIG_DFL)
    try:
        os.execvpe(command[0], command, environment)
    except OSError as error:
        raise LabError(f"Cannot run {command[0]}: {error.strerror}.") from None


def go_first():
    """For a daemon that stands in for hardware, which would not wait for a core."""
    with contextlib.suppress(OSError):
        os.nice(-20)
    # A kernel may share out cores by session, and only then by process.
    with contextlib.suppress(OSError), open("/proc/self/autogroup", "w") as file:
        file.write("-20")


def run(command, text=""):
    """Runs a tool with `text` as its input, and returns its output. `subprocess` loads slowly."""
    source, sink = os.memfd_create("input"), os.memfd_create("output")
    try:
        os.pwrite(source, text.encode(), 0)
        actions = [(os.POSIX_SPAWN_DUP2, *pair) for pair in ((source, 0), (sink, 1), (sink, 2))]
        pid = os.posix_spawnp(command[0], command, os.environ, file_actions=actions)
        failed = os.waitpid(pid, 0)[1]
        output = os.pread(sink, os.fstat(sink).st_size, 0).decode(errors="replace")
    finally:
        os.close(source)
        os.close(sink)
    if failed:
        raise LabError(f"`{' '.join(command)}` failed: {output.strip()}")
    return output
