"""`abreast deploy` replaces the server while clients stay connected, or else changes nothing."""

import json
import os
import re
import shutil
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab import faults, power, redis_server
from lab.layout import built
from lab.single_faults import wait_steady
from lab.state import State
from support import CARDS, obliging, own_bugs
from support.faults import LEASE_RUNS_OUT_S, FaultTest
from support.obliging import ask
from test_redis import Connection
from test_upkeep import change_settings

# No test depends on how long a build takes to start on a crowded machine.
PATIENT = ["--timeout", "20"]
# Keeps its one client and a ledger in the store, and runs each line that it is sent as Python.
STORING = """
import os, signal, socket, struct, sys, time
def tell(text, *fds):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.connect(os.environ["NOTIFY_SOCKET"].replace("@", chr(0)))
        manager.sendmsg([text.encode()], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, struct.pack("i", fd)) for fd in fds])
signal.signal(signal.SIGTERM, lambda *_: os._exit(0))
exec(sys.argv[1])
if "LISTEN_FDS" in os.environ:
    client, ledger = socket.socket(fileno=4), 5
    tell("READY=1")
else:
    listener = socket.create_server(("", 8583))
    client, ledger = listener.accept()[0], os.memfd_create("ledger")
    for fd in listener.fileno(), client.fileno(), ledger:
        tell("FDSTORE=1", fd)
while True:
    client.sendall(repr(eval(client.recv(4096))).encode())
"""


def storing(first_statement="pass"):
    return ["/usr/bin/python3", "-I", "-S", "-c", STORING, first_statement]


class DeployTest(FaultTest):
    storage = None

    def setUp(self):
        super().setUp()
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root.chmod(0o777)

    def authorizer(self, name, *arguments):
        program = shutil.copy(built("authorizer-moved"), self.root / name)
        return [program, "--port", "8583", "--cards", CARDS, *arguments]

    def deploy(self, lab, command, *options):
        result = lab.deploy(command, "--json", *PATIENT, *options)
        self.assert_succeeds(result)
        return json.loads(result.stdout)["release"]

    def assert_rolled_back(self, result, why):
        self.assertEqual(result.returncode, 1, result.stdout + result.stderr)
        self.assertIn(why, result.stderr)

    def wait_until_all_run(self, lab, release):
        def all_do(status):
            return all(each and each["release"] == release for each in status["machines"].values())

        lab.wait_for("the release on every machine", all_do)

    def wait_out_backoffs(self, lab):
        """Or each repeat of a request that one outage has lost may fall into a later one."""

        def none_repeats(_):
            sockets = lab.run_on("clients", ["ss", "--tcp", "--numeric", "--options"]).stdout
            return not re.search(r"timer:\(on,[^,]*,[1-9]", sockets)

        lab.wait_for("each client's repeat to be acknowledged", none_repeats, 30)

    def cut_power(self, lab):
        self.wait_out_backoffs(lab)
        before = lab.status()
        lab.fault("kill all")
        lab.fault("restart")
        lab.wait_new_epoch(before, 30)
        lab.wait_protected(30)


