"""Judges a capture taken on the clients' side. It sees what a client's kernel would hide."""

import bisect
import collections
import socket
import struct

from audit.stalls import MOST_STALL_S

IPV4 = b"\x08\x00"
HEADER = "!2xHIIxBH"
FIN, SYN, RST, ACK = 0x01, 0x02, 0x04, 0x10
# A machine that sends this soon before and after another one has overlapped with it.
OVERLAP_S = 0.5
# A join or a drop is logged within this of the next sender's first segment.
LOGGED_WITHIN_S = 0.1
# A lab's queue of packets is served by several cores, so its frames may pass one another.
PASSING_S = 0.01
# After an outage the service asks each client for a fresh timestamp, and gives up within this.
ASKING_S = 1
# Beyond this, a sequence number belongs to an earlier connection from the same port.
MOST_STREAM_BYTES = 1 << 27
MOST_GAP_BYTES = 1 << 20
QUESTION_LAG_BYTES = 2
NO_OPERATION, WINDOW_SCALE, SACK, TIMESTAMPS = 1, 3, 5, 8


def frames(path):
    with open(path, "rb") as file:
        file.read(24)
        while len(header := file.read(16)) == 16:
            seconds, microseconds, size, _ = struct.unpack("IIII", header)
            yield seconds + microseconds / 1e6, file.read(size)


def option(kind, options):
    """Gives its value, which is empty if it is not there."""
    while len(options) > 2 and options[0] not in (0, kind):
        options = options[1 if options[0] == NO_OPERATION else max(2, options[1]) :]
    return options[2 : options[1]] if len(options) > 2 and options[0] == kind else b""


def tcp_of(frame):
    """Gives the segment, its options and its payload."""
    segment = frame[14 + (frame[14] & 15) * 4 : 14 + int.from_bytes(frame[16:18], "big")]
    header_bytes = (segment[12] >> 4) * 4
    return segment, segment[20:header_bytes], segment[header_bytes:]


class Stream:
    """What the service sent on one connection."""

    def __init__(self, sequence, acknowledgement, window, options):
        self.first, self.client_first = sequence + 1, acknowledgement
        self.data, self.known, self.acknowledged = bytearray(), bytearray(), 0
        self.scale, self.offered = int.from_bytes(option(WINDOW_SCALE, options), "big"), window
        self.clock = option(TIMESTAMPS, options)[:4]
        self.client_sent = 0
        self.owes_ack_since = None
        self.own_acks = collections.Counter()  # the highest of each machine
        self.newest = None, 0, 0  # the machine, IP ID and time of the last segment to be made

    def was_passed(self, frame, at):
        """A machine's IP IDs count its segments, so they show in which order it made them."""
        machine, number = frame[6:12], int.from_bytes(frame[18:20], "big")
        same, newest, since = self.newest
        if machine == same and at < since + PASSING_S and 0 < (newest - number) % 2**16 < 2**15:
            return True
        self.newest = machine, number, at
        return False

    def may_lag(self, machine, at, acknowledged, stamps, outages):
        """A primary that goes alone after an outage can't know its backup's last ACK, and makes no
        new one until it has a timestamp to echo. A client ignores an old ACK."""
        just_after = any(end < at < end + ASKING_S for _, end in outages)
        keeps_own_word = acknowledged >= self.own_acks[machine]
        return just_after and keeps_own_word and stamps[4:] == bytes(4)

    def is_question(self, position, acknowledgement):
        """A keepalive whose ACK is old by just so much. No client takes anything from it."""
        lag = (self.client_first + self.acknowledged - acknowledgement) % 2**32
        return lag == QUESTION_LAG_BYTES and (position + 2) % 2**32 < len(self.data) + 2

    def note_ack(self, machine, at, acknowledged):
        """An old ACK is made good only by one that comes in time."""
        self.own_acks[machine] = max(self.own_acks[machine], acknowledged)
        if acknowledged >= self.acknowledged and at < (self.owes_ack_since or at) + MOST_STALL_S:
            self.owes_ack_since = None
        self.acknowledged = max(self.acknowledged, acknowledged)

    def note_clients(self, segment, payload):
        start = (int.from_bytes(segment[4:8], "big") - self.client_first) % 2**32
        if start < MOST_STREAM_BYTES:
            self.client_sent = max(self.client_sent, start + len(payload) + (segment[13] & FIN))

    def was_sent(self, block):
        """A SACK block is output too, and may name only what the client has sent."""
        left, right = ((edge - self.client_first) % 2**32 for edge in block)
        return left < right <= self.client_sent

    def keeps_time(self, stamps):
        """A client may silently drop a segment whose timestamp is missing, or has gone back."""
        before, self.clock = self.clock, stamps[:4]
        advance = int.from_bytes(self.clock, "big") - int.from_bytes(before, "big")
        return len(before) == len(self.clock) and advance % 2**32 < 2**31

    def add(self, at, payload):
        """Says whether the bytes agree with any sent there before, and whether some are new."""
        end = at + len(payload)
        for array in (self.data, self.known):
            array += bytes(max(0, end - len(array)))
        old, known = self.data[at:end], self.known[at:end]
        agrees = old == payload or 1 not in known
        agrees = agrees or all(was == now for was, now, seen in zip(old, payload, known) if seen)
        self.data[at:end], self.known[at:end] = payload, b"\1" * len(payload)
        return agrees, 0 in known


