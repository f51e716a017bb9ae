"""With the default settings, a busy server that reads or copies its own machine code finds it unchanged."""

import shutil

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
