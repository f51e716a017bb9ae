"""Clients whose TCP backed off in an outage are not left slow for the next failure."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from lab.single_faults import wait_steady
from load import iso8583
from support import talk
from support.faults import VOTE_RUNS_OUT_S, FaultTest

CONNECTIONS = 2000
# Linux repeats at about 3 and 6 s. So its timer is over 3 s, and its last timestamp 2 s old.
OUTAGE_S = 5.2
MOST_STALL_S = 2


def timer_s(connection):
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 12)
    return struct.unpack_from("I", info, 8)[0] / 1e6


def ask(connection):
    connection.sendall(iso8583.pack(iso8583.echo(1)))
    return time.monotonic()


class Backoff(FaultTest):
    usual_s = 15

    def answered_at(self, connection):
        self.assertEqual(talk.next_answer(connection)[iso8583.TYPE], "0810")
        return time.monotonic()

    def back_off(self, lab, outage, undoing="heal"):
        """Returns connections that each had a request waiting through it, and nothing since."""
        connections = [self.connect(lab, timeout_s=20) for _ in range(CONNECTIONS)]
        for connection in connections:
            talk.echo(connection)
        lab.fault(outage)
        time.sleep(VOTE_RUNS_OUT_S)
        for connection in connections:
            ask(connection)
        with ThreadPoolExecutor(1) as dialler:
            dialled = dialler.submit(self.connect, lab, 20)
            time.sleep(OUTAGE_S)
            self.assertGreater(min(map(timer_s, connections)), MOST_STALL_S)
            lab.fault(undoing)
        for connection in connections:
            self.answered_at(connection)
        talk.echo(dialled.result())
        return [dialled.result(), *connections]

    def assert_short_failover(self, lab, connections):
        wait_steady(lab)
        self.assertLess(max(map(timer_s, connections)), 1)
        with ThreadPoolExecutor(1) as killer:
            killed = killer.submit(lab.kill, "primary")
            asked_at = []
            for connection in connections:  # slowly, so that some fall into the takeover
                asked_at.append(ask(connection))
                time.sleep(0.0002)
            stalls = [self.answered_at(each) - at for each, at in zip(connections, asked_at)]
            killed.result()
        self.assertLess(max(stalls), MOST_STALL_S)

    def test_after_all_was_cut(self):
        lab = self.start_lab()
        self.assert_short_failover(lab, self.back_off(lab, "cut all"))

    def test_after_a_lone_replica_lost_the_arbiter(self):
        """The same replica serves afterwards, so it surely has the old requests to answer."""
        lab = self.start_lab()
        lab.kill("backup")
        connections = self.back_off(lab, "cut arbiter")
        lab.restart()
        self.assert_short_failover(lab, connections)

    def test_after_the_only_guest_was_stuck(self):
        lab = self.start_lab()
        lab.kill("backup")
        connections = self.back_off(lab, "pause-guest primary", "resume")
        lab.restart()
        self.assert_short_failover(lab, connections)