class Senders:
    """Which machine's term it is to send the service's segments, by their source MAC addresses.

    That is the backup while there is one, and otherwise the primary. ARP shows nothing of it, since
    it is always the primary's.
    """

    def __init__(self, path, service, spans):
        self.times = collections.defaultdict(list)  # of each machine's segments
        for at, frame in frames(path):
            if frame[12:14] == IPV4 and frame[26:30] == service:
                self.times[frame[6:12]].append(at)
        for times in self.times.values():
            times.sort()
        self.switchovers, self.turns = [*spans.switchovers], [*spans.turns]
        self.current, self.former, self.began, self.terms = None, None, 0, 0

    def sends_soon(self, machine, after):
        times = self.times[machine]
        following = bisect.bisect_right(times, after)
        return following < len(times) and times[following] < after + OVERLAP_S

    def is_late(self, machine, at):
        """Takes each segment in order. A late one is from a machine whose term is over. A backup
        that was dropped may soon be back, but then the machine that stood in has fallen silent, or
        else the logs have a join or a drop. Each of those explains one change of sender."""
        if machine == self.current:
            return False
        is_back = machine == self.former and at < self.began + OVERLAP_S
        if turn := next((each for each in self.turns if abs(each - at) < LOGGED_WITHIN_S), None):
            self.turns.remove(turn)
        elif is_back and self.sends_soon(self.current, at):
            return True
        self.current, self.former, self.began = machine, self.current, at
        self.terms += 1
        if span := next((each for each in self.switchovers if each[0] < at < each[1]), None):
            self.switchovers.remove(span)
            self.former = None
        return False


def judge_announcers(announcements, spans, verdict):
    """Only the primary speaks ARP for the service. One that was replaced may overlap with its
    successor for a moment. After that it would draw the clients back, which no fault explains."""
    current, former, began = None, None, 0
    starts, changes = [start for start, _ in spans.successions], collections.Counter()
    for at, machine in announcements:
        if machine == current or (machine == former and at < began + OVERLAP_S):
            continue
        if current:
            changes[fault := bisect.bisect_right(starts, at) - 1] += 1
            explained = fault >= 0 and changes[fault] <= spans.successions[fault][1]
            verdict.check("P5", explained, f"another machine claimed the address at {at:.3f}")
        current, former, began = machine, current, at


