"""Debian's PostgreSQL as a lab's guest, with the settings that initdb writes, and pgbench."""

import contextlib
import re
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator, NamedTuple

from lab import LabError
from lab.driver import Lab
from lab.layout import SERVICE_ADDRESS

AS_GUEST = ["/usr/bin/setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
WHERE = ["-h", SERVICE_ADDRESS, "-U", "postgres", "postgres"]
# Each transaction adds the same amount to an account, a teller and a branch, and a row to the history.
BOOKS = """SELECT (SELECT count(*) FROM pgbench_history), (SELECT coalesce(sum(delta), 0) FROM pgbench_history),
    (SELECT sum(abalance) FROM pgbench_accounts), (SELECT sum(tbalance) FROM pgbench_tellers),
    (SELECT sum(bbalance) FROM pgbench_branches)"""
ENDS_WITHIN_S = 60


class Cluster(NamedTuple):
    command: list[str]
    settings: list[str]  # as for `--set`


@contextlib.contextmanager
def cluster(scale: int = 1) -> Iterator[Cluster]:
    """A new one, with pgbench's tables. It is made outside any lab, and listens to no network meanwhile."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    with tempfile.TemporaryDirectory(prefix="abreast-postgresql-") as folder:
        shutil.chown(folder, "nobody")
        data = Path(folder, "data")

        def run(program: str, *words: Any) -> None:
            command = [*AS_GUEST, str(programs / program), *map(str, words)]
            # To a file, since the server would hold a pipe open.
            with open(Path(folder, "output"), "w+", encoding="utf-8") as output:
                if subprocess.run(command, cwd=folder, stdout=output, stderr=output).returncode:
                    raise LabError(f"{program} failed: {Path(output.name).read_text()}")

        run("initdb", "--no-sync", "--auth=trust", "--locale=C.UTF-8", "-U", "postgres", data)
        with open(data / "postgresql.conf", "a", encoding="utf-8") as file:
            file.write(f"listen_addresses = '*'\nunix_socket_directories = '{data}'\n")
        with open(data / "pg_hba.conf", "a", encoding="utf-8") as file:
            file.write("host all all all trust\n")
        run("pg_ctl", "start", "-D", data, "-o", "-c listen_addresses= -c fsync=off")
        try:
            run("pgbench", "--initialize", "--quiet", "--scale", scale, "-h", data, "-U", "postgres", "postgres")
        finally:
            run("pg_ctl", "stop", "-D", data)
        settings = ["guest.max_processes=128", f'guest.volumes=["{data}"]', f"guest.folder={data}"]
        yield Cluster([str(programs / "postgres"), "-D", str(data)], settings)


def query(lab: Lab, text: str) -> list[str]:
    """The fields of the one row that it gives."""
    result = lab.run_on("clients", ["psql", "--no-psqlrc", "-At", "-c", text, *WHERE])
    if result.returncode:
        raise LabError(f"psql failed: {result.stderr.strip()}")
    return result.stdout.strip().split("|")


def count_transactions(lab: Lab) -> int:
    count, *sums = map(int, query(lab, BOOKS))
    if len(set(sums)) != 1:
        raise LabError(f"The sums of the history, accounts, tellers and branches differ: {sums}.")
    return count


class Pgbench:
    """Runs inside `with`, on the same connections. At the end the tables must hold exactly the
    transactions that were confirmed, and `rate`, `p99_ms` and `longest_ms` are set."""

    def __init__(self, lab: Lab, clients: int, *options: str) -> None:
        self._lab = lab
        self._words = ["pgbench", "--no-vacuum", "--log", "-T", "86400", "-c", str(clients), *options, *WHERE]

    def __enter__(self) -> "Pgbench":
        self._before = count_transactions(self._lab)
        self._folder = tempfile.TemporaryDirectory(prefix="abreast-pgbench-")
        with self._lab.inside():
            self._process = subprocess.Popen(
                self._words, cwd=self._folder.name, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
        return self

    def wait_for_more(self) -> None:
        """Returns once more transactions have been committed. It asks on connections of its own."""
        before = count_transactions(self._lab)
        self._lab.wait_for("a transaction", lambda _: count_transactions(self._lab) > before, ENDS_WITHIN_S)

    def __exit__(self, error: Any, *_: Any) -> None:
        with self._folder, self._process:
            try:
                if not error:
                    self._process.send_signal(signal.SIGALRM)  # as if its time were up
                    self._check(self._process.communicate(timeout=ENDS_WITHIN_S)[0])
            finally:
                self._process.kill()

    def _check(self, output: str) -> None:
        rate = re.search(r"^tps = ([0-9.]+)", output, re.MULTILINE)
        if self._process.returncode or not rate:
            raise LabError(f"pgbench failed: {output.strip()}")
        lines = [line for log in Path(self._folder.name).iterdir() for line in log.read_text().splitlines()]
        waits_ms = sorted(int(line.split()[2]) / 1000 for line in lines)
        self.confirmed = len(waits_ms)
        if (kept := count_transactions(self._lab) - self._before) != self.confirmed:
            raise LabError(f"PostgreSQL confirmed {self.confirmed} transactions, and has {kept}.")
        self.rate, self.p99_ms, self.longest_ms = float(rate[1]), waits_ms[len(waits_ms) * 99 // 100], waits_ms[-1]
