"""Certificates, etcd's credentials and members, and interfaces are replaced while a pair serves."""

import os
import shutil
import socket
import subprocess
import time
import tomllib
from pathlib import Path

from lab import arbiter, machines
from lab.fleet import SMALL_PAIRS
from lab.layout import FRONT, LINK_PORT, MEMBERS, built
from lab.single_faults import wait_steady
from support.faults import FaultTest

# Replicas look at their files twice in this time.
TAKEN_UP_S = 1.2
ROOT_USER = "--user=root:of-this-test"
SHUT_OUT_OLD_ETCD = (
    "add table ip old; add chain ip old out { type filter hook output priority 0; };"
    "add rule ip old out tcp dport 2379 reject with tcp reset"
)
AUTHORITY = """
[own]
database = index
rand_serial = yes
new_certs_dir = .
default_md = sha256
policy = any
x509_extensions = both
[any]
commonName = supplied
[both]
extendedKeyUsage = serverAuth,clientAuth
"""
WRITE_OFTEN = """
import http.client, ssl, sys
context = ssl.create_default_context(cafile=sys.argv[1])
context.load_cert_chain(sys.argv[2], sys.argv[3])
etcd = http.client.HTTPSConnection("198.18.2.1", 2379, context=context)
for _ in range(1000):
    etcd.request("POST", "/v3/kv/put", '{"key": "eA==", "value": "eA=="}')
    etcd.getresponse().read()
"""


def change_settings(lab, machine, section, **values):
    path = lab.layout.configuration(machine)
    settings = tomllib.loads(Path(path).read_text())
    settings[section] |= values
    machines.write_toml(path + ".new", settings)
    os.replace(path + ".new", path)


def advice_of(status, machine):
    return " ".join(status["machines"][machine]["advice"])


class UpkeepTest(FaultTest):
    def wait_for_advice(self, lab, machine, words):
        lab.wait_for(f"advice with `{words}`", lambda now: words in advice_of(now, machine))


class LinkCertificates(UpkeepTest):
    def test_a_survivor_takes_a_joiner_from_a_new_authority(self):
        lab = self.start_lab()
        with self.load(lab):
            machines.make_certificates(lab.layout, "abk")
            time.sleep(TAKEN_UP_S)
            self.assertTrue(lab.status()["protected"])
            self.fail_over(lab)
            self.fail_over(lab)

    def test_a_bad_new_certificate_leaves_the_old_one_in_use(self):
        lab = self.start_lab()
        certificate = Path(lab.layout.file("a.pem"))
        good = certificate.read_text()
        with self.load(lab):
            certificate.write_text(good[:100])
            self.wait_for_advice(lab, "a", "earlier certificates stay in use")
            lab.kill("b")
            lab.restart()
            certificate.write_text(good)
            lab.wait_for("the advice to end", lambda now: "stay in use" not in advice_of(now, "a"))

    def issue(self, lab, machine, seconds, name=None):
        file = lab.layout.file
        Path(file("index")).write_text("")
        Path(file("ca.cnf")).write_text(AUTHORITY)
        request = ["req", "-new", "-key", f"{machine}.key", "-subj", f"/CN={machine}", "-out", "request"]
        end = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + seconds))
        signing = "ca -batch -notext -config ca.cnf -name own -cert ca.pem -keyfile ca.key -in request -out new.pem"
        for words in request, [*signing.split(), "-enddate", end]:
            subprocess.run(["openssl", *words], cwd=file(""), check=True, capture_output=True)
        os.replace(file("new.pem"), file(name or f"{machine}.pem"))

    def test_the_status_tells_of_each_machines_expiry_until_it_is_renewed(self):
        lab = self.start_lab(spares=1)
        before = lab.wait_warm()
        primary, backup = before["primary"], before["backup"]
        (spare,) = before["machines"].keys() - {primary, backup}
        for machine in backup, spare:
            self.issue(lab, machine, 6)
        lab.wait_for("an obstacle", lambda now: now["obstacle"] == "certificate_expired" and not now["spare"], 20)
        self.assertFalse(lab.status()["protected"])
        for machine in backup, spare:
            self.wait_for_advice(lab, machine, "has expired")
            self.issue(lab, machine, 86400)
        self.assertEqual(lab.wait_warm()["epoch"], before["epoch"])
        self.issue(lab, primary, 6)
        lab.wait_for("an obstacle", lambda now: now["obstacle"] == "certificate_expired", 20)

    def test_and_of_a_certificate_that_is_only_for_etcd(self):
        lab = self.start_lab(arbiter_tls=True)
        self.issue(lab, "b", 86400, "for-etcd.pem")
        change_settings(lab, "b", "arbiter", certificate=lab.layout.file("for-etcd.pem"))
        self.assertIn("arbiter.authority expires in under", lab.output_of("b", "check"))
        self.issue(lab, "b", 6, "for-etcd.pem")
        lab.wait_for("an obstacle", lambda now: now["obstacle"] == "certificate_expired", 20)
        self.wait_for_advice(lab, "b", "for etcd or its authority has expired")
        self.assertIn("has expired", lab.abreast("b", "check").stderr)
        self.issue(lab, "b", 86400, "for-etcd.pem")
        lab.wait_protected()

    def test_only_the_chain_that_is_used_for_etcd_is_judged(self):  # bug 1092
        lab = self.start_lab(arbiter_tls=True)
        file = lab.layout.file
        for words in (
            "x509 -in ca.pem -signkey ca.key -days -1 -out expired.pem",
            "req -x509 -key b.key -subj /CN=other -days 3650 -out other.pem",
            "x509 -in ca.pem -CA other.pem -CAkey b.key -days 99 -out renewed.pem",
        ):
            subprocess.run(["openssl", *words.split()], cwd=file(""), check=True, capture_output=True)

        def check_with(**files):
            for key, names in files.items():
                Path(file(key)).write_text("".join(Path(file(f"{name}.pem")).read_text() for name in names))
            change_settings(lab, "b", "arbiter", **{key: file(key) for key in files})
            return lab.abreast("b", "check")

        self.assert_succeeds(check_with(certificate=["b", "expired"], authority=["expired", "ca", "other"]))
        self.assert_succeeds(check_with(certificate=["b", "renewed"], authority=["expired", "other"]))  # bug 1172
        self.assertIn("has expired", check_with(certificate=["b"], authority=["expired", "other"]).stderr)


