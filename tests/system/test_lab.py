"""The lab itself: its faults are what they claim to be, or the other tests would prove little."""

import json
import os
import select
import socket
import subprocess
import time
import tomllib
from pathlib import Path

from lab import processes, switch
from lab.driver import RUN
from lab.layout import ARBITER, CLIENT_ADDRESSES, FRONT, LINK, SERVICE_ADDRESS, address, built
from lab.layout import machine_queue
from lab.network import set_packet_rate
from support import Lab, LabError, Load, SystemTest

SILENCE_S = 0.3
SO_SNDBUFFORCE, SO_RCVBUFFORCE = 32, 33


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
        self.assertIs(status["congested"], False)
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

    def test_a_lab_has_the_settings_that_init_writes(self):
        lab = self.start_lab(unstarted=True, inject="none", storage=None)
        ours = tomllib.loads(Path(lab.layout.configuration("a")).read_text())
        words = [
            *f"init --out {self.folder}/files --service lab --address {SERVICE_ADDRESS}".split(),
            *f"--interface {FRONT} --machine a={address('a', LINK)}".split(),
            f"--keeper=k={ours['service']['keeper']}",
            *(f"--etcd={endpoint}" for endpoint in ours["arbiter"]["endpoints"]),
        ]
        subprocess.run([built("abreast"), *words, "--", *ours["guest"]["command"]], check=True)
        [file] = Path(self.folder, "files/a").glob("*.toml")

        def flat(settings):
            return {(key, str(value)) for part in settings.values() for key, value in part.items()}

        defaults = {("mode", "lockstep"), ("inject", "none"), ("user", "nobody")}
        differing = (flat(ours) ^ flat(tomllib.loads(file.read_text()))) - defaults
        places = {"admin_socket", "certificate", "key", "user", "folder"}
        # The gateway's address is an option of `init` too.
        tuned = {key for key, value in differing if value != CLIENT_ADDRESSES[0]} - places
        self.assertEqual(tuned, set())

    def test_a_machine_has_the_tcp_settings_of_its_host(self):
        def settings():
            paths = Path("/proc/sys/net/ipv4").glob("tcp_*")
            private = ("tcp_ehash_entries", "tcp_fastopen_key")
            return {path.name: path.read_text() for path in paths if path.name not in private}

        lab = self.start_lab(unstarted=True, link_rtt=1, machine_pps=1000)
        with lab.inside("a"):
            in_lab = settings()
        self.assertLessEqual(in_lab.items(), settings().items())


def stopped_share(pid):
    states = []
    for _ in range(1000):
        states.append(processes.stat_fields(pid)[0])
        time.sleep(0.001)
    return states.count(b"T") / len(states)


class Faults(SystemTest):
    cores = 3

    def test_a_slow_guest_runs_a_little_even_after_a_restart_and_freely_once_resumed(self):
        lab = self.start_lab(mode="kernel")
        lab.fault("slow primary")
        with Load(lab, rate=100, duration=1):
            self.assertTrue(0.8 < stopped_share(lab.status()["guest_pid"]) < 0.99)
        lab.fault("kill primary")
        lab.fault("restart")
        guest = lab.wait_for("the server", lambda status: status["serving"], 60)["guest_pid"]
        self.assertGreater(stopped_share(guest), 0.8)
        lab.fault("resume")
        self.assertEqual(stopped_share(guest), 0)

    def test_slow_spares_the_replica_and_does_not_outlast_the_lab(self):
        lab = self.start_lab(mode="solo")
        lab.fault("slow primary")
        state = lab.state()
        self.assertGreater(stopped_share(lab.status()["guest_pid"]), 0.8)
        self.assertEqual(stopped_share(state.nodes["a"].process[0]), 0)
        lab.command("down")
        self.assertFalse(processes.is_alive(state.throttles["a"]))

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


class MachineQueue(SystemTest):
    cores = 2

    def probes(self, packets_per_s):
        """The four ways in and out of machine a, which is off and so has no traffic of its own."""
        lab = self.start_lab(unstarted=True, machine_pps=packets_per_s)
        lab.run_on("a", f"ip address add {address('a', FRONT)}/24 dev {FRONT}".split())
        probes = [
            Probe(self, lab, "a", "b", address("b", LINK)),
            Probe(self, lab, "b", "a", address("a", LINK)),
            Probe(self, lab, "a", "clients", CLIENT_ADDRESSES[0]),
            Probe(self, lab, "clients", "a", address("a", FRONT)),
        ]
        for probe in probes:
            probe.sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 29)
            probe.receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 29)
            self.assertTrue(probe.passes())
        return lab, probes

    def seconds_to_carry(self, probes, count, size):
        start = time.monotonic()
        for number in range(count):
            for probe in probes:
                probe.sender.send((b"%d" % number).ljust(size))
        for probe in probes:
            probe.receiver.settimeout(5)
            self.assertEqual([int(probe.receiver.recv(size)) for _ in range(count)], [*range(count)])
        return time.monotonic() - start

    def test_all_of_a_machines_packets_share_it_and_large_ones_cost_more(self):
        _, probes = self.probes(1000)
        # Each is 2,000 packets' worth. A way that was spared, or charged twice, would be a quarter.
        self.assertAlmostEqual(self.seconds_to_carry(probes, 500, 10), 2, delta=0.3)
        self.assertAlmostEqual(self.seconds_to_carry(probes[:1], 400, 7458), 2, delta=0.3)

    def test_it_holds_60000_packets_also_after_a_change_of_rate(self):
        lab, [probe, *_] = self.probes(100)
        set_packet_rate(lab.layout, "a", 50)
        for _ in range(65_000):
            probe.sender.send(b"x")
        listing = lab.run_on("switch", f"tc -json -stats qdisc show dev {machine_queue('a')}".split())
        self.assertIn(json.loads(listing.stdout)[0]["qlen"], range(59_500, 60_001))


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
