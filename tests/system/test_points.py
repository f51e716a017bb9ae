"""Restore points, and `abreast rewind`."""

import json
import os
import re
import signal
import subprocess
import time
from datetime import datetime, timezone

from lab import power
from lab.state import State
from support import SystemTest, obliging
from support.obliging import ask

# A keeper may have been standing in for a slow disk just as the service was stopped.
STOPPED = "--yes", "--on-one-disk"


class PointsTest(SystemTest):
    cores = 2
    storage = None

    def deploy(self, lab):
        result = lab.deploy(obliging.COMMAND, "--yes", "--timeout", "20")
        self.assertEqual(result.returncode, 0, result)

    def points(self, lab, machine):
        return json.loads(lab.output_of(machine, "points", "--json"))["points"]

    def wait_for_point(self, lab, machine, *occasions):
        """The name of the latest."""

        def names():
            return [point["point"] for point in self.points(lab, machine) if point["occasion"] in occasions]

        lab.wait_for(f"{machine}'s {' or '.join(occasions)} point", lambda _: names(), 30)
        return names()[-1]


class Points(PointsTest):
    def test_each_replica_takes_one_before_each_change_and_keeps_it_through_a_power_cut(self):
        lab = self.start_lab(guest=obliging.COMMAND)
        self.assertIn("no restore point", lab.output_of("a", "points"))
        ask(self.connect(lab, 30), "int(__import__('signal').signal(1, lambda *_: None))")
        lab.command("abreast", "primary", "signal", "HUP", "--unrehearsed")
        self.wait_for_point(lab, "a", "signal")
        self.deploy(lab)
        deploys = {machine: self.wait_for_point(lab, machine, "deploy") for machine in "ab"}
        lab.wait_protected(30)
        lab.output_of("a", "restart", "--yes")
        primary = lab.wait_protected(30)["primary"]
        self.wait_for_point(lab, primary, "restart")
        other = "b" if primary == "a" else "a"  # which may have begun to start the server anew too
        self.assertGreater(self.wait_for_point(lab, other, "recovery", "restart"), deploys[other])
        lab.fault("kill all")
        lab.restart(30)
        for machine, point in deploys.items():
            self.assertRegex(lab.output_of(machine, "points"), f"{point} +deploy")
        self.assertEqual(ask(self.connect(lab, 30), "1"), 1)


