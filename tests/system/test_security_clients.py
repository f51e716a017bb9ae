"""Hostile and careless clients cost bounded memory, and harm no other connection."""

import contextlib
import itertools
import random
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from bench.watcher import memory_mib
from lab.layout import CLIENT_ADDRESSES, FRONT, SERVICE_ADDRESS, SERVICE_PORT
from load import iso8583
from support import talk
from support.capture import Capture
from support.faults import FaultTest
from support.packets import ACK, RST, SYN, forge, send_to_service, sender

MOST_HALF_OPEN = 65_536


class ClientTest(FaultTest):
    def wait_tracked(self, lab, count, timeout_s):
        """Waits until both replicas' tables hold that many connections, and no output is held."""

        def has_drained(status):
            offsets = [machine["offsets_tracked"] for machine in status["machines"].values()]
            tracked = {status["connections_tracked"], *offsets}
            return status["protected"] and tracked == {count} and status["held_bytes"] == 0

        lab.wait_for(f"tables of {count} connections", has_drained, timeout_s)


class Spoofing(ClientTest):
    def positions(self, lab, connection):
        """The client's next sequence number and what it acknowledges, as an eavesdropper sees."""
        with Capture(lab, "clients") as capture:
            talk.echo(connection)
            time.sleep(0.3)  # for its delayed ACK
        *_, last = (each for each in capture.frames if each.is_tcp_from(connection.getsockname()))
        return last.sequence_and_ack

    def forgeries(self, source, sequence, ack):
        """All that TCP can tell from the real thing: anything but a RST at the very next byte."""
        near, far = (-1000, -1, 1, 1000), (1 << 20, 1 << 30, 1 << 31, -(1 << 30))
        for flags in (SYN, SYN | ACK, RST, RST | ACK, ACK):
            for sequence_error, ack_error in itertools.product((0, *near, *far), (0, *near, *far)):
                if sequence_error or flags & SYN or not flags & RST:
                    numbers = ((sequence + sequence_error) % 2**32, (ack + ack_error) % 2**32)
                    yield forge(source, *numbers, flags)

    def test_forged_acks_resets_and_syns_move_no_offset_and_end_no_connection(self):
        lab = self.start_lab()
        victim = self.connect(lab, timeout_s=2)

        def attack():
            positions = self.positions(lab, victim)
            send_to_service(lab, *self.forgeries(victim.getsockname(), *positions))

        with self.load(lab):
            for trace in range(3):
                attack()
                talk.ask_for_download(victim, trace, 300)
                talk.read_download(victim, trace, range(300))
                attack()
                self.fail_over(lab)  # Only after this would the backup's offset show.
        self.assertEqual(lab.status()["malformed_packets_total"], 0)
        # The forgeries did reach the connection: one with the right number ends it.
        sequence, _ = self.positions(lab, victim)
        send_to_service(lab, forge(victim.getsockname(), sequence, 0, RST))
        self.assertRaises(ConnectionResetError, talk.echo, victim)

    def test_a_syn_that_has_the_clients_timestamp_ends_no_connection_after_a_failure(self):  # bug 215
        lab = self.start_lab(storage=None)
        victim = self.connect(lab)
        source = victim.getsockname()
        talk.echo(victim)
        lab.kill("primary")
        with Capture(lab, "clients") as capture:
            talk.echo(victim)
        *_, last = (each for each in capture.frames if each.is_tcp_from(source))
        send_to_service(lab, forge(source, 7, 0, SYN, (int.from_bytes(last.data[58:62]) + 500) % 2**32))
        talk.echo(victim)
        lab.restart()
        self.fail_over(lab)
        talk.echo(victim)

    def test_forged_acks_complete_no_handshake(self):
        lab = self.start_lab()
        talk.echo(self.connect(lab))
        source = ("198.19.0.1", 5000)
        with Capture(lab, "clients", received=True) as capture:
            guesses = (forge(source, 2, random.getrandbits(32), ACK) for _ in range(200))
            send_to_service(lab, forge(source), *guesses)
            # b answers as the backup, and again from its own state alone. Then a does likewise.
            time.sleep(0.1)
            killed_at = time.time()
            lab.kill("primary")
            time.sleep(1)
            restarted_at = time.time()
            lab.restart()
            lab.kill("primary")
            time.sleep(1)
        answers = [frame for frame in capture.frames if frame.is_tcp_to(source)]
        self.assertLess(answers[0].unix_s, killed_at)
        self.assertTrue(any(killed_at < frame.unix_s < restarted_at for frame in answers))
        self.assertEqual(len({frame.sender_mac for frame in answers}), 2)
        self.assertEqual({frame.tcp_flags for frame in answers}, {SYN | ACK})
        self.assertEqual(len({frame.sequence_and_ack for frame in answers}), 1)


