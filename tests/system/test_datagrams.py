"""A datagram reaches the server at most once, and with its own bounds."""

import socket

from lab.layout import SERVICE_ADDRESS
from support import SystemTest, obliging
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
    cores = 4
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
