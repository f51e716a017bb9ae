"""Every machine's host takes a fifth of its time, and the server can then no longer carry its load."""

import time

from support import Load, SystemTest


def released_alone(status, names):
    return [status["machines"][name]["released_alone_bytes_total"] for name in names]


class CrowdedHosts(SystemTest):
    storage = None

    def test_an_overload_leaves_the_spare_warm_and_a_failure_leaves_nobody_alone(self):
        lab = self.start_lab(spares=1, fill=True, work=200)
        before = lab.wait_warm()
        survivors = set(before["machines"]) - {before["primary"]}
        with Load(lab, connections=200, rate=3600, hw_share=0.001, max_stall_ms=None):
            for name in before["machines"]:
                lab.fault(f"crowd {name}")
            time.sleep(4)
            crowded = lab.status()
            lab.fault(f"kill {before['primary']}")
            time.sleep(3)
            after = lab.status()
            lab.fault("resume")
        self.assertEqual((crowded["spare"], crowded["epoch"]), ("warm", before["epoch"]))
        self.assertEqual(released_alone(after, survivors), released_alone(before, survivors))
