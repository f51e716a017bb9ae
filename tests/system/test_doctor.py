"""`abreast doctor`, and `abreast run` with servers and files that can't be protected."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from lab.layout import built
from support import Lab, LabError, SystemTest

FILE_SERVER = built("tests/file_server")
NEEDS_PEERS = """
import socket
listener = socket.create_server(("", 8583))
while True:
    with listener.accept()[0] as client:
        peers = [("198.19.0.53", 53), ("198.19.0.1", 8583)] if client.recv(1) else []
        client.send(b"declined" if [peer for peer in peers if socket.socket().connect_ex(peer)] else b"approved")
"""


class Doctor(SystemTest):
    cores = 1

    def run_doctor(self, *words, wrapper=()):
        command = [*wrapper, built("abreast"), "doctor", *words]
        return subprocess.run(command, capture_output=True, text=True, timeout=60)

    def examine(self, *words, wrapper=()):
        """The report, and the text of each obstacle by the name of its check."""
        result = self.run_doctor("--json", *words, wrapper=wrapper)
        report = json.loads(result.stdout)
        findings = report["machine"]["findings"] + report["server"]["findings"]
        obstacles = {one["check"]: one["text"] for one in findings if one["grade"] == "obstacle"}
        self.assertEqual(report["can_protect"], not obstacles)
        self.assertEqual(result.returncode, 1 if obstacles else 0)
        return report, obstacles

    def calls_in_the_way(self, report):
        return [refused["call"] for refused in report["refused_calls"] if refused["in_the_way"]]

    def test_a_good_server(self):
        report, obstacles = self.examine("--", built("authorizer"), "--port", "1", "--cards", "9")
        self.assertEqual((obstacles, report["refused_calls"]), ({}, []))
        text = self.run_doctor("--", FILE_SERVER).stdout
        self.assertIn("accepted a connection on port 7000", text)
        self.assertTrue(text.endswith("This server can be protected on this machine.\n"), text)
        self.assertIn("--json", self.run_doctor("--help").stdout)

    def test_a_machine_that_pauses_is_not_advised_the_fast_profile(self):
        words = ["--json", "--watch", "3", "--etcd", "http://127.0.0.1:1", "--", FILE_SERVER]
        doctor = subprocess.Popen([built("abreast"), "doctor", *words], stdout=subprocess.PIPE)
        self.addCleanup(doctor.kill)
        while doctor.poll() is None:
            doctor.send_signal(signal.SIGSTOP)
            time.sleep(0.06)
            doctor.send_signal(signal.SIGCONT)
            time.sleep(0.5)
        report = json.loads(doctor.communicate()[0])
        self.assertGreater(report["timing"]["longest_gap_ms"], 50)
        self.assertEqual((report["timing"]["profile"], report["timing"]["swap_ms"]), ("default", None))
        grades = {one["check"]: one["grade"] for one in report["machine"]["findings"]}
        self.assertEqual((grades["timing"], grades["arbiter"]), ("warning", "warning"))
        self.assertTrue(report["machine"]["ok"])

    def test_servers_that_fork(self):
        for habit, words in (("daemon", "as it started"), ("forking", "when a client connected")):
            report, obstacles = self.examine("--", FILE_SERVER, habit)
            self.assertIn(words, obstacles["processes"])
            self.assertEqual(self.calls_in_the_way(report), ["fork"])

    def test_a_real_client_shows_that_redis_would_fork_an_hour_later(self):
        client = ["--seconds", "40", "--client", "head -c 3000000 /dev/zero | redis-cli -h $HOST -p $PORT -x set a "
                  "&& test $(redis-cli -h $HOST get a | wc -c) = 3000001"]
        report, obstacles = self.examine(*client, "--folder", "/tmp", "--", "redis-server", "--protected-mode", "no")
        self.assertEqual((list(obstacles), self.calls_in_the_way(report)), (["processes"], ["fork"]))
        self.assertEqual(self.examine(*client, "--", "redis-server", "--protected-mode", "no", "--save", "")[1], {})

    def test_so_does_the_doctors_own_request(self):  # bug 1213
        report, obstacles = self.examine("--folder", "/tmp", "--", "redis-server", "--protected-mode", "no")
        self.assertEqual((list(obstacles), self.calls_in_the_way(report)), (["processes"], ["fork"]))

    def test_a_server_may_listen_long_before_it_accepts(self):  # bug 1213
        server = "import socket, time; s = socket.create_server(('', 80)); time.sleep(3); c = s.accept(); s.accept()"
        self.assertEqual(self.examine("--seconds", "40", "--", "/usr/bin/python3", "-c", server)[1], {})

    def test_a_client_that_fails_is_an_obstacle_and_the_missing_settings_are_named(self):
        server = ["--", "/usr/bin/python3", "-c", NEEDS_PEERS]
        self.assertEqual(self.examine(*server)[1], {})
        client = "bash -c 'exec 3<>/dev/tcp/$HOST/$PORT; echo >&3; grep -q approved <&3'"
        report, obstacles = self.examine("--seconds", "40", "--client", client, *server)
        self.assertEqual(list(obstacles), ["client", "names", "outbound"])
        advice = {one["check"]: one["advice"] for one in report["server"]["findings"]}
        self.assertEqual(advice["names"], 'Set outbound.name_servers = ["198.19.0.53"].')
        self.assertEqual(advice["outbound"], 'Add "198.19.0.1:8583" to outbound.allow.')

    def test_programs_that_are_no_guests(self):
        report, obstacles = self.examine("--", "/etc/passwd")
        self.assertIn("is not an x86-64 ELF file", obstacles["program"])
        self.assertTrue(report["machine"]["ok"])
        self.assertIn("listening", self.examine("--seconds", "1", "--", "sleep", "100")[1])
        report, obstacles = self.examine("--", "mkfifo", "/tmp/made-by-a-guest")
        self.assertIn("exited with status 1", obstacles["running"])
        self.assertIn("mknodat", self.calls_in_the_way(report))
        self.assertIn("cannot create fifo", report["server_output"])

    def test_missing_privileges(self):
        wrapper = ["setpriv", "--bounding-set=-net_raw,-perfmon,-sys_admin"]
        report, obstacles = self.examine("--", FILE_SERVER, wrapper=wrapper)
        self.assertEqual(list(obstacles), ["packets"])
        grades = {one["check"]: one["grade"] for one in report["machine"]["findings"]}
        self.assertEqual(grades["fault log"], "warning")

    def test_a_machine_without_ptrace_is_unfit(self):
        _, obstacles = self.examine("--", FILE_SERVER, wrapper=["setpriv", "--bounding-set=-sys_ptrace"])
        self.assertIn("needs ptrace", obstacles["guests"])

    def test_the_fault_log_works_as_packaged_on_debians_kernel(self):
        unit = (Path(__file__).parents[2] / "packaging/debian/abreast.service").read_text()
        given = unit.split("\nAmbientCapabilities=")[1].splitlines()[0].lower().replace("cap_", "+").split()
        for change, grade in (([], "ok"), (["-sys_admin"], "warning")):
            bounds = ",".join(["-all", *given, *change])
            wrapper = ["setpriv", "--inh-caps=-all", f"--bounding-set={bounds}", built("tests/debian_linux")]
            report, _ = self.examine("--", FILE_SERVER, wrapper=wrapper)
            grades = {one["check"]: one["grade"] for one in report["machine"]["findings"]}
            self.assertEqual((grades["write tracking"], grades["fault log"]), ("ok", grade))


class Refusal(SystemTest):
    cores = 3

    def ask(self, connection, line):
        connection.sendall(f"{line}\n".encode())
        return connection.recv(1000).decode().strip()

    def test_a_server_that_forks_as_it_starts_is_not_run(self):
        lab = Lab(self.folder, guest=[FILE_SERVER, "daemon"])
        with self.assertRaisesRegex(LabError, "cannot be protected: it called fork"), lab:
            pass

    def test_a_later_fork_only_fails_and_shows_in_the_status_after_a_failover(self):
        lab = self.start_lab(guest=[FILE_SERVER])
        connection = self.connect(lab, port=7000)
        self.assertEqual(self.ask(connection, "fork"), "ENOSYS")
        # A guest publishes what it has refused just after its answers.
        for status in (lab.wait_for("the refusal", lambda now: now["refused_calls"]), lab.kill("primary")):
            self.assertEqual([refused["call"] for refused in status["refused_calls"]], ["fork"])
        self.assertEqual(self.ask(connection, "crc 123456789"), "3421780262")

    def test_the_status_says_when_the_server_accepts_nobody(self):
        lab = self.start_lab(guest=[FILE_SERVER], storage=None)
        first, second = (self.connect(lab, 30, port=7000) for _ in range(2))  # It serves one at a time.
        primary = lab.wait_for("a word of it", lambda now: "accepts none" in str(now["advice"]), 30)["primary"]
        self.assertIn("THE SERVER ACCEPTS NOBODY", lab.abreast(primary, "status").stdout)
        first.close()
        self.assertEqual(self.ask(second, "crc 123456789"), "3421780262")
        lab.wait_for("its end", lambda now: "accepts none" not in str(now["advice"]), 30)

    def test_a_machine_with_another_copy_of_an_open_file_is_no_twin(self):
        folder = tempfile.mkdtemp()
        self.addCleanup(shutil.rmtree, folder)
        os.chmod(folder, 0o755)
        prices = Path(folder, "prices")
        prices.write_text("abcdef".ljust(2 << 20))  # too large to be copied into the image
        lab = self.start_lab(guest=[FILE_SERVER], set=[f"guest.folder={folder}", "guest.files_mib=1"])
        connection = self.connect(lab, port=7000)
        self.assertEqual(self.ask(connection, "open prices"), "ok")
        self.assertEqual(self.ask(connection, "read 2"), "ab")
        backup = lab.status()["backup"]
        lab.kill("backup")
        prices.unlink()  # The primary keeps the old one open.
        prices.write_text("abXXXX".ljust(2 << 20))
        lab.fault("restart")
        reason = f"the server has {prices} open, and this machine's copy is missing or different"
        lab.wait_for("its refusal", lambda now: reason in lab.log(backup) and not now["backup"])
        self.assertEqual(self.ask(connection, "read 4"), "cdef")
