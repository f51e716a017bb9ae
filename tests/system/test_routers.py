"""The network between the service and its clients: routers, small MTUs, and cables that fail."""

import re
import select
import socket
import time
from pathlib import Path

from lab.layout import ARBITER, CLIENT_ADDRESSES, FRONT, SERVICE_ADDRESS, SERVICE_PORT, port
from lab.network import run_ip, tune
from lab.routed import OVERLAY, ROUTER_ON_OVERLAY
from load import iso8583
from support import SystemTest, routers, talk
from support.capture import Capture
from support.faults import FaultTest

# Each line says how many seconds to wait, and how many bytes to answer with.
SERVER = f"""
import socket, threading, time
def serve(client):
    for line in client.makefile("rb"):
        seconds, count = line.split()[:2]
        time.sleep(float(seconds))
        client.sendall(b"x" * int(count))
listener = socket.create_server(("", {SERVICE_PORT}))
while True:
    threading.Thread(target=serve, args=(listener.accept()[0],)).start()
""".strip()
NEW_MAC = "02:11:22:33:44:55"


class RouterTest(SystemTest):
    cores = 3

    def start(self, **options):
        return self.start_lab(guest=["/usr/bin/python3", "-c", SERVER], **options)

    def dial(self, lab, node, source=""):
        with lab.inside(node):
            connection = socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), 5, (source, 0))
        self.enterContext(connection)
        self.ask(connection, 1)
        return connection

    def ask(self, connection, count, padding=0):
        connection.sendall(b"0 %d %s\n" % (count, b"p" * padding))
        self.assertEqual(talk.receive(connection, count), b"x" * count)

    def answers_outlive(self, change, *connections):
        """The clients send nothing after the change, so their frames can't show the way."""
        for connection in connections:
            connection.sendall(b"1 10\n")
        time.sleep(0.3)
        change()
        for connection in connections:
            self.assertEqual(talk.receive(connection, 10), b"x" * 10)


class NextHop(RouterTest):
    def moving(self, lab, node, device, address, mac=NEW_MAC):
        def change():
            routers.change_mac(lab, node, device, mac)
            routers.announce(lab, node, device, address)

        return change

    def test_neighbours_change_their_mac_also_after_a_failover(self):
        lab = self.start()
        connections = [self.dial(lab, "clients", source) for source in CLIENT_ADDRESSES[:3]]
        lab.kill("primary")
        change = self.moving(lab, "clients", FRONT, CLIENT_ADDRESSES[0])
        self.answers_outlive(change, *connections)

    def test_the_router_of_an_overlay_changes_its_mac(self):
        lab = self.start(routed=True)
        change = self.moving(lab, "router", OVERLAY, ROUTER_ON_OVERLAY)
        self.answers_outlive(change, self.dial(lab, "clients"))

    def test_a_router_that_no_setting_names_changes_its_mac_with_or_without_a_word(self):
        lab = self.start()
        routers.add_stores(lab, "r1")
        routers.give_address(lab, "r1")
        connection = self.dial(lab, "stores")
        self.answers_outlive(self.moving(lab, "r1", FRONT, routers.GATEWAY), connection)
        self.answers_outlive(
            lambda: routers.change_mac(lab, "r1", FRONT, "02:11:22:33:44:66"), connection
        )

    def fail_over_vrrp(self, **options):
        lab = self.start(**options)
        routers.add_stores(lab, "r1", "r2")
        routers.give_address(lab, "r1", "198.18.0.251")
        routers.give_address(lab, "r2", "198.18.0.252")
        routers.become_master(lab, "r1")

        def change():
            run_ip(lab.layout, "r1", [f"link set dev {FRONT} down"])
            routers.route_stores(lab, 2)
            routers.become_master(lab, "r2")

        self.answers_outlive(change, self.dial(lab, "stores"))

    def test_a_vrrp_pair_that_is_the_gateway_fails_over(self):
        self.fail_over_vrrp(set=[f"service.gateway={routers.GATEWAY}"])

    def test_a_vrrp_pair_that_no_setting_names_fails_over(self):
        self.fail_over_vrrp()