def judge(path, service_address, records, spans, verdict, has_queue=False):
    service = socket.inet_aton(service_address)
    streams = collections.defaultdict(list)  # of each port, in turn
    echoable = collections.defaultdict(lambda: {b"", bytes(4)})  # of each port
    senders, announcements = Senders(path, service, spans), []
    for at, frame in frames(path):
        is_arp = frame[12:14] == b"\x08\x06"
        if (frame[28:32] if is_arp else frame[26:30]) != service:
            if not is_arp:
                segment, options, payload = tcp_of(frame)
                port = int.from_bytes(segment[:2], "big")
                echoable[port].add(option(TIMESTAMPS, options)[:4])
                if streams[port]:
                    streams[port][-1].note_clients(segment, payload)
            continue
        silent = any(start < at < end for start, end in spans.silences)
        verdict.check("P5", not silent, f"the service spoke without a lease at {at:.3f}")
        if is_arp:
            announcements.append((at, frame[6:12]))
            continue

        late = senders.is_late(frame[6:12], at)
        segment, options, payload = tcp_of(frame)
        port, sequence, acknowledgement, flags, window = struct.unpack_from(HEADER, segment)
        stamps, where = option(TIMESTAMPS, options), f"to port {port} at {at:.3f}"
        verdict.check("P2", stamps[4:] in echoable[port], f"an echo was invented, {where}")
        stream = streams[port][-1] if streams[port] else None
        if flags & SYN:
            if stream is None or stream.client_first != acknowledgement:
                streams[port].append(Stream(sequence, acknowledgement, window, options))
            continue
        if stream is None or flags & (RST | ACK) != ACK:
            continue
        position = (sequence - stream.first) % 2**32
        if not payload and stream.is_question(position, acknowledgement):
            acknowledgement += QUESTION_LAG_BYTES
            verdict.count("questions")
        if position == 2**32 - 1 and not payload:  # a keepalive, before the stream's first byte
            position = 0
        acknowledged = (acknowledgement - stream.client_first) % 2**32
        if position > len(stream.data) + MOST_GAP_BYTES or acknowledged > MOST_STREAM_BYTES:
            continue
        agrees, is_new = stream.add(position, payload)
        verdict.check("P2", stream.keeps_time(stamps), f"a timestamp left or went back, {where}")
        verdict.check("P1 P2", agrees, f"other bytes were sent in the same place, {where}")
        verdict.check("P5", not (late and is_new), f"two machines at once sent new bytes {where}")
        for block in struct.iter_unpack("!II", option(SACK, options)):
            verdict.check("P1", stream.was_sent(block), f"a SACK block was invented, {where}")
            verdict.count("SACK blocks")
        offered = acknowledged + (window << stream.scale)
        if has_queue and stream.was_passed(frame, at):
            verdict.count("frames out of order")
        elif not late:
            kept = acknowledged >= stream.acknowledged
            if not kept and stream.may_lag(frame[6:12], at, acknowledged, stamps, spans.outages):
                kept, stream.owes_ack_since = True, stream.owes_ack_since or at
                verdict.count("old ACKs after an outage")
            verdict.check("P1", kept, f"an acknowledgement was taken back, {where}")
            kept = offered >= stream.offered
            verdict.check("P1", kept, f"an offer of window was taken back, {where}")
        stream.note_ack(frame[6:12], at, acknowledged)
        stream.offered = max(stream.offered, offered)

    for port, each in streams.items():
        for since in filter(None, (stream.owes_ack_since for stream in each)):
            verdict.check("P1", False, f"an old ACK stood, to port {port} at {since:.3f}")
    judge_announcers(announcements, spans, verdict)
    verdict.count("senders in turn", senders.terms)
    # Whatever the capture lacks would pass for silence.
    verdict.check("P5", any(streams.values()), "the capture shows no connection")
    for record in (record for record in records if record.received):
        seen = any(stream.data.startswith(record.received) for stream in streams[record.port])
        verdict.check("P2", seen, f"port {record.port} got bytes that the capture does not show")
