"""A datagram reaches the server at most once, and with its own bounds."""

import os
import socket

from lab.layout import FRONT, SERVICE_ADDRESS, port
from support import SystemTest, obliging
from support.capture import Capture
from support.servers import Repeating
from support.volumes import run

UDP_SEGMENT = 103
PORT = 7000
COLLECTING = f"""
port, got = socket.socket(type=socket.SOCK_DGRAM), []
port.bind(("", {PORT}))
def collect():
    while True:
        got.append(port.recv(1 << 16))
threading.Thread(target=collect).start()
"""


class Arrivals(SystemTest):
    cores = 2
    storage = None

    def start(self, **options):
        lab = self.start_lab(guest=obliging.COMMAND, set=['outbound.allow=["198.18.0.0/24"]'], **options)
        client = self.connect(lab, timeout_s=30)
        self.server = lambda expression: obliging.ask(client, expression)
        run(self.server, COLLECTING)
        with lab.inside("clients"):
            self.peer = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        return lab

    def send(self, data):
        self.peer.sendto(data, (SERVICE_ADDRESS, PORT))

    def test_datagrams_that_travel_in_one_frame_arrive_apart(self):  # bug 677
        lab = self.start()
        sent = []
        for size, count in ((100, 5), (1400, 40)):
            datagrams = [bytes([number]) * size for number in range(count)] + [b"\xff"]
            self.peer.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, size)
            self.send(b"".join(datagrams))
            sent += datagrams
            lab.wait_for("the bytes", lambda _: self.server("sum(map(len, got))") == sum(map(len, sent)))
        described = "[(len(each), set(each)) for each in got]"
        self.assertEqual(self.server(described), [(len(each), set(each)) for each in sent])

    def test_a_switchover_repeats_none_that_both_machines_have_heard(self):  # bug 676
        lab = self.start(both_hear=True)
        with Repeating(lambda number: self.send(b"%d" % number), pause_s=0.0005):
            for _ in range(3):
                lab.wait_for("both to hear", lambda status: status["protected"] and status["backup_hears"], 30)
                before = self.server("len(got)")
                lab.wait_for("more datagrams", lambda _: self.server("len(got)") > before + 300)
                lab.switch_over()
        self.assertEqual(self.server("len(got) - len(set(got))"), 0)

    def test_nor_one_whose_copy_reaches_the_backup_after_the_switchover(self):  # bug 931
        lab = self.start(both_hear=True)
        backup = lab.wait_for("both to hear", lambda now: now["protected"] and now["backup_hears"], 30)["backup"]
        copies = []
        while not copies:  # until the clients have learnt of the shared address
            self.server("got.clear()")
            with Capture(lab, backup, received=True) as capture:
                self.send(text := os.urandom(8))
                lab.wait_for("the datagram", lambda _: self.server("got") == [text])
            copies = [frame.data for frame in capture.frames if text in frame.data]
        # The network is made to deliver one more to each machine, on either side of the switchover.
        with lab.inside("switch"):
            cable = self.enterContext(socket.socket(socket.AF_PACKET, socket.SOCK_RAW))
        frame = copies[0][:40] + bytes(2) + copies[0][42:]  # with no checksum
        cable.sendto(frame, (port(lab.status()["primary"], FRONT), 0))
        lab.wait_for("the second datagram", lambda _: self.server("got") == [text] * 2)
        lab.switch_over()
        for each in (frame, frame.replace(text, b"the last")):
            cable.sendto(each, (port(backup, FRONT), 0))
        lab.wait_for("the last datagram", lambda _: b"the last" in self.server("got"))
        self.assertEqual(self.server("got"), [text, text, b"the last"])
