"""The allocator of cores, the kept verdicts and the judge of seeds, with jobs and checks that only pretend."""

import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

HERE = Path(__file__).resolve().parent
sys.path[:1] = [str(HERE.parent), str(HERE.parents[2] / "tools")]

from runner import verdicts  # noqa: E402
from runner.builds import Build  # noqa: E402
from runner.commands import Outcome  # noqa: E402
from runner.jobs import Job, run_all  # noqa: E402

MACHINE = set(range(32))


class Allocator(unittest.TestCase):
    def setUp(self):
        self.own, self.lock, self.held, self.log = threading.local(), threading.Lock(), set(), []
        self.enterContext(mock.patch("os.sched_getaffinity", lambda _: MACHINE))
        self.enterContext(mock.patch("os.sched_setaffinity", lambda _, cores: setattr(self.own, "cores", set(cores))))

    def job(self, name, cores, seconds=1, then=(), meanwhile=lambda: time.sleep(0.001)):
        def work():
            mine = self.own.cores
            with self.lock:
                self.assertEqual((len(mine), mine & self.held), (min(cores, len(MACHINE)), set()))
                self.held |= mine
                self.log.append(name)
            meanwhile()
            with self.lock:
                self.held -= mine
            return then

        return Job(work, cores, seconds)

    def test_each_job_runs_once_on_cores_of_its_own(self):
        run_all(self.job(index, (1, 2, 3, 4, 6, 12, 1024)[index % 7], index % 11) for index in range(300))
        self.assertEqual(sorted(self.log), list(range(300)))

    def test_the_widest_go_first_and_of_those_the_longest(self):
        run_all([self.job("short", 20, 2), self.job("long", 20, 100), self.job("alone", 1024, 1)])
        self.assertEqual(self.log, ["alone", "long", "short"])

    def test_no_core_stands_idle_while_a_job_fits(self):
        all_are_running = threading.Barrier(16, timeout=60)
        run_all(self.job(index, 2, meanwhile=all_are_running.wait) for index in range(32))

    def test_a_build_shares_all_cores_and_its_tests_wait_for_no_other_job(self):
        tested = threading.Event()

        def build():
            self.assertEqual(self.own.cores, MACHINE)
            return [self.job("test", 1, meanwhile=tested.set)]

        run_all([self.job("slow", 31, meanwhile=lambda: self.assertTrue(tested.wait(60))), Job(build, 0, 0)])

    def test_an_error_in_a_job_is_not_lost(self):
        with self.assertRaises(ZeroDivisionError):
            run_all([self.job("broken", 32, meanwhile=lambda: 1 / 0)])


class Verdicts(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch.object(verdicts, "FOLDER", self.folder / "verdicts"))
        self.clone("first")

    def clone(self, name):
        self.root = self.folder / name
        for part in "tools", "scripts", "cmake":
            (self.root / part).mkdir(parents=True)
        for file in "tools/packages.txt", "CMakeLists.txt", "source", "scripts/1":
            (self.root / file).write_text("same")
        for module in "verdicts", "commands":
            self.enterContext(mock.patch(f"runner.{module}.ROOT", str(self.root)))

    def is_run(self, options="", passes=True, meanwhile=lambda: None):
        """As in a new run of the gate."""
        for function in verdicts._digest, verdicts._with_contents, verdicts._build_rules:
            function.cache_clear()
        began = max(path.stat().st_ctime for path in self.root.rglob("*"))
        check = mock.Mock(side_effect=lambda: (meanwhile(), Outcome(passes, 1, "said"))[1])
        with mock.patch.object(verdicts, "BEGAN", began):
            inputs = [f"{self.root}/source", f"{self.root}/scripts"]
            outcome = verdicts.recall_or_run(f"{self.root}/check {options}", inputs, check)
        self.assertEqual((outcome.passed, outcome.output), (passes, "said"))
        return check.called

    def test_a_pass_is_recalled_in_any_clone(self):
        self.assertTrue(self.is_run())
        self.clone("second")
        self.assertFalse(self.is_run())

    def test_a_failure_is_not(self):
        self.assertTrue(self.is_run(passes=False))
        self.assertTrue(self.is_run(passes=False))

    def test_nor_is_a_pass_with_other_options_or_files(self):
        self.assertTrue(self.is_run())
        self.assertTrue(self.is_run("--seed 2"))
        for file in "source", "scripts/1", "scripts/2":
            (self.root / file).write_text("other")
            self.assertTrue(self.is_run())
        os.rename(self.root / "scripts/2", self.root / "scripts/3")
        self.assertTrue(self.is_run())

    def test_nor_one_during_which_a_file_was_written(self):
        def write_again():
            time.sleep(0.05)
            (self.root / file).write_text("same")

        for file in "source", "CMakeLists.txt":
            self.assertTrue(self.is_run(file, meanwhile=write_again))
            self.assertTrue(self.is_run(file))


