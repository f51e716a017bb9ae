"""What the tests of a mounted volume share: a lab that has one, and programs on its machines."""

import ast
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from support import SystemTest, obliging

# As the obliging server, on its standard input and output. Its argument is the user to run as.
PROGRAM = f"""
import errno, os, pwd, sys, threading
{obliging.ANSWER}
user = pwd.getpwnam(sys.argv[1])
os.setgroups([]), os.setgid(user.pw_gid), os.setuid(user.pw_uid)
for line in sys.stdin:
    print(repr(answer(line)), flush=True)
"""
GUEST_USER = "nobody"


class Program:
    """A process that runs what it is asked as Python. `wrap` puts its command on some machine."""

    def __init__(self, wrap=list, user="root"):
        command = wrap(["/usr/bin/python3", "-I", "-S", "-c", PROGRAM, user])
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.communicate()

    def begin(self, expression):
        print(expression, file=self.process.stdin, flush=True)

    def result(self):
        return ast.literal_eval(self.process.stdout.readline())

    def __call__(self, expression):
        self.begin(expression)
        return self.result()


def run(actor, statements):
    """Has the server or a program run statements, which must succeed."""
    result = actor(f"exec({statements!r}, globals())")
    assert result is None, f"{result}, from {statements}"


class VolumeTest(SystemTest):
    cores = 4

    def setUp(self):
        super().setUp()
        self.volume = self.make_folder()

    def make_folder(self):
        """An empty one of the guest's user's. Here it is the disk's, and on a machine the mount."""
        parent = Path(self.enterContext(tempfile.TemporaryDirectory()))
        parent.chmod(0o755)
        folder = parent / "volume"
        folder.mkdir(0o755)
        shutil.chown(folder, GUEST_USER, "nogroup")
        return folder

    def put_on_disk(self, name, text="", mode=0o644):
        path = self.volume / name
        path.write_text(text)
        os.chmod(path, mode)
        shutil.chown(path, GUEST_USER, "nogroup")

    def start(self, **options):
        """Starts `self.lab`, whose obliging server works in the volume."""
        settings = [f'guest.volumes=["{self.volume}"]', *options.pop("set", [])]
        self.lab = self.start_lab(**{"guest": obliging.COMMAND, "set": settings} | options)
        if "guest" not in options:
            self.server = self.client()
            run(self.server, f"os.chdir('{self.volume}')")
        return self.lab

    def client(self, timeout_s=10):
        connection = self.connect(self.lab, timeout_s)
        return lambda expression: obliging.ask(connection, expression)

    def program(self, machine, user="root"):
        program = self.enterContext(Program(lambda words: self.lab.layout.on(machine, words), user))
        run(program, f"os.chdir('{self.volume}')")
        return program

    def try_shell(self, machine, script, user="root"):
        become = ["setpriv", f"--reuid={user}", "--regid=daemon", "--clear-groups"]
        command = ["sh", "-ec", f"cd {self.volume}; {script}"]
        return self.lab.run_on(machine, command if user == "root" else become + command)

    def shell(self, machine, script, user="root"):
        """Runs a script in the volume on that machine, and gives its output."""
        result = self.try_shell(machine, script, user)
        self.assertEqual(result.returncode, 0, result.stderr)
        return result.stdout

    def shell_on_disk(self, machine, script):
        """The same in the folder that the mount covers."""
        result = self.lab.run_on(machine, ["sh", "-ec", f"cd /run/abreast-disk{self.volume}; {script}"])
        self.assertEqual(result.returncode, 0, result.stderr)

    def mount_process(self, machine):
        """The pid of that machine's `abreast mount`."""
        replica = self.lab.state().nodes[machine].process[0]
        children = Path(f"/proc/{replica}/task/{replica}/children").read_text().split()
        return next(int(pid) for pid in children if b"\0mount\0" in Path(f"/proc/{pid}/cmdline").read_bytes())