class Authorizer(DeployTest):
    def test_two_deploys_and_a_kill_lose_nothing_and_release_nothing_alone(self):
        lab = self.start_lab(spares=1, keeper=True)
        before = lab.wait_warm()
        with self.load(lab):
            self.deploy(lab, self.authorizer("second", "--threads", "2"), "--cores", "2")
            lab.wait_warm()
            release = self.deploy(lab, self.authorizer("third"))
            self.wait_until_all_run(lab, release)
            self.assertEqual(lab.wait_warm()["epoch"], before["epoch"])
            lab.kill("primary")
            after = lab.wait_protected()
        for name in after["primary"], after["backup"]:
            self.assertEqual(after["machines"][name]["released_alone_bytes_total"], 0)
            kinds = [event["kind"] for event in lab.report(name, "history")["events"]]
            self.assertEqual(kinds.count("deployed"), 2)

    def test_the_images_stay_equal_however_writes_are_tracked_and_in_either_mode(self):
        for options in (
            {},
            {"mode": "periodic", "storage": "none"},
            {"set": ["checkpoint.tracking=scan"]},
            {"set": ["checkpoint.tracking=compare"], "storage": "none"},
        ):
            with self.subTest(**options):
                lab = self.start_lab(verify=True, cards=4096, **options)
                new = [*self.authorizer("new")[:-1], 4096]
                with self.load_through_an_outage(lab, connections=50, rate=300, cards=4096):
                    self.assert_rolled_back(lab.deploy(["/bin/false"], *PATIENT), "exited with status 1")
                    lab.wait_protected()
                    self.deploy(lab, new)
                    lab.checkpoint()
                    status = lab.wait_protected()
                    backup = status["machines"][status["backup"]]
                    self.assertGreater(backup["images_verified_total"], 0)
                    self.assertEqual(backup["images_differed_total"], 0)
                    lab.kill("primary")
                lab.command("down")

    def test_a_build_that_cannot_serve_is_rolled_back(self):
        lab = self.start_lab()
        before = lab.status()
        # It overwrites the cards, and resets every connection, before it fails.
        vandal = (
            "import mmap, os, stat\n"
            "for fd in range(3, 3 + int(os.environ['LISTEN_FDS'])):\n"
            "    if stat.S_ISREG(os.fstat(fd).st_mode):\n"
            "        with mmap.mmap(fd, 0) as cards: cards[:] = bytes(len(cards))\n"
            "    else:\n"
            "        try: os.write(fd, b'nonsense')\n"
            "        except OSError: pass\n"
            "os._exit(7)"
        )
        with self.load_through_an_outage(lab):
            for command, options, why in (
                (["/no/such/server"], [], "/no/such/server"),
                (["/usr/bin/python3", "-I", "-S", "-c", vandal], PATIENT, "exited with status 7"),
                (["/bin/sleep", "100"], [], "within 1000 ms"),
                (["/bin/sh", "-c", "while :; do :; done"], ["--timeout", "0.3", "--cores", "2"], "within 300 ms"),
            ):
                lab.wait_protected()
                self.assert_rolled_back(lab.deploy(command, *options), why)
            after = lab.wait_protected()
            self.assertEqual(after["epoch"], before["epoch"])
            for name, machine in after["machines"].items():
                self.assertEqual(machine["guest_pid"], before["machines"][name]["guest_pid"])
            self.fail_over(lab)

    def test_stored_memory_that_a_failed_build_freed_is_put_back(self):
        lab = self.start_lab(verify=True, cards=4096, fill=True)
        # The runtime gives freed memory back after a second.
        freeing = (
            "import os, stat, time\n"
            "for fd in range(3, 3 + int(os.environ['LISTEN_FDS'])):\n"
            "    if stat.S_ISREG(os.fstat(fd).st_mode): os.ftruncate(fd, 0)\n"
            "time.sleep(1.3)\n"
            "os._exit(7)"
        )
        with self.load_through_an_outage(lab, connections=50, rate=300, cards=4096):
            self.assert_rolled_back(lab.deploy(["/usr/bin/python3", "-I", "-S", "-c", freeing], *PATIENT), "status 7")
            lab.checkpoint()
            status = lab.wait_protected()
        self.assertEqual(status["machines"][status["backup"]]["images_differed_total"], 0)

    def test_the_new_build_outlasts_its_file_a_failover_and_a_power_cut(self):
        lab = self.start_lab(spares=1, keeper=True)
        status = lab.wait_warm()
        (spare,) = set(status["machines"]) - {status["primary"], status["backup"]}
        lab.fault(f"kill {spare}")
        with self.load_through_an_outage(lab, trickle=0):
            release = self.deploy(lab, command := self.authorizer("new"))
            os.remove(command[0])
            self.assertEqual(lab.status()["machines"]["a"]["outdated_files"], 1)
            lab.restart()
            self.wait_until_all_run(lab, release)
            lab.wait_warm()
            lab.kill("primary")
            self.assertEqual(lab.wait_protected()["backup"], spare)
            self.cut_power(lab)
            self.wait_until_all_run(lab, release)

    def test_a_lone_primary_deploys_and_its_next_backup_follows(self):
        lab = self.start_lab()
        with self.load(lab):
            self.assertIn("Only the primary", lab.deploy(["/bin/true"], on="backup").stderr)
            lab.kill("backup")
            self.assert_rolled_back(lab.deploy(["/bin/false"], *PATIENT), "exited with status 1")
            release = self.deploy(lab, self.authorizer("new"))
            lab.restart(20)
            self.wait_until_all_run(lab, release)
            self.fail_over(lab)

    def test_an_order_that_meets_a_lapse_of_the_lease_waits_for_its_end(self):
        lab = self.start_lab()
        lab.kill("b")
        lab.fault("pause k")
        time.sleep(LEASE_RUNS_OUT_S)
        self.assert_rolled_back(lab.deploy(self.authorizer("new"), *PATIENT), "is not serving")
        with ThreadPoolExecutor() as pool:
            deploy = pool.submit(self.deploy, lab, self.authorizer("new"))
            time.sleep(1)
            lab.fault("resume")
            self.assertEqual(deploy.result()["program"], str(self.root / "new"))

    def test_a_runtime_of_another_interface_is_refused_and_old_sets_are_removed(self):
        runtime = Path(shutil.copy(built("libabreast-guest.so"), self.root))
        lab = self.start_lab(set=[f"guest.runtime={runtime}"])
        for number in range(10):
            lab.wait_protected()
            self.deploy(lab, self.authorizer(f"build{number}"))
        for machine in "ab":  # The newest eight, and the configuration's.
            self.assertEqual(len(os.listdir(lab.state_folder(machine) / "files")), 9)
        runtime.write_bytes(runtime.read_bytes().replace(b"guest interface ", b"guest interface?"))
        lab.wait_protected()
        self.assert_rolled_back(lab.deploy(self.authorizer("last")), "of another release")


