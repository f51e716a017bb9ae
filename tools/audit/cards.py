"""The authorizer's clients, and the judge of their answers. Written from docs/testing/protocol.md."""

import calendar
import collections
import random
import time

from audit.recorder import Line

# They are few, so that connections race for them. The clients' program says which they are.
CARD_COUNT = 12
CARDS = []
WIDTHS = {3: 6, 4: 12, 7: 10, 11: 6, 38: 6, 39: 2, 41: 8, 42: 15, 49: 3, 70: 3}
PREFIXES = {2: 2, 48: 3, 54: 3, 55: 3, 62: 3, 63: 3}
TYPE = 0
PURCHASE, REFUND, INQUIRY = "000000", "200000", "310000"
CLOCK_TOLERANCE_S = 2
ALPHABETS = "ABCDEFGHIJKLMNOPQRSTUVWXYZ" * 41


def encode(message):
    numbers = sorted(message.keys() - {TYPE})
    bits = sum(1 << (128 - number) for number in numbers)
    long = numbers[-1] > 64 or random.random() < 0.2
    body = message[TYPE].encode() + (bits | long << 127).to_bytes(16, "big")[: 16 if long else 8]
    for number in numbers:
        prefix = f"{len(message[number]):0{PREFIXES[number]}}" if number in PREFIXES else ""
        body += (prefix + message[number]).encode()
    return len(body).to_bytes(2, "big") + body


def decode(body):
    """Gives an empty message for one that can't be read."""
    try:
        at = 20 if body[4] & 0x80 else 12
        bits = int.from_bytes(body[4:at].ljust(16, b"\0"), "big")
        message = {TYPE: body[:4].decode()}
        for number in (number for number in range(2, 129) if bits >> (128 - number) & 1):
            start = at + PREFIXES.get(number, 0)
            at = start + (WIDTHS[number] if start == at else int(body[at:start]))
            message[number] = body[start:at].decode()
        return message if at == len(body) else {}
    except (LookupError, ValueError):
        return {}


def card_number(card):
    digits = f"4{card:014}"
    doubled = (int(digit) * (2 - place % 2) for place, digit in enumerate(reversed(digits)))
    return digits + str(-sum(sum(divmod(value, 10)) for value in doubled) % 10)


def request(kind, fields):
    clock = time.strftime("%m%d%H%M%S", time.gmtime())
    return {TYPE: kind, 7: clock, 11: f"{random.randrange(10**6):06}"} | fields


def inquiry(card):
    return request("0100", {2: card_number(card), 3: INQUIRY, 41: "AUDITOR1"})


def any_request():
    card, dice = random.choice(CARDS), random.random()
    if dice < 0.05:
        return request("0800", {70: "301"})
    if dice < 0.2:
        return inquiry(card)
    cents = 10**12 - 1 if random.random() < 0.03 else random.randrange(1, 10**5)
    message = inquiry(card) | {3: REFUND if dice < 0.3 else PURCHASE, 4: f"{cents:012}"}
    extra = random.choices(({}, {48: "HW"}, {55: "9F" * 400}), (90, 3, 7))[0]
    return message | {42: "AUDIT-MERCHANT1", 49: "840"} | extra


def trade(line, requests, split=False, half_close=False, rest_s=0):
    exchanges = line.ask(requests, b"".join(map(encode, requests)), split)
    if half_close:
        line.half_close()
    for exchange in exchanges:
        for _ in range(int(exchange.request[48]) if exchange.request[TYPE] == "0300" else 1):
            exchange.answers.append(line.take(int.from_bytes(line.take(2), "big")))
            time.sleep(rest_s)
        exchange.answered_at = time.time()
    if half_close:
        line.await_end("fin")


def some_requests(most):
    return [any_request() for _ in range(random.randint(1, most))]


def resident(route, stop):
    """Keeps one connection throughout."""
    line = Line(route, "resident")
    while not stop.wait(random.uniform(0, 0.1)):
        trade(line, some_requests(random.choice((1, 3, 20))), split=random.random() < 0.3)
    trade(line, some_requests(1), half_close=True)


