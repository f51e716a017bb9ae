"""No single fault shows to a client as more than a stall of 2 s."""

import random
import subprocess
import sys

from lab.single_faults import ARBITER_FAULTS, LASTING_S, REPLICA_FAULTS, SINGLE_FAULTS
from lab.single_faults import Step, endure, random_schedule
from support.faults import FaultTest

# Holds a process, by PTRACE_SEIZE and PTRACE_INTERRUPT, until its own input ends.
HOLD = """
import ctypes, sys
for request in (0x4206, 0x4207):
    assert ctypes.CDLL(None).ptrace(request, int(sys.argv[1]), None, None) == 0
sys.stdin.read()
"""


class SingleFaultTest(FaultTest):
    def endure_all(self, steps, **options):
        lab = self.start_lab(**options)
        with self.load(lab) as load:
            for step in steps:
                print(step, flush=True)
                outcome = endure(lab, step)
                if step.hold_s == LASTING_S:
                    self.check_who_served(step.words, outcome.before, outcome.during)
        self.assertGreater(load.result["hw_answered"], 0)
        self.assertEqual(load.result["closing_echoes"], load.result["connections_opened"])

    def check_who_served(self, words, before, during):
        self.assertTrue(during["serving"], during)
        if words in ARBITER_FAULTS:
            self.assertEqual(during["epoch"], before["epoch"], during)
            return
        self.assertGreater(during["epoch"], before["epoch"], during)
        if survivor := REPLICA_FAULTS[words]:
            self.assertEqual(during["primary"], before[survivor], during)


class Each(SingleFaultTest):
    """A test for each fault. It strikes twice, so the second meets a replica that has rejoined."""

    storage = None


class EachInMemory(Each):
    storage = "none"


for _words in SINGLE_FAULTS:
    setattr(
        Each,
        "test_" + _words.replace(" ", "_").replace("-", "_"),
        lambda self, step=Step(_words, LASTING_S): self.endure_all([step, step]),
    )


class Schedules(SingleFaultTest):
    timeout_s = 300

    def generator(self):
        seed = random.getrandbits(32)
        print(f"The schedule's seed, as for `./run bench soak --fault-seed`, is {seed}.")
        return random.Random(seed)

    def test_random_faults(self):
        self.endure_all(random_schedule(self.generator(), 25))

    def test_random_faults_with_a_spare(self):
        self.endure_all(random_schedule(self.generator(), 12), spares=1)

    def test_random_faults_with_a_spare_and_storage(self):
        self.endure_all(random_schedule(self.generator(), 12), spares=1, storage=None)

    def test_random_faults_in_a_fleet(self):
        self.endure_all(random_schedule(self.generator(), 12), pairs=1, spares=1)

    def test_a_guest_dies_while_its_memory_is_being_scanned(self):
        """Its replica must not take the failed scan for the other's fault, and go on alone."""
        steps = [Step(f"kill-guest {role}", 0) for role in ("primary", "backup")]
        self.endure_all(steps * 15, mode="periodic", set="checkpoint.period_ms=1")

    def test_every_fault_in_periodic_mode(self):
        self.endure_all([Step(words, LASTING_S) for words in SINGLE_FAULTS], mode="periodic")

    def test_a_stopped_backup_guest_in_periodic_mode_without_tracking(self):
        """It never runs and is never asked for its pages, so only a look at the process tells."""
        steps = [Step("pause-guest backup", LASTING_S)]
        self.endure_all(steps, mode="periodic", set="checkpoint.tracking=compare")

    def test_random_faults_in_periodic_mode(self):
        self.endure_all(random_schedule(self.generator(), 12), mode="periodic")


class Frozen(FaultTest):
    def test_a_periodic_backup_whose_guest_is_held_without_a_signal_leaves_the_pair(self):
        """A debugger's hold, like a control group's freezing, is not told to the guest's parent."""
        lab = self.start_lab(mode="periodic", set="checkpoint.tracking=compare")
        before = lab.wait_protected()
        guest = lab.report(before["backup"], "status")["guest_pid"]
        hold = [sys.executable, "-c", HOLD, str(guest)]
        with subprocess.Popen(hold, stdin=subprocess.PIPE):
            after = lab.wait_new_epoch(before)
        self.assertEqual(after["primary"], before["primary"])
        lab.wait_protected(30)