class Faults(DeployTest):
    # What the primary logs as it comes to each step.
    STEPS = ["A deploy begins", "The backup loads", "Clients wait while", "The new build is ready", "is accepted"]

    def strike_at_each_step(self, victim):
        lab = self.start_lab(spares=1)
        with self.load_through_an_outage(lab, trickle=0), ThreadPoolExecutor() as pool:
            for number, step in enumerate(self.STEPS):
                self.wait_out_backoffs(lab)
                wait_steady(lab)
                before = lab.wait_warm(30)
                with open(lab.layout.file(f"{before['primary']}.log")) as log:
                    log.seek(0, os.SEEK_END)
                    deploy = pool.submit(lab.deploy, self.authorizer(f"build{number}"), *PATIENT)
                    said = ""
                    while step not in said:
                        is_over = deploy.done()
                        said += log.read()
                        if is_over and (result := deploy.result()).returncode:
                            self.fail(f"Before `{step}`: {result.stderr}{said}")
                (spare,) = before["machines"].keys() - {before["primary"], before["backup"]}
                lab.fault(f"kill {spare if victim == 'spare' else victim}")
                deploy.result()
                if victim == "all":
                    lab.fault("restart")
                if victim != "spare":
                    lab.wait_new_epoch(before, 30)
                status = lab.restart(30)
                release = status["machines"][status["primary"]]["release"]
                self.wait_until_all_run(lab, release)
            self.assertEqual(release["program"], str(self.root / f"build{number}"))

    def test_the_primary_is_killed_at_each_step(self):
        self.strike_at_each_step("primary")

    def test_the_backup_is_killed_at_each_step(self):
        self.strike_at_each_step("backup")

    def test_the_spare_is_killed_at_each_step(self):
        self.strike_at_each_step("spare")

    def test_all_lose_power_at_each_step(self):
        self.strike_at_each_step("all")


class OtherServers(DeployTest):
    def start(self, command):
        return self.start_lab(guest=command, set=[f'guest.volumes=["{self.root}"]', f"guest.folder={self.root}"])

    def test_redis_keeps_its_data_and_loses_its_connections_only_once_that_is_confirmed(self):
        command = redis_server.command("--dir", str(self.root), "--appendonly", "yes")
        lab = self.start(command)
        old = Connection(self.connect(lab, port=redis_server.PORT))
        self.assertEqual(old("INCRBY", "balance", 900), 900)
        self.assert_rolled_back(lab.deploy(command, *PATIENT), "keeps its files, and loses")
        self.assertEqual(old("INCR", "balance"), 901)
        name = lab.status()["machines"]["a"]["service"]
        lab.wait_protected()
        self.assert_succeeds(lab.deploy([*command, "--hz", "11"], *PATIENT, typed=name + "\n"))
        with self.assertRaises((ConnectionError, AssertionError)):
            old("INCR", "balance")
        new = Connection(self.connect(lab, port=redis_server.PORT))
        self.assertEqual(new("INCR", "balance"), 902)
        self.fail_over(lab)
        self.assertEqual(new("INCR", "balance"), 903)
        self.assertEqual(new("CONFIG", "GET", "hz"), ["hz", "11"])

    def test_redis_with_the_examples_settings_keeps_every_key(self):
        lab = self.start(redis_server.command("--dir", str(self.root)))
        old = Connection(self.connect(lab, port=redis_server.PORT))
        self.assertEqual(old("INCRBY", "balance", 900), 900)
        self.deploy(lab, [], "--yes")
        self.assertEqual(Connection(self.connect(lab, port=redis_server.PORT))("INCR", "balance"), 901)

    def test_a_restart_runs_the_deployed_command(self):
        lab = self.start(obliging.COMMAND)
        self.assertEqual(ask(self.connect(lab), "open('kept', 'w').write('yes')"), 3)
        self.deploy(lab, [*obliging.COMMAND, "second"], "--yes")
        lab.output_of("b", "restart", "--yes")
        self.assertEqual(ask(self.connect(lab, 20), "sys.argv[1], open('kept').read()"), ("second", "yes"))

    def test_a_restart_as_configured_undoes_a_build_that_keeps_crashing(self):
        lab = self.start(obliging.COMMAND)
        self.assertEqual(ask(self.connect(lab), "open('kept', 'w').write('yes')"), 3)
        flaw = "import os, threading; threading.Timer(2, os.abort).start()"
        self.deploy(lab, [*obliging.COMMAND[:-1], flaw + obliging.SERVER], "--yes")
        lab.wait_for("crashes", lambda _: "`abreast restart`" in lab.log("a") + lab.log("b"), 60)
        lab.output_of("b", "restart", "--yes", "--as-configured")
        lab.wait_protected(20)
        self.assertEqual(ask(self.connect(lab, 20), "threading.active_count(), open('kept').read()"), (1, "yes"))

    def test_a_mount_goes_on_showing_the_volume(self):
        lab = self.start(())
        with self.load(lab):
            self.assert_succeeds(lab.run_on("b", ["sh", "-c", f"echo before > {self.root}/note"]))
            lab.wait_protected()
            held = os.open(f"/proc/{lab.state().nodes['b'].process[0]}/root{self.root}/note", os.O_WRONLY)
            self.addCleanup(os.closerange, held, held + 1)
            self.deploy(lab, [built("authorizer-moved"), "--port", "8583", "--cards", CARDS])
            with self.assertRaisesRegex(OSError, "Input/output error"):
                os.write(held, b"lost")
            self.assert_succeeds(lab.run_on("b", ["sh", "-c", f"echo after >> {self.root}/note"]))
            self.assertEqual(lab.run_on("a", ["cat", f"{self.root}/note"]).stdout, "before\nafter\n")


