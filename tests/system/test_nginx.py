"""Debian's nginx, with TLS ending inside the guest."""

import collections
import hashlib
import itertools
import random
import socket
import ssl
import struct
import subprocess

from lab.gateways import HTTPS_PORT, Site, tcp_counts
from lab.layout import CLIENT_ADDRESSES, SERVICE_ADDRESS
from lab.wrk import Wrk
from support.capture import Capture
from support.servers import Repeating, ServerTest
from support.talk import receive

FILE_BYTES = 100_000_000
CONNECTIONS = 32


class NginxTest(ServerTest):
    def start_site(self, *settings, **options):
        self.site = self.enterContext(Site())
        return self.start_server(self.site.command, set=[*self.site.settings, *settings], **options)


class Https(NginxTest):
    def test_wrk_and_a_large_download_carry_on(self):
        lab = self.start_site(verify=True)  # Here the kernel writes to the image too, for pread.
        content = random.randbytes(FILE_BYTES)
        self.site.publish("large", content)
        trust = ["--cacert", self.site.file("server.pem")]
        command = lab.layout.inside("clients", ["curl", "-fsS", *trust, self.site.url + "large"])
        digest = hashlib.sha256()

        def read_a_little(_):
            piece = curl.stdout.read(1 << 15)
            assert piece, "The download ended before the ordeal did."
            digest.update(piece)

        curl = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0))
        self.addCleanup(curl.kill)
        with Wrk(lab, self.site, CONNECTIONS, pause_ms=10) as wrk:
            with Repeating(read_a_little, pause_s=0.01) as download:
                self.ordeal(lab, wrk.progress, download.progress)
            self.assertEqual(wrk.stuck_connections(), [])
        digest.update(curl.communicate(timeout=120)[0])
        self.assertEqual(curl.returncode, 0)
        self.assertEqual(digest.hexdigest(), hashlib.sha256(content).hexdigest())
        # curl has one, and wrk makes one more to see that the address works.
        self.assertEqual(tcp_counts(lab)["ActiveOpens"], CONNECTIONS + 2)

    def stuck_after_a_cut(self, **options):
        """These twins agree on all that both hear. So the primary must hear what its backup can't."""
        lab = self.start_site(**options)
        with Wrk(lab, self.site, CONNECTIONS, pause_ms=10) as wrk:
            lab.wait_for("answers", lambda _: wrk.progress() > 20 * CONNECTIONS)
            before = lab.status()
            lab.fault("cut primary")
            lab.wait_new_epoch(before)
            return wrk.stuck_connections()

    def test_no_connection_is_stuck_after_the_primary_is_cut_off(self):
        self.assertEqual(self.stuck_after_a_cut(), [])

    def test_with_an_early_release_some_would_be(self):
        """With storage, that output would still wait for both disks."""
        self.assertNotEqual(self.stuck_after_a_cut(plant="primary_releases_early", storage="none"), [])


def client_hello():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    outgoing = ssl.MemoryBIO()
    try:
        context.wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    except ssl.SSLWantReadError:
        pass
    return outgoing.read()


def random_and_key_share(connection):
    """From a ServerHello of TLS 1.3, which is not encrypted (RFC 8446, 4.1.3)."""
    kind, length = struct.unpack("!B2xH", receive(connection, 5))
    hello = receive(connection, length)
    assert (kind, hello[0]) == (22, 2), hello
    extensions = hello[39 + hello[38] + 5 :]
    while True:
        name, length = struct.unpack_from("!HH", extensions)
        if name == 51:
            return hello[6:38], extensions[8 : 4 + length]
        extensions = extensions[4 + length :]


class Keys(NginxTest):
    """The client does all that it can to make the server repeat itself."""

    PORTS = range(20000, 20008)

    def setUp(self):
        super().setUp()
        self.hello, self.drawn = client_hello(), collections.Counter()

    def assert_all_differ(self):
        self.assertEqual([value.hex() for value, count in self.drawn.items() if count > 1], [])
        print(len(self.drawn), "randoms and key shares")

    def shake_hands(self, lab):
        """The same hello from the same ports, all at once so that the twins race."""
        connections = []
        for port in self.PORTS:
            with lab.inside("clients"):
                connection = socket.socket()
            connections.append(connection)
            connection.settimeout(10)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            connection.bind((CLIENT_ADDRESSES[1], port))
            connection.connect((SERVICE_ADDRESS, HTTPS_PORT))
        for connection in connections:
            connection.sendall(self.hello)
        for connection in connections:
            with connection:
                self.drawn.update(random_and_key_share(connection))

    def assert_nothing_was_sent_two_ways(self, frames):
        """Two ciphertexts at one place in a stream would be two plaintexts under one nonce."""
        streams = {}
        for frame in frames:
            if not frame.is_tcp_from((SERVICE_ADDRESS, HTTPS_PORT)):
                continue
            sequence, ack = frame.sequence_and_ack
            # A new connection on the same ports has other numbers.
            stream = streams.setdefault((frame.data[30:38], (ack - 1) >> 16), {})
            end = 14 + int.from_bytes(frame.data[16:18], "big")
            payload = frame.data[34 + (frame.data[46] >> 4) * 4 : end]
            for place, byte in zip(itertools.count(sequence), payload):
                if stream.setdefault(place, byte) != byte:
                    self.fail(f"Byte {place} was sent as both {stream[place]} and {byte}.")
        self.assertGreater(sum(map(len, streams.values())), 100_000)

    def assert_nothing_comes_twice(self, lab):
        with Capture(lab, "clients", received=True) as capture:
            self.shake_hands(lab)
            with Repeating(lambda _: self.shake_hands(lab), pause_s=0.02) as client:
                self.ordeal(lab, client.progress)
        self.assert_nothing_was_sent_two_ways(capture.frames)

        for words in ("kill primary", "restart"):
            lab.fault(words)
        if self.storage is None:
            lab.wait_protected(30)
            self.shake_hands(lab)
            for words in ("kill a,b", "wipe a,b", "restart"):
                lab.fault(words)
        lab.wait_for("machine a", lambda status: status["machines"]["a"])
        lab.output_of("a", "create", "--discard-state", "--yes")
        lab.wait_protected()
        for _ in range(5):
            self.shake_hands(lab)
        self.assert_all_differ()

    def test_no_random_key_or_nonce_comes_twice_from_openssls_own_generator(self):
        self.assert_nothing_comes_twice(self.start_site("guest.environment=[]"))

    def test_nor_from_the_provider_with_which_racing_twins_agree(self):
        lab = self.start_site()
        for _ in range(20):
            self.shake_hands(lab)
        self.assertEqual(lab.status()["miscompares_total"], 0)
        self.assert_nothing_comes_twice(lab)
