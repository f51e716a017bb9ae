"""What a server's own bug may cost it: its connections and its other memory, but not its files or its store."""

from support import obliging
from support.obliging import ask

# `pay()` counts in a memfd of systemd's store, and in a file. It gives both counts.
BOOKS = """
import mmap, os, socket
stored = 3 if "LISTEN_FDS" in os.environ else os.memfd_create("books")
os.ftruncate(stored, 4096)
books = mmap.mmap(stored, 4096)
with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
    manager.connect(os.environ["NOTIFY_SOCKET"].replace("@", chr(0)))
    socket.send_fds(manager, [b"FDSTORE=1"], [stored])
def pay():
    books[0] += 1
    with open("/tmp/own-bugs-payments", "ab") as file:
        file.write(b"$")
        return books[0], file.tell()
"""


def keeping_books(first_statement="pass"):
    """The obliging server's command."""
    return [*obliging.COMMAND[:-1], f"{BOOKS}{first_statement}{obliging.SERVER}"]


def wait_until_ended(lab):
    """Without storage: the guests have outlasted their servers, and are a pair again."""
    return lab.wait_for("an ended server", lambda now: "or crashed" in now.get("note", "") and now["protected"], 30)


def restart(lab, *options):
    lab.output_of(lab.status()["primary"] or "a", "restart", "--yes", *options)


def assert_restart_keeps(test, lab, payments, *options):
    restart(lab, *options)
    test.assertEqual(ask(test.connect(lab, 30), "pay()"), (payments + 1, payments + 1))