class PathMtu(RouterTest):
    def start_with_a_router(self, **options):
        lab = self.start(**options)
        routers.add_stores(lab, "r1")
        routers.give_address(lab, "r1")
        return lab

    def narrow(self, lab, mtu, subnet="198.19.1.0/24", device="wan"):
        """Neither end's interface shows it, so no MSS does."""
        run_ip(lab.layout, "r1", [f"route replace {subnet} dev {device} mtu lock {mtu}"])

    def counter(self, lab, name):
        lines = lab.run_on("r1", ["nstat", "-asz", name]).stdout.splitlines()
        return int(lines[1].split()[1])

    def test_it_is_found_once_and_outlasts_failovers_and_resyncs(self):
        lab = self.start_with_a_router()
        self.narrow(lab, 1400)
        connection = self.dial(lab, "stores")
        self.ask(connection, 3000)
        refused = self.counter(lab, "IpFragFails")
        self.assertGreater(refused, 0)
        lab.switch_over()
        for _ in range(2):
            self.ask(connection, 100_000)
            lab.kill("primary")
            self.ask(connection, 100_000)
            lab.restart()
        self.assertEqual(self.counter(lab, "IpFragFails"), refused)

    def test_it_falls_during_a_download_even_below_what_icmp_may_set(self):
        lab = self.start_with_a_router()
        connection = self.dial(lab, "stores")
        connection.sendall(b"0 8000000\n")
        for mtu in 1500, 1280, 576, 400:
            self.narrow(lab, mtu)
            for _ in range(200):
                self.assertEqual(talk.receive(connection, 10_000), b"x" * 10_000)
        self.ask(connection, 3000)

    def test_requests_come_in_fragments(self):
        lab = self.start_with_a_router()
        tune(lab.layout, "stores", {"ipv4/ip_no_pmtu_disc": 1})
        self.narrow(lab, 600, "198.18.0.0/24", FRONT)
        connection = self.dial(lab, "stores")
        self.ask(connection, 10, padding=50_000)
        lab.kill("primary")
        self.ask(connection, 10, padding=50_000)
        self.assertGreater(self.counter(lab, "IpFragCreates"), 100)

    def test_the_mss_setting_needs_no_icmp(self):
        lab = self.start_with_a_router(set=["service.mss=1200"])
        self.narrow(lab, 1240)
        self.narrow(lab, 1240, "198.18.0.0/24", FRONT)
        self.ask(self.dial(lab, "stores"), 50_000, padding=50_000)
        self.assertEqual(self.counter(lab, "IpFragFails"), 0)


class Protection(RouterTest):
    def unplug(self, lab, machine, network=FRONT):
        run_ip(lab.layout, "switch", [f"link set dev {port(machine, network)} nomaster"])

    def plug(self, lab, machine, network=FRONT):
        run_ip(lab.layout, "switch", [f"link set dev {port(machine, network)} master {network}"])

    def start_without_a_gateway(self, **options):
        """As `abreast init` configures a pair by default."""
        lab = self.start(unstarted=True, **options)
        for machine in "ab":
            path = Path(lab.layout.configuration(machine))
            path.write_text(re.sub(r"gateway = .*", "", path.read_text()))
        lab.restart()
        return lab

    def both_report(self, lab, obstacle, words):
        lab.wait_for("the loss of protection", lambda status: not status["protected"], 5)

        def both_say_so(status):
            return all(status["machines"][name]["obstacle"] == obstacle for name in "ab")

        for name, status in lab.wait_for(obstacle, both_say_so)["machines"].items():
            self.assertFalse(status["protected"])
            self.assertIn(words, status["note"])
            self.assertIn(status["note"], lab.log(name))

    def test_a_backup_that_is_cut_off_is_reported_and_gets_no_switchover(self):
        lab = self.start(set=['a:http.address="127.0.0.1:7480"'])
        connection, before = self.dial(lab, "clients"), lab.status()
        self.unplug(lab, "b")
        self.both_report(lab, "backup_cut_off", "cannot reach the clients")
        metrics = ["curl", "-s", "http://127.0.0.1:7480/metrics"]
        lab.wait_for("the metric", lambda _: '"backup_cut_off"} 1' in lab.run_on("a", metrics).stdout)
        self.assertIn("cannot reach the clients", lab.abreast("a", "switchover").stderr)
        self.ask(connection, 10)
        self.plug(lab, "b")
        self.assertEqual(lab.wait_protected()["epoch"], before["epoch"])

    def test_it_keeps_the_state_for_a_machine_that_can_serve(self):
        lab = self.start()
        connection = self.dial(lab, "clients")
        self.unplug(lab, "b")
        self.both_report(lab, "backup_cut_off", "cannot reach the clients")
        lab.fault("kill a")
        status = lab.wait_for("a takeover", lambda status: "can be heard" in status.get("note", ""))
        self.assertEqual((status["primary"], status["serving"]), ("b", False))
        lab.fault("restart")
        lab.wait_for("a's turn", lambda status: status["primary"] == "a" and status["serving"])
        self.ask(connection, 10)

    def test_without_a_gateway_or_any_client_the_replicas_ask_each_other(self):
        lab = self.start_without_a_gateway()
        self.unplug(lab, "b")
        self.both_report(lab, "clients_unreached", "No gateway answers")
        self.plug(lab, "b")
        lab.wait_protected()

    def test_without_a_gateway_a_client_stands_in_for_it(self):
        lab = self.start_without_a_gateway()
        connection = self.dial(lab, "clients")
        self.unplug(lab, "b")
        self.both_report(lab, "backup_cut_off", "cannot reach the clients")
        self.plug(lab, "b")
        before = lab.wait_protected()
        self.unplug(lab, "a")
        self.assertEqual(lab.wait_new_epoch(before)["primary"], "b")
        self.ask(connection, 10)

    def test_a_client_on_the_backups_machine_costs_no_protection_once_it_has_closed(self):
        lab = self.start_without_a_gateway()
        backup = lab.wait_protected()["backup"]
        run_ip(lab.layout, backup, [f"address add 198.18.0.202/24 dev {FRONT}"])
        self.dial(lab, backup).close()
        connection = self.dial(lab, "clients")
        time.sleep(5)
        self.ask(connection, 10)
        self.assertTrue(lab.status()["protected"])

    def test_a_backup_is_cut_off_from_an_overlay(self):
        lab = self.start(routed=True)
        self.unplug(lab, "b")
        self.both_report(lab, "backup_cut_off", "cannot reach the clients")

    def test_an_overlays_router_that_begins_to_ignore_pings_changes_no_role(self):
        lab = self.start(routed=True)
        time.sleep(1.5)  # until it is known to answer them
        before = lab.wait_protected()
        tune(lab.layout, "router", {"ipv4/icmp_echo_ignore_all": 1})
        time.sleep(2)
        self.assertNotIn("passed ARP but not IP", lab.log(before["backup"]))
        self.dial(lab, "clients")

    def test_either_replica_is_cut_off_from_etcd(self):
        lab = self.start()
        for machine, role in ("b", "backup"), ("a", "primary"):
            self.unplug(lab, machine, ARBITER)
            self.both_report(lab, f"{role}_without_arbiter", "cannot write to etcd")
            self.plug(lab, machine, ARBITER)
            self.assertEqual(lab.wait_protected()["epoch"], 1)

    def test_a_gateway_that_comes_and_goes_changes_no_role(self):
        lab = self.start()
        for _ in range(8):
            self.unplug(lab, "clients")
            time.sleep(0.4)
            self.plug(lab, "clients")
            time.sleep(0.1)
        self.assertEqual(lab.wait_protected()["epoch"], 1)


