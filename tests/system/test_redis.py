"""Debian's redis-server, with its own clients, through checkpoints and two failovers."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from lab import redis_server
from support.servers import Repeating, ServerTest

TICKETS = 20_000
TICKET_TAKERS = 50
HOT_CLIENTS = 5
MEMBERS = 20_000


class Connection:
    """Never reconnects."""

    def __init__(self, connection):
        self._socket = connection
        self._replies = connection.makefile("rb")

    def __call__(self, *words):
        parts = (f"${len(str(word))}\r\n{word}\r\n" for word in words)
        self._socket.sendall(f"*{len(words)}\r\n{''.join(parts)}".encode())
        return self._reply()

    def _reply(self):
        line = self._replies.readline().decode()
        kind, text = line[:1], line[1:-2]
        if kind == "*":
            return [self._reply() for _ in range(int(text))]
        if kind == "$":
            return None if text == "-1" else self._replies.read(int(text) + 2)[:-2].decode()
        assert kind in ("+", "-", ":"), f"Redis answered {line!r}."
        return int(text) if kind == ":" else text


class Redis(ServerTest):
    def open(self, lab):
        return Connection(self.connect(lab, port=redis_server.PORT))

    def start_client(self, lab, name, program, *words):
        """One of Redis's programs, until the test's end. Gives it, and a function for its lines."""
        output = Path(self.folder, f"{name}.log")
        with output.open("w") as file:
            command = lab.layout.inside("clients", [program, *redis_server.WHERE, *words])
            process = subprocess.Popen(command, stdout=file, stderr=subprocess.STDOUT)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process, lambda: output.read_text().split("\n")[:-1]

    def figure(self, redis, name):
        return int(dict(line.partition(":")[::2] for line in redis("INFO").split())[name])

    def test_a_rewrite_that_cannot_fork_leaves_no_files_behind(self):
        settings = "--appendonly yes --auto-aof-rewrite-percentage 100 --auto-aof-rewrite-min-size 1kb"
        lab = self.start_server(redis_server.command(*settings.split()))
        redis = self.open(lab)
        before = lab.status()["limits"]["file_names"]["used"]
        self.assertEqual(redis("SET", "large", "x" * 5000), "OK")
        time.sleep(2)
        self.assertEqual(redis("STRLEN", "large"), 5000)
        after = lab.status()["limits"]["file_names"]["used"]
        self.assertLess(after - before, 5)
        self.assertIn("aof_last_bgrewrite_status:err", redis("INFO", "persistence"))
        for _ in range(2):
            self.assertRegex(redis("BGSAVE"), "^ERR")

    def test_helper_threads_that_spin_cost_no_failover_in_periodic_mode(self):
        lab = self.start_server([*redis_server.command(), "--io-threads", "2"], mode="periodic")
        words = "-q -c 50 -n 1000 -t incr".split()
        benchmark, _ = self.start_client(lab, "benchmark", "redis-benchmark", *words)
        self.assertEqual(benchmark.wait(60), 0)
        redis = self.open(lab)
        self.assertEqual(redis("GET", "counter:__rand_int__"), "1000")
        self.assertGreater(self.figure(redis, "io_threaded_writes_processed"), 0)
        self.assertNotIn("guest was stuck", lab.log("b"))

    def test_counters_spop_pubsub_and_blocked_clients_carry_on(self):
        # Without a delay on the link, an answer that left too early would be caught only by luck.
        lab = self.start_server(redis_server.command(), link_rtt=5)
        redis, popper, publisher, issuer = (self.open(lab) for _ in range(4))
        redis("SADD", "members", *range(MEMBERS))

        def start(name, program, words):
            return self.start_client(lab, name, program, *words.split())

        # Both count on one key, so the twins race for it.
        counters = [start(f"counter{n}", "redis-cli", "-r -1 -i 0.002 INCR counter") for n in (1, 2)]
        subscriber, messages = start("subscriber", "redis-cli", "SUBSCRIBE news")
        sleeper, woken = start("sleeper", "redis-cli", "BLPOP alarm 0")
        hot, _ = start("hot", "redis-benchmark", f"-q -c {HOT_CLIENTS} -n 2000000000 INCR hot")
        # Each of these requests waits for a ticket, so the run lasts as long as the test wants.
        take = f"-q -c {TICKET_TAKERS} -n {TICKETS} BLMOVE tickets taken LEFT RIGHT 0"
        takers, _ = start("takers", "redis-benchmark", take)
        lab.wait_for(
            "the clients",
            lambda _: self.figure(redis, "blocked_clients") == TICKET_TAKERS + 1
            and len(messages()) == 3
            and redis("EXISTS", "hot")
            and all(lines() for _, lines in counters),
        )
        connections = self.figure(redis, "total_connections_received")

        popped = []
        steps = (
            lambda _: popped.append(int(popper("SPOP", "members"))),
            lambda number: self.assertEqual(publisher("PUBLISH", "news", number), 1),
            lambda number: issuer("RPUSH", "tickets", number),
        )
        with contextlib.ExitStack() as stack:
            _, publishing, issuing = running = [
                stack.enter_context(Repeating(step, pause_s=0.005)) for step in steps
            ]
            self.ordeal(
                lab,
                *(client.progress for client in running),
                *(lambda lines=lines: len(lines()) for _, lines in counters),
                lambda: len(messages()),
                lambda: int(redis("GET", "hot")),
                lambda: redis("LLEN", "taken"),
            )

        self.assertEqual(self.figure(redis, "total_connections_received"), connections)
        for process in (subscriber, sleeper, hot, takers, *(process for process, _ in counters)):
            self.assertIsNone(process.poll(), process.args)
        hot.kill()

        self.assertEqual(woken(), [])
        redis("RPUSH", "alarm", "awake")
        self.assertEqual((sleeper.wait(10), woken()), (0, ["alarm", "awake"]))

        redis("RPUSH", "tickets", *range(issuing.steps, TICKETS))
        self.assertEqual(takers.wait(60), 0)
        self.assertEqual(redis("LRANGE", "taken", 0, -1), [str(n) for n in range(TICKETS)])

        left = map(int, redis("SMEMBERS", "members"))
        self.assertEqual(sorted([*popped, *left]), list(range(MEMBERS)))

        lab.wait_for("the last message", lambda _: len(messages()) >= 3 + 3 * publishing.steps)
        self.assertEqual(messages()[5::3], [str(n) for n in range(publishing.steps)])

        last = int(redis("GET", "counter"))
        lab.wait_for("the counts", lambda _: all(int(lines()[-1]) > last for _, lines in counters))
        counts = [[int(line) for line in lines()] for _, lines in counters]
        self.assertEqual(counts, [sorted(own) for own in counts])
        seen = sorted(count for own in counts for count in own if count <= last)
        self.assertEqual(seen, list(range(1, last + 1)))

    def test_its_files_survive_in_the_image_and_never_reach_the_disk(self):
        folder = tempfile.mkdtemp()
        self.addCleanup(shutil.rmtree, folder)
        os.chmod(folder, 0o777)
        more = f"--dir {folder} --appendonly yes --enable-debug-command yes --logfile redis.log"
        logs = f'guest.logs=["{folder}/redis.log"]'
        lab = self.start_server(redis_server.command(*more.split()), verify=True, set=[logs])
        redis, writer = self.open(lab), self.open(lab)
        redis("SET", "card", "4111111111111111")
        self.assertEqual(redis("SAVE"), "OK")
        self.assertRegex(redis("BGSAVE"), "^ERR")

        def push(number):
            self.assertEqual(writer("RPUSH", "list", number), number + 1)

        with Repeating(push) as client:
            self.ordeal(lab, client.progress)
        self.assertIn("fork", [refused["call"] for refused in lab.status()["refused_calls"]])
        self.assertEqual(redis("DEBUG", "LOADAOF"), "OK")
        self.assertEqual(redis("LRANGE", "list", 0, -1), [str(n) for n in range(client.steps)])
        self.assertEqual(redis("DEBUG", "RELOAD", "NOSAVE"), "OK")
        self.assertEqual((redis("KEYS", "*"), redis("GET", "card")), (["card"], "4111111111111111"))
        self.assertEqual(os.listdir(folder), ["redis.log"])
        log = Path(folder, "redis.log")
        lab.wait_for("the line in the log", lambda _: "DB reloaded" in log.read_text(), 1)