class StorageKey(UpkeepTest):
    storage = None

    def test_one_that_would_not_open_the_store_is_noticed_before_the_next_start(self):
        lab = self.start_lab()
        key = Path(lab.layout.file(machines.STORAGE_KEY))
        right = key.read_text()
        key.write_text("ab" * 32)
        self.wait_for_advice(lab, "a", "now has another key")
        self.assertIn("does not open", lab.abreast("a", "check", "--join").stderr)
        key.write_text(right)
        self.assert_succeeds(lab.abreast("a", "check", "--join"))
        lab.wait_for("the advice to end", lambda now: "earlier key" not in advice_of(now, "a"))


class Logins:
    def etcdctl(self, lab, *words, given=""):
        file = lab.layout.file
        own = file(lab.state().machines[0])
        tls = [f"--cacert={file('ca.pem')}", f"--cert={own}.pem", f"--key={own}.key"]
        command = ["etcdctl", f"--endpoints={arbiter.client_url('etcd1', True)}", *tls, *words]
        self.assert_succeeds(lab.run_on("etcd1", ["sh", "-c", f'echo {given} | "$@"', "sh", *command]))

    def start_lab_with_a_login(self, long_log=False, **options):
        lab = self.start_lab(arbiter_tls=True, unstarted=True, **options)
        self.turn_on_logins(lab, long_log)
        lab.restart(timeout_s=20)
        return lab

    def turn_on_logins(self, lab, long_log=False):
        file = lab.layout.file
        # With its authentication on, etcd's gateway takes no certificate that has a common name.
        new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /O=abreast"
        signer = ["-config", os.devnull, "-CA", file("ca.pem"), "-CAkey", file("ca.key")]
        identity = [file("nameless.pem"), file("nameless.key")]
        files = ["-out", identity[0], "-keyout", identity[1]]
        self.assert_succeeds(lab.run_on("etcd1", [*new.split(), *signer, *files]))
        if long_log:
            writer = ["/usr/bin/python3", "-c", WRITE_OFTEN, file("ca.pem"), *identity]
            self.assert_succeeds(lab.run_on("etcd1", writer, timeout_s=120))
        for words in (
            "user add root:of-this-test",
            "user grant-role root root",
            "user add abreast:first",
            "role add abreast",
            "role grant-permission abreast --prefix readwrite /abreast/",
            "user grant-role abreast abreast",
            "auth enable",
        ):
            self.etcdctl(lab, *words.split())
        Path(file("password")).write_text("first\n")
        login = {"certificate": identity[0], "key": identity[1], "password_file": "password"}
        for machine in lab.state().hosts:
            change_settings(lab, machine, "arbiter", user="abreast", **login)