class StoringServer(DeployTest):
    cores = 2

    def setUp(self):
        super().setUp()
        self.lab = self.start_lab(guest=storing())
        self.client = self.connect(self.lab, 30)
        self.assertEqual(ask(self.client, "os.write(ledger, b'900')"), 3)
        self.lab.wait_protected()

    def assert_ledger_is_kept(self):
        self.assertEqual(ask(self.client, "os.pread(ledger, 9, 0)"), b"900")
        self.lab.wait_protected()

    def test_a_descriptor_that_the_store_refused_is_not_lost_unasked(self):
        self.assertEqual(ask(self.client, "os.write((pipe := os.pipe())[1], b'job')"), 3)
        self.assertIsNone(ask(self.client, "tell('FDSTORE=1', pipe[0])"))
        self.assert_rolled_back(self.lab.deploy(storing(), *PATIENT), "refused 1 of")
        self.assertEqual(ask(self.client, "os.read(pipe[0], 9)"), b"job")

    def test_a_build_with_a_port_of_its_own_still_gets_the_store(self):
        new = storing("metrics = socket.create_server(('', 9100))")
        self.assert_rolled_back(self.lab.deploy(new, *PATIENT), "a port of its own")
        self.assert_ledger_is_kept()
        self.deploy(self.lab, new, "--yes")
        self.assert_ledger_is_kept()

    def test_a_new_client_that_must_ask_for_the_address_waits_out_a_long_deploy(self):
        with ThreadPoolExecutor() as pool:
            deploy = pool.submit(self.deploy, self.lab, storing("time.sleep(5)"))
            self.lab.wait_for("the trial", lambda _: "Clients wait while" in self.lab.log("a"))
            self.assert_succeeds(self.lab.run_on("clients", ["ip", "neighbor", "flush", "all"]))
            self.connect(self.lab, 30)
            deploy.result()
        self.assert_ledger_is_kept()

    def test_arguments_in_square_brackets_reach_the_server_as_they_were_typed(self):
        self.deploy(self.lab, [*storing(), *(words := ["[4111,4222]", "[]", "--last"])])
        self.assertEqual(ask(self.client, "sys.argv[2:]"), words)

    def test_a_new_build_that_has_accepted_nobody_may_try_to_run_a_helper(self):
        self.deploy(self.lab, storing())
        self.assertNotEqual(ask(self.client, "os.system('true')"), 0)
        self.assert_ledger_is_kept()

    def test_a_build_that_dies_of_the_request_that_waited_is_rolled_back(self):
        with ThreadPoolExecutor() as pool:
            deploy = pool.submit(self.lab.deploy, storing("time.sleep(3); eval = lambda _: os._exit(3)"), *PATIENT)
            self.lab.wait_for("the trial", lambda _: "Clients wait while" in self.lab.log("a"))
            self.assert_ledger_is_kept()
            self.assert_rolled_back(deploy.result(), "exited with status 3")

    def test_a_build_that_is_ready_before_it_fails_to_load_is_rolled_back(self):
        # By the clock, since a trial waits only a second for a build that is never idle, however slow the machine.
        loading = "tell('READY=1'); end = time.monotonic() + 0.3\nwhile time.monotonic() < end: os.fstat(5)\n"
        loading += "os._exit(3)"
        self.assert_rolled_back(self.lab.deploy(storing(loading), *PATIENT), "exited with status 3")
        self.assert_ledger_is_kept()

    def test_a_connection_that_the_old_build_closes_as_it_ends_is_not_lost_unasked(self):
        self.connect(self.lab)
        closing = "signal.signal(15, lambda *_, other=listener.accept()[0]: (other.close(), os._exit(0))) and 0"
        self.assertEqual(ask(self.client, closing), 0)
        self.assert_rolled_back(self.lab.deploy(storing(), *PATIENT), "left 1 of its connections")

    def test_a_stored_memfd_keeps_its_number_and_its_times(self):  # bug 1040
        status = "[*os.fstat(ledger)[:7], os.fstat(ledger).st_mtime_ns, os.fstat(ledger).st_ctime_ns]"
        before = ask(self.client, status)
        self.deploy(self.lab, storing())
        self.assertEqual(ask(self.client, status), before)

    def test_a_stored_memfd_can_be_mapped_at_its_old_address(self):
        libc = (
            "import ctypes as c, mmap; map = c.CDLL(None).mmap;"
            "map.restype = c.c_long; map.argtypes = [c.c_long] * 6;"
        )
        ask(self.client, f"exec({libc!r}, globals())")
        address = ask(self.client, "os.ftruncate(ledger, 1 << 24) or map(0, 1 << 24, 3, 1, ledger, 0)")
        without_replacing = 0x100001
        for first in "pass", "mmap.mmap(5, 4096).close()":
            self.lab.wait_protected()
            self.deploy(self.lab, storing(f"{libc}{first}; at = map({address}, 1 << 24, 3, {without_replacing}, 5, 0)"))
            self.assertEqual(ask(self.client, "at"), address)
            self.assertEqual(ask(self.client, "c.string_at(at, 3)"), b"900")

    def test_files_keep_their_inode_numbers_and_none_is_used_twice(self):
        def numbers(names):
            return ask(self.client, f"[os.fstat(os.open('{self.root}/' + n, os.O_CREAT)).st_ino for n in {names!r}]")

        before = numbers("zyxw")
        self.assertIsNone(ask(self.client, f"os.remove('{self.root}/w')"))
        self.deploy(self.lab, storing())
        self.assertEqual(numbers("zyx"), before[:3])
        self.assertGreater(numbers("a")[0], max(before))


