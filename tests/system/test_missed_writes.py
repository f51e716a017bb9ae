"""A write to the server's memory that takes no page fault, such as a debugger's, is in checkpoints all the same."""

from pathlib import Path

from support import obliging
from support.faults import FaultTest

SETUP = """exec('''
import ctypes, mmap
ballast = b"x" * ({ballast_mib} << 20)
sparse = mmap.mmap(-1, {stretches} + 1 << 21, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
sparse[:: 1 << 21] = b"x" * ({stretches} + 1)
page = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
page[0] = 1
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
''')"""


class MissedWrites(FaultTest):
    def start_and_poke(self, role, ballast_mib, stretches=0):
        lab = self.start_lab(guest=obliging.COMMAND, cards=None, inject="stack")
        connection = self.connect(lab)
        self.assertIsNone(obliging.ask(connection, SETUP.format(ballast_mib=ballast_mib, stretches=stretches)))
        address = obliging.ask(connection, "address")
        lab.wait_protected()
        self.await_watches(lab)
        for _ in range(3):  # until the page is protected again
            lab.checkpoint()
        status = lab.status()
        machine = status[role]
        with open(f"/proc/{status['machines'][machine]['guest_pid']}/mem", "r+b", buffering=0) as memory:
            memory.seek(address + 1)
            memory.write(b"\x07")
        return lab, connection, machine

    def await_watches(self, lab):
        def are_on(_):
            lab.checkpoint()
            status = lab.status()
            return all(status["machines"][status[role]]["stray_watch"] == "on" for role in ("primary", "backup"))

        lab.wait_for("both watches", are_on)

    def await_repair(self, lab, machine):
        def is_counted(_):
            lab.checkpoint()
            return lab.status()["machines"][machine]["missed_pages_total"] == 1

        lab.wait_for("the write to be counted", is_counted)
        self.assertIn("Tracking missed writes to 1 of the guest's pages", lab.log(machine))

    def test_what_a_client_was_told_of_one_outlasts_a_failover(self):
        self.assert_outlasts_a_failover(ballast_mib=0)

    def test_so_it_does_in_a_large_guest(self):
        self.assert_outlasts_a_failover(ballast_mib=200)

    def assert_outlasts_a_failover(self, ballast_mib, stretches=0):
        lab, connection, machine = self.start_and_poke("primary", ballast_mib, stretches)
        self.assertEqual(obliging.ask(connection, "page.__setitem__(2, 9) or list(page[:3])"), [1, 7, 9])
        missed = lab.status()["machines"][machine]["missed_pages_total"]
        self.fail_over(lab)
        self.assertEqual(obliging.ask(connection, "list(page[:3])"), [1, 7, 9])
        self.assertEqual(missed, 1)

    def test_one_to_a_guest_with_very_many_page_tables_outlasts_a_failover(self):
        self.assert_outlasts_a_failover(ballast_mib=0, stretches=4000)

    def test_such_a_guests_cuts_do_not_wait_for_its_page_tables(self):  # bug 821
        lab, _, machine = self.start_and_poke("primary", ballast_mib=0, stretches=10_000)
        self.await_repair(lab, machine)

        def pause_ms():
            before = lab.status()["checkpoint_pause_ms_total"]
            lab.checkpoint()
            return lab.status()["checkpoint_pause_ms_total"] - before

        self.assertLess(min(pause_ms() for _ in range(5)), 20)

    def test_one_to_a_large_primary_is_found_and_its_page_is_tracked_again(self):
        lab, connection, machine = self.start_and_poke("primary", ballast_mib=80)
        self.await_repair(lab, machine)
        self.assertEqual(obliging.ask(connection, "page.__setitem__(2, 9) or list(page[:3])"), [1, 7, 9])
        lab.checkpoint()
        self.assertEqual(lab.status()["machines"][machine]["missed_pages_total"], 1)
        self.fail_over(lab)
        self.assertEqual(obliging.ask(connection, "list(page[:3])"), [1, 7, 9])

    def test_one_to_the_backup_is_undone(self):
        lab, connection, machine = self.start_and_poke("backup", ballast_mib=0)
        self.await_repair(lab, machine)
        self.fail_over(lab)
        self.assertEqual(obliging.ask(connection, "list(page[:3])"), [1, 0, 0])


class Unmapping(FaultTest):
    def test_memory_that_is_only_read_faults_only_once(self):
        lab = self.start_lab(guest=obliging.COMMAND, cards=None, set=["checkpoint.tracking=compare"])
        connection, pages = self.connect(lab), 4096
        self.assertIsNone(obliging.ask(connection, f"exec('table = b\"x\" * ({pages} << 12)', globals())"))
        status = Path(f"/proc/{lab.status()['machines']['a']['guest_pid']}/stat")

        def count_faults_of_a_read():
            for _ in range(3):
                lab.checkpoint()
            before = int(status.read_text().rpartition(")")[2].split()[7])
            self.assertEqual(obliging.ask(connection, "table.count(b'x') >> 12"), pages)
            return int(status.read_text().rpartition(")")[2].split()[7]) - before

        faults = min(count_faults_of_a_read() for _ in range(3))
        with self.known_bug(951):
            self.assertLess(faults, pages / 2)