class Etcd(Logins, UpkeepTest):
    def test_a_new_password_is_used_once_it_works_and_the_old_one_until_then(self):
        lab = self.start_lab_with_a_login()
        with self.load(lab):
            Path(lab.layout.file("password")).write_text("second\n")
            self.wait_for_advice(lab, "a", "authentication failed")
            self.assertTrue(lab.status()["protected"])
            change = "user passwd abreast --interactive=false"
            self.etcdctl(lab, ROOT_USER, *change.split(), given="second")
            for machine in "ab":
                lab.wait_for("the new password", lambda _: "new settings" in lab.log(machine))
            time.sleep(TAKEN_UP_S)
            self.fail_over(lab)

    def test_a_key_with_a_passphrase_leaves_the_old_one_in_use(self):
        lab = self.start_lab(arbiter_tls=True, storage=None)
        lock = ["openssl", "pkey", "-aes256", "-passout", "pass:of-this-test", "-in", lab.layout.file("a.key")]
        subprocess.run([*lock, "-out", lab.layout.file("locked.key")], check=True)
        change_settings(lab, "a", "arbiter", key="locked.key")
        self.wait_for_advice(lab, "a", "without a passphrase")
        self.assertIn("without a passphrase", lab.abreast("a", "check").stderr)

    def test_etcds_authentication_may_be_turned_off_and_on_again(self):
        lab = self.start_lab_with_a_login(storage=None)
        for change in "disable", "enable":
            self.etcdctl(lab, ROOT_USER, "auth", change)
            before = lab.status()
            lab.fault("kill backup")
            lab.wait_new_epoch(before, 20)
            lab.restart(30)

    def test_a_password_that_was_refused_is_not_tried_again_and_again(self):
        lab = self.start_lab_with_a_login()
        Path(lab.layout.file("password")).write_text("second\n")
        began = time.monotonic()
        for machine in "ab":
            self.wait_for_advice(lab, machine, "authentication failed")
        time.sleep(4)
        refusals = sum(lab.log(member).count("invalid password") for member in MEMBERS)
        # One from each machine in 10 s, and etcd may log it twice.
        self.assertIn(refusals, range(1, 1 + 2 * len(lab.state().hosts) * (1 + int(time.monotonic() - began) // 10)))

    def test_a_fleet_stays_protected_as_etcd_takes_a_new_password(self):
        """It shows only where etcd's members are short of processor time."""
        lab = self.start_lab_with_a_login(pairs=4, spares=1, cards=4096, set=SMALL_PAIRS)
        Path(lab.layout.file("password")).write_text("second\n")
        time.sleep(TAKEN_UP_S)
        change = "user passwd abreast --interactive=false"
        self.etcdctl(lab, ROOT_USER, *change.split(), given="second")
        seen = set()
        for _ in range(20):
            time.sleep(0.3)
            seen.add(lab.status()["protected"])
        lab.wait_protected(60)
        with self.known_bug(142):
            self.assertEqual(seen, {True})

    def test_a_new_user_is_tried_again_as_soon_as_the_old_one_loses_its_role(self):
        lab = self.start_lab_with_a_login()
        self.etcdctl(lab, ROOT_USER, "user", "add", "next:another")
        self.etcdctl(lab, ROOT_USER, "user", "grant-role", "next", "abreast")
        change_settings(lab, "a", "arbiter", user="next")
        self.wait_for_advice(lab, "a", "authentication failed")
        time.sleep(11)  # for the second try, after which the pause is 20 s
        change = "user passwd next --interactive=false"
        self.etcdctl(lab, ROOT_USER, *change.split(), given="first")
        self.etcdctl(lab, ROOT_USER, "user", "revoke-role", "abreast", "abreast")
        lab.wait_for("the new user", lambda _: "reached by new settings" in lab.log("a"))

    def test_a_user_that_may_only_read_is_not_taken_up(self):
        lab = self.start_lab_with_a_login()
        for words in (
            "user add reader:first",
            "role add reader",
            "role grant-permission reader --prefix read /abreast/",
            "user grant-role reader reader",
        ):
            self.etcdctl(lab, ROOT_USER, *words.split())
        change_settings(lab, "a", "arbiter", user="reader")
        self.wait_for_advice(lab, "a", "stay in use")
        self.assertNotIn("reached by new settings", lab.log("a"))

    def test_a_fleets_spare_fills_a_place_while_its_new_files_do_not_work(self):
        lab = self.start_lab_with_a_login(pairs=1, spares=1, set=["machine.warm_spare=false"])
        pair = lab.status()["pairs"]["pair1"]
        [spare] = set(lab.state().machines) - {pair["primary"], pair["backup"]}
        Path(lab.layout.file("password")).write_text("second\n")
        Path(lab.layout.file(f"{spare}.pem")).write_text("half written")
        time.sleep(TAKEN_UP_S)
        lab.fault(f"kill {pair['backup']}")
        lab.wait_for("the spare", lambda now: now["pairs"]["pair1"]["backup"] == spare)
        lab.wait_protected()
        self.assertIn("stay in use", lab.log(spare))

    def test_and_while_its_own_file_has_a_mistake(self):
        lab = self.start_lab(pairs=1, spares=1, set=["machine.warm_spare=false"])
        pair = lab.status()["pairs"]["pair1"]
        [spare] = set(lab.state().machines) - {pair["primary"], pair["backup"]}
        change_settings(lab, spare, "arbiter", endpoints=["without a scheme"])
        time.sleep(TAKEN_UP_S)
        lab.fault(f"kill {pair['backup']}")
        time.sleep(5)
        backup = lab.status()["pairs"]["pair1"]["backup"]
        self.assertEqual(backup, spare)

    def test_replicas_log_in_again_to_an_etcd_that_was_restored(self):
        lab = self.start_lab_with_a_login(long_log=True)
        snapshot = lab.layout.file("snapshot")
        with self.load(lab):
            self.etcdctl(lab, ROOT_USER, "snapshot", "save", snapshot)
            time.sleep(1)
            lab.fault("kill arbiter")
            lab.wait_for("etcd to be missed", lambda now: not now["protected"])
            for member in MEMBERS:
                kept = ("--name=", "--data-dir=", "--initial-cluster=", "--initial-advertise-peer")
                flags = [word for word in lab.state().nodes[member].command if word.startswith(kept)]
                shutil.rmtree(lab.layout.file(f"{arbiter.DATA}/{member}"))
                self.etcdctl(lab, "snapshot", "restore", snapshot, *flags)
            lab.restart(timeout_s=20)
            self.fail_over(lab)

    def test_members_may_get_certificates_from_an_authority_that_was_added(self):
        lab = self.start_lab(arbiter_tls=True)
        authority = Path(lab.layout.file("ca.pem"))
        with self.load(lab):
            old = authority.read_text()
            machines.make_certificates(lab.layout, MEMBERS)
            authority.write_text(authority.read_text() + old)
            for member in MEMBERS:
                lab.fault(f"kill {member}")
                lab.fault("restart")
                lab.wait_for("etcd", lambda _: arbiter.is_healthy(lab.state()), timeout_s=20)
                time.sleep(TAKEN_UP_S)
            self.fail_over(lab)

    def test_a_member_that_was_added_to_the_file_is_used(self):
        def urls(*members):
            return [arbiter.client_url(member, False) for member in members]

        lab = self.start_lab(set=f'arbiter.endpoints=["{urls("etcd1")[0]}"]')
        with self.load(lab):
            change_settings(lab, "a", "arbiter", endpoints=["http://198.18.2.1:9"])
            self.wait_for_advice(lab, "a", "earlier settings for etcd stay in use")
            for machine in "ab":
                change_settings(lab, machine, "arbiter", endpoints=urls("etcd2", "etcd3"))
                lab.wait_for("the new members", lambda _: "new settings" in lab.log(machine))
            lab.fault("kill etcd1")
            time.sleep(2)
            lab.wait_protected()
            lab.kill("primary")

    def start_copy_of_etcd(self, lab, is_empty=False):
        """A cluster of one, from a snapshot. Gives its endpoint."""
        peer, url, file = "http://198.18.2.1:2480", "http://198.18.2.1:2479", lab.layout.file
        save = ["etcdctl", f"--endpoints={arbiter.client_url('etcd1', False)}", "snapshot", "save"]
        self.assert_succeeds(lab.run_on("etcd1", [*save, file("snapshot")]))
        flags = f"--name=copy --initial-cluster=copy={peer} --initial-advertise-peer-urls={peer}"
        flags = [*flags.split(), f"--data-dir={file('copy')}"]
        restore = ["etcdctl", "snapshot", "restore", file("snapshot"), *flags]
        if not is_empty:
            self.assert_succeeds(lab.run_on("etcd1", restore))
        flags += f"--listen-peer-urls={peer} --heartbeat-interval=20 --election-timeout=200".split()
        flags += [f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
        command = lab.layout.inside("etcd1", ["env", "-i", "/usr/bin/etcd", *flags])
        copy = self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.addCleanup(copy.kill)
        return url

    def test_a_copy_of_etcd_is_not_taken_while_the_original_answers(self):
        lab = self.start_lab()
        with self.load(lab):
            change_settings(lab, "a", "arbiter", endpoints=[self.start_copy_of_etcd(lab)])
            self.wait_for_advice(lab, "a", "another etcd")
            self.assertEqual(lab.kill("a")["primary"], "b")

    def test_nor_as_soon_as_the_original_fails_to_answer_once(self):
        lab = self.start_lab()
        change_settings(lab, "b", "arbiter", endpoints=[self.start_copy_of_etcd(lab)])
        self.wait_for_advice(lab, "b", "another etcd")
        self.assert_succeeds(lab.run_on("b", ["nft", SHUT_OUT_OLD_ETCD]))
        shut_out_at = time.monotonic()
        lab.wait_for("the move", lambda _: "reached by new settings" in lab.log("b"), 30)
        self.assertGreater(time.monotonic() - shut_out_at, 2.5)

    def test_an_empty_etcd_is_not_taken_during_a_brief_outage(self):
        lab = self.start_lab()
        change_settings(lab, "b", "arbiter", endpoints=[self.start_copy_of_etcd(lab, is_empty=True)])
        self.wait_for_advice(lab, "b", "another etcd")
        self.assert_succeeds(lab.run_on("b", ["nft", SHUT_OUT_OLD_ETCD]))
        self.wait_for_advice(lab, "b", "may yet come back")
        self.assert_succeeds(lab.run_on("b", ["nft", "delete table ip old"]))
        self.fail_over(lab)

    def test_a_fleets_spare_that_has_taken_one_comes_back_when_its_file_does(self):
        lab = self.start_lab(pairs=1, spares=1, set=["machine.warm_spare=false"])
        pair = lab.status()["pairs"]["pair1"]
        [spare] = set(lab.state().machines) - {pair["primary"], pair["backup"]}
        empty = self.start_copy_of_etcd(lab, is_empty=True)
        settings = tomllib.loads(Path(lab.layout.configuration(spare)).read_text())
        change_settings(lab, spare, "arbiter", endpoints=[empty])
        self.wait_for_advice(lab, spare, "another etcd")
        self.assert_succeeds(lab.run_on(spare, ["nft", SHUT_OUT_OLD_ETCD]))
        lab.wait_for("the move", lambda _: "reached by new settings" in lab.log(spare))
        time.sleep(2 * TAKEN_UP_S)  # until it has shown itself there
        self.assert_succeeds(lab.run_on(spare, ["nft", "delete table ip old"]))
        change_settings(lab, spare, "arbiter", endpoints=settings["arbiter"]["endpoints"])
        lab.fault(f"kill {pair['backup']}")
        lab.wait_for("the spare", lambda now: now["pairs"]["pair1"]["backup"] == spare)

    def test_a_backup_that_alone_has_moved_to_a_copy_of_etcd_makes_no_second_primary(self):
        lab = self.start_lab()
        self.assert_succeeds(lab.run_on("b", ["nft", SHUT_OUT_OLD_ETCD]))
        change_settings(lab, "b", "arbiter", endpoints=[self.start_copy_of_etcd(lab)])
        lab.wait_for("the new endpoint", lambda _: "new settings" in lab.log("b"))
        with self.load_through_an_outage(lab):
            time.sleep(1)
            lab.fault("cut link")
            time.sleep(3)
            self.assertEqual([each["serving"] for each in lab.status()["machines"].values()].count(True), 1)


class Interfaces(UpkeepTest):
    def test_an_interface_that_is_made_anew_is_used_again(self):
        lab = self.start_lab()
        with self.load(lab):
            for machine in "ab":
                port, place = f"{FRONT}-{machine}", lab.layout.namespace_path(machine)
                remake = (
                    f"ip link del {port}; ip link add {port} type veth peer {FRONT} netns {place};"
                    f"ip link set {port} master {FRONT} up; nsenter --net={place} ip link set {FRONT} up"
                )
                self.assert_succeeds(lab.run_on("switch", ["sh", "-ec", remake]))
                time.sleep(2)
                wait_steady(lab)
            self.make_clients_ask(lab)
            self.fail_over(lab)

    def test_a_lone_primary_keeps_its_overlay(self):
        lab = self.start_lab(routed=True)
        service = tomllib.loads(Path(lab.layout.configuration("a")).read_text())["service"]
        with self.load(lab):
            lab.kill("b")
            as_router = [built("abreast"), "overlay", service["interface"], service["gateway"] + "/24"]
            self.assertIn("is using the interface", lab.run_on("a", as_router).stderr)
            self.assert_succeeds(lab.run_on("a", ["ip", "link", "del", service["interface"]]))
            time.sleep(2)


class UnlikeSettings(UpkeepTest):
    DIALLER = """
import socket
listener = socket.create_server(("", 7000))
while True:
    client = listener.accept()[0]
    client.sendall(socket.create_connection(("198.18.0.2", 9000)).recv(100))
"""

    def start_unlike(self, setting, **options):
        lab = self.start_lab(unstarted=True, set=f"a:{setting}", **options)
        lab.fault("restart")
        status = lab.wait_for("the obstacle", lambda now: now.get("obstacle") == "unlike_settings")
        self.assertFalse(status["protected"])
        self.assertIn(setting.partition("=")[0], status["note"])
        return lab

    def test_a_backup_releases_the_dials_that_only_its_primary_allows(self):
        guest = ["/usr/bin/python3", "-c", self.DIALLER]
        lab = self.start_unlike('outbound.allow=["198.18.0.2"]', guest=guest)
        with lab.inside("clients"):
            issuer = self.enterContext(socket.create_server(("198.18.0.2", 9000)))
        issuer.settimeout(5)
        client = self.connect(lab, port=7000)
        self.enterContext(issuer.accept()[0]).sendall(b"approved")
        self.assertEqual(client.recv(100), b"approved")

    def test_a_setting_is_changed_one_machine_at_a_time(self):
        lab = self.start_unlike('service.when_arbiter_lost="pause"')
        with self.load(lab):
            self.assertIn("--yes", lab.abreast("a", "switchover").stderr)
            self.assert_succeeds(lab.abreast("a", "switchover", "--yes"))
            change_settings(lab, "a", "service", when_arbiter_lost="serve")
            lab.kill("a")
            self.assertEqual(lab.restart()["primary"], "b")

    def test_a_backup_with_other_settings_takes_over(self):
        lab = self.start_unlike('service.when_alone="pause"')
        with self.load(lab):
            self.assertEqual(lab.kill("a")["primary"], "b")


class UndialableBackup(UpkeepTest):
    def test_a_backup_that_nobody_can_dial_is_no_protection_until_it_can_be(self):
        lab = self.start_lab()
        firewall = "add table ip wall; add chain ip wall in { type filter hook input priority 0; };"
        firewall += f"add rule ip wall in tcp dport {LINK_PORT} drop"
        with self.load(lab):
            lab.kill("b")
            self.assert_succeeds(lab.run_on("b", ["nft", firewall]))
            lab.fault("restart")
            status = lab.wait_for(
                "a verdict", lambda now: now["protected"] or now["obstacle"] == "backup_undialable"
            )
            self.assertFalse(status["protected"])
            self.assertIn("link.address", lab.abreast("a", "switchover").stderr)
            self.assert_succeeds(lab.run_on("b", ["nft", "delete table ip wall"]))
            self.fail_over(lab)