class Rewinds(PointsTest):
    def start(self, **options):
        lab = self.start_lab(guest=obliging.COMMAND, **options)
        client = self.connect(lab, 30)
        ask(client, "exec('ledger = []', globals())")
        return lab, client

    def pay(self, client, amount):
        """Gives a time at which that is the last payment, on every disk."""
        ask(client, f"ledger.append({amount})")
        time.sleep(0.3)  # the next is then in no checkpoint of that time, however late its cut is noted
        moment = datetime.now(timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
        time.sleep(0.01)
        return moment

    def ledger(self, lab):
        return ask(self.connect(lab, 60), "ledger")

    def rewind(self, lab, machine, to):
        """Gives the point that undoes it, once that is listed."""
        lab.output_of(machine, "rewind", "--to", to, "--yes")
        lab.wait_protected(30)
        return self.wait_for_point(lab, machine, "rewind")

    def test_to_a_time_and_back_again_on_either_machine(self):
        lab, client = self.start()
        moment = self.pay(client, 1)
        drawn = ask(client, "os.urandom(8)")
        self.pay(client, 2)
        undo = self.rewind(lab, "b", moment)
        self.assertRaises(ConnectionResetError, ask, client, "1")
        client = self.connect(lab, 30)
        self.assertNotEqual(ask(client, "os.urandom(8)"), drawn)
        self.pay(client, 3)
        self.assertEqual(ask(client, "ledger"), [1, 3])
        self.assertIn("rewound", lab.output_of("b", "history"))
        self.rewind(lab, "b", undo)
        self.assertEqual(self.ledger(lab), [1, 2])
        self.rewind(lab, "a", moment)
        lab.kill("primary")
        self.assertEqual(self.ledger(lab), [1])

    def test_to_before_a_deploy_while_the_service_is_stopped(self):
        lab, client = self.start()
        self.pay(client, 1)
        self.deploy(lab)
        point = self.wait_for_point(lab, "a", "deploy")
        self.assertEqual(ask(self.connect(lab, 30), "'ledger' in globals()"), False)
        lab.wait_protected(30)
        lab.stop_service()
        self.assertIn("`abreast run` on a serves it", lab.output_of("a", "rewind", "--to", point, *STOPPED))
        lab.restart(30)
        self.assertEqual(self.ledger(lab), [1])

    def test_a_spares_old_disk_is_not_taken_for_the_present(self):
        lab, client = self.start(spares=1)
        self.pay(client, 1)
        lab.wait_warm(30)
        lab.kill("a")
        lab.wait_paired(30)
        lab.restart(30)
        point = self.wait_for_point(lab, "a", "recovery")
        self.pay(client, 2)
        time.sleep(4)
        self.assertRegex(lab.abreast("a", "rewind", "--to", "0 s ago", "--yes").stderr, f"earlier.*--to {point}")
        result = lab.abreast("a", "rewind", "--to", point, "--yes")
        self.assertGreater(float(re.search(r"in the (\S+) s since", result.stderr)[1]), 4)
        self.assertRegex(result.stdout, "listed on (b or c|c or b)")
        lab.wait_protected(30)
        self.rewind(lab, "b", self.wait_for_point(lab, "b", "rewind"))
        self.assertEqual(self.ledger(lab), [1, 2])

    def test_the_other_disk_keeps_the_old_state_beyond_its_budget_until_it_has_the_new(self):
        lab, client = self.start(set=["storage.points_mib=1"])
        moment = self.pay(client, 1)
        self.pay(client, 2)
        lab.stop_service()
        lab.output_of("a", "rewind", "--to", moment, *STOPPED)
        with State.edit(lab.layout) as state:
            power.restart(state, ["b", "k"])  # and a is gone for good
        lab.output_of("b", "rewind", "--to", self.wait_for_point(lab, "b", "rewind"), "--yes")
        self.assertEqual(self.ledger(lab), [1, 2])

    def test_what_is_refused_changes_nothing(self):
        lab, client = self.start()
        moment = self.pay(client, 1)
        before = lab.status()["epoch"]
        for to, words in (("soon", "no restore point and no time"), ("2 hours ago", "no whole state")):
            self.assertIn(words, lab.abreast("a", "rewind", "--to", to, "--yes").stderr)
        unconfirmed = lab.abreast("a", "rewind", "--to", moment, wrapper=["sh", "-c", 'echo no | "$@"', "sh"])
        self.assertRegex(unconfirmed.stderr, r"(?s)in the [\d.]+ s since.*nothing was changed")
        self.assertEqual((ask(client, "ledger"), lab.status()["epoch"]), ([1], before))

    def test_one_is_refused_while_a_keeper_stands_in_for_the_other_disk(self):
        lab, client = self.start()
        moment = self.pay(client, 1)
        lab.fault("fail-disk b")
        self.pay(client, 2)
        self.assertIn("--on-one-disk", lab.abreast("a", "rewind", "--to", moment, "--yes").stderr)
        self.assertEqual(ask(client, "ledger"), [1, 2])

    def break_off_a_rewind(self, sign, cuts_power=True, by=signal.SIGKILL):
        """The old history keeps its connections, and the new one resets them."""
        lab, client = self.start()
        moment = self.pay(client, 1)
        self.pay(client, 2)
        program = lab.state().nodes["a"].command[0]
        words = [program, "rewind", lab.layout.configuration("a"), "--to", moment, "--yes"]
        with subprocess.Popen(lab.layout.on("a", words), start_new_session=True, stderr=subprocess.PIPE) as command:
            while sign not in lab.log("a"):  # a look at the status would often take too long
                self.assertTrue(command.poll() is None or sign in lab.log("a"))
                time.sleep(0.005)
            os.killpg(command.pid, by)
            said = command.stderr.read()
        if cuts_power:
            lab.fault("kill all")
            lab.restart(60)
        elif by == signal.SIGKILL:
            lab.wait_for("the replicas' end", lambda _: all("restarts the server" in lab.log(each) for each in "ab"))
        if self.ledger(lab) == [1, 2]:
            self.assertEqual(ask(client, "ledger"), [1, 2])
            self.assertEqual(b"was interrupted" in said, by == signal.SIGINT, said)
        else:
            self.assertEqual(self.ledger(lab), [1])
            self.assertRaises(ConnectionResetError, ask, client, "1")

    def test_a_power_cut_once_it_is_ordered_leaves_one_history_whole(self):
        self.break_off_a_rewind("takes the service back")

    def test_so_does_one_once_the_replicas_have_ended(self):
        self.break_off_a_rewind("restarts the server")

    def test_so_does_the_death_of_the_command_alone(self):
        self.break_off_a_rewind("takes the service back", cuts_power=False)

    def test_an_interrupted_command_withdraws_its_order(self):
        self.break_off_a_rewind("takes the service back", cuts_power=False, by=signal.SIGINT)

    def test_a_replica_that_slept_through_it_joins_once_it_is_restarted(self):
        lab, client = self.start()
        moment = self.pay(client, 1)
        lab.fault("pause b")
        self.pay(client, 2)
        rewind = "a", "rewind", "--to", moment, "--yes"
        self.assertIn("--on-one-disk", lab.abreast(*rewind).stderr)
        self.assertEqual(ask(client, "ledger"), [1, 2])
        self.assertIn("restart `abreast` there", lab.output_of(*rewind, "--on-one-disk"))
        lab.fault("resume")
        self.assertEqual(self.ledger(lab), [1])
        lab.fault("kill b")
        lab.restart(30)
        lab.kill("primary")
        self.assertEqual(self.ledger(lab), [1])
