"""UDP that the server sends, and the names that it finds by that. Every peer is the test's own."""

import functools
import os
import queue
import threading
import time

from lab import names
from lab.gateways import ROUTER_ADDRESS
from lab.named_gateways import named_gateway
from support import SystemTest

PATIENCE_S = 30
ECHO_PORT, CLOSED_PORT = 7, 9

# Answers each line with what it evaluates to.
SERVER = f"""
import logging.handlers, socket
udp = socket.socket(type=socket.SOCK_DGRAM)
syslog = logging.handlers.SysLogHandler(("{names.ADDRESS}", {names.SYSLOG_PORT}))
def echo(count, port={ECHO_PORT}):
    sent = bytes(index % 251 for index in range(count))
    udp.connect(("{names.ADDRESS}", port))
    udp.send(sent)
    return udp.recv(1 << 16) == sent
def log(*lines):
    for line in lines:
        syslog.emit(logging.makeLogRecord(dict(msg=line, levelname="INFO")))
client = socket.create_server(("", 8583))
for line in (talk := client.accept()[0].makefile("rw")):
    try:
        print(eval(line), file=talk, flush=True)
    except OSError as error:
        print(error.strerror, file=talk, flush=True)
"""


class Udp(SystemTest):
    storage = None
    cores = 2

    def setUp(self):
        super().setUp()
        settings = [f'outbound.{key}=["{names.ADDRESS}"]' for key in ("allow", "name_servers")]
        settings += [f'outbound.gateway="{ROUTER_ADDRESS}"', 'guest.environment=["RES_OPTIONS=timeout:30 attempts:1"]']
        self.lab = self.start_lab(guest=["/usr/bin/python3", "-c", f"exec({SERVER!r})"], set=settings)
        self.talk = self.enterContext(self.connect(self.lab, 2 * PATIENCE_S).makefile("rw"))

    def ask(self, line):
        print(line, file=self.talk, flush=True)
        return self.talk.readline().strip()

    def test_each_datagram_leaves_once_for_the_pair_and_answers_come_back(self):
        logged = queue.Queue()
        self.enterContext(names.udp_server(self.lab, names.SYSLOG_PORT, logged.put))
        self.enterContext(names.udp_server(self.lab, ECHO_PORT, bytes))
        self.ask("log(*range(50))")
        # Each twin reads another of these, so it leaves only with a checkpoint.
        unique = self.ask("log(line := open('/proc/sys/kernel/random/uuid').read().strip()) or line")
        for count in (0, 1, 1472, 1473, 30000):
            self.assertEqual(self.ask(f"echo({count})"), "True", count)
        self.assertEqual(self.ask(f"echo(1, {CLOSED_PORT})"), "Connection refused")
        self.assertEqual(self.ask("udp.sendto(b'', ('198.19.0.54', 7))"), "Network is unreachable")
        self.ask("log('the end')")
        expected = [f"<14>{line}\0".encode() for line in (*range(50), unique, "the end")]
        self.assertEqual([logged.get(timeout=PATIENCE_S) for _ in expected], expected)

    def test_a_lookup_whose_answer_dies_with_the_primary_succeeds_without_the_resolver_asking_again(self):
        asked, may_answer = threading.Event(), threading.Event()
        answer = functools.partial(names.answer_query, {"issuer.test": "198.19.0.7"})

        def name_server(query):
            was_asked = asked.is_set()
            asked.set()
            return answer(query) if was_asked and may_answer.wait(PATIENCE_S) else None

        self.enterContext(names.udp_server(self.lab, names.DNS_PORT, name_server))
        print("socket.gethostbyname('issuer.test.')", file=self.talk, flush=True)
        self.assertTrue(asked.wait(PATIENCE_S))
        self.lab.wait_protected()
        self.lab.kill("primary")
        may_answer.set()
        self.assertEqual(self.talk.readline(), "198.19.0.7\n")


class Examples(SystemTest):
    """`./run audit names-all` takes the same through every single fault."""

    storage = None
    cores = 4

    def follow_issuer(self, server, sends_datagrams=True):
        gateway = self.enterContext(named_gateway(os.path.join(self.folder, "lab"), server, inject="all"))
        store = self.enterContext(gateway.connect())
        gateway.pay(store)
        gateway.move_issuer()
        gateway.lab.wait_protected(PATIENCE_S)
        gateway.lab.kill("primary")
        gateway.datagrams.clear()
        gateway.move_issuer()
        gateway.pay(store)
        self.assertEqual(gateway.not_seen_once(), [])
        deadline = time.monotonic() + PATIENCE_S
        while sends_datagrams and not gateway.datagrams:
            self.assertLess(time.monotonic(), deadline, "StatsD or syslog heard nothing after the failover.")
            time.sleep(0.05)

    def test_java_with_tls_on_both_sides_follows_its_issuer_through_a_failover(self):
        self.follow_issuer("java")

    def test_node_follows_its_issuer_through_a_failover(self):
        self.follow_issuer("node")

    def test_haproxy_follows_its_issuer_through_a_failover(self):
        self.follow_issuer("haproxy")

    def test_pgbouncer_follows_its_database_through_a_failover(self):
        self.follow_issuer("pgbouncer", sends_datagrams=False)