class Builds(unittest.TestCase):
    def test_a_file_that_comes_with_an_older_time_is_compiled(self):
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.enterContext(mock.patch("runner.commands.ROOT", str(root)))
        build = Build(str(root))
        (root / "build.ninja").write_text(
            "rule copy\n  command = cp $in $out && echo $out: $in >deps\n  depfile = deps\n  deps = gcc\n"
            "build object: copy source\n"
        )
        for text in "first", "second":
            (root / "source").write_text(text)
            os.utime(root / "source", (1, 1))
            self.assertTrue(build.make().passed)
            self.assertEqual((root / "object").read_text(), text)
            time.sleep(0.05)


class JudgeOfSeeds(unittest.TestCase):
    STALL = "FAILED seed 7: P3: a client stalled for 2 s"
    CLAIM = "1.000 FAULT slow on a\n9.000 b: Taking over in epoch 3."
    KIND = "Known-bug: 412\nExcuses: P3: a client stalled for 2 s\nSign: FAULT slow\nRecent sign: Taking over\n"

    def setUp(self):
        """A clone with one known kind of failure, whose patch mends nothing."""
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for folder in "tests/sim", "tests/planted", "tools":
            (self.root / folder).mkdir(parents=True)
        shutil.copy(HERE.parents[1] / "sim/judge-seeds", self.root / "tests/sim")
        (self.root / "tests/planted/lenient_late_claim.patch").write_text(self.KIND)
        (self.root / "tools/plant").symlink_to("/bin/false")

    def judge(self, said, status=1, trace=""):
        simulator = f'case "$*" in *--trace) echo "{trace}";; *) echo "Running\n{said}";; esac; exit {status}'
        command = [self.root / "tests/sim/judge-seeds", "sh", "-c", simulator, "sh", "--runs", "1"]
        result = subprocess.run(command, capture_output=True, text=True)
        self.assertNotIn("Known bug", result.stdout)
        return result.returncode, "has the signs" in result.stdout

    def test_the_simulators_verdict_stands_without_the_signs_of_a_known_bug(self):
        self.assertEqual(self.judge("All passed.", status=0), (0, False))
        self.assertEqual(self.judge("FAILED seed 7: P2: a wrong byte", trace=self.CLAIM), (1, False))
        self.assertEqual(self.judge(self.STALL, trace="9.000 FAULT slow on a"), (1, False))
        self.assertEqual(self.judge(self.STALL, trace=f"{self.CLAIM}\n9000.000 much later"), (1, False))

    def test_and_with_them_unless_the_run_passes_with_that_bugs_patch(self):
        self.assertEqual(self.judge(self.STALL, trace=self.CLAIM), (1, True))

    def test_and_if_there_are_too_many_failures_or_others(self):
        for said in "\n".join([self.STALL] * 4), f"{self.STALL}\nFAILED to reach a step":
            self.assertEqual(self.judge(said, trace=self.CLAIM), (1, False))
        self.assertEqual(self.judge(self.STALL, status=134, trace=self.CLAIM), (1, False))


if __name__ == "__main__":
    unittest.main()
