"""A server's views of a file that began on the disk agree, through checkpoints and failovers."""

import contextlib
import os
import sqlite3
import tempfile
from pathlib import Path

from support import obliging
from support.obliging import ask
from support.servers import Repeating, ServerTest

# Each reader is there before its writer.
OPENING = """
import mmap, sqlite3
reader = sqlite3.connect("file:cards.db?mode=ro", uri=True)
reader.execute("select * from cards").fetchall()
writer = sqlite3.connect("cards.db", isolation_level=None)
seen = mmap.mmap(os.open("counter", os.O_RDONLY), 8, access=mmap.ACCESS_READ)
stored = mmap.mmap(os.open("counter", os.O_RDWR), 8)
def step():
    before = int(seen[:])
    writer.execute("insert into cards values (?)", [before])
    (rows,) = reader.execute("select count(*) from cards").fetchone()
    stored[:] = b"%8d" % (before + 1)
    return before, rows
"""


class Files(ServerTest):
    def test_readers_see_each_commit_and_each_store_through_the_ordeal(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        os.chmod(folder, 0o755)
        (folder / "counter").write_text("00000000")
        with contextlib.closing(sqlite3.connect(folder / "cards.db")) as database:
            database.execute("create table cards (number)")
        lab = self.start_server(obliging.COMMAND, verify=True)
        connection = self.connect(lab)
        self.assertIsNone(ask(connection, f"os.chdir('{folder}') or exec({OPENING!r}, globals())"))

        def step(number):
            self.assertEqual(ask(connection, "step()"), (number, number + 1))

        with Repeating(step) as client:
            self.ordeal(lab, client.progress)
