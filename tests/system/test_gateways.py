"""nginx and HAProxy in front of an authorizer that is not replicated.

The load's checks are what shows that it sees every request once: each card's sequence numbers have
no gap or repeat, and its closing digest is of exactly the approvals that clients were given.
"""

import time

from lab.gateways import ISSUER_ADDRESS, Example, issuer, tcp_counts
from lab.namespaces import run_in
from load import iso8583
from support import CARDS, Load
from support.servers import ServerTest
from support.talk import next_answer


class GatewayTest(ServerTest):
    def start_gateway(self, server, **options):
        example = self.enterContext(Example(server, "gateway"))
        lab = self.start_server(example.command, set=example.settings, **options)
        self.enterContext(issuer(lab, CARDS))
        return lab

    def carry_load(self, server, **options):
        lab = self.start_gateway(server, **options)
        shape = {"connections": 100, "rate": 1000, "trickle": 200, "warm_up": 0.3}
        with Load(lab, **shape) as load:
            self.ordeal(lab, lambda: tcp_counts(lab)["PassiveOpens"])
        counts = tcp_counts(lab)
        self.assertEqual(counts["PassiveOpens"], load.result["connections_opened"])
        self.assertEqual(counts["EstabResets"], 0)

    def buy(self, connection, card):
        connection.sendall(iso8583.pack(iso8583.purchase(card, card, 100)))

    def assert_bought_once(self, connections):
        for card, connection in enumerate(connections):
            answer = next_answer(connection)
            self.assertEqual((answer[2], int(answer[62])), (iso8583.card_number(card), 1))
            connection.sendall(iso8583.pack(iso8583.inquiry(card, card)))
            self.assertEqual(int(next_answer(connection)[62]), 1)


class Nginx(GatewayTest):
    def test_the_issuer_sees_every_request_once(self):
        self.carry_load("nginx")

    def test_links_caught_at_each_step_of_the_handshake_survive_two_failovers(self):
        lab = self.start_gateway("nginx")

        # In the switch: a kernel that drops its own SYN-ACK also forgets the handshake.
        def nft(command):
            run_in(lab.layout, "switch", ["nft", command])

        nft("add table bridge issuer")
        nft("add chain bridge issuer wall { type filter hook forward priority 0; }")
        connections = []
        # Each wall is one step earlier, so it also keeps the links before it where they are.
        for lost in ("daddr {} tcp flags ack", "saddr {}", "daddr {}"):
            nft(f"add rule bridge issuer wall ip {lost.format(ISSUER_ADDRESS)} drop")
            connections.append(self.connect(lab))
            self.buy(connections[-1], len(connections) - 1)
            time.sleep(0.1)
        half_open = lab.run_on("clients", ["ss", "-Htn", "state", "syn-recv"]).stdout
        self.assertEqual(len(half_open.splitlines()), 2, "The walls caught other steps.")
        lab.kill("primary")
        lab.restart()
        lab.kill("primary")
        self.assertEqual(tcp_counts(lab)["PassiveOpens"], 0)
        nft("delete table bridge issuer")
        self.assert_bought_once(connections)
        self.assertEqual(tcp_counts(lab)["PassiveOpens"], len(connections))


class Haproxy(GatewayTest):
    def test_the_issuer_sees_every_request_once(self):
        self.carry_load("haproxy", verify=True)

    def test_twins_that_race_to_dial_for_different_clients(self):
        lab = self.start_gateway("haproxy")
        connections = [self.connect(lab) for _ in range(200)]
        for card, connection in enumerate(connections):
            self.buy(connection, card)
        lab.wait_for("a miscompare", lambda status: status["miscompares_total"] > 0)
        lab.kill("primary")
        self.assert_bought_once(connections)
        self.assertEqual(tcp_counts(lab)["PassiveOpens"], len(connections))