class KeptFiles(DeployTest):
    cores = 4
    SURVEY = (
        "{n: (zlib.crc32(open(n, 'rb').read()), os.stat(n).st_size, os.stat(n).st_blocks) for n in os.listdir()}"
    )
    MAKING = """
for size in 1, 4096, 5000, 3 << 20, 70_000: open(f'f{size}', 'wb').write(os.urandom(size))
os.remove('f4096'), os.truncate('f70000', 9000), os.truncate('f70000', 60_000), os.link('f5000', 'link')
os.pwrite(sparse := os.open('sparse', os.O_CREAT | os.O_RDWR), b'far', 9 << 20), os.posix_fallocate(sparse, 0, 1 << 20)
"""

    def test_they_outlast_a_rollback_two_deploys_a_failover_and_a_power_cut(self):
        first = f"import zlib; os.chdir('{self.root}'); "
        lab = self.start_lab(guest=storing(first), verify=True, set=[f'guest.volumes=["{self.root}"]'])
        client = self.connect(lab, 30)
        ask(client, f"exec({self.MAKING!r})")
        before = ask(client, self.SURVEY)
        # The runtime gives freed memory back after a second.
        vandal = "open('f5000', 'r+').write('x'); os.remove('f3145728'); time.sleep(1.3); os._exit(7)"
        lab.wait_protected()
        self.assert_rolled_back(lab.deploy(storing(first + vandal), *PATIENT), "status 7")
        self.assertEqual(ask(client, self.SURVEY), before)
        for _ in range(2):
            lab.wait_protected()
            self.deploy(lab, storing(first + "open('new', 'w').write('x' * 500_000); os.remove('new')"))
            ask(client, "time.sleep(1.3)")
            self.assertEqual(ask(client, self.SURVEY), before)
        lab.checkpoint()
        status = lab.wait_protected()
        self.assertEqual(status["machines"][status["backup"]]["images_differed_total"], 0)
        self.fail_over(lab)
        self.cut_power(lab)
        self.assertEqual(ask(client, self.SURVEY), before)

    def test_one_that_is_left_mapped_stays_where_it_is_whatever_the_next_builds_do_with_it(self):
        first = f"import ctypes, mmap, zlib; os.chdir('{self.root}'); "
        mapping = "maps = [mmap.mmap(os.open(name, os.O_RDWR), 0) for name in ('stored', 'written')]; "
        lab = self.start_lab(guest=storing(first), verify=True, set=[f'guest.volumes=["{self.root}"]'])
        client = self.connect(lab, 30)
        making = f"""
elsewhere = mmap.mmap(-1, 20 << 20)  # so that no copy has the same address by chance
open('stored', 'wb').truncate(4 << 20); open('written', 'wb').write(os.urandom((3 << 20) + 5)); {mapping}
maps[0].write(os.urandom(4 << 20)); maps[1][9000:9003] = b'new'
small = mmap.mmap(os.open('small', os.O_CREAT | os.O_RDWR), 0) if open('small', 'wb').write(b'o' * 9000) else 0
small[5000:5003] = b'new'
nameless = mmap.mmap(os.open('nameless', os.O_RDWR), 0) if open('nameless', 'wb').truncate(2 << 20) else 0
nameless.write(b'x' * (2 << 20)); os.remove('nameless')
"""
        ask(client, f"exec({making!r}, globals())")
        survey = "{name: zlib.crc32(open(name, 'rb').read()) for name in os.listdir()}"
        address = "ctypes.addressof(ctypes.c_char.from_buffer(maps[0]))"
        before, first_address = ask(client, survey), ask(client, address)
        lab.wait_protected(30)
        vandal = mapping + "maps[0][:3] = b'bad'; os.remove('written'); os._exit(7)"
        self.assert_rolled_back(lab.deploy(storing(first + vandal), *PATIENT), "status 7")
        for statement in mapping, "pass", mapping.replace("RDWR), 0", "RDONLY), 0, prot=1"):
            self.assertEqual(ask(client, survey), before)
            lab.wait_protected(30)
            self.deploy(lab, storing(first + statement))
            if statement == mapping:
                self.assertEqual(ask(client, address), first_address)
        lab.checkpoint()
        status = lab.wait_protected(30)
        self.assertEqual(status["machines"][status["backup"]]["images_differed_total"], 0)
        self.fail_over(lab)
        self.cut_power(lab)
        self.assertEqual(ask(client, survey), before)

    def test_one_that_the_new_build_leaves_alone_does_not_count_as_its_memory(self):  # bug 1090
        volume = f'guest.volumes=["{self.root}"]'
        lab = self.start_lab(guest=obliging.COMMAND, set=[volume, "guest.memory_mib=128"])
        for number in range(3):
            client = self.connect(lab, 30)
            self.assertEqual(ask(client, "len(bytes(70 << 20))"), 70 << 20)
            segment = (
                f"import mmap; os.ftruncate(fd := os.open('{self.root}/{number}', os.O_CREAT | os.O_RDWR), 40 << 20);"
                "mapping = mmap.mmap(fd, 0); [mapping.write(b'.end' * 1024) for _ in range(10 << 10)]"
            )
            self.assertIsNone(ask(client, f"exec({segment!r}, globals())"))
            room = ask(client, free := f"os.statvfs('{self.root}').f_bavail")
            lab.wait_protected(30)
            self.deploy(lab, [], "--yes")
            self.assertEqual(ask(self.connect(lab, 30), free), room, "The deploy copied it.")  # bug 1171
        ends = f"[os.pread(os.open('{self.root}/' + name, 0), 9, (40 << 20) - 3) for name in '012']"
        self.assertEqual(ask(self.connect(lab, 30), ends), [b"end"] * 3)


