"""Runs among a lab's clients until its input ends, and then saves what they recorded."""

import contextlib
import os
import pickle
import sys
import threading

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))

from audit import cards, chain
from audit.recorder import Ended, Line


def follow(habit, *arguments):
    with contextlib.suppress(Ended):
        habit(*arguments)


def main(guest, first_card, source, server, path, patience_s):
    Line.patience_s = float(patience_s)
    cards.CARDS += range(int(first_card), int(first_card) + cards.CARD_COUNT)
    kind = cards if guest == "authorizer" else chain
    route, stop = (source, server), threading.Event()
    threading.excepthook = lambda failure: (sys.excepthook(*failure[:3]), os._exit(2))
    habits = chain.LONE_HABITS if guest == "blocking" else kind.HABITS
    threads = [threading.Thread(target=follow, args=(habit, route, stop)) for habit in habits]
    for thread in threads:
        thread.start()
    sys.stdin.read()
    stop.set()
    for thread in threads:
        thread.join()
    follow(kind.close_the_books, route)
    with open(path, "wb") as file:
        pickle.dump(Line.records, file)


main(*sys.argv[1:])
