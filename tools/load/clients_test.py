"""The three clients against the bare authorizer, and behind a relay that tampers with answers.

Run by CTest from the build folder.
"""

import contextlib
import csv
import json
import pathlib
import signal
import socket
import socketserver
import subprocess
import sys
import tempfile
import threading
import time
import unittest

import iso8583
from bare_server import CARDS, BareServer, read_frames

HERE = pathlib.Path(__file__).resolve().parent
LOAD = ["./abreast-load", "--cards", CARDS, "--warm-up", 0.1, "--spin-us", 0]
DOWNLOAD = [sys.executable, HERE / "download.py", "--rate-kb", 0]
ISO_CLIENT = ["node", HERE.parent / "iso-client/client.js"]


class Relay(socketserver.ThreadingTCPServer):
    """Passes on `tamper(answer)`, a list of messages, in place of the third that has `field`."""

    daemon_threads = True

    def __init__(self, upstream, field, tamper):
        super().__init__(("127.0.0.1", 0), None)
        self.upstream, self.field, self.tamper = upstream, field, tamper
        self.address = self.server_address
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        with socket.create_connection(self.upstream) as server, contextlib.suppress(OSError):
            threading.Thread(target=self.pass_requests, args=[client, server], daemon=True).start()
            seen = 0
            for answer in map(iso8583.unpack, read_frames(server)):
                seen += self.field in answer
                chosen = seen == 3 and self.field in answer
                for message in self.tamper(answer) if chosen else [answer]:
                    client.sendall(iso8583.pack(message))

    @staticmethod
    def pass_requests(client, server):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                server.sendall(data)
            server.shutdown(socket.SHUT_WR)


def hang_up(_):
    raise ConnectionAbortedError


def delay(answer):
    time.sleep(0.5)
    return [answer]


def other_code(answer):
    return [answer | {38: "000000" if answer[38] != "000000" else "000001"}]


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.server = self.enterContext(BareServer())

    def start(self, command, server=None):
        address = "%s:%d" % (server or self.server).address
        words = [str(word) for word in [*command, "--server", address]]
        pipe = subprocess.PIPE
        client = self.enterContext(subprocess.Popen(words, stdout=pipe, stderr=pipe, text=True))
        self.addCleanup(client.kill)
        return client

    def await_line(self, client, word):
        self.assertTrue(any(line.startswith(word) for line in client.stderr), f"no {word} line")

    def finish(self, client, status):
        output, errors = client.communicate(timeout=120)
        self.assertEqual(client.returncode, status, output + errors)
        result = json.loads(output)
        self.assertEqual(result["ok"], status == 0)
        return result

    def assert_catches(self, command, field, tamper, complaint):
        with BareServer() as server, Relay(server.address, field, tamper) as relay:
            result = self.finish(self.start(command, relay), 1)
        self.assertRegex(" ".join(result["problems"]), complaint)


