"""With the default settings, a busy server that reads or copies its own machine code finds it unchanged."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from support import SystemTest, obliging
from support.volumes import run

# V8 gives each worker a copy of its built-in code.
NODE_WITH_WORKERS = """
const cards = new Map();
function pay(cards, times) {
  for (let left = times; left > 0; --left) {
    const name = "card" + Math.floor(Math.random() * 20000);
    JSON.stringify(cards.get(name) || 0);
    cards.set(name, {amounts: Array.from({length: left % 30}, (_, index) => index / 7), last: name.slice(2)});
  }
}
const report = `(${pay})(new Map(), 1000); require("worker_threads").parentPort.postMessage("R")`;
require("net").createServer(client => client.on("error", () => {}).on("data", request => {
  if (request == "P") return pay(cards, 300), client.write("P");
  new (require("worker_threads").Worker)(report, {eval: true}).on("message", text => client.write(text));
})).listen(8583);
"""
# HotSpot compiles, patches and moves code while it runs. With an argument it prints that many answers.
JAVA = """
class Cards {
    static java.util.TreeMap<Long, long[]> cards = new java.util.TreeMap<>();
    static java.net.ServerSocket listener;
    static long chain = 1;
    static long pay() {
        for (int left = 3000; left > 0; --left) {
            chain = chain * 6364136223846793005L + 1442695040888963407L;
            long[] last = cards.put(chain >>> 50, new long[] {chain, left});
            if (last != null) chain ^= last[0] >>> 7;
        }
        return chain;
    }
    public static void main(String[] words) throws Exception {
        if (words.length > 0) {
            for (int left = Integer.parseInt(words[0]); left > 0; --left) System.out.println(pay());
            return;
        }
        listener = new java.net.ServerSocket(8583);
        var client = listener.accept();
        while (client.getInputStream().read() >= 0) client.getOutputStream().write(("" + pay()).getBytes());
    }
}
"""
CHECKSUMMING = """
import ctypes, mmap, zlib
ranges = [[int(each, 16) for each in line.split()[0].split("-")]
          for line in open("/proc/self/maps") if " r-xp " in line and ("python" in line or "libc.so" in line)]
table = mmap.mmap(-1, 8 << 20, mmap.MAP_PRIVATE)
def checksums():
    return [zlib.crc32(ctypes.string_at(begin, end - begin)) for begin, end in ranges]
def scatter(value):
    for at in range(value % 4 << 12, len(table), 4 << 12):
        table[at] = value
"""


class OwnCode(SystemTest):  # bug 670
    cores = 4
    storage = None

    def repeat_through_faults(self, lab, work):
        work()
        for fault in ("kill primary", "kill all"):
            before = lab.wait_protected(60)
            lab.fault(fault)
            lab.fault("restart")
            lab.wait_new_epoch(before, 60)
            work()

    def test_a_servers_checksums_of_its_code_never_change(self):
        lab = self.start_lab(guest=obliging.COMMAND)
        client = self.connect(lab, timeout_s=60)
        run(lambda expression: obliging.ask(client, expression), CHECKSUMMING)
        at_first = obliging.ask(client, "checksums()")
        self.assertGreaterEqual(len(at_first), 2)

        def work():
            for value in range(40):
                self.assertIsNone(obliging.ask(client, f"scatter({value})"))
            self.assertEqual(obliging.ask(client, "checksums()"), at_first)

        self.repeat_through_faults(lab, work)

    def test_node_starts_workers_after_it_has_been_busy(self):
        lab = self.start_lab(guest=[shutil.which("node"), "-e", NODE_WITH_WORKERS])
        client = self.connect(lab, timeout_s=60)

        def work():
            for request in ([b"P"] * 20 + [b"R"]) * 4:
                client.sendall(request)
                self.assertEqual(client.recv(1), request)

        self.repeat_through_faults(lab, work)
        self.assertNotIn("The guest was killed", lab.log("a") + lab.log("b"))

    def test_a_jvm_gives_the_bare_programs_answers(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        folder.chmod(0o755)
        (folder / "Cards.java").write_text(JAVA)
        subprocess.run(["javac", folder / "Cards.java"], check=True, umask=0o022)
        command = ["/usr/bin/java", "-Xmx64m", "-cp", str(folder), "Cards"]
        bare = iter(subprocess.check_output([*command, "120"]).split())
        lab = self.start_lab(guest=command)
        client = self.connect(lab, timeout_s=60)

        def work():
            for _ in range(40):
                client.sendall(b"P")
                self.assertEqual(client.recv(99), next(bare))

        self.repeat_through_faults(lab, work)
