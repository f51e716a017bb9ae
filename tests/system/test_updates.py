"""A service outlives updates of the machines' packages, and can still be given a new backup."""

import functools
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from lab.fleet import SMALL_PAIRS
from lab.state import State
from support import Load, SystemTest, on_cores

LOADER = "/lib64/ld-linux-x86-64.so.2"
# Counts its client's lines. Its answers also show what it was made of.
SERVER = r"""
#include <arpa/inet.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int library_version(void);
int main(void) {
  struct sockaddr_in address = {AF_INET, htons(8583)};
  int listener = socket(AF_INET, SOCK_STREAM, 0), count = 0;
  if (bind(listener, (struct sockaddr*)&address, sizeof address) || listen(listener, 8)) return 1;
  for (;;) {
    int client = accept(listener, NULL, NULL);
    for (char letter; read(client, &letter, 1) == 1;) {
      if (letter == '#') {
        unsigned sum = 0;
        FILE* own = fopen("/proc/self/exe", "r");
        for (int byte; (byte = getc(own)) != EOF;) sum = (sum * 31 + byte) % 1000003;
        fclose(own);
        dprintf(client, "%u\n", sum);
        continue;
      }
      if (letter == 'm') {
        FILE* map = fopen("/proc/self/maps", "r");
        unsigned long begin, end, code = (unsigned long)library_version;
        for (char line[512]; fgets(line, sizeof line, map);) {
          sscanf(line, "%lx-%lx", &begin, &end);
          if (begin <= code && code < end) dprintf(client, "%s", strchr(line, '/'));
        }
        fclose(map);
        continue;
      }
      char path[256] = "";
      readlink("/proc/self/exe", path, sizeof path - 1);
      dprintf(client, "%d %d %d %s\n", ++count, VERSION, library_version(), path);
    }
    close(client);
  }
}
"""
# Each version has another size, and is large enough for Linux to align it on some file systems.
LIBRARY = """
const char table[(2 << 20) + VERSION * 10000] = {VERSION};
int library_version(void) { return *(volatile const char*)table; }
"""
AUDITOR = "unsigned la_version(unsigned version) { return version; }"


