"""Nothing of Abreast's own doing ends the replica that has the only copy of the state."""

import os
import pty
import sys

from lab import processes
from lab.state import State
from support import SystemTest, talk

# Runs a command as a shell runs its job, with the terminal that is named first.
AT_TERMINAL = """
import os, sys
os.set_inheritable(os.open(sys.argv[1], os.O_RDWR), True)
os.execvp(sys.argv[2], sys.argv[2:])
"""


class LastCopyTest(SystemTest):
    """The state is a client's connection, which only a replica that has it can answer."""

    cores = 3

    def start_alone(self, wrapper=(), **options):
        """Leaves machine a serving alone, run by `wrapper`, and b down."""
        lab = self.start_lab(unstarted=True, **options)
        with State.edit(lab.layout) as state:
            state.nodes["a"].command[:0] = wrapper
        lab.restart()
        self.client = self.connect(lab, timeout_s=10)
        self.assert_state_lives()
        self.assertEqual(lab.kill("backup")["primary"], "a")
        return lab

    def assert_state_lives(self):
        talk.echo(self.client)


class Terminal(LastCopyTest):
    def test_ctrl_c_ends_a_lone_primary_only_once_another_has_the_state(self):
        keyboard, terminal = pty.openpty()
        lab = self.start_alone([sys.executable, "-c", AT_TERMINAL, os.ttyname(terminal)])
        replica = lab.state().nodes["a"].process
        os.write(keyboard, b"\x03")
        lab.wait_for("a warning", lambda _: "SIGKILL ends it at once" in lab.log("a"))
        self.assert_state_lives()
        lab.fault("restart")
        lab.wait_for("its end", lambda _: not processes.is_alive(replica), 20)
        self.assert_state_lives()