class ChangedMachines(DeployTest):
    """The service's state names what it runs, whatever has become of the machines' files."""

    cores = 2

    def assert_outlasts_a_power_cut(self, lab):
        client = self.connect(lab, 30)
        self.assertEqual(ask(client, "(balance := 900)"), 900)
        lab.wait_protected()
        self.cut_power(lab)
        self.assertEqual(ask(client, "balance"), 900)

    def change_environment(self, lab):
        for machine in "ab":
            change_settings(lab, machine, "guest", environment=["TZ=UTC"])

    def test_a_service_that_was_never_deployed_keeps_its_environment(self):
        lab = self.start_lab(guest=obliging.COMMAND)
        self.change_environment(lab)
        self.assert_outlasts_a_power_cut(lab)

    def test_the_build_that_the_files_name_may_have_been_removed(self):
        old = shutil.copy(built("authorizer"), self.root)
        lab = self.start_lab(guest=[old, "--port", "8583", "--cards", "4096"])
        self.change_environment(lab)
        self.deploy(lab, obliging.COMMAND, "--drop-store", "--yes")
        os.remove(old)
        self.assert_outlasts_a_power_cut(lab)

    def test_without_storage_a_machine_whose_disk_has_failed_joins_after_a_deploy(self):
        lab = self.start_lab(guest=obliging.COMMAND, storage="none")
        release = self.deploy(lab, [], "--yes")
        lab.kill("b")
        with open(lab.layout.file("b.disk"), "r+b") as disk:
            disk.write(bytes(1 << 20))
        lab.restart(20)
        self.wait_until_all_run(lab, release)


