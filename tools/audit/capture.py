"""Judges a capture taken on the clients' side. It sees what a client's kernel would hide."""

import collections
import socket
import struct

HEADER = "!2xHIIxBH"
SYN, RST, ACK = 0x02, 0x04, 0x10
# No machine can rejoin and take over this soon after it was replaced.
LEAST_TURN_S = 0.5
# Beyond this, a sequence number belongs to an earlier connection from the same port.
MOST_STREAM_BYTES = 1 << 27
MOST_GAP_BYTES = 1 << 20
NO_OPERATION, WINDOW_SCALE, TIMESTAMPS = 1, 3, 8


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

    def __init__(self, sequence, acknowledgement, options):
        self.first, self.client_first = sequence + 1, acknowledgement
        self.data, self.known, self.acknowledged = bytearray(), bytearray(), 0
        self.scale, self.offered = int.from_bytes(option(WINDOW_SCALE, options), "big"), 0
        self.clock = option(TIMESTAMPS, options)[:4]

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


def judge(path, service_address, records, spans, verdict):
    service = socket.inet_aton(service_address)
    streams = collections.defaultdict(list)  # of each port, in turn
    echoable = collections.defaultdict(lambda: {b"", bytes(4)})  # of each port
    speaker, former, turn_began = None, None, 0
    handovers = [*spans.handovers]
    for at, frame in frames(path):
        is_arp = frame[12:14] == b"\x08\x06"
        if (frame[28:32] if is_arp else frame[26:30]) != service:
            if not is_arp:
                segment, options, _ = tcp_of(frame)
                echoable[int.from_bytes(segment[:2], "big")].add(option(TIMESTAMPS, options)[:4])
            continue
        silent = any(start < at < end for start, end in spans.silences)
        verdict.check("P5", not silent, f"the service spoke without a vote at {at:.3f}")
        late = frame[6:12] == former and at < turn_began + LEAST_TURN_S
        if frame[6:12] != speaker and not late:
            speaker, former, turn_began = frame[6:12], speaker, at
            # One that yielded may return. If it does, it is its successor that must be silent.
            if handover := next((each for each in handovers if each[0] < at < each[1]), None):
                handovers.remove(handover)
                former = None
            verdict.count("speakers in turn")
        if is_arp:
            continue

        segment, options, payload = tcp_of(frame)
        port, sequence, acknowledgement, flags, window = struct.unpack_from(HEADER, segment)
        stamps, where = option(TIMESTAMPS, options), f"to port {port} at {at:.3f}"
        verdict.check("P2", stamps[4:] in echoable[port], f"an echo was invented, {where}")
        stream = streams[port][-1] if streams[port] else None
        if flags & SYN:
            if stream is None or stream.client_first != acknowledgement:
                streams[port].append(Stream(sequence, acknowledgement, options))
            continue
        if stream is None or flags & (RST | ACK) != ACK:
            continue
        position = (sequence - stream.first) % 2**32
        if position == 2**32 - 1 and not payload:  # a keepalive, before the stream's first byte
            position = 0
        acknowledged = (acknowledgement - stream.client_first) % 2**32
        if position > len(stream.data) + MOST_GAP_BYTES or acknowledged > MOST_STREAM_BYTES:
            continue
        agrees, is_new = stream.add(position, payload)
        verdict.check("P2", stream.keeps_time(stamps), f"a timestamp left or went back, {where}")
        verdict.check("P1 P2", agrees, f"other bytes were sent in the same place, {where}")
        verdict.check("P5", not (late and is_new), f"a replaced primary sent new bytes {where}")
        offered = acknowledged + (window << stream.scale)
        if not late:
            kept = acknowledged >= stream.acknowledged
            verdict.check("P1", kept, f"an acknowledgement was taken back, {where}")
            kept = offered > stream.offered - (1 << stream.scale)  # scaling rounds it down
            verdict.check("P1", kept, f"an offer of window was taken back, {where}")
        stream.acknowledged = max(stream.acknowledged, acknowledged)
        stream.offered = max(stream.offered, offered)

    # Whatever the capture lacks would pass for silence.
    verdict.check("P5", streams, "the capture shows no connection")
    for record in (record for record in records if record.received):
        seen = any(stream.data.startswith(record.received) for stream in streams[record.port])
        verdict.check("P2", seen, f"port {record.port} got bytes that the capture does not show")
