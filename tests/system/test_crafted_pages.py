"""Contents that a client chooses can't make a write vanish at a failover."""

import random
from collections import Counter

from support import obliging
from support.faults import FaultTest

PAGES = 32768
GUESSES_IN_A_SEGMENT = 100
PAGES_IN_A_REQUEST = 256
# XXH3 adds its seed to these two before it mixes in a page's words at offsets 512 and 640.
XXH3_SECRETS = (0xCB00C391BB52283C, 0x4EF90DA297486471)
# Any bit will do if it is the same in both sums. This one is for nine seeds in ten.
BIT = 512

# Only the primary makes the write, so the backup is left with each page's crafted double. Pages are
# sent as hashes only if they were rewritten whole, and while most such pages are equal in both.
SETUP = f"""exec('''
import mmap, struct
memory = mmap.mmap(-1, {PAGES} * 4096, mmap.MAP_PRIVATE)
equal = mmap.mmap(-1, 3 * {PAGES_IN_A_REQUEST} * 4096, mmap.MAP_PRIVATE)
def real_pid():
    return int(open("/proc/self/status").read().partition("Pid:")[2].split()[0])
def write(first, guesses, primary):
    value = {BIT} if real_pid() == primary else 0
    equal[:] = bytes([equal[0] + 1]) * len(equal)
    for page, guess in enumerate(guesses, first):
        memory[page * 4096 : page * 4096 + 4096] = b"x" * 4096
        struct.pack_into("<II120xII", memory, page * 4096 + 512, value, 0, {BIT} - value, guess)
    return int(value != 0)
''')"""


def likeliest_guesses():
    """A page and its double have one XXH3 if their guess is right for the link's seed."""
    seeds = random.Random(1)

    def right_guess(seed):
        return ((XXH3_SECRETS[0] + seed) ^ (XXH3_SECRETS[1] + seed)) >> 32 & 0xFFFFFFFF

    counts = Counter(right_guess(seeds.getrandbits(64)) for _ in range(1_000_000))
    return [guess for guess, _ in counts.most_common(PAGES)]


class CraftedPages(FaultTest):
    def test_pages_that_collide_under_a_seeded_hash_keep_their_writes(self):
        guesses = likeliest_guesses()
        lab = self.start_lab(guest=obliging.COMMAND, cards=None, inject="stack")
        connection = self.connect(lab)
        self.assertIsNone(obliging.ask(connection, SETUP))
        connection.sendall(b"10**8 + real_pid()")
        with connection.makefile() as answers:
            primary = int(answers.read(9)) - 10**8
        # The server takes each read for a request, so none may be longer than a segment.
        self.assertIsNone(obliging.ask(connection, "exec('guesses = []')"))
        for first in range(0, PAGES, GUESSES_IN_A_SEGMENT):
            some = guesses[first : first + GUESSES_IN_A_SEGMENT]
            self.assertIsNone(obliging.ask(connection, f"guesses.extend({some})"))
        for first in range(0, PAGES, PAGES_IN_A_REQUEST):
            some = f"guesses[{first}:{first + PAGES_IN_A_REQUEST}]"
            self.assertEqual(obliging.ask(connection, f"write({first}, {some}, {primary})"), 1)
        self.assertGreaterEqual(lab.status()["checkpoints_total"], PAGES // PAGES_IN_A_REQUEST)
        self.fail_over(lab)
        written = f"memory[513::4096].count({BIT >> 8})"
        self.assertEqual(obliging.ask(connection, written), PAGES)
