"""The tally of checks for each promise, and the checks that suit any guest."""

import collections

PROMISES = {
    "P1": "no byte that the survivor lacks",
    "P2": "each stream as one server would send it",
    "P3": "no reset, and no stall over 2 s",
    "P4": "what was answered stays so",
    "P5": "never two speakers, and none without a lease",
    "P6": "right answers and protection after every fault",
    "P7": "every answer outlasts a power cut, and the service returns by itself",
    "P8": "no answer that only one machine holds",
}
COMPLAINTS_SHOWN = 3


class Verdict:
    def __init__(self):
        self.counts = collections.Counter()
        self.complaints = collections.defaultdict(list)
        self.longest_stall_s = collections.defaultdict(float)  # of each kind of client

    def count(self, what, number=1):
        self.counts[what] += number

    def check(self, promises, holds, complaint):
        for promise in promises.split():
            self.count(promise)
            if not holds:
                self.complaints[promise].append(complaint)
        return holds

    def check_order(self, exchanges):
        """In the order in which they took effect, none was answered before an earlier was sent."""
        latest_sent_at = 0
        for exchange in exchanges:
            latest_sent_at = max(latest_sent_at, exchange.sent_at)
            in_order = (exchange.answered_at or latest_sent_at) >= latest_sent_at
            self.check("P4", in_order, f"state went back at {latest_sent_at:.3f}")

    def check_connections(self, records):
        self.count("connections", len(records))
        for record in records:
            who = f"the {record.habit} from port {record.port}"
            ending = f"{who}, dialled at {record.dialled_at:.3f}, ended with {record.end}"
            promise = "P3" if record.established else "P6"
            self.check(promise, record.end == record.expected_end, ending)
            self.check("P2", all(each.answered_at for each in record.exchanges), ending)
            self.count("requests", len(record.exchanges))

    def __str__(self):
        figures = [f"{count} {what}" for what, count in self.counts.items() if what not in PROMISES]
        stalls = [f"{who} {wait_s * 1000:.0f}" for who, wait_s in self.longest_stall_s.items()]
        lines = [", ".join(figures), f"longest stalls, in ms: {', '.join(stalls)}"]
        for promise, words in PROMISES.items():
            if not self.counts[promise]:
                continue
            complaints = self.complaints.get(promise, [])
            outcome = f"BROKEN {len(complaints)} times" if complaints else "held"
            lines.append(f"{promise} {outcome} in {self.counts[promise]} checks: {words}")
            lines += [f"     {complaint[:400]}" for complaint in complaints[:COMPLAINTS_SHOWN]]
        return "\n".join(lines)