class FilesOfALonePrimary(DeployTest):
    """Whatever it has come to run since it lost its backup, the other two can run without it (P8)."""

    cores = 2

    def own_python(self):
        return [shutil.copy(obliging.COMMAND[0], self.root / "python3"), *obliging.COMMAND[1:]]

    def updated_python(self, letter="a"):
        program = Path(shutil.copy(obliging.COMMAND[0], self.root / letter))
        program.write_bytes(program.read_bytes().replace(b"Fatal Python error", f"Fatal {letter}ython error".encode()))
        return program

    def part(self, lab):
        """The loser lives on, and can't join. Gives the winner."""
        before = lab.status()
        lab.fault("cut link")
        lab.wait_new_epoch(before)
        return lab.wait_for("answers", lambda status: status["serving"])["primary"]

    def open_account(self, lab):
        client = self.connect(lab, 30)
        self.assertEqual(ask(client, "(balance := 900)"), 900)
        return client

    def assert_deployed_build_outlasts_it(self, lab):
        winner = self.part(lab)
        self.deploy(lab, command := self.own_python(), "--yes")
        client = self.open_account(lab)
        lab.fault(f"kill {winner}")
        os.remove(command[0])
        self.assertEqual(ask(client, "balance"), 900)

    def test_a_deployed_build_outlasts_it(self):
        self.assert_deployed_build_outlasts_it(self.start_lab(guest=obliging.COMMAND))

    def test_also_without_storage(self):
        self.assert_deployed_build_outlasts_it(self.start_lab(guest=obliging.COMMAND, storage="none"))

    def test_also_for_a_revival(self):
        lab = self.start_lab(guest=obliging.COMMAND)
        lab.kill("b")
        self.deploy(lab, command := self.own_python(), "--yes")
        self.open_account(lab)
        lab.fault("kill all")
        os.remove(command[0])
        with State.edit(lab.layout) as state:
            power.restart(state, faults.nodes_of(state, "b,k,arbiter"))
        lab.wait_for("a revival", lambda _: lab.abreast("b", "restore-record", "--revive", "--yes").returncode == 0, 30)
        self.assertEqual(ask(self.connect(lab, 30), "balance"), 900)

    def test_so_does_an_update_that_a_restart_has_taken_up(self):
        command = self.own_python()
        lab = self.start_lab(guest=command)
        lab.kill("b")
        program = self.updated_python().replace(command[0])
        lab.output_of("a", "restart", "--yes")
        client = self.open_account(lab)
        lab.fault("kill a")
        program.unlink()
        self.own_python()
        lab.fault("wipe a")
        lab.fault("restart")
        self.assertEqual(ask(client, "balance"), 900)

    def test_a_program_that_it_cannot_keep_a_copy_of_answers_only_once_a_twin_has_it(self):
        command = self.own_python()
        lab = self.start_lab(guest=command, storage="none")
        shutil.rmtree(sets := lab.state_folder("a") / "files")
        sets.touch()
        lab.run_on("a", ["sync", "--file-system", lab.layout.state_folder("a")])
        lab.fault("kill a,b,k")
        self.updated_python().replace(command[0])
        with State.edit(lab.layout) as state:
            power.restart(state, ["a", "k"])
        create = ("a", "create", "--discard-state", "--yes")
        lab.wait_for("a new service", lambda _: lab.abreast(*create).returncode == 0, 30)
        lab.wait_for("the note", lambda now: "cannot be given the server's program" in now["machines"]["a"]["note"])
        self.assertFalse(lab.status()["serving"])
        lab.restart(30)
        self.open_account(lab)

    def test_machines_that_have_not_had_that_update_are_sent_it(self):
        """With no keeper, nothing could be answered if they refused to join."""
        command = self.own_python()
        lab = self.start_lab(guest=command, spares=1)
        lab.wait_warm()
        for machine in "abc":  # Any may be the one that restarts the server.
            update = str(self.updated_python(machine))
            self.assert_succeeds(lab.run_on(machine, ["mount", "--bind", update, command[0]]))
        lab.output_of("a", "restart", "--yes", "--timeout", "30")
        client = self.open_account(lab)
        lab.wait_warm(30)
        lab.kill("primary")
        self.assertEqual(ask(client, "balance"), 900)

    def test_a_build_that_the_keeper_cannot_store_is_refused_unless_the_operator_takes_the_risk(self):
        lab = self.start_lab(guest=obliging.COMMAND)
        sets = lab.state_folder("k") / "files"
        shutil.rmtree(sets, ignore_errors=True)
        sets.touch()
        lab.kill("b")
        client = self.open_account(lab)
        self.assert_rolled_back(lab.deploy(self.own_python(), "--yes", *PATIENT), "cannot be given the new build")
        self.assertEqual(ask(client, "balance"), 900)
        lab.fault("kill k")
        lab.wait_for("a pause", lambda status: not status["serving"])
        lab.output_of("a", "serve-alone", "--yes")
        self.assertEqual(ask(client, "balance"), 900)
        self.deploy(lab, self.own_python(), "--yes")

    def assert_report_outlasts_it(self, lab, machine, client):
        self.assertEqual(ask(client, "os.read(report, 1)"), b"x")
        lab.fault(f"kill {machine}")
        (self.root / "report").rename(self.root / "away")
        self.assertEqual(ask(client, "os.pread(report, 1, (32 << 20) - 1), balance"), (b"x", 900))

    def test_so_does_a_file_of_its_own_disk_that_is_too_large_for_a_spare_copy(self):
        lab = self.start_lab(guest=obliging.COMMAND, set=["guest.files_mib=64"])
        winner = self.part(lab)
        (path := self.root / "report").write_bytes(b"x" * (32 << 20))
        client = self.open_account(lab)
        ask(client, f"(report := os.open('{path}', os.O_RDONLY))")
        self.assert_report_outlasts_it(lab, winner, client)

    def test_also_if_the_server_has_never_had_a_backup(self):
        lab = self.start_lab(guest=obliging.COMMAND, set=["guest.files_mib=64"])
        winner = self.part(lab)
        self.deploy(lab, self.own_python(), "--yes")
        (path := self.root / "report").write_bytes(b"x" * (32 << 20))
        client = self.open_account(lab)
        ask(client, f"(report := os.open('{path}', os.O_RDONLY))")
        self.assert_report_outlasts_it(lab, winner, client)

    def test_a_server_that_opens_one_too_large_for_any_copy_as_it_starts_is_served_and_deployed(self):
        with open(path := self.root / "report", "wb") as report:
            report.truncate(256 << 20)
        command = [*obliging.COMMAND[:-1], f"report = open('{path}', 'rb')\n{obliging.COMMAND[-1]}"]
        lab = self.start_lab(guest=command, storage="none", set=["guest.files_mib=1", "guest.memory_mib=128"])
        self.open_account(lab)
        self.deploy(lab, command, "--yes")
        client = self.open_account(lab)
        lab.wait_protected()
        lab.kill("primary")
        self.assertEqual(ask(client, "report.read(1), balance"), (b"\0", 900))