class LoadTest(ClientTest):
    def test_a_run_with_everything_switched_on(self):
        timeline = self.enterContext(tempfile.NamedTemporaryFile("r"))
        command = LOAD + ["--connections", 200, "--workers", 3, "--rate", 4000, "--duration", 2]
        command += ["--source", "127.0.0.2,127.0.0.3", "--hw-share", 0.1, "--trickle", 20]
        command += ["--redial-share", 0.5, "--redial-every", 0.5, "--timeline", timeline.name]
        result = self.finish(self.start(command), 0)
        self.assertAlmostEqual(result["measured"], 8000, delta=800)
        self.assertGreater(result["hw_answered"], 500)
        self.assertGreater(result["connections_opened"], 200)
        self.assertEqual(result["closing_echoes"], result["connections_opened"])
        self.assertGreater(result["same_port_redials"], 0)
        self.assertGreater(result["cards_verified"], 1000)
        counts = [int(row["count"]) for row in csv.DictReader(timeline)]
        self.assertEqual(sum(counts), result["measured"])

    def test_requests_of_every_shape_are_answered_and_keep_the_rate(self):
        command = LOAD + ["--rate", 4000, "--duration", 1.9, "--each-second"]
        command += ["--pipelined-share", 0.5, "--split-share", 0.5, "--large-share", 0.2]
        result = self.finish(self.start(command), 0)
        self.assertAlmostEqual(result["measured"], 7600, delta=760)
        self.assertEqual([each["second"] for each in result["seconds"]], [0, 1])
        self.assertEqual(result["from_first_request"]["max_ms"], max(each["max_ms"] for each in result["seconds"]))

    def test_used_cards_pass_only_with_opening_inquiries(self):
        command = LOAD + ["--duration", 0.5, "--workers", 2, "--seed", 1]
        self.finish(self.start(command), 0)
        self.assertGreater(self.finish(self.start(command), 1)["wrong"], 0)
        self.finish(self.start(command + ["--opening-inquiries"]), 0)

    def test_a_frozen_server_is_a_stall_and_a_signal_ends_the_run_normally(self):
        client = self.start(LOAD + ["--duration", 0])
        self.await_line(client, "measuring")
        self.server.process.send_signal(signal.SIGSTOP)
        time.sleep(1)
        self.server.process.send_signal(signal.SIGCONT)
        client.terminate()
        result = self.finish(client, 0)
        self.assertGreater(result["longest_stall_ms"], 800)
        self.assertAlmostEqual(result["rate"], 1000, delta=200, msg="the loop must stay open")
        self.assertEqual(result["closing_echoes"], 100)

    def test_a_server_that_dies_is_a_reset_of_every_connection(self):
        client = self.start(LOAD + ["--duration", 0])
        self.await_line(client, "measuring")
        self.server.process.kill()
        self.assertEqual(self.finish(client, 1)["resets"], 100)

    def test_a_server_that_stays_silent_leaves_requests_unanswered_but_none_wrong(self):
        client = self.start(LOAD + ["--duration", 0, "--patience", 2])
        self.await_line(client, "measuring")
        self.server.process.send_signal(signal.SIGSTOP)
        client.terminate()
        result = self.finish(client, 1)
        self.assertGreater(result["unanswered"], 0)
        self.assertEqual(result["wrong"], 0)

    def test_a_refused_connect_fails_the_run(self):
        self.server.process.kill()
        self.server.process.wait()
        self.assertEqual(self.finish(self.start(LOAD), 1)["connect_failures"], 100)

    def test_tampering_is_caught(self):
        command = LOAD + ["--connections", 1, "--duration", 0.3]
        self.assert_catches(command, 38, other_code, "digest")
        self.assert_catches(command, 38, lambda _: [], "in the answer to trace")
        self.assert_catches(command, 38, lambda answer: [answer] * 2, "no request|in the answer")
        self.assert_catches(command, 38, hang_up, "closed|reset|pipe")
        self.assert_catches(command + ["--max-stall-ms", 400], 38, delay, "stall")

    def test_bad_usage_is_status_2(self):
        self.assertEqual(self.start(LOAD + ["--hw-share", 2]).wait(), 2)


class DownloadTest(ClientTest):
    def test_a_whole_file_between_purchases(self):
        command = DOWNLOAD + ["--hw-before", 2, "--hw-after", 3, "--pause-every", 0.1]
        result = self.finish(self.start(command + ["--pause", 0.02]), 0)
        self.assertEqual((result["records"], result["purchases"]), (9999, 5))

    def test_tampering_is_caught(self):
        command = DOWNLOAD + ["--records", 20, "--hw-after", 3]
        self.assert_catches(command, 63, lambda record: [record | {63: record[63][:-1] + "a"}], "63")
        self.assert_catches(command, 63, lambda _: [], "63")
        self.assert_catches(command, 38, other_code, "63")
        self.assert_catches(command, 63, hang_up, "closed|reset")
        self.assert_catches(command + ["--max-stall-ms", 400], 38, delay, "stall")


@unittest.skipUnless((HERE.parent / "iso-client/node_modules").exists(), "npm ci has not been run")
class IsoClientTest(ClientTest):
    def test_it_shops_until_a_signal(self):
        client = self.start(ISO_CLIENT + ["--duration", 0, "--hw-share", 0.5])
        self.await_line(client, "progress")
        client.terminate()
        self.assertGreater(self.finish(client, 0)["answered"], 2)

    def test_tampering_is_caught(self):
        command = ISO_CLIENT + ["--duration", 0.3]
        self.assert_catches(command, 38, other_code, "63")
        self.assert_catches(command, 38, lambda answer: [answer | {62: "0" * 10}], "62")
        self.assert_catches(command, 38, lambda _: [], "equal")
        self.assert_catches(command, 38, hang_up, "closed|ECONNRESET|EPIPE")
        self.assert_catches(command + ["--max-stall-ms", 400], 38, delay, "stall")


if __name__ == "__main__":
    unittest.main()