class MuteBackup(FaultTest):
    """Its ARP passes, as through a filter on source addresses, so no gateway probe can tell."""

    def wait_for_the_verdict(self, lab):
        def both_say_so(status):
            return all(status["machines"][name]["obstacle"] == "backup_unheard" for name in "ab")

        status = lab.wait_for("the verdict", both_say_so, 5)
        self.assertFalse(status["protected"])
        self.assertIn("Clients do not hear the backup", status["note"])

    def test_clients_are_served_by_the_detour_until_it_is_heard_again(self):
        lab = self.start_lab()
        with self.load(lab):
            lab.fault("mute backup")
            self.wait_for_the_verdict(lab)
            self.assertIn("do not hear the backup", lab.abreast("a", "switchover").stderr)
            lab.fault("heal")
            self.assertEqual(lab.wait_protected()["epoch"], 1)

    def test_one_quiet_client_is_enough_to_tell(self):
        lab = self.start_lab()
        connection = self.connect(lab, timeout_s=2)
        talk.echo(connection)
        lab.fault("mute backup")
        talk.echo(connection)
        self.wait_for_the_verdict(lab)
        lab.fault("heal")
        self.assertEqual(lab.wait_protected()["epoch"], 1)

    def break_path_to_one_of_two(self, lab):
        with lab.inside("clients"):
            heard, unheard = (
                self.enterContext(socket.create_connection((SERVICE_ADDRESS, SERVICE_PORT), 2, (each, 0)))
                for each in CLIENT_ADDRESSES[-2:]
            )
        for connection in (heard, unheard):
            talk.echo(connection)
        rule = f'iifname "{port("b", FRONT)}" ip daddr {CLIENT_ADDRESSES[-1]} drop'
        chain = f"table bridge path {{ chain on {{ type filter hook forward priority 0; {rule}; }}; }}"
        self.assert_succeeds(lab.run_on("switch", ["nft", chain]))
        return heard, unheard

    def test_a_client_that_only_the_backup_cannot_reach_is_served_by_the_detour(self):
        lab = self.start_lab()
        heard, unheard = self.break_path_to_one_of_two(lab)
        for connection in (heard, unheard) * 3:
            talk.echo(connection)
        self.wait_for_the_verdict(lab)
        self.assert_succeeds(lab.run_on("switch", ["nft", "delete table bridge path"]))
        self.assertEqual(lab.wait_protected()["epoch"], 1)
        talk.echo(unheard)

    def test_so_is_such_a_client_that_answers_no_ping(self):
        lab = self.start_lab()
        tune(lab.layout, "clients", {"ipv4/icmp_echo_ignore_all": 1})
        _, unheard = self.break_path_to_one_of_two(lab)
        unheard.sendall(iso8583.pack(iso8583.echo(1)))
        with self.known_bug(114):
            self.assertTrue(select.select([unheard], [], [], 2)[0])

    def test_a_client_that_never_acknowledges_starts_no_detour(self):
        lab = self.start_lab()
        talk.echo(self.connect(lab))
        deaf = self.connect(lab)
        rule = f"tcp dport {deaf.getsockname()[1]} drop"
        chain = f"table ip deaf {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"
        self.assert_succeeds(lab.run_on("clients", ["nft", chain]))
        with Capture(lab, "a") as capture:
            deaf.sendall(iso8583.pack(iso8583.echo(1)))
            time.sleep(3.5)
        self.assertEqual([frame for frame in capture.frames if not frame.is_probe], [])
        self.assertTrue(lab.status()["protected"])
