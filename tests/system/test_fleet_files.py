"""A fleet's spare that lacks one of the files that a service's server has open."""

import os
import socket
import subprocess
import tempfile
from pathlib import Path

import test_fleet
from lab.layout import SERVICE_PORT
from support import obliging
from support.obliging import ask


class MissingFile(test_fleet.FleetTest):
    def test_only_the_first_try_at_that_place_costs_another_pairs_copy(self):
        disk = Path(self.enterContext(tempfile.TemporaryDirectory()))
        disk.chmod(0o755)
        (disk / "cards").write_bytes(b"cards")
        os.truncate(disk / "cards", 256 << 20)
        no_room_for_it = ["guest.files_mib=1", "guest.memory_mib=128"]
        lab = self.start_lab(no_room_for_it, pairs=2, spares=1, guest=obliging.COMMAND)
        [spare] = lab.status()["spares"]

        def wait_for_copy():
            lab.wait_for(
                "a warm copy", lambda now: (now["machines"][spare] or {}).get("copies", {}).get("pair1") == "warm", 60
            )

        def count(words):
            return lab.log(spare).count(words)

        wait_for_copy()
        pid = lab.state().nodes[spare].process[0]
        subprocess.run(f"nsenter -m -t {pid} mount -t tmpfs -o mode=755 none {disk}".split(), check=True)
        with lab.inside("clients"):
            client = self.enterContext(socket.create_connection((lab.state().services["pair2"], SERVICE_PORT), 60))
        self.assertIsInstance(ask(client, f"os.open('{disk}/cards', os.O_RDONLY)"), int)
        self.kill(lab, "pair2:backup")
        lab.wait_for("a first try", lambda _: count("Gave up pair2") > 0, 60)
        self.assertIn(f"has {disk}/cards open", lab.log(spare))
        wait_for_copy()
        tries, ended = count("Gave up pair2"), count("Ending the copy of pair1")
        lab.wait_for("another try", lambda _: count("Gave up pair2") > tries, 60)
        self.assertEqual(count("Ending the copy of pair1"), ended)
        (Path(f"/proc/{pid}/root{disk}") / "cards").write_bytes((disk / "cards").read_bytes())
        os.utime(f"/proc/{pid}/root{disk}/cards", ns=(0, (disk / "cards").stat().st_mtime_ns))
        lab.wait_for("the spare to join", lambda now: now["pairs"]["pair2"]["backup"] == spare, 60)
        lab.wait_for("its copy to end", lambda _: count("Ending the copy of pair1") > ended, 30)
