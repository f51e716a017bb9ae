"""NATs and firewalls that forget, lines that are thin or long, and interfaces that change."""

import json
import re
import select
import socket
import time

from lab.layout import FRONT, LINK, LINK_PORT, SERVICE_ADDRESS, SERVICE_PORT, address
from lab.network import run_ip, tune
from support import SystemTest, routers, talk

# Each line says how many bytes to answer with, and after how many seconds.
SERVER = f"""
import socket, threading, time
def serve(client):
    for line in client.makefile("rb"):
        count, seconds = line.split()[:2]
        time.sleep(float(seconds))
        client.sendall(b"x" * int(count))
listener = socket.create_server(("", {SERVICE_PORT}), backlog=100)
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
""".strip()
TCP_REPAIR = 19


class MiddleboxTest(SystemTest):
    cores = 3

    def start(self, **options):
        return self.start_lab(guest=["/usr/bin/python3", "-c", SERVER], **options)

    def start_with_stores(self, **options):
        lab = self.start(**options)
        routers.add_stores(lab, "r1")
        routers.give_address(lab, "r1")
        return lab

    def nft(self, lab, node, script):
        result = lab.run_on(node, ["nft", script])
        self.assertEqual(result.returncode, 0, result.stderr)

    def filter(self, lab, node, hook, rule):
        self.nft(lab, node, f"table ip wall {{ chain on {{ type filter hook {hook} priority 0; {rule}; }}; }}")

    def dial(self, lab, node="stores", port=0):
        with lab.inside(node):
            connection = socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), 5, ("", port))
        self.enterContext(connection)
        self.ask(connection, 1)
        return connection

    def ask(self, connection, count, padding=0):
        connection.sendall(b"%d 0 %s\n" % (count, b"p" * padding))
        self.assertEqual(talk.receive(connection, count), b"x" * count)


class Nat(MiddleboxTest):
    def start_behind_a_nat(self):
        lab = self.start_with_stores()
        self.nft(lab, "r1", f"""table ip nat {{
            chain out {{ type nat hook postrouting priority 100; oifname {FRONT} masquerade; }}
            chain on {{ type filter hook forward priority 0; ct state invalid drop; }}
        }}""")
        return lab

    def forgotten_tills(self, lab):
        tills = [self.dial(lab) for _ in range(5)]
        self.ask(tills[0], 1, padding=100_000)
        time.sleep(0.1)
        # Linux forgets all that it has masqueraded when the address goes.
        for verb in "del", "add":
            run_ip(lab.layout, "r1", [f"address {verb} {routers.GATEWAY}/24 dev {FRONT}"])
        time.sleep(2)
        self.assertNotIn("ESTABLISHED", lab.run_on("r1", ["cat", "/proc/net/nf_conntrack"]).stdout)
        return tills

    def test_idle_clients_that_it_has_forgotten_outlast_a_failure_of_each_machine(self):
        lab = self.start_behind_a_nat()
        tills = self.forgotten_tills(lab)
        for victim in "primary", "backup":
            lab.kill(victim)
            time.sleep(2.5)
            lab.restart()
        for till in tills:
            self.ask(till, 10)

    def test_and_another_clients_vanishing(self):
        lab = self.start_behind_a_nat()
        tills = self.forgotten_tills(lab)
        vanishing = self.dial(lab, "clients")
        # So that the answer goes unacknowledged, however long the next rule takes.
        self.filter(lab, "clients", "input", "tcp flags & psh != 0 drop")
        vanishing.sendall(b"1 0.3\n")
        self.filter(lab, "clients", "input", "ip protocol tcp drop")
        time.sleep(3)
        self.assertRegex(lab.run_on("r1", ["nstat", "-asz", "TcpOutRsts"]).stdout, r"Rsts +[1-9]")
        for till in tills:
            self.ask(till, 10)
        self.assertTrue(lab.status()["protected"])

    def test_a_client_that_has_lost_power_dials_again_from_its_port(self):
        lab = self.start_behind_a_nat()
        # Linux would repeat a SYN that is challenged after 10 ms, where others wait for their timer.
        self.filter(lab, "stores", "output", "tcp flags == syn limit rate over 2/second burst 1 packets drop")
        old = self.dial(lab, port=5000)
        old.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)  # so that it goes without a word
        old.close()
        time.sleep(1)
        self.dial(lab, port=5000)

    def test_a_client_that_resets_and_redials_during_a_failover_waits_only_for_its_syns_repeat(self):
        lab = self.start_behind_a_nat()
        old = self.dial(lab, port=5000)
        old.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes([1, 0, 0, 0, 0, 0, 0, 0]))
        time.sleep(0.1)
        lab.fault("kill primary")
        began = time.monotonic()
        old.close()
        self.dial(lab, port=5000)
        self.assertLess(time.monotonic() - began, 2)


