"""Clients whose TCP backed off in an outage are not left slow for the next failure."""

import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from lab.layout import FRONT, SERVICE_ADDRESS
from lab.network import tune
from lab.single_faults import wait_steady
from load import iso8583
from support import talk
from support.faults import LEASE_RUNS_OUT_S, FaultTest

CONNECTIONS = 2000
# Linux repeats at about 3 and 6 s. So its timer is over 3 s, and its last timestamp 2 s old.
OUTAGE_S = 5.2
MOST_STALL_S = 2
# Linux usually allows 15 repeats, which take 924 s.
RETRIES, GIVES_UP_AFTER_S = 4, 6.2


def timer_s(connection):
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 12)
    return struct.unpack_from("I", info, 8)[0] / 1e6


def ask(connection):
    connection.sendall(iso8583.pack(iso8583.echo(1)))
    return time.monotonic()


class Backoff(FaultTest):
    def answered_at(self, connection):
        self.assertEqual(talk.next_answer(connection)[iso8583.TYPE], "0810")
        return time.monotonic()

    def back_off(self, lab, outage, undoing="heal"):
        """Returns connections that each had a request waiting through it, and nothing since."""
        connections = [self.connect(lab, timeout_s=20) for _ in range(CONNECTIONS)]
        for connection in connections:
            talk.echo(connection)
        lab.fault(outage)
        time.sleep(LEASE_RUNS_OUT_S)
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

    def test_an_outage_loses_no_frames_though_they_are_more_than_the_port_holds(self):
        lab = self.start_lab(mode="solo", set=["service.max_connections=4096"])
        self.back_off(lab, "cut arbiter")
        self.assertEqual(lab.status()["frames_not_received_total"], 0)

    def test_after_the_only_guest_was_stuck(self):
        lab = self.start_lab()
        lab.kill("backup")
        connections = self.back_off(lab, "pause-guest primary", "resume")
        lab.restart()
        self.assert_short_failover(lab, connections)

    def test_a_takeover_does_not_start_the_clock_by_which_clients_give_up(self):
        """See journal/a-resend-echoes-no-timestamp.md. Clients that have SACK are immune."""
        lab = self.start_lab()
        tune(lab.layout, "clients", {"ipv4/tcp_retries2": RETRIES, "ipv4/tcp_sack": 0})
        busy = {"connections": 400, "connection_skew": 0, "rate": 16_000, "trickle": 0}
        with self.load_through_an_outage(lab, **busy):
            before = lab.status()
            lab.fault("pause-guest primary")
            lab.wait_new_epoch(before)
            lab.fault("resume")
            time.sleep(GIVES_UP_AFTER_S)
            lab.fault("cut all")
            time.sleep(1)
            lab.fault("heal")

    def test_a_request_that_died_with_the_primary_does_not_wait_for_a_long_timer(self):
        """Such is the timer of a client far away, or of a stack that starts at 3 s."""
        lab = self.start_lab(set=["timing.peer_timeout_ms=600"])  # so the request precedes the takeover
        route = ["ip", "route", "add", SERVICE_ADDRESS, "dev", FRONT, "rto_min", "3s"]
        self.assert_succeeds(lab.run_on("clients", route))
        connection = self.connect(lab, timeout_s=20)
        talk.echo(connection)
        lab.fault("kill primary")
        asked_at = ask(connection)
        stall_s = self.answered_at(connection) - asked_at
        with self.known_bug(84):
            self.assertLess(stall_s, MOST_STALL_S)