def sleeper(route, stop):
    """Is idle through every fault."""
    line = Line(route, "sleeper")
    stop.wait()
    trade(line, some_requests(1), half_close=True)


def visitor(route, stop):
    while not stop.wait(0.05):
        trade(Line(route, "visitor"), some_requests(10), half_close=True)


def redialler(route, stop):
    port = None
    while not stop.wait(0.05):
        line = Line(route, "redialler", port)
        port = line.record.port
        trade(line, some_requests(3))
        time.sleep(random.choice((0, 0.1)))
        line.abandon(silently=random.random() < 0.5)


def slow_reader(route, stop):
    while not stop.is_set():
        line = Line(route, "slow reader", receive_buffer=random.choice((4096, 65536)))
        download = request("0300", {41: "AUDITOR2", 48: f"{random.randint(1, 900):04}"})
        trade(line, [download], half_close=True, rest_s=0.003)


HABITS = [resident] * 8 + [sleeper] + [visitor, redialler, slow_reader] * 3


def close_the_books(route):
    trade(Line(route, "closing"), [inquiry(card) for card in CARDS], half_close=True)


class Card:
    def __init__(self):
        self.balance, self.sequence, self.digest = 10**11, 0, 0xCBF29CE484222325

    def answer(self, asked, code):
        """Applies a request as one server would, and gives the fields that it would answer with."""
        fields = {39: "00"}
        if asked[3] == INQUIRY:
            fields[63] = f"{self.digest:016x}"
        else:
            self.sequence += 1
            after = self.balance + int(asked[4]) * (1 if asked[3] == REFUND else -1)
            if 0 <= after < 10**12:
                self.balance, fields[38] = after, code
                for byte in code.encode():
                    self.digest = (self.digest ^ byte) * 0x100000001B3 % 2**64
            else:
                fields[39] = "51" if after < 0 else "13"
        return fields | {54: f"0002840C{self.balance:012}", 62: f"{self.sequence:010}"}


def echoed(asked):
    fields = {number: asked[number] for number in (2, 3, 4, 11, 41, 49, 70) if number in asked}
    return fields | {TYPE: asked[TYPE][:2] + "10", 39: "00"}


def is_timely(clock, exchange):
    year = time.gmtime(exchange.sent_at).tm_year
    seconds = calendar.timegm(time.strptime(f"{year}{clock}", "%Y%m%d%H%M%S"))
    latest = exchange.answered_at or time.time()
    return exchange.sent_at - CLOCK_TOLERANCE_S <= seconds <= latest + CLOCK_TOLERANCE_S


def judge(records, verdict):
    histories = collections.defaultdict(list)
    for exchange in (exchange for record in records for exchange in record.exchanges):
        asked = exchange.request
        for index, answer in enumerate(map(decode, exchange.answers)):
            clock = answer.pop(7, None)
            verdict.check("P2", clock and is_timely(clock, exchange), f"field 7 was {clock}")
            if 2 in asked:
                histories[asked[2]].append((answer, exchange))
                continue
            expected = echoed(asked)
            if asked[TYPE] == "0300":
                expected[63] = ALPHABETS[(int(asked[11]) + 7 * index) % 26 :][:999]
            verdict.check("P2", answer == expected, f"answer {index} to a {asked[TYPE]} was wrong")

    def place(entry):
        return entry[0].get(62, ""), entry[1].request[3] == INQUIRY, entry[1].sent_at

    for history in histories.values():
        history.sort(key=place)
        verdict.check_order([exchange for _, exchange in history])
        card = Card()
        for answer, exchange in history:
            asked = exchange.request
            expected = echoed(asked) | card.answer(asked, answer.get(38, "?"))
            promises = "P1 P4 P6" if asked[3] == INQUIRY else "P1 P2 P6"
            if not verdict.check(promises, answer == expected, f"got {answer}, not {expected}"):
                verdict.check("P4", False, "a card's history has a gap or a fork")
                break