class Hogs(ClientTest):
    timeout_s = 280

    def most_mib(self, lab):
        """The larger machine's memory."""
        self.assertGreater(min(sizes := memory_mib(lab).values()), 0, "It could not be read.")
        return max(sizes)

    def flood(self, lab, wave):
        """More SYNs than may be half open, 20,000 a second, each from a tuple of its own."""
        with sender(lab) as send:
            began = time.monotonic()
            for count in range(80_000):
                source = (f"198.19.{wave}.{count % 250 + 1}", 1024 + count // 250)
                send(forge(source, random.getrandbits(32)))
                if count % 20 == 0:
                    time.sleep(max(0, began + count / 20_000 - time.monotonic()))

    def test_a_syn_flood(self):
        lab = self.start_lab()
        with self.load(lab) as load:
            self.flood(lab, 0)
            self.flood(lab, 1)
            self.assertGreater(lab.status()["connections_tracked"], MOST_HALF_OPEN // 2)
            full = self.most_mib(lab)
            for wave in range(2, 5):
                self.flood(lab, wave)
            status, later = lab.status(), self.most_mib(lab)
            self.assertLess(status["connections_tracked"], MOST_HALF_OPEN + 2000)
            self.assertEqual(status["epoch"], 1, status)  # first, since a join takes memory too
            self.assertLess(later, full + 32)
            self.fail_over(lab)
            self.flood(lab, 5)
        self.assertGreater(load.result["connections_opened"], 400)
        self.wait_tracked(lab, 0, timeout_s=90)

    def ask_without_reading(self, connections, seconds):
        """Asks for 10 MB again and again. Returns how many bytes the connections took."""
        requests, taken = iso8583.pack(iso8583.download(1, 9999)) * 100, 0
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            for connection, unsent in connections.items():
                with contextlib.suppress(BlockingIOError):
                    count = connection.send(unsent := unsent or requests)
                    connections[connection], taken = unsent[count:], taken + count
            time.sleep(0.005)
        return taken

    def test_clients_that_never_read(self):
        lab = self.start_lab()
        with self.load(lab):
            before = self.most_mib(lab)
            hogs = {self.connect(lab): b"" for _ in range(20)}
            for hog in hogs:
                hog.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
                hog.setblocking(False)
            self.assertGreater(self.ask_without_reading(hogs, 5), 100_000)
            self.assertEqual(self.ask_without_reading(hogs, 2), 0)
            self.assertLess(self.most_mib(lab), before + 96)
            self.fail_over(lab)
            for hog in hogs:
                hog.settimeout(2)
                talk.read_download(hog, 1, range(1000))
                hog.close()
        self.wait_tracked(lab, 0, timeout_s=20)


class PacedFlood(ClientTest):
    def test_syns_that_would_fill_the_limit_of_frames_keep_no_other_client_waiting(self):
        lab = self.start_lab(set=["service.max_frames_per_s=10000"])
        client = self.connect(lab, timeout_s=20)
        talk.echo(client)
        # Nobody has this address, so no RST ends the handshakes.
        syns = [forge(("198.18.0.99", port)) for port in range(5000, 65_000)]

        def flood():
            with sender(lab) as send:
                for first in range(0, len(syns), 150):
                    for syn in syns[first : first + 150]:
                        send(syn)
                    time.sleep(0.01)

        longest_s = 0
        with ThreadPoolExecutor() as pool:
            flooding = pool.submit(flood)
            while not flooding.done():
                began = time.monotonic()
                talk.echo(client)
                longest_s = max(longest_s, time.monotonic() - began)
                time.sleep(0.05)
            flooding.result()
        began = time.monotonic()
        talk.echo(self.connect(lab, timeout_s=20))
        self.assertLess(max(longest_s, time.monotonic() - began), 2)


# It asks for a short keepalive. Otherwise a silent client is borne with for a quarter of an hour.
IMPATIENT_ECHO_SERVER = f"""
import select, socket
listener = socket.create_server(("", {SERVICE_PORT}))
open_sockets = [listener]
while True:
    for ready in select.select(open_sockets, [], [])[0]:
        if ready is listener:
            client, _ = listener.accept()
            client.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
                client.setsockopt(socket.IPPROTO_TCP, option, 2)
            open_sockets.append(client)
            continue
        try:
            if data := ready.recv(100):
                ready.send(data)
                continue
        except OSError:
            pass
        open_sockets.remove(ready)
        ready.close()
"""


class Tables(ClientTest):
    def test_vanished_clients_are_reclaimed_and_idle_ones_are_kept(self):
        lab = self.start_lab(guest=["/usr/bin/python3", "-I", "-S", "-c", IMPATIENT_ECHO_SERVER])

        def connect_from(host):
            with lab.inside("clients"):
                connection = socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), 2, (host, 0))
            return self.enterContext(connection)

        idle = [connect_from(CLIENT_ADDRESSES[0]) for _ in range(10)]
        for _ in range(40):
            connect_from(CLIENT_ADDRESSES[-1])
        self.wait_tracked(lab, 50, timeout_s=5)
        lab.run_on("clients", ["ip", "address", "del", f"{CLIENT_ADDRESSES[-1]}/24", "dev", FRONT])
        self.fail_over(lab)
        self.wait_tracked(lab, len(idle), timeout_s=20)
        for connection in idle:
            connection.sendall(b"still here")
            self.assertEqual(talk.receive(connection, 10), b"still here")

    def test_they_drain_after_redialling_storms_with_failovers_among_the_handshakes(self):
        lab = self.start_lab()
        with self.load(lab, connections=1000, redial_share=0.5, redial_every=0.25) as load:
            for _ in range(5):
                self.fail_over(lab)
            lab.kill("backup")
            lab.restart()
        self.assertGreater(load.result["same_port_redials"], 2000)
        # A handshake whose client went away unheard is kept for a minute.
        self.wait_tracked(lab, 0, timeout_s=90)
