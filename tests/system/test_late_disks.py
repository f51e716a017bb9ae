"""After a power cut, one machine comes back with an old copy of its disk, and the other is late."""

from lab import power
from lab.layout import MEMBERS
from lab.single_faults import wait_steady
from lab.state import State
from support import ServiceAtFault
from test_power_cuts import CLAIMS_WITHIN_S, SERVES_WITHIN_S, PowerCutTest


class LateDisks(PowerCutTest):
    def boot_an_old_copy_alone(self, **options):
        """Says whether it serves. etcd was away, and so can't tell that it is old."""
        lab, count = self.start_counter(**options)
        self.assertEqual(count(), 1)
        wait_steady(lab)
        lab.fault("cut arbiter")
        put_back = self.copy_disk(lab, "a")
        self.assertEqual(count(), 2)
        for words in ("kill all", "heal"):
            lab.fault(words)
        put_back()
        with State.edit(lab.layout) as state:
            power.restart(state, [*MEMBERS, "a"])
        try:
            lab.wait_for("the service", lambda status: status["serving"], CLAIMS_WITHIN_S)
        except ServiceAtFault:
            return lab, count, False
        return lab, count, True

    def test_the_old_copy_waits_for_as_long_as_it_is_told_to(self):
        lab, count, serves = self.boot_an_old_copy_alone(set="storage.wait_for_other_disk_ms=600000")
        self.assertFalse(serves)
        lab.fault("restart")
        lab.wait_for("the service", lambda status: status["serving"], SERVES_WITHIN_S)
        self.assertEqual(count(), 3)

    def test_and_with_the_default_settings_too(self):
        _, _, serves = self.boot_an_old_copy_alone()
        with self.known_bug(211):
            self.assertFalse(serves)
