"""The lab itself: its faults are what they claim to be, or the other tests would prove little."""

import json
import os
import select
import socket
import subprocess
import time

from lab import processes, switch
from lab.driver import RUN
from lab.layout import ARBITER, CLIENT_ADDRESSES, LINK, address
from support import Lab, LabError, Load, SystemTest

SILENCE_S = 0.3


class Probe:
    """Datagrams between two nodes."""

    def __init__(self, test, lab, source, target, target_address):
        with lab.inside(source):
            self.sender = test.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        with lab.inside(target):
            self.receiver = test.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        self.receiver.bind((target_address, 0))
        self.sender.connect(self.receiver.getsockname())

    def receive(self):
        """The next datagram, or None after a silence."""
        ready = select.select([self.receiver], [], [], SILENCE_S)[0]
        return self.receiver.recv(2000) if ready else None

    def passes(self):
        """Raises if the sender is told of a failure, which a silent cut never does."""
        self.sender.send(b"probe")
        arrived = self.receive() is not None
        if error := self.sender.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error, os.strerror(error))
        return arrived


class Commands(SystemTest):
    cores = 2

    def test_status_and_exec_work_from_elsewhere_with_a_long_relative_folder(self):
        name = "a long name " * 15
        lab = self.enterContext(Lab(os.path.join(self.folder, name), cards=1000))

        def run(command, *arguments):
            words = [RUN, "lab", command, name, *arguments]
            return subprocess.run(words, cwd=self.folder, capture_output=True, text=True)

        status = json.loads(run("status").stdout)
        self.assertEqual((status["primary"], status["backup"]), ("a", "b"))
        self.assertIs(status["protected"], True)
        for counter in "checkpoints_total miscompares_total connections_tracked held_bytes".split():
            self.assertIsInstance(status[counter], int)
        result = run("exec", "--", "sh", "-c", "ip address; exit 7")
        self.assertEqual(result.returncode, 7)
        for each in status["client_addresses"]:
            self.assertIn(each, result.stdout)
        self.assertNotEqual(run("exec", "--", "ip", "route", "get", "198.19.0.1").returncode, 0)
        lab.fault("kill backup")
        self.assertFalse(json.loads(run("status").stdout)["protected"])

    def test_down_removes_everything_and_spares_other_labs(self):
        lab, other = self.start_lab(mode="kernel", client_rtt=1), self.start_lab(mode="kernel")
        stray = lab.command("exec", "--", "sh", "-c", "sleep 600 >&- 2>&- & echo $!")
        started = [node.process for node in lab.state().nodes.values()]
        started.append(processes.identify(int(stray)))
        lab.fault("pause primary")
        self.assertTrue(all(map(processes.is_alive, started)))
        lab.command("down")
        self.assertFalse(any(map(processes.is_alive, started)))
        self.assertEqual(lab.layout.nodes_with_namespaces(), [])
        self.assertFalse(os.path.exists(lab.layout.scratch))
        self.connect(other)

    def test_a_failed_start_says_why_and_leaves_nothing(self):
        lab = Lab(self.folder, mode="kernel", guest=["sh", "-c", "echo out of paper"])
        with self.assertRaisesRegex(LabError, "out of paper"), lab:
            pass
        self.assertEqual(lab.layout.nodes_with_namespaces(), [])


class Faults(SystemTest):
    cores = 3

    def test_a_kill_is_silent_even_after_the_restart(self):
        lab = self.start_lab(mode="kernel")
        connection = self.connect(lab)
        lab.fault("kill primary")
        lab.fault("restart")
        lab.wait_for("the server", lambda status: status["serving"])
        self.connect(lab)
        self.assertEqual(select.select([connection], [], [], 2)[0], [], "a FIN or RST leaked")

    def test_a_paused_machine_is_silent_until_it_resumes(self):
        lab = self.start_lab(mode="kernel")
        lab.fault("pause primary")
        self.assertIsNone(lab.status()["machines"]["a"])
        self.assertRaises(TimeoutError, self.connect, lab, SILENCE_S)
        lab.fault("resume")
        with Load(lab, duration=1):
            pass

    def paths_stopped_by(self, target):
        lab = self.start_lab(cards=1000)
        probes = {
            "a>b": Probe(self, lab, "a", "b", address("b", LINK)),
            "b>a": Probe(self, lab, "b", "a", address("a", LINK)),
            "a>etcd": Probe(self, lab, "a", "etcd1", address("etcd1", ARBITER)),
            "etcd>b": Probe(self, lab, "etcd2", "b", address("b", ARBITER)),
            "etcd>etcd": Probe(self, lab, "etcd1", "etcd2", address("etcd2", ARBITER)),
        }
        lab.fault(f"cut {target}")
        stopped = {name for name, probe in probes.items() if not probe.passes()}
        lab.fault("heal")
        self.assertTrue(all(probe.passes() for probe in probes.values()))
        lab.command("down")
        return stopped

    def test_each_cut_stops_its_own_paths_and_no_others(self):
        for target, expected in {
            "link": {"a>b", "b>a"},
            "one-way": {"a>b"},
            "primary": {"a>b", "b>a", "a>etcd"},
            "backup": {"a>b", "b>a", "etcd>b"},
            "arbiter": {"a>etcd", "etcd>b"},
            "all": {"a>b", "b>a", "a>etcd", "etcd>b"},
            "clients": set(),
        }.items():
            self.assertEqual(self.paths_stopped_by(target), expected, target)

    def test_a_cut_from_the_clients_is_silent_until_it_heals(self):
        lab = self.start_lab(mode="kernel")
        lab.fault("cut clients")
        self.assertRaises(TimeoutError, self.connect, lab, SILENCE_S)
        lab.fault("heal")
        self.connect(lab)

    def test_announcements_can_be_lost(self):
        lab = self.start_lab()
        lab.fault("lose-arp")
        lab.kill("primary")
        lab.wait_for("a lost announcement", lambda _: switch.arps_lost(lab.layout))


class DelayLine(SystemTest):
    cores = 3

    def test_it_delays_loses_and_keeps_order(self):
        lab = self.start_lab(mode="kernel", client_rtt=40, client_loss=20)
        probe = Probe(self, lab, "a", "clients", CLIENT_ADDRESSES[0])
        # Datagrams that the sender's kernel holds for an ARP answer can be overtaken by later ones.
        probe.sender.send(b"resolve")
        probe.receive()
        sent_at, arrivals = [], []
        for _ in range(4):
            for _ in range(50):
                sent_at.append(time.monotonic())
                probe.sender.send(b"%d" % (len(sent_at) - 1))
            while datagram := probe.receive():
                arrivals.append(int(datagram))
                self.assertGreaterEqual(time.monotonic() - sent_at[arrivals[-1]], 0.020)
        self.assertEqual(arrivals, sorted(set(arrivals)))
        self.assertIn(len(arrivals), range(120, 195))
