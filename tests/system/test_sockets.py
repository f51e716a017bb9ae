"""What a server sees of its sockets. Where Linux is the control, a bare server gets the same calls."""

import socket
import threading
import time

from lab.layout import CLIENT_ADDRESSES, SERVICE_PORT
from lab.network import tune
from support import SystemTest

# Its first client's lines are Python, and each is answered with its value or its error's name.
SERVER = f"""
import errno, fcntl, select, struct, termios, threading, time
from socket import *

def events(sock):
    poller = select.poll()
    poller.register(sock, select.POLLIN | select.POLLPRI | select.POLLOUT)
    return sum(bits for _, bits in poller.poll(0))

def ask(sock, request):
    return struct.unpack("i", fcntl.ioctl(sock, request, bytes(4)))[0]

def state(sock, at_mark=0x8905):
    return events(sock), ask(sock, termios.FIONREAD), ask(sock, at_mark)

def outcome(call, *arguments):
    try:
        return call(*arguments)
    except OSError as error:
        return errno.errorcode.get(error.errno, "timeout")

def dial(peer, count, port=0, payload=b""):
    links = [socket() for _ in range(count)]
    for link in links:
        link.setblocking(False)
        if port:
            link.setsockopt(SOL_SOCKET, SO_REUSEADDR, 1)
            link.bind(("", port))
        link.connect_ex(peer)
    for link in links:
        link.settimeout(5)
        link.sendall(payload)
    for link in links:
        assert link.recv(1) == b""
        link.close()

listener = create_server(("", {SERVICE_PORT}))
control = listener.accept()[0]
for line in control.makefile():
    control.sendall(repr(outcome(eval, line, globals())).encode() + b"\\n")
""".strip()
OTHER_PORT = SERVICE_PORT + 1
# Long enough for a segment to arrive on a busy machine.
SETTLE_S = 0.15


class Puppet:
    """The server above, and a record of all that it has answered."""

    def __init__(self, test, **options):
        self.lab = test.start_lab(guest=["/usr/bin/python3", "-I", "-c", SERVER], **options)
        self.connect = lambda port=SERVICE_PORT: test.connect(self.lab, 10, port)
        self.transcript = []
        self._control = test.enterContext(self.connect().makefile("rw", buffering=1))

    def do(self, line):
        print(line, file=self._control, flush=True)
        return self._control.readline().strip()

    def show(self, *lines):
        self.transcript += [(line, self.do(line)) for line in lines]

    def accept(self):
        """A client. The server's end of its connection is `peer`."""
        client = self.connect()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.do("(peer := listener.accept()[0]).setblocking(False)")
        return client


def send(client, *parts):
    """Those that end with "!" are sent as urgent, so that is the urgent byte."""
    for part in parts:
        client.send(part, socket.MSG_OOB if part.endswith(b"!") else 0)
    time.sleep(SETTLE_S)


def urgent_data(server):
    def steps(*calls):
        for call in calls:
            server.show(f"peer.{call}", "state(peer)")

    read, urgent = "recv(99)", "recv(9, MSG_OOB)"
    for inline in (0, 1):
        client = server.accept()
        server.do(f"peer.setsockopt(SOL_SOCKET, SO_OOBINLINE, {inline})")
        steps(urgent)
        send(client, b"ab!", b"cd")
        if inline and server.lab.status().get("backup"):
            server.lab.kill("primary")
        steps("recv(9, MSG_OOB | MSG_PEEK)", "recv(99, MSG_PEEK)", read)
        steps("recvmsg(9, 0, MSG_OOB)", urgent, "recv(99, MSG_PEEK)", read, read)
        send(client, b"!")
        steps("recv(9, MSG_PEEK)", read, urgent)
        send(client, b"e!", b"f!", b"g")
        steps("recv(99, MSG_WAITALL)", "recv(1)", read, urgent)
        send(client, b"h!")
        steps(read)
        send(client, b"i!", b"jkl")
        steps("recv_into(bytearray(9), 9, MSG_TRUNC)", urgent, read, read)


def option_values(server):
    server.do("(fresh := socket())")
    for option, values in {
        "SOL_SOCKET, SO_SNDBUF": (1, 50_000),
        "SOL_SOCKET, SO_RCVBUF": (1, 20_000),
        "SOL_SOCKET, SO_PRIORITY": (5,),
        "SOL_SOCKET, SO_REUSEPORT": (7, 0),
        "IPPROTO_IP, IP_TOS": (0x13,),
        "IPPROTO_IP, IP_TTL": (17, 256, -1),
        "IPPROTO_TCP, TCP_SYNCNT": (3, 0),
        "IPPROTO_TCP, TCP_DEFER_ACCEPT": (1, 5, 200, 0),
        "IPPROTO_TCP, TCP_USER_TIMEOUT": (1234, -1),
        "IPPROTO_TCP, TCP_NOTSENT_LOWAT": (16_384,),
    }.items():
        for value in values:
            server.show(f"fresh.setsockopt({option}, {value})", f"fresh.getsockopt({option})")
    server.show(
        "fresh.setsockopt(IPPROTO_TCP, TCP_CONGESTION, b'reno')",
        "fresh.setsockopt(IPPROTO_TCP, TCP_CONGESTION, b'nonesuch')",
        "fresh.getsockopt(IPPROTO_TCP, TCP_CONGESTION, 16)",
        "fresh.getsockopt(IPPROTO_TCP, TCP_QUICKACK)",
        "events(fresh)",
        "fresh.send(b'x')",
        "fresh.setsockopt(IPPROTO_IP, 24, 1), fresh.bind(('', 0)), fresh.getsockname()",
    )


