"""Bad packets are dropped and counted. Bad set-ups get one sentence and exit status 1."""

import json
import shutil
import tomllib
from pathlib import Path

from lab.machines import write_toml
from lab.single_faults import wait_steady
from support import Load, SystemTest
from support.packets import forge, send_to_service

MALFORMED = {
    "a wrong IP checksum": forge(spoil_ip_checksum=True),
    "a wrong TCP checksum": forge(spoil_tcp_checksum=True),
    "an IP header of 16 bytes": forge(ip_words=4),
    "an IP length beyond the frame": forge(claimed_extra_bytes=500),
    "a TCP header cut short": forge(tcp_bytes=12),
    "a TCP header of 16 bytes": forge(tcp_words=4),
    "a TCP header longer than the packet": forge(tcp_words=15),
}


class MalformedPackets(SystemTest):
    def test_they_are_dropped_and_counted(self):
        lab = self.start_lab()
        with Load(lab, connections=20, hw_share=0.01):
            before = lab.status()
            self.assertEqual(before["malformed_packets_total"], 0)
            send_to_service(lab, forge())  # sound, so it must not be counted
            for count, (flaw, packet) in enumerate(MALFORMED.items(), 1):
                send_to_service(lab, packet)
                lab.wait_for(flaw, lambda now: now["malformed_packets_total"] >= count)
        after = lab.status()
        self.assertEqual(after["malformed_packets_total"], len(MALFORMED))
        self.assertEqual((after["epoch"], after["protected"]), (before["epoch"], True))

    def test_the_broadcast_of_a_machines_own_subnet_is_no_source(self):
        lab = self.start_lab()
        send_to_service(lab, forge(("198.18.1.254", 9999)), forge(("198.18.1.255", 9999)))
        status = lab.wait_for("the drop", lambda now: now["malformed_packets_total"] > 0, 3)
        self.assertEqual(status["malformed_packets_total"], 1)


class BadSetUps(SystemTest):
    cores = 3

    def assert_refused(self, result, pattern):
        """The last thing said is one sentence that matches."""
        self.assertEqual(result.returncode, 1, result.stderr)
        # The folder has the test's name, which would match.
        sentence = result.stderr.strip().rpartition("\n")[2].replace(self.id(), "")
        self.assertRegex(sentence, f"(?i){pattern}")
        self.assertTrue(sentence.endswith("."), sentence)

    def configure(self, lab, machine, section, key, change):
        """Passes one setting through `change`. None stands for a key that isn't there."""
        path = lab.layout.configuration(machine)
        with open(path, "rb") as file:
            settings = tomllib.load(file)
        if (value := change(settings[section].pop(key, None))) is not None:
            settings[section][key] = value
        write_toml(path, settings)

    def test_a_bad_configuration(self):
        lab = self.start_lab(unstarted=True)
        path = lab.layout.configuration("a")
        shutil.copy(path, path + ".good")
        for section, key, value, pattern in (
            ("service", "adress", "198.18.0.10", "adress"),
            ("service", "address", None, "address"),
            ("service", "address", "198.18.0.300", "address"),
            ("service", "mode", "sideways", "mode"),
            ("service", "interface", "absent0", "absent0"),
            ("guest", "memory_mib", "plenty", "memory_mib"),
            ("guest", "command", ["/absent/server"], "/absent/server"),
            ("link", "certificate", "absent.pem", "absent.pem"),
        ):
            with self.subTest(f"{section}.{key} = {json.dumps(value)}"):
                shutil.copy(path + ".good", path)
                self.configure(lab, "a", section, key, lambda _: value)
                self.assert_refused(lab.abreast("a", "run"), pattern)

    def test_a_configuration_that_is_not_toml(self):
        lab = self.start_lab(unstarted=True)
        with open(lab.layout.configuration("a"), "a") as file:
            file.write("[unclosed\n")
        result = lab.abreast("a", "run")
        self.assert_refused(result, "a.toml")
        self.assertEqual(len(result.stderr.splitlines()), 1)

    def test_a_missing_etcd(self):
        lab = self.start_lab(unstarted=True)
        lab.fault("kill arbiter")
        self.assert_refused(lab.abreast("a", "create"), "etcd|arbiter")
        waited = lab.abreast("a", "run", wrapper=["timeout", "7"])
        self.assertEqual(waited.returncode, 124, waited.stderr)
        self.assertEqual(waited.stderr.count("The last request to etcd failed: "), 1, waited.stderr)

    def test_a_record_that_exists_already(self):
        lab = self.start_lab(unstarted=True)
        self.assert_refused(lab.abreast("a", "create"), "record")

    def test_a_missing_privilege(self):
        lab = self.start_lab(unstarted=True)
        result = lab.abreast("a", "run", wrapper=["setpriv", "--bounding-set=-net_raw"])
        self.assert_refused(result, "CAP_NET_RAW|privilege|root")

    def test_a_machine_that_cannot_learn_the_servers_files_serves_nothing(self):
        """No second machine could be given them, so the state would be lost with this one (P8)."""
        lab = self.start_lab(unstarted=True)
        result = lab.abreast("a", "run", wrapper=["timeout", "20", "setpriv", "--bounding-set=-sys_ptrace"])
        self.assert_refused(result, "needs ptrace.*CAP_SYS_PTRACE")

    def refuse_twin(self, change_command):
        """Machine b comes back with another guest. It is turned away, and no client is harmed."""
        lab = self.start_lab()
        with Load(lab, connections=20, hw_share=0.01):
            before = lab.status()
            lab.stop("b")
            lab.wait_new_epoch(before)
            lab.fault("wipe b")
            self.configure(lab, "b", "guest", "command", change_command)
            self.assert_refused(lab.abreast("b", "run"), "match|differ|same")
            self.assertFalse(lab.status()["protected"])

    def test_a_joiner_with_other_arguments_in_its_file_runs_the_services_own(self):
        lab = self.start_lab()
        with Load(lab, connections=20, hw_share=0.01):
            before = lab.status()
            lab.stop("b")
            lab.wait_new_epoch(before)
            self.configure(lab, "b", "guest", "command", lambda command: [*command[:-1], str(int(command[-1]) + 1)])
            lab.restart(20)
            self.assertIn("has taken up the service's release", lab.log("b"))
            wait_steady(lab)
            lab.kill("primary")

    def test_twins_with_different_programs(self):
        def rebuild(command):
            changed = Path(shutil.copy(command[0], command[0] + ".new"))
            changed.write_bytes(changed.read_bytes().replace(b"--cards", b"--Cards", 1))
            changed.rename(command[0])
            return command

        # A machine that has kept the old program would run that.
        self.refuse_twin(rebuild)

    def test_an_unsupported_system_call_is_named(self):
        # A System V message queue would be state outside the checkpoint.
        lab = self.start_lab(mode="solo", unstarted=True, guest=["ipcmk", "--queue"])
        lab.fault("restart")
        lab.wait_for("the call's name in the log", lambda _: "msgget" in lab.log("a"))
