"""Harmless differences between the replicas cost nothing, and real ones are repaired."""

import itertools
import os
import time
from dataclasses import dataclass, field

from support import Download, Load, SystemTest
from support.packets import SYN, read_capture

RESPONSES = 1_000_000
CONNECTIONS = 200
SEGMENTS_EXAMINED = 200_000


@dataclass
class Stream:
    """What one guest sent on one connection."""

    initial_sequence: int
    first_ip_id: int
    boundaries: set = field(default_factory=set)  # the stream positions where segments end


def cut_differently(one, other):
    """Judged only on the stretch that both captures cover."""
    end = min(max(stream.boundaries, default=0) for stream in (one, other))
    return any(position <= end for position in one.boundaries ^ other.boundaries)


class HarmlessDifferences(SystemTest):
    timeout_s = 420

    def read_streams(self, path):
        streams = {}
        for segment in itertools.islice(read_capture(path), SEGMENTS_EXAMINED):
            self.assertEqual(segment.captured_payload_bytes, 0, "card data reached the disk")
            if segment.flags & SYN:
                streams.setdefault(segment.client, Stream(segment.sequence, segment.ip_id))
            elif segment.payload_bytes:
                stream = streams[segment.client]
                end = segment.sequence + segment.payload_bytes - stream.initial_sequence
                stream.boundaries.add(end % 2**32)
        return streams

    def test_a_million_responses_from_differing_stacks_all_match(self):
        lab = self.start_lab(inject="stack", capture=True)
        before = lab.status()
        with Download(lab, records=500, rate_kb=0):
            pass
        rate = 25_000 if len(os.sched_getaffinity(0)) >= self.cores else 8000
        with Load(lab, connections=CONNECTIONS, rate=rate, duration=RESPONSES / rate + 1) as load:
            pass
        self.assertGreaterEqual(load.result["measured"], RESPONSES)

        after = lab.status()
        self.assertTrue(after["protected"])
        self.assertEqual(after["epoch"], before["epoch"], "the backup was not there throughout")
        self.assertEqual(after["miscompares_total"], 0)
        self.assertEqual(after["forced_checkpoints_total"], 0)

        a, b = (self.read_streams(lab.layout.file(f"{machine}.pcap")) for machine in "ab")
        pairs = [(a[client], b[client]) for client in a.keys() & b.keys()]
        self.assertGreater(len(pairs), CONNECTIONS)
        differing = {
            "sequence numbers": sum(x.initial_sequence != y.initial_sequence for x, y in pairs),
            "IP IDs": sum(x.first_ip_id != y.first_ip_id for x, y in pairs),
            "segment boundaries": sum(cut_differently(x, y) for x, y in pairs),
        }
        for what, count in differing.items():
            self.assertGreater(count, len(pairs) / 2, f"{what} were mostly the same")


class RealDifferences(SystemTest):
    def test_they_force_checkpoints_that_leave_the_images_equal(self):
        lab = self.start_lab(verify=True, cards=10_000)
        before = lab.status()
        with Load(lab, cards=10_000, connections=50, rate=500, hw_share=0.01):
            lab.wait_for("checkpoints", lambda now: now["forced_checkpoints_total"] >= 20, 60)

        def each_was_verified(now):
            verified = now["machines"]["b"]["images_verified_total"]
            return verified >= now["forced_checkpoints_total"]

        after = lab.wait_for("every image to be verified", each_was_verified)
        self.assertEqual(after["epoch"], before["epoch"], "the backup was not there throughout")
        self.assertGreaterEqual(after["miscompares_total"], after["forced_checkpoints_total"])
        self.assertEqual(after["machines"]["b"]["images_differed_total"], 0)


class PlantedBugs(SystemTest):
    """The checks can fail. One scenario runs with each bug, and with none."""

    def fail_over_in_a_storm(self, bug):
        # On a slow link, with many answers differing, some are always in doubt at the kill.
        lab = self.start_lab(link_rtt=10, plant=bug)
        with Load(lab, may_fail=True, connections=100, rate=2000, hw_share=0.2, patience=8) as load:
            time.sleep(3)
            lab.fault("kill primary")
            time.sleep(2)
        return load.result

    def assert_caught(self, result):
        self.assertFalse(result["ok"])
        self.assertGreater(result["wrong"] + result["resets"] + result["unanswered"], 0)

    def test_the_scenario_passes_without_a_bug(self):
        result = self.fail_over_in_a_storm(None)
        self.assertTrue(result["ok"], result)

    def test_the_load_catches_an_early_release(self):
        self.assert_caught(self.fail_over_in_a_storm("early_release"))

    def test_the_load_catches_a_lost_page(self):
        result = self.fail_over_in_a_storm("lost_page")
        self.assertFalse(result["ok"])
        self.assertGreater(result["wrong"], 0, result)

    def test_verifying_catches_a_lost_page(self):
        lab = self.start_lab(verify=True, cards=10_000, plant="lost_page")
        with Load(lab, may_fail=True, cards=10_000, rate=500, hw_share=0.05, patience=8):
            lab.wait_for(
                "an image to differ",
                lambda now: (now["machines"]["b"] or {}).get("images_differed_total"),
                timeout_s=30,
            )