def listeners(server):
    sharing = f"create_server(('', {OTHER_PORT}), reuse_port=True)"
    server.show(f"len(pair := [{sharing}, {sharing}])", f"create_server(('', {OTHER_PORT}))")
    for _ in range(40):
        server.connect(OTHER_PORT)
    time.sleep(SETTLE_S)
    server.show("[events(each) for each in pair]", "[each.close() for each in pair]")

    server.do(f"(lazy := create_server(('', {OTHER_PORT})))")
    server.do("lazy.setsockopt(IPPROTO_TCP, TCP_DEFER_ACCEPT, 1)")
    server.connect(OTHER_PORT)
    send(server.connect(OTHER_PORT), b"hello")
    server.show("lazy.accept()[0].recv(9, MSG_DONTWAIT)", "events(lazy)")
    server.show("len(select.select([lazy], [], [], 5)[0])", "len(lazy.accept())")

    server.do("threading.Timer(0.1, lazy.shutdown, [SHUT_RDWR]).start()")
    server.show("lazy.accept()", "lazy.shutdown(SHUT_RDWR)")


def a_client_that_does_not_read(server):
    server.accept()
    server.do("peer.setsockopt(SOL_SOCKET, SO_SNDBUF, 10_000)")
    server.do("peer.setsockopt(IPPROTO_TCP, TCP_USER_TIMEOUT, 1000)")
    server.show("peer.send(bytes(1 << 20)) < 150_000")
    server.show("peer.setblocking(True), peer.sendall(bytes(1 << 24))")


def peeks_that_wait_for_all(server):
    def peek(count, flags=0):
        server.show(f"len(peer.recv({count}, MSG_PEEK | MSG_WAITALL | {flags}))")

    def accept(seconds):
        client = server.accept()
        server.do("peer.setblocking(True)")
        server.do(f"peer.setsockopt(SOL_SOCKET, SO_RCVTIMEO, struct.pack('ll', {seconds}, 0))")
        return client

    client = accept(1)
    peek(10, socket.MSG_DONTWAIT)
    send(client, b"abc")
    peek(10, socket.MSG_DONTWAIT)
    peek(10)
    server.show("len(ends := socketpair()), ends[0].send(b'abc'), ends[1].recv(9, MSG_PEEK | MSG_WAITALL)")
    for count in 80_000, 300_000:
        client = accept(5)
        sender = threading.Thread(target=client.sendall, args=(bytes(count),))
        sender.start()
        peek(count)
        server.show(f"len(peer.recv({count}, MSG_WAITALL))")
        sender.join()
        server.do("listener.setsockopt(SOL_SOCKET, SO_RCVBUF, 200_000)")


def a_large_send_buffer(server):
    server.accept()
    server.do("peer.setsockopt(SOL_SOCKET, SO_SNDBUF, 200_000)")
    server.show("peer.send(bytes(1 << 20)) > 300_000")


class Sockets(SystemTest):
    cores = 2

    def assert_as_on_linux(self, *scripts):
        control, guest = Puppet(self, mode="kernel"), Puppet(self)
        for script in scripts:
            script(control)
            script(guest)
            self.maxDiff = None
            self.assertEqual(guest.transcript, control.transcript)

    def test_urgent_data_is_as_on_linux(self):
        self.assert_as_on_linux(urgent_data)

    def test_options_are_as_on_linux(self):
        self.assert_as_on_linux(option_values, listeners, a_client_that_does_not_read)

    def test_peeks_and_large_buffers_are_as_on_linux(self):
        self.assert_as_on_linux(peeks_that_wait_for_all, a_large_send_buffer)


class Dials(SystemTest):
    cores = 2

    def start(self, request_bytes):
        """The server, and a peer that closes first and then ignores any RST."""
        address = (CLIENT_ADDRESSES[0], OTHER_PORT)
        server = Puppet(self, set=[f"outbound.allow=['{address[0]}']"])
        tune(server.lab.layout, "clients", {"ipv4/tcp_rfc1337": 1})
        with server.lab.inside("clients"):
            listener = self.enterContext(socket.create_server(address, backlog=1000))
        self.addCleanup(listener.shutdown, socket.SHUT_RDWR)

        def serve():
            try:
                while True:
                    with listener.accept()[0] as link:
                        link.recv(request_bytes, socket.MSG_WAITALL)
            except OSError:
                pass  # the test is over

        threading.Thread(target=serve, daemon=True).start()
        return server, address

    def test_ports_come_round_to_a_peer_in_time_wait(self):
        server, address = self.start(0)
        for done in range(0, 34_000, 200):
            self.assertEqual(server.do(f"dial({address}, 200)"), "None", done)

    def test_one_port_is_used_again_and_again_also_after_a_failover(self):
        server, address = self.start(100_000)
        for done in range(20):
            if done == 10:
                server.lab.kill("primary")
            self.assertEqual(server.do(f"dial({address}, 1, 5555, bytes(100_000))"), "None", done)
            time.sleep(0.05)  # for the peer's last ACK to free the tuple
