"""Debian's memcached, with four worker threads."""

import re

from lab import memcached
from support.servers import ServerTest


class Memcached(ServerTest):
    def test_its_cas_chains_are_unbroken_through_the_ordeal(self):
        example = self.enterContext(memcached.example())
        lab = self.start_server(example.command, set=example.settings, verify=True)
        connection = self.connect(lab, port=memcached.PORT)
        with memcached.Chains(lab, connections=16, keys=4) as client:
            # The workers race, and each twin has its own winners.
            lab.wait_for("miscompares", lambda now: now["miscompares_total"] > 0)
            self.ordeal(lab, client.progress)
        self.assertGreater(client.result["stored"], 100)
        self.assertGreater(client.result["lost_races"], 100)

        connection.sendall(b"stats\r\nquit\r\n")
        lines = connection.makefile().read().splitlines()[:-1]
        stats = {name: value for _, name, value in (line.split(maxsplit=2) for line in lines)}
        self.assertEqual(stats["threads"], "4")
        self.assertEqual(int(stats["cas_hits"]), client.result["stored"])
        self.assertEqual(int(stats["cas_badval"]), client.result["lost_races"])
        # getaddrinfo tries a kernel socket, and manages without.
        self.assertLessEqual(set(re.findall(r"call (\w+) was refused", lab.log("a"))), {"socket"})

    def test_the_client_notices_a_counter_that_goes_back_or_jumps(self):
        example = self.enterContext(memcached.example())
        lab = self.start_server(example.command, set=example.settings, mode="kernel")
        meddler = self.connect(lab, port=memcached.PORT)
        for command, complaint in (
            (b"set key0 0 0 1\r\n0", "went back"),
            (b"incr key0 1000000", "has a value that nobody wrote"),
        ):
            with memcached.Chains(lab, may_fail=True, connections=4, keys=1) as client:
                lab.wait_for("a chain", lambda _: client.progress() > 100)
                meddler.sendall(command + b"\r\n")
                lab.wait_for("a complaint", lambda _: not client.is_running())
            self.assertRegex(client.result["problem"], complaint)
