"""A client's connection that writes down all that happens to it."""

import itertools
import random
import socket
import struct
import time
from dataclasses import dataclass, field

from audit import PORT

PATIENCE_S = 15
NOTABLE_WAIT_S = 0.05
TCP_REPAIR = 19
TIMER_US = struct.Struct("8xI")  # tcpi_rto


@dataclass
class Exchange:
    request: object
    sent_at: float
    answers: list = field(default_factory=list)
    answered_at: float = None  # stays None unless every answer came


@dataclass
class Record:
    habit: str
    port: int
    dialled_at: float
    exchanges: list = field(default_factory=list)
    received: bytearray = field(default_factory=bytearray)
    waits: list = field(default_factory=list)  # (from, until) of each notable one
    expected_end: str = None  # "fin" or "reset", if the server should end it
    end: str = None  # how the server did, or what else went wrong
    established: bool = False
    timer_s: float = 0  # after which its kernel would have repeated the first request


class Ended(Exception):
    pass


class Line:
    records = []
    patience_s = PATIENCE_S
    # The first connections last for the whole trial, so their ports don't come round again.
    ports = itertools.chain(range(10_000, 10_100), itertools.cycle(range(10_100, 30_000)))

    def __init__(self, route, habit, port=None, receive_buffer=None):
        source, server = route
        self.record = Record(habit, port or next(self.ports), time.time())
        self.records.append(self.record)
        self._taken = 0
        self._socket = socket.socket()
        self._socket.settimeout(self.patience_s)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if receive_buffer:
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, receive_buffer)
        self._try(self._socket.bind, (source, self.record.port))
        self._try(self._socket.connect, (server, PORT))
        self.record.established = True
        about = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TIMER_US.size)
        self.record.timer_s = TIMER_US.unpack(about)[0] / 1e6

    def _try(self, action, *arguments):
        try:
            return action(*arguments)
        except OSError as error:
            self._end("reset" if isinstance(error, ConnectionResetError) else repr(error))

    def _end(self, how):
        self.record.end = how
        self._socket.close()
        raise Ended

    def ask(self, requests, data, split=False):
        """Sends `data`, which stands for `requests`, and gives their exchanges."""
        exchanges = [Exchange(request, time.time()) for request in requests]
        self.record.exchanges += exchanges
        while data:
            count = random.randint(1, 60) if split else len(data)
            data = data[self._wait_for(self._socket.send, data[:count]) :]
            if data and split:
                time.sleep(random.choice((0, 0.001, 0.005)))
        return exchanges

    def _wait_for(self, action, argument):
        began = time.time()
        result = self._try(action, argument)
        if time.time() - began > NOTABLE_WAIT_S:
            self.record.waits.append((began, time.time()))
        return result

    def _receive(self):
        self.record.received += self._wait_for(self._socket.recv, 16384) or self._end("fin")

    def take(self, count):
        while len(self.record.received) < self._taken + count:
            self._receive()
        self._taken += count
        return bytes(self.record.received[self._taken - count : self._taken])

    def take_line(self):
        while (end := self.record.received.find(b"\n", self._taken)) < 0:
            self._receive()
        return self.take(end + 1 - self._taken)

    def half_close(self):
        self._try(self._socket.shutdown, socket.SHUT_WR)

    def await_end(self, how):
        self.record.expected_end = how
        try:
            self.take(1)
            self._end("surplus bytes")
        except Ended:
            pass

    def abandon(self, silently):
        """Resets it, or forgets it as a machine does that reboots."""
        if silently:
            self._socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._socket.close()
