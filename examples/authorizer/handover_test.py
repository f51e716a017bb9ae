"""One build of the authorizer hands over to the next, on bare Linux. Run by CTest from the build folder."""

import fcntl
import os
import re
import select
import socket
import subprocess
import tempfile
import unittest

import iso8583
from bare_server import read_frames


class Manager:
    """Stands in for systemd's store of descriptors."""

    def __init__(self, test):
        self.test = test
        self.path = os.path.join(test.enterContext(tempfile.TemporaryDirectory()), "notify")
        self.socket = test.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.socket.bind(self.path)
        self.stored = []

    def start(self, *options):
        """Returns the port, or None if the server exits."""

        def place_descriptors():
            copies = [fcntl.fcntl(fd, fcntl.F_DUPFD_CLOEXEC, 3 + len(self.stored)) for _, fd in self.stored]
            for number, fd in enumerate(copies, 3):
                os.dup2(fd, number)

        environment = {
            "NOTIFY_SOCKET": self.path,
            "FDSTORE": "1000",
            "LISTEN_FDS": str(len(self.stored)),
            "LISTEN_FDNAMES": ":".join(name for name, _ in self.stored),
        }
        script = 'LISTEN_PID=$$ exec "$@"' if self.stored else 'exec "$@"'
        self.process = self.test.enterContext(
            subprocess.Popen(
                ["sh", "-c", script, "sh", "./authorizer", "--port", "0", *options],
                env=os.environ | environment,
                stdout=subprocess.PIPE,
                close_fds=False,
                preexec_fn=place_descriptors,
            )
        )
        self.test.addCleanup(self.process.kill)
        return int(re.search(rb"port (\d+)", self.process.stdout.readline())[1]) if self._is_told_ready() else None

    def stop(self):
        self.process.terminate()
        self._is_told_ready()
        self.test.assertEqual(self.process.returncode, 0)

    def _is_told_ready(self):
        while self.process.poll() is None:
            if not select.select([self.socket], [], [], 0.01)[0]:
                continue
            text, fds, _, _ = socket.recv_fds(self.socket, 4096, 253)
            fields = dict(line.split("=") for line in text.decode().splitlines())
            for fd in fds:
                os.set_inheritable(fd, False)
            if "FDSTORE" in fields:
                self.stored[:0] = [(fields["FDNAME"], fd) for fd in fds]
                continue
            if "FDSTOREREMOVE" in fields:
                fds = [fd for name, fd in self.stored if name == fields["FDNAME"]]
                self.stored = [entry for entry in self.stored if entry[1] not in fds]
            for fd in fds:
                os.close(fd)
            if "READY" in fields:
                return True
        return False


class HandoverTest(unittest.TestCase):
    def test_every_connection_and_card_outlasts_new_builds_and_one_that_fails(self):
        manager = Manager(self)
        address = ("127.0.0.1", manager.start("--cards", "100", "--threads", "2"))

        def connect():
            connection = self.enterContext(socket.create_connection(address, timeout=60))
            return connection, map(iso8583.unpack, read_frames(connection))

        purchase = iso8583.pack(iso8583.purchase(1, 1, 5))
        (idle, idle_answers), (split, split_answers), (slow, slow_answers) = connect(), connect(), connect()
        split.sendall(purchase + purchase[:20])
        self.assertEqual(int(next(split_answers)[62]), 1)
        slow.sendall(iso8583.pack(iso8583.download(1, 9999)) + iso8583.pack(iso8583.echo(2)))
        records = [next(slow_answers)]

        manager.stop()
        late, late_answers = connect()
        self.assertIsNone(manager.start("--cards", "101"))
        self.assertEqual(manager.start("--cards", "100", "--threads", "3", "--work", "1"), address[1])
        manager.stop()
        manager.start("--cards", "100")

        turns = [(split, purchase[20:], split_answers), (idle, purchase, idle_answers), (late, purchase, late_answers)]
        for sequence, (connection, request, answers) in enumerate(turns, 2):
            connection.sendall(request)
            self.assertEqual(int(next(answers)[62]), sequence)
        slow.shutdown(socket.SHUT_WR)
        records += slow_answers
        self.assertEqual(records.pop()[11], "000002")
        self.assertEqual([record[63][0] for record in records], [chr(65 + (1 + 7 * k) % 26) for k in range(9999)])

    def test_the_cards_outlast_a_build_that_is_killed(self):
        manager = Manager(self)
        for sequence in 1, 2, 3:
            with socket.create_connection(("127.0.0.1", manager.start("--cards", "100")), timeout=60) as connection:
                connection.sendall(iso8583.pack(iso8583.purchase(1, 1, 5)))
                self.assertEqual(int(iso8583.unpack(next(read_frames(connection)))[62]), sequence)
            manager.process.kill()
            manager.process.wait()


if __name__ == "__main__":
    unittest.main()
