"""The authorizer's messages (docs/testing/protocol.md), as dictionaries from field numbers to text."""

import struct
import time

FIXED = {3: 6, 4: 12, 7: 10, 11: 6, 38: 6, 39: 2, 41: 8, 42: 15, 49: 3, 70: 3}
LENGTH_DIGITS = {2: 2, 48: 3, 54: 3, 55: 3, 62: 3, 63: 3}
TYPE = 0  # The key of a message's type.
TERMINAL = "PYTHON01"


def frame(body):
    return struct.pack(">H", len(body)) + body


def pack(message, second_bitmap=False):
    """Gives the message with its length. A field of no known form is written as it stands."""
    fields = sorted(set(message) - {TYPE})
    second_bitmap = second_bitmap or any(field > 64 for field in fields)
    bitmap = sum(1 << 128 - field for field in fields) | second_bitmap << 127
    body = message[TYPE].encode() + bitmap.to_bytes(16, "big")[: 16 if second_bitmap else 8]
    for field in fields:
        if field in LENGTH_DIGITS:
            body += b"%0*d" % (LENGTH_DIGITS[field], len(message[field]))
        body += message[field].encode("latin-1")
    return frame(body)


def unpack(body):
    """Takes a message without its length. Raises ValueError if it is malformed."""
    if len(body) < 12:
        raise ValueError("a message is too short")
    place = 20 if body[4] & 0x80 else 12
    bitmap = int.from_bytes(body[4:place].ljust(16, b"\0"), "big")
    text = body.decode("latin-1")
    message = {TYPE: text[:4]}
    for field in range(2, 129):
        if not bitmap >> 128 - field & 1:
            continue
        if field in LENGTH_DIGITS:
            digits = text[place : place + LENGTH_DIGITS[field]]
            if not digits.isdigit():
                raise ValueError(f"field {field} has no length")
            place, size = place + len(digits), int(digits)
        elif field in FIXED:
            size = FIXED[field]
        else:
            raise ValueError(f"field {field} is unknown")
        message[field] = text[place : place + size]
        place += size
    if place != len(text):
        raise ValueError("a message's fields don't add up to its length")
    return message


def clock(seconds):
    return time.strftime("%m%d%H%M%S", time.gmtime(seconds))


def card_number(index):
    digits = f"4{index:014}"
    total = sum(sum(divmod(int(digit) * (2 - place % 2), 10)) for place, digit in enumerate(digits))
    return digits + str(-total % 10)


def request(kind, trace, fields):
    return {TYPE: kind, 7: clock(time.time()), 11: f"{trace:06}", 41: TERMINAL} | fields


def inquiry(trace, card):
    return request("0100", trace, {2: card_number(card), 3: "310000"})


def purchase(trace, card, cents):
    return inquiry(trace, card) | {3: "000000", 4: f"{cents:012}", 42: "TOLLBRIDGE00042", 49: "840"}


def echo(trace):
    return request("0800", trace, {70: "301"})


def download(trace, records):
    return request("0300", trace, {48: f"{records:04}"})


def record_letters(trace, record):
    first = (trace + 7 * record) % 26
    return ("ABCDEFGHIJKLMNOPQRSTUVWXYZ" * 40)[first : first + 999]


def fold_into_digest(digest, approval_code):
    for byte in approval_code.encode():
        digest = (digest ^ byte) * 0x100000001B3 % 2**64
    return digest