class LargeDeploys(DeployTest):
    storage = "none"
    cores = 4

    def test_files_and_store_outlast_a_build_that_dies_of_an_idle_services_first_request(self):
        lab = self.start_lab(guest=own_bugs.keeping_books())
        self.assertEqual(ask(self.connect(lab, 30), "pay()"), (1, 1))
        lab.wait_protected()
        self.deploy(lab, own_bugs.keeping_books("eval = lambda *_: os._exit(3)"), "--yes")
        self.connect(lab, 30).sendall(b"pay()")
        own_bugs.wait_until_ended(lab)
        own_bugs.assert_restart_keeps(self, lab, 1, "--as-configured")

    def test_by_default_a_build_that_hangs_gets_less_time_if_the_backlog_will_be_slow(self):  # bug 335
        # A tenth of the main load, at a tenth of its pace.
        lab = self.start_lab(inject="stack", storage=None, set=["service.max_frames_per_s=10000"])
        lab.kill("backup")  # whose loss on crowded cores would end a deploy for another reason
        with self.load_through_an_outage(lab, connections=4000, rate=6000, hw_share=0, trickle=0):
            for options, why in ([], "give `--timeout`"), (["--timeout", "1"], "within 1000 ms."):
                self.assert_rolled_back(lab.deploy(["/bin/sleep", "100"], *options), why)

    def test_a_volumes_size_does_not_add_to_the_stall(self):
        (self.root / "history").write_bytes(os.urandom(1 << 20) * 100)
        lab = self.start_lab(cards=4096, set=[f'guest.volumes=["{self.root}"]'])
        result = lab.deploy([], "--json", *PATIENT)
        self.assert_succeeds(result)
        self.assertLess(json.loads(result.stdout)["stall_ms"], 200)

    def test_the_spare_has_the_new_build_as_soon_as_the_pair(self):
        lab = self.start_lab(cards=4096, spares=1, keeper=True, link_mbit=300)
        command = [*self.authorizer("new")[:-1], 4096]
        with open(command[0], "ab") as program:
            program.write(os.urandom(50 << 20))
        lab.wait_warm(30)
        with self.load(lab, connections=50, rate=300, cards=4096):
            self.deploy(lab, command)
            self.assertTrue(all(list(lab.state_folder(machine).glob("files/*/deployed")) for machine in "abc"))
            lab.kill("primary")
            self.assertEqual(lab.wait_protected(30)["released_alone_bytes_total"], 0)

    def test_a_stored_memfd_that_grows_still_counts_as_memory(self):
        lab = self.start_lab(guest=storing("import mmap"), set=["guest.files_mib=8"])
        client = self.connect(lab, 30)
        filling = "os.ftruncate(ledger, 8 << 20) or (cards := mmap.mmap(ledger, 0)).write(b'c' * (8 << 20))"
        self.assertEqual(ask(client, filling), 8 << 20)
        for mapping, size_mib in (
            ("os.ftruncate(5, 9 << 20); parts = [mmap.mmap(5, 0)]", 9),
            ("parts = [mmap.mmap(5, 3 << 20, offset=at << 20) for at in (3, 0, 6)]", 9),
            ("os.ftruncate(5, 10 << 20); parts = [mmap.mmap(5, 0)]", 10),
        ):
            lab.wait_protected()
            self.deploy(lab, storing("import mmap; " + mapping))
            counts = "sum(map(len, parts)), sum(part[:].count(b'c') for part in parts), os.pread(5, 2, (8 << 20) - 1)"
            self.assertEqual(ask(client, counts), (size_mib << 20, 8 << 20, b"c\0"))
            room = ask(client, "os.statvfs('/tmp').f_bavail")
            self.assertGreater(room, 0)
