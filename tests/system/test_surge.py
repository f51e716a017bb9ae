"""Several times the requests that the server can answer, for a few seconds."""

import collections
import csv

from support import ALONE, Load, SystemTest

CARDS, SURGE_S = 1_000_000, 4


class Surge(SystemTest):
    cores = ALONE

    def test_its_backlog_drains_at_full_speed_as_soon_as_it_has_passed(self):
        lab = self.start_lab(cards=CARDS)
        timeline = lab.layout.file("timeline.csv")
        job = {"cards": CARDS, "connections": 16_000, "rate": 420_000, "hw_share": 0.001}
        job |= {"duration": SURGE_S, "patience": 15, "timeline": timeline}
        with Load(lab, **job, may_fail=True) as load:
            ended_ms = load.finish()["measured_from_unix_ms"] + SURGE_S * 1000
        self.assertEqual((load.result["wrong"], load.result["resets"]), (0, 0))
        answers = collections.Counter()  # by the second since then
        with open(timeline) as file:
            for row in csv.DictReader(file):
                answers[(int(row["unix_ms"]) - ended_ms) // 1000] += int(row["answers"])
        owed = sum(count for second, count in answers.items() if second >= 0)
        with self.known_bug(146):
            self.assertGreaterEqual(answers[0], min(max(answers.values()) / 2, owed))