class Updates(SystemTest):
    cores = 2

    def setUp(self):
        super().setUp()
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root.chmod(0o755)
        self.install(1)

    def install(self, version):
        """The program, its library and its loader. By renaming, as dpkg does."""
        self.version, new = version, self.root / "new"
        folder, loader = self.root / f"lib{version}", self.root / "loader"
        for old in self.root.glob("lib*"):
            shutil.rmtree(old)
        self.build(LIBRARY, folder / "libversion.so", "-shared", "-fPIC")
        linking = f"-Wl,-rpath,$ORIGIN/{folder.name},-dynamic-linker,{loader}"
        self.build(SERVER, self.root / "server", f"-L{folder}", "-lversion", linking)
        new.write_bytes(Path(LOADER).read_bytes().replace(b"Usage:", b"Use %d:" % version))
        new.chmod(0o755)
        new.rename(loader)

    def build(self, source, path, *options):
        new = self.root / "new"
        command = ["gcc", "-w", f"-DVERSION={self.version}", "-o", new, "-xc", "-", *options]
        subprocess.run(command, input=source, text=True, check=True)
        path.parent.mkdir(exist_ok=True)
        new.rename(path)

    def start(self, **options):
        lab = self.start_lab(guest=[str(self.root / "server")], **options)
        self.begin_asking(lab)
        return lab

    def begin_asking(self, lab, version=1):
        self.client, self.count = self.connect(lab, timeout_s=10), 0
        self.assert_runs(version)

    def assert_runs(self, version):
        self.count += 1
        self.client.sendall(b"?")
        is_replaced = version != self.version or not (self.root / "server").exists()
        path = f"{self.root}/server{' (deleted)' if is_replaced else ''}"
        expected = f"{self.count} {version} {version} {path}\n"
        self.assertEqual(self.client.recv(1024).decode(), expected)

    def reboot_each_in_turn(self, lab):
        for role in ("backup", "primary", "primary"):
            lab.kill(role)
            self.assert_runs(1)
            lab.restart(20)

    def test_machines_whose_program_library_and_loader_are_replaced_join_again(self):
        lab = self.start()
        self.assertEqual(lab.status()["advice"], [])
        self.install(2)
        self.reboot_each_in_turn(lab)
        (advice,) = lab.status()["advice"]
        self.assertRegex(advice, "still runs the old .*server, .*loader, .*libversion.so")

    def test_so_do_those_that_have_lost_the_library_and_then_the_program(self):
        lab = self.start()
        shutil.rmtree(self.root / "lib1")
        self.reboot_each_in_turn(lab)
        (self.root / "server").unlink()
        self.reboot_each_in_turn(lab)

    def test_and_those_whose_loader_has_an_auditor(self):
        auditor = self.root / "auditor.so"
        self.build(AUDITOR, auditor, "-shared", "-fPIC")
        lab = self.start(set=[f'guest.environment=["LD_AUDIT={auditor}"]'])
        self.install(2)
        self.reboot_each_in_turn(lab)

    def test_and_those_that_have_two_equal_libraries_and_one_with_two_names(self):
        first, equal, same = (self.root / f"{name}.so" for name in ("first", "equal", "same"))
        self.build("int count;", first, "-shared", "-fPIC")
        shutil.copy(first, equal)
        same.hardlink_to(first)
        lab = self.start(set=[f'guest.environment=["LD_PRELOAD={first}:{equal}:{same}"]'])
        self.install(2)
        self.reboot_each_in_turn(lab)

    def test_and_those_that_no_longer_preload_a_library_into_every_program(self):
        library, upper = self.root / "preloaded.so", self.root / "etc"
        self.build("int count;", library, "-shared", "-fPIC")
        upper.mkdir(0o755)
        (upper / "ld.so.preload").write_text(f"{library}\n")
        lab = self.start_lab(guest=[str(self.root / "server")], unstarted=True)
        with State.edit(lab.layout) as state:
            for machine in "ab":
                script = f'mount -t overlay -o lowerdir={upper}:/etc overlay /etc && exec "$@"'
                state.nodes[machine].command[:0] = ["sh", "-c", script, "sh"]
        lab.restart(20)
        self.begin_asking(lab)
        self.assertIn(str(library), Path(f"/proc/{lab.status()['guest_pid']}/maps").read_text())
        (upper / "ld.so.preload").unlink()
        self.reboot_each_in_turn(lab)

    def test_a_server_that_reads_its_own_program_still_gets_the_old_one(self):
        program, new = self.root / "server", self.root / "new"

        def append(data):
            new.write_bytes(program.read_bytes() + data)
            new.chmod(0o755)
            new.rename(program)

        append(b"an archive" * 1000)
        expected = functools.reduce(lambda sum, byte: (sum * 31 + byte) % 1000003, program.read_bytes())
        lab = self.start()
        append(b"an update")
        for role in ("backup", "primary", "primary"):
            lab.kill(role)
            self.client.sendall(b"#")
            self.assertEqual(int(self.client.recv(1024)), expected)
            lab.restart(20)

    def test_a_machine_keeps_the_services_files_and_the_latest_few_sets(self):
        lab = self.start()
        store = lab.state_folder("b") / "files"
        (needed,) = store.iterdir()
        for number in range(20):  # as after so many updates and reboots
            (store / f"{needed.name.split('-')[0]}-{number}").mkdir()
        (store / "another-server").mkdir()
        os.utime(store / "another-server", (0, 0))
        lab.run_on("b", ["sync", "--file-system", lab.layout.state_folder("b")])
        self.install(2)
        self.reboot_each_in_turn(lab)
        store = lab.state_folder("b") / "files"
        self.assertEqual(len(list(store.iterdir())), 8 + 2)
        self.assertTrue((store / needed.name).exists() and (store / "another-server").exists())

    def test_a_library_that_is_overwritten_in_place_does_not_reach_the_server(self):
        lab = self.start()
        with (self.root / "lib1/libversion.so").open("r+b") as library:
            library.seek(library.read().index(b"\1" + bytes(1 << 20)))  # its table
            library.write(b"\2")
        self.assert_runs(1)
        self.reboot_each_in_turn(lab)

    def test_nor_does_one_that_is_emptied_first_as_by_cp(self):
        lab = self.start(cores=2, set=["machine.spin_us=0"])
        for name in ("lib1/libversion.so", "loader"):
            os.truncate(self.root / name, 0)
        self.assert_runs(1)
        self.reboot_each_in_turn(lab)

    def test_nor_does_one_of_abreasts_own(self):
        system, own = Path("/lib/x86_64-linux-gnu/libcrypto.so.3"), self.root / "crypto.so"
        shutil.copy(system, own)
        lab = self.start_lab(guest=[str(self.root / "server")], unstarted=True)
        with State.edit(lab.layout) as state:
            for machine in "ab":
                script = f'mount --bind {own} {system} && exec "$@"'
                state.nodes[machine].command[:0] = ["sh", "-c", script, "sh"]
        lab.restart(20)
        self.begin_asking(lab)
        os.truncate(own, 0)
        self.assert_runs(1)
        own.write_bytes(system.read_bytes())
        self.reboot_each_in_turn(lab)

    def test_a_server_still_finds_its_librarys_path_in_its_memory_map(self):
        self.start()
        self.client.sendall(b"m")
        self.assertEqual(self.client.recv(1024).decode(), f"{self.root}/lib1/libversion.so\n")

    def test_machines_join_again_once_equal_files_are_in_a_folder_with_a_longer_name(self):
        current, long_name = self.root / "current", self.root.joinpath(*["long" * 60] * 12)
        for release in (self.root / "short", long_name):
            shutil.copytree(self.root / "lib1", release / "lib1")
            shutil.copy(self.root / "server", release)
        current.symlink_to("short")
        lab = self.start_lab(guest=[str(current / "server")])
        client = self.connect(lab, timeout_s=10)
        current.unlink()
        current.symlink_to(long_name)
        for count, role in enumerate(("backup", "primary", "primary"), 1):
            lab.kill(role)
            client.sendall(b"?")
            self.assertEqual(client.recv(1024).decode(), f"{count} 1 1 {self.root}/short/server\n")
            lab.restart(20)

    def test_a_service_that_is_started_afresh_takes_the_new_files(self):
        lab = self.start()
        self.install(2)
        lab.kill("backup")
        lab.restart(20)
        # The survivor's guest is of the old files, and so is the one that it then starts to wait.
        lab.fault("pause arbiter")
        lab.fault("kill a")
        lab.fault("kill-guest b")
        lab.wait_for("a spare", lambda now: now["machines"]["b"]["role"] == "spare")
        lab.fault("resume")
        # It is refused while the replicas' last writes are still reaching the arbiter.
        create = "b", "create", "--discard-state", "--yes"
        lab.wait_for("a new record", lambda _: lab.abreast(*create).returncode == 0, 30)
        lab.restart(20)
        self.begin_asking(lab, version=2)
        self.assertEqual(lab.status()["advice"], [])

    def test_a_machine_without_the_old_files_says_what_to_copy(self):
        lab = self.start()
        self.install(2)
        before = lab.status()
        lab.stop("b")
        lab.wait_new_epoch(before)
        lab.fault("wipe b")
        refusal = lab.abreast("b", "run")
        self.assertEqual(refusal.returncode, 1)
        advice = re.search(r"copy the folder (\S+) from there into (\S+)\.", refusal.stderr)
        source, target = advice.groups()
        with lab.disk("a") as theirs, lab.disk("b") as ours:
            source = theirs / Path(source).relative_to(lab.layout.state_folder("a"))
            shutil.copytree(source, ours / Path(target).relative_to(lab.layout.state_folder("b")) / source.name)
        lab.restart(20)
        lab.kill("primary")
        self.assert_runs(1)

    def test_a_new_machine_with_more_packages_needs_no_copies(self):
        lab = self.start()
        self.rejoin_with_a_larger_cache(lab)
        lab.kill("primary")
        self.assert_runs(1)

    def test_nor_for_a_server_whose_relocations_make_the_loader_take_memory(self):
        redis = ["/usr/bin/redis-server", "--port", "8583", "--save", ""]
        self.rejoin_with_a_larger_cache(self.start_lab(guest=redis))

    def rejoin_with_a_larger_cache(self, lab):
        cache = self.root / "ld.so.cache"
        cache.write_bytes(Path("/etc/ld.so.cache").read_bytes() + bytes(3 * 4096))
        lab.kill("backup")
        lab.fault("wipe b")
        with State.edit(lab.layout) as state:
            script = f'mount --bind {cache} /etc/ld.so.cache && exec "$@"'
            state.nodes["b"].command[:0] = ["sh", "-c", script, "sh"]  # in its own namespace
        lab.restart(20)

    def start_fleet(self):
        """Gives the lab, its spare, and that one's store, once that has the service's files."""
        settings = [*SMALL_PAIRS, "machine.warm_spare=false"]
        lab = self.start_lab(guest=[str(self.root / "server")], pairs=1, spares=1, set=settings)
        (spare,) = lab.wait_for("a spare", lambda now: len(now["spares"]) == 1)["spares"]
        store = lab.state_folder(spare) / "files"
        lab.wait_for("its copies", lambda _: any(store.glob("*/list")))
        return lab, spare, store

    def test_a_fleets_spare_keeps_the_files_that_a_service_runs_and_the_latest_few_sets(self):
        lab, spare, store = self.start_fleet()
        (needed,) = store.iterdir()
        self.install(2)
        lab.wait_for("the new files", lambda _: len(list(store.glob("*/list"))) > 1, 20)
        for number in range(20):
            (store / f"{needed.name.split('-')[0]}-{number}").mkdir()
        lab.wait_for("fewer sets", lambda _: len(list(store.iterdir())) <= 8 + 2, 20)
        lab.kill("backup")
        self.assertIn(spare, map(lab.wait_protected(20).get, ("primary", "backup")))

    def test_a_fleets_spare_keeps_the_files_of_a_command_that_is_changed(self):
        lab, _, store = self.start_fleet()
        other = shutil.copy(self.root / "server", self.root / "other")
        with open(lab.layout.file("services/pair1.toml"), "a") as file:
            file.write(f'[guest]\ncommand = ["{other}"]\n')
        lab.wait_for("its files", lambda _: len(list(store.glob("*/list"))) > 1, 8)

    def test_and_of_a_program_that_is_installed_only_after_it_has_looked(self):
        lab, spare, store = self.start_fleet()
        (self.root / "server").unlink()
        lab.wait_for("a failure", lambda _: "Cannot keep a copy" in lab.log(spare), 20)
        self.install(2)
        lab.wait_for("its files", lambda _: len(list(store.glob("*/list"))) > 1, 20)

    def test_and_of_a_release_that_a_link_is_pointed_at(self):
        for release in ("first", "second"):
            shutil.copytree(self.root / "lib1", self.root / release / "lib1")
            shutil.copy(self.root / "server", self.root / release)
        link = self.root / "server"
        link.unlink()
        link.symlink_to("first/server")
        lab, _, store = self.start_fleet()
        (self.root / "new").symlink_to("second/server")
        (self.root / "new").rename(link)
        lab.wait_for("its files", lambda _: len(list(store.glob("*/list"))) > 1, 20)

    def test_a_fleets_spare_that_has_never_run_the_service_joins_it_after_an_update(self):
        lab, spare, _ = self.start_fleet()
        self.install(2)
        lab.kill("backup")
        self.assertIn(spare, map(lab.wait_protected(20).get, ("primary", "backup")))

    @on_cores(3)
    def test_a_loaded_service_outlives_an_update_of_libc_and_a_reboot_of_each_machine(self):
        lab = self.start_lab()
        libc, new = Path("/lib/x86_64-linux-gnu/libc.so.6"), self.root / "libc.so.6"
        new.write_bytes(libc.read_bytes().replace(b"stable release", b"update release"))
        new.chmod(0o755)
        with State.edit(lab.layout) as state:
            for machine in "ab":
                script = f'mount --bind {new} {libc} && exec "$@"'
                state.nodes[machine].command[:0] = ["sh", "-c", script, "sh"]
        with Load(lab, connections=50, rate=500, hw_share=0.01):
            for role in ("backup", "primary", "primary"):
                lab.kill(role)
                lab.restart(20)
        self.assertIn(f"still runs the old {libc}", str(lab.status()["advice"]))
