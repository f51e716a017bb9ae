"""With storage.mode = "fsync", a power cut keeps what the server had synced, as on Linux."""

import shutil
import tempfile

from lab import redis_server
from support import obliging
from support.obliging import ask
from test_power_cuts import SERVES_WITHIN_S, PowerCutTest
from test_redis import Connection

# So only a sync, or a miscompare, brings a checkpoint.
SELDOM = "storage.checkpoint_every_ms=60000"
WAYS_TO_SYNC = {
    "fsync": (0, "os.fsync(fd)"),
    "fdatasync": (0, "os.fdatasync(fd)"),
    "sync": (0, "os.sync()"),
    "O_DSYNC": ("os.O_DSYNC", "None"),
}


class FsyncMode(PowerCutTest):
    storage = "fsync"

    def start(self, guest=lambda folder: obliging.COMMAND):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        shutil.chown(folder, "nobody")
        return self.start_lab(guest=guest(folder), set=[SELDOM, f'guest.volumes=["{folder}"]']), folder

    def test_each_kind_of_sync_outlasts_a_power_cut_and_no_memory_does(self):
        lab, folder = self.start()
        for name, (flags, sync) in WAYS_TO_SYNC.items():
            client = self.connect(lab, timeout_s=30)
            self.assertFalse(ask(client, "'fd' in globals()"))
            ask(client, f"globals().update(fd=os.open('{folder}/{name}', os.O_WRONLY | os.O_CREAT | {flags}))")
            self.assertEqual(ask(client, f"(os.write(fd, b'paid'), {sync})"), (4, None))
            self.cut_power(lab)
            with self.assertRaises(ConnectionError):
                client.sendall(b"1")
                client.recv(100)
            self.assertEqual(ask(self.connect(lab, timeout_s=30), f"open('{folder}/{name}').read()"), "paid")

    def test_other_answers_wait_for_no_checkpoint_and_outlast_a_failover(self):
        lab, _ = self.start()
        count = self.connect_counter(lab)
        before = lab.status()
        self.assertEqual([count() for _ in range(300)], list(range(1, 301)))
        self.assertLess(lab.status()["checkpoints_total"] - before["checkpoints_total"], 150)
        lab.fault("kill primary")
        lab.wait_new_epoch(before, SERVES_WITHIN_S)
        self.assertEqual(count(), 301)

    def test_what_a_lone_replica_answered_outlasts_a_power_cut_with_its_connection(self):
        lab, _ = self.start()
        count = self.connect_counter(lab)
        before = lab.status()
        lab.fault("kill backup")
        lab.wait_new_epoch(before, SERVES_WITHIN_S)
        self.assertEqual(count(), 1)
        self.cut_power(lab)
        self.assertEqual(count(), 2)

    def test_redis_that_syncs_each_write_loses_nothing(self):
        options = ("--appendonly", "yes", "--appendfsync", "always")
        lab, _ = self.start(lambda folder: redis_server.command("--dir", folder, *options))
        redis = Connection(self.connect(lab, timeout_s=30, port=redis_server.PORT))
        for debit in range(1, 301):
            self.assertEqual(redis("INCR", "debits"), debit)
        self.cut_power(lab)
        redis = Connection(self.connect(lab, timeout_s=30, port=redis_server.PORT))
        self.assertEqual(redis("INCR", "debits"), 301)
