"""A state that clients may have seen overtaken comes back only as rule 17 allows."""


import contextlib
import ssl
import subprocess
import time
from pathlib import Path

from lab.gateways import Example, Site
from lab.single_faults import wait_steady
from support.faults import FaultTest

# Answers each line with bytes from OpenSSL's generator, which it seeded long before, and from the kernel's.
SERVER = """
import os, socket, ssl, threading
def serve(connection):
    for _ in connection.makefile():
        connection.sendall(f"{ssl.RAND_bytes(16).hex()} {os.urandom(16).hex()}\\n".encode())
listener = socket.create_server(("", 7000))
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
"""
JAVA_SERVER = """
class Drawing {
    public static void main(String[] words) throws Exception {
        var generator = new java.security.SecureRandom();
        for (var listener = new java.net.ServerSocket(7000);;) {
            var client = listener.accept();
            new Thread(() -> {
                try (client) {
                    while (client.getInputStream().read() >= 0)
                        client.getOutputStream().write((generator.nextLong() + " " + generator.nextLong()).getBytes());
                } catch (java.io.IOException reset) {
                }
            }).start();
        }
    }
}
"""


NO_INPUT = ["sh", "-c", 'exec "$@" </dev/null', "sh"]


def draw(connection, times=1):
    drawn = set()
    for _ in range(times):
        connection.sendall(b"\n")
        drawn |= set(connection.recv(100).split())
    assert len(drawn) == 2 * times, drawn
    return drawn


def secrets_of_handshake(connection):
    """The random and the key share of the server's hello."""
    hello, context = ssl.MemoryBIO(), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_ecdh_curve("prime256v1")
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), hello).do_handshake()
    connection.sendall(hello.read())
    answer = connection.makefile("rb")
    record = answer.read(int.from_bytes(answer.read(5)[3:]))
    return {record[6:38], record.split(bytes.fromhex("0033004500170041"))[1][:65]}


class Revival(FaultTest):
    def revive(self, lab, stale, go_on):
        """The other replica goes on, and is then lost with the keeper and the record. Gives what `go_on` gave."""
        wait_steady(lab)
        before = lab.status()
        machine = before[stale]
        lab.fault(f"pause {machine}")
        survivor = lab.wait_new_epoch(before)["primary"]
        drawn = go_on()
        for words in (f"kill {survivor},keeper", "wipe arbiter", "restart", "resume"):
            lab.fault(words)
        lab.wait_for("the note", lambda now: "restore-record" in now["machines"][machine]["note"])
        time.sleep(0.3)

        refused = lab.abreast(machine, "restore-record")
        self.assertIn("--revive", refused.stderr)
        unconfirmed = lab.abreast(machine, "restore-record", "--revive", wrapper=NO_INPUT)
        self.assertIn("nothing was changed", unconfirmed.stderr)
        self.assertFalse(lab.status()["serving"])

        self.assert_succeeds(lab.abreast(machine, "restore-record", "--revive", "--yes"))
        lab.wait_for("service", lambda now: now["serving"])
        return drawn

    def leave_behind(self, stale, guest=("/usr/bin/python3", "-c", SERVER)):
        lab = self.start_lab(guest=list(guest))
        busy, idle = self.connect(lab, port=7000), self.connect(lab, port=7000)
        drawn = draw(busy) | draw(idle)
        drawn |= self.revive(lab, stale, lambda: draw(busy, 20))
        self.assertRaises(ConnectionResetError, idle.recv, 1)
        self.assertRaises(ConnectionResetError, draw, busy)
        fresh = self.connect(lab, port=7000)
        self.assertEqual(draw(fresh, 30) & drawn, set())
        lab.restart()
        self.fail_over(lab)
        self.assertEqual(draw(fresh, 30) & drawn, set())

    def test_a_stale_backup(self):
        self.leave_behind("backup")

    def test_a_stale_primary(self):
        self.leave_behind("primary")

    def test_the_generator_of_javas_tls_repeats_nothing(self):
        with Example("java", "java") as example:
            Path(example.file("Drawing.java")).write_text(JAVA_SERVER)
            subprocess.run(["javac", example.file("Drawing.java")], check=True)
            self.leave_behind("backup", ["/usr/bin/java", "-Xmx64m", "-cp", str(example.path), "Drawing"])

    def test_nginx_repeats_no_random_and_no_key_share(self):
        site = self.enterContext(Site())
        lab = self.start_lab(guest=site.command, set=site.settings)

        def shake_hands():
            return set().union(*(secrets_of_handshake(self.connect(lab, port=443)) for _ in range(10)))

        drawn = shake_hands() | self.revive(lab, "backup", shake_hands)
        self.assertEqual(len(drawn | shake_hands()), 60)
