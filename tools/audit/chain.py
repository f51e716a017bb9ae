"""The clients of chain_server.cc, and the judge of their answers."""

import random
import time

from audit.recorder import Line

MULTIPLIER = 1000003
GREETING = ("greeting", 0)
# Each letter's weight, and its greatest number.
COMMANDS = {
    "t": (10, 1),
    "m": (2, 600),
    "b": (1, 700_000),
    "u": (1, 300_000),
    "w": (1, 5),
    "o": (2, 5),
}


def any_command():
    letter = random.choices([*COMMANDS], [weight for weight, _ in COMMANDS.values()])[0]
    return letter, random.randint(1, COMMANDS[letter][1])


def spell(letter, number):
    return f"{letter} {number}{' ' * number if letter == 'u' else ''}\n"


def trade(line, commands, half_close=False):
    text = "".join(spell(*command) for command in commands if command != GREETING)
    exchanges = line.ask(commands, text.encode(), split=len(text) < 100)
    if half_close:
        line.half_close()
    for exchange in exchanges:
        letter, number = exchange.request
        exchange.answers = [line.take_line(), line.take(number if letter == "b" else 0)]
        exchange.answered_at = time.time()


def greeted(route, habit):
    line = Line(route, habit, receive_buffer=random.choice((None, 32768)))
    trade(line, [GREETING])
    line.record.exchanges[0].sent_at = line.record.dialled_at
    return line


def converse(line, stop, rounds):
    while rounds > 0 and not stop.wait(random.uniform(0, 0.1)):
        commands = [any_command() for _ in range(random.randint(1, 4))]
        # Uploads go first, or each side could wait for the other to read.
        trade(line, sorted(commands, key=lambda command: command[0] != "u"))
        rounds -= 1
    ending = random.choice(("client", "server", "reset"))
    if ending == "reset":
        line.ask([], b"r 0\n")
    else:
        trade(line, [("q" if ending == "server" else "t", 0)], half_close=ending == "client")
    line.await_end("reset" if ending == "reset" else "fin")


def resident(route, stop):
    converse(greeted(route, "resident"), stop, float("inf"))


def visitor(route, stop):
    while not stop.is_set():
        converse(greeted(route, "visitor"), stop, random.randint(0, 8))


HABITS = [resident, visitor] * 3
# A blocking server has one client at a time.
LONE_HABITS = [visitor]


def close_the_books(route):
    line = greeted(route, "closing")
    trade(line, [("m", 1), ("q", 0)])
    line.await_end("fin")


def judge(records, verdict):
    history = []
    for exchange in (each for record in records for each in record.exchanges if each.answers):
        words, letters = exchange.answers[0].split(), exchange.answers[1]
        if verdict.check("P2", len(words) == 3 and all(map(bytes.isdigit, words)), f"got {words}"):
            step, token, chain = map(int, words)
            history.append((step, token, chain, exchange))
            alphabets = b"abcdefghijklmnopqrstuvwxyz" * (len(letters) // 26 + 2)
            verdict.check("P2", alphabets.startswith(letters, step % 26), f"step {step}'s letters")
    history.sort(key=lambda entry: entry[0])
    verdict.check_order([entry[-1] for entry in history])
    last_step = last_chain = 0
    for step, token, chain, _ in history:
        follows = (step, chain) == (last_step + 1, (last_chain * MULTIPLIER + token) % 2**64)
        verdict.check("P1 P2 P4 P6", follows, f"step {step} does not follow from step {last_step}")
        last_step, last_chain = step, chain