class Lines(MiddleboxTest):
    def download(self, connections, count):
        """Gives the seconds until each has had so many bytes."""
        left, began = dict.fromkeys(connections, count), time.monotonic()
        for connection in connections:
            connection.sendall(b"%d 0\n" % count)
        while waiting := [each for each in left if left[each]]:
            self.assertLess(time.monotonic() - began, 100)
            for connection in select.select(waiting, [], [], 1)[0]:
                left[connection] -= len(connection.recv(count))
        return time.monotonic() - began

    def test_a_thin_line_carries_little_but_what_is_new(self):
        tills, count = 30, 10_000
        lab = self.start_with_stores()
        connections = [self.dial(lab) for _ in range(tills)]
        run_ip(lab.layout, "r1", ["link set dev wan gso_max_segs 1"])
        for node in "r1", "stores":  # such a line has no ARP
            tune(lab.layout, node, {"ipv4/neigh/wan/delay_first_probe_time": 600})
        lab.run_on("r1", "tc qdisc add dev wan root tbf rate 256kbit burst 1600 limit 96000".split())
        self.download(connections, count)
        [line] = json.loads(lab.run_on("r1", "tc -s -j qdisc show dev wan".split()).stdout)
        self.assertGreater(line["drops"], 0)
        self.assertLess(line["bytes"] + line["backlog"], 1.5 * tills * count)

    def test_a_download_at_a_round_trip_of_over_a_second_takes_linuxs_time_and_bytes(self):
        def measure(**options):
            lab = self.start(client_rtt=1200, **options)
            connection = self.connect(lab, timeout_s=15)
            seconds = self.download([connection], 400_000)
            counted = lab.run_on("clients", ["nstat", "-asz", "IpExtInOctets"]).stdout
            print(options, seconds, counted)
            self.assertNotIn("do not hear", lab.log("a"))
            return seconds, int(re.search(r"InOctets +(\d+)", counted)[1])

        (linuxs_s, linuxs_bytes), (seconds, received) = measure(mode="kernel"), measure()
        self.assertLess(seconds, linuxs_s + 1.8)  # a round trip more, at most
        self.assertLess(received, 1.1 * linuxs_bytes)


class Mtu(MiddleboxTest):
    def test_it_is_lowered_on_both_machines_which_then_fail_and_rejoin(self):
        lab = self.start()
        old = self.dial(lab, "clients")
        for machine in "ab":
            run_ip(lab.layout, machine, [f"link set dev {FRONT} mtu 1300"])
        self.ask(old, 50_000)
        for _ in range(2):
            new = self.dial(lab, "clients")
            self.assertLessEqual(new.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG), 1260)
            self.ask(new, 50_000, padding=1400)
            self.assertIn("MTU", lab.log("a"))
            lab.kill("primary")
            self.ask(old, 50_000)
            lab.restart()


class LinksFirewall(MiddleboxTest):
    def test_one_that_forgets_idle_connections_keeps_all_of_the_links(self):
        lab = self.start(unstarted=True)
        for machine in "ab":
            self.filter(lab, machine, "input", "ct state new")
            tune(lab.layout, machine, {"netfilter/nf_conntrack_tcp_timeout_established": 3})
        lab.restart()
        time.sleep(5)
        known = lab.run_on("a", ["cat", "/proc/net/nf_conntrack"]).stdout
        self.assertGreaterEqual(len(re.findall(rf"ESTABLISHED \S+ \S+ \S+ dport={LINK_PORT} ", known)), 7)

    def test_an_idle_connection_that_is_cut_in_silence_is_noticed_and_replaced(self):
        lab = self.start()
        first = lab.wait_protected()
        primary = f"{address(first['primary'], LINK)}:{LINK_PORT}"

        def received():
            listing = lab.run_on(first["backup"], ["ss", "-Htni", "dst", primary]).stdout
            return {end: int(count) for end, count in re.findall(r":(\d+) +\S+\s+.*bytes_received:(\d+)", listing)}

        # The seats' lines go to that port too, but only the link's connections are new after a second join.
        earlier = received()
        lab.run_on(first["backup"], ["ss", "--kill", "dst", primary, f"sport = :{max(earlier, key=earlier.get)}"])
        lab.wait_new_epoch(first)
        before = lab.wait_protected()
        self.assertEqual(before["backup"], first["backup"])
        idlest = min((count, end) for end, count in received().items() if end not in earlier)[1]
        self.filter(lab, before["backup"], "input", f"tcp dport {idlest} drop")
        lab.wait_for("a new epoch", lambda status: status["epoch"] > before["epoch"], 12)
        lab.wait_protected()
