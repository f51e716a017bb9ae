#!/usr/bin/env python3
"""Downloads a file from the authorizer as a slow reader, and checks every byte (docs/testing/load.md)."""

import argparse
import json
import os
import random
import re
import select
import socket
import sys
import time

sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))  # Python's -I leaves it out.
import iso8583

READ_BYTES = 4096
CLOCK_TOLERANCE_SECONDS = 2
PRICE_CENTS = 100
PROGRESS_RECORDS = 500


def say(line):
    print(line, file=sys.stderr, flush=True)


class SlowReader:
    """A connection that reads at a limited rate, with pauses, and times its waits for data."""

    def __init__(self, options):
        self.options = options
        self.socket = socket.socket()
        # Before connecting, so that it limits the window that is offered.
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, options.receive_buffer)
        if options.source:
            self.socket.bind((options.source, 0))
        self.unsent = b""
        self.unread = b""
        self.bytes = 0
        self.longest_wait = 0.0
        self.next_read = self.last_pause = time.monotonic()

    def connect(self):
        address, _, port = self.options.server.partition(":")
        self.socket.settimeout(self.options.patience)
        self.socket.connect((address, int(port or 8583)))
        self.socket.setblocking(False)

    def send(self, messages):
        """They leave while we wait to read, since the server may not read until we do."""
        self.unsent += b"".join(map(iso8583.pack, messages))

    def receive(self):
        return iso8583.unpack(self.take(int.from_bytes(self.take(2), "big")))

    def hang_up(self):
        self.socket.shutdown(socket.SHUT_WR)
        if self.unread or self.read():
            raise ValueError("bytes came after the last answer")

    def take(self, size):
        while len(self.unread) < size:
            data = self.read()
            if not data:
                raise ConnectionError("the server closed the connection")
            self.unread += data
        taken, self.unread = self.unread[:size], self.unread[size:]
        return taken

    def read(self):
        self.dawdle()
        began = time.monotonic()
        readable = False
        while not readable:
            left = max(0, began + self.options.patience - time.monotonic())
            writers = [self.socket] if self.unsent else []
            readable, writable, _ = select.select([self.socket], writers, [], left)
            self.longest_wait = max(self.longest_wait, time.monotonic() - began)
            if writable:
                self.unsent = self.unsent[self.socket.send(self.unsent) :]
            elif not readable:
                raise TimeoutError(f"nothing came for {self.options.patience} s")
        data = self.socket.recv(READ_BYTES)
        self.bytes += len(data)
        if self.options.rate_kb:
            # A little lateness is made up for, so that oversleeping doesn't lower the rate.
            self.next_read = max(self.next_read, time.monotonic() - 0.01)
            self.next_read += len(data) / (self.options.rate_kb * 1000)
        return data

    def dawdle(self):
        every = self.options.pause_every
        if every and time.monotonic() - self.last_pause >= every:
            time.sleep(self.options.pause)
            self.last_pause = time.monotonic()
        time.sleep(max(0, self.next_read - time.monotonic()))


