"""Debian's servers that are written in Go. `./run audit go-all` takes them through every single fault."""

from lab.go_servers import GO_SERVERS, has_gap_or_repeat
from support import SystemTest, obliging

PATIENCE_S = 60


class Go(SystemTest):
    storage = None
    cores = 4
    usual_s = 10

    def outlasts_two_failovers(self, name: str) -> None:
        server = GO_SERVERS[name]
        lab = self.start_lab(guest=server.command, inject="all")
        lasting = server.client(self.connect(lab, timeout_s=PATIENCE_S))
        numbers = [lasting()]
        for _ in range(2):
            lab.wait_protected(PATIENCE_S)
            numbers += [lasting() for _ in range(20)]
            lab.wait_protected(PATIENCE_S)
            lab.kill("primary")
            numbers += [lasting(), server.client(self.connect(lab, timeout_s=PATIENCE_S))()]
            lab.restart()
        self.assertFalse(has_gap_or_repeat(numbers), numbers)

    def test_etcd_numbers_each_write_once_through_two_failovers(self) -> None:
        self.outlasts_two_failovers("etcd")

    def test_nats_numbers_each_write_once_through_two_failovers(self) -> None:
        self.outlasts_two_failovers("nats")

    def test_splice_fails_in_the_one_way_at_which_go_copies_by_itself(self) -> None:
        client = self.connect(self.start_lab(guest=obliging.COMMAND))
        self.assertEqual(obliging.ask(client, "os.splice(key.fd, os.pipe()[1], 1)"), "EINVAL")