class Session:
    """Checks each answer against the one that is due. Raises ValueError at a wrong one."""

    def __init__(self, options, reader):
        self.options = options
        self.reader = reader
        self.records = self.purchases = 0
        self.balance = self.sequence = self.digest = 0
        self.earliest_clock = int(time.time()) - CLOCK_TOLERANCE_SECONDS

    def run(self):
        options = self.options
        self.reader.connect()
        say("connected")
        traces = iter(random.sample(range(10**6), options.hw_before + options.hw_after + 3))
        requests = [iso8583.download(next(traces), options.records)]
        if options.hw_before or options.hw_after:
            self.learn_card(iso8583.inquiry(next(traces), options.card))
            for place in [0] * options.hw_before + [sys.maxsize] * options.hw_after:
                purchase = iso8583.purchase(next(traces), options.card, PRICE_CENTS)
                requests.insert(place, purchase | {48: "HW"})
            requests.append(iso8583.inquiry(next(traces), options.card))
        self.reader.send(requests)
        for request in requests:
            if request[iso8583.TYPE] == "0300":
                self.check_download(request)
            elif 4 in request:
                self.check_purchase(request)
            else:
                fields = self.card_fields(request) | {63: f"{self.digest:016x}"}
                self.check(request, self.reader.receive(), fields)
        self.reader.hang_up()

    def learn_card(self, inquiry):
        self.reader.send([inquiry])
        answer = self.reader.receive()
        if not {54, 62, 63} <= answer.keys():
            raise ValueError(f"the opening inquiry got response code {answer.get(39)}")
        self.balance, self.sequence = int(answer[54][8:]), int(answer[62])
        self.digest = int(answer[63], 16)

    def check_download(self, request):
        for record in range(self.options.records):
            letters = iso8583.record_letters(int(request[11]), record)
            self.check(request, self.reader.receive(), {iso8583.TYPE: "0310", 63: letters})
            self.records += 1
            if self.records % PROGRESS_RECORDS == 0:
                say(f"progress records={self.records} bytes={self.reader.bytes}")

    def check_purchase(self, request):
        answer = self.reader.receive()
        code = answer.get(38, "")
        if not re.fullmatch("[0-9A-Z]{6}", code):
            raise ValueError(f"purchase {self.purchases} has the approval code {code!r}")
        self.balance -= PRICE_CENTS
        self.sequence += 1
        self.digest = iso8583.fold_into_digest(self.digest, code)
        fields = self.card_fields(request) | {4: request[4], 38: code, 49: request[49]}
        self.check(request, answer, fields)
        self.purchases += 1

    def card_fields(self, request):
        standing = {54: f"0002840C{self.balance:012}", 62: f"{self.sequence:010}"}
        return {iso8583.TYPE: "0110", 2: request[2], 3: request[3]} | standing

    def check(self, request, answer, fields):
        # The server's clock never goes back, so neither does our search for its second.
        while iso8583.clock(self.earliest_clock) != answer.get(7):
            self.earliest_clock += 1
            if self.earliest_clock > time.time() + CLOCK_TOLERANCE_SECONDS:
                raise ValueError(f"after {self.records} records, field 7 is {answer.get(7)!r}")
        wanted = fields | {7: answer[7], 11: request[11], 39: "00", 41: request[41]}
        if answer != wanted:
            wrong = sorted({field for field, _ in answer.items() ^ wanted.items()})
            raise ValueError(f"after {self.records} records, fields {wrong} are wrong")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--server", default="127.0.0.1:8583", help="ADDRESS[:PORT]")
    add("--source", help="our own address")
    add("--records", type=int, default=9999)
    add("--rate-kb", type=float, default=2000, help="thousands of bytes a second; 0: no limit")
    add("--receive-buffer", type=int, default=65536, help="bytes")
    add("--pause-every", type=float, default=0, help="seconds of reading between pauses")
    add("--pause", type=float, default=1, help="seconds")
    add("--hw-before", type=int, default=0, help="purchases with 48=HW before the download")
    add("--hw-after", type=int, default=0, help="and after it")
    add("--card", type=int, default=0)
    add("--patience", type=float, default=30, help="seconds")
    add("--max-stall-ms", type=float, default=float("inf"))
    options = parser.parse_args()
    if not 1 <= options.records <= 9999:
        parser.error("--records must be from 1 to 9999")
    return options


def main():
    options = parse_options()
    reader = SlowReader(options)
    session = Session(options, reader)
    problems = []
    began = time.monotonic()
    try:
        session.run()
    except (OSError, ValueError) as error:
        problems.append(str(error))
    stall_ms = round(reader.longest_wait * 1000, 3)
    if stall_ms > options.max_stall_ms:
        problems.append(f"a stall of {stall_ms} ms is over the limit of {options.max_stall_ms} ms")
    for problem in problems:
        say(f"problem {problem}")
    result = {
        "ok": not problems,
        "problems": problems,
        "records": session.records,
        "bytes": reader.bytes,
        "purchases": session.purchases,
        "duration_s": round(time.monotonic() - began, 3),
        "longest_stall_ms": stall_ms,
    }
    print(json.dumps(result))
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
