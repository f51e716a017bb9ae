"""Judges how long clients waited. Where P3's 2 s does not apply, Linux's own timers give the bound.

A client sends again after 0.2 s, and doubles that time with every try that is lost.
"""

import csv
import itertools
import math

MOST_STALL_S = 2
FIRST_TIMER_S, FIRST_SYN_TIMER_S = 0.2, 1
# A connection whose SYN was repeated knows no round trip, and starts with this.
BLIND_TIMER_S = 3
TIMER_SLACK = 9 / 8  # the kernel rounds a timer up by as much as this
RESUMES_WITHIN_S = 1  # from the end of an outage
FOURTH_TRY_S = 3  # from then on, a timer is over 2 s
TIMELINE_ROW_S = 0.1
TOGETHER_S = 2 * TIMELINE_ROW_S
# With loss: a stall of over 2 s takes this many lost tries, and a failover may account for one.
TRIES_IN_A_STALL, SHARE_MEETING_A_FAULT = 4, 0.1
FALSE_ALARMS = 0.001  # of each count of stalls, in a correct system


def next_try_by(start, end, first_timer_s):
    """A client's timer is never longer than its wait so far and its first timer together. So this
    is the latest that it can make its first try after the service has resumed."""
    resumed = end + RESUMES_WITHIN_S
    return resumed + (resumed - start + first_timer_s) * TIMER_SLACK


def most_by_chance(expected):
    """How many rare and independent events to allow, where `expected` is their mean number."""
    term, above = math.exp(-expected), 1
    for count in itertools.count():
        above -= term
        if above < FALSE_ALARMS:
            return count
        term *= expected / (count + 1)


def distinct(waits):
    """Requests that queue on one connection are answered together, and are one stall."""
    kept = []
    for began, ended in sorted(waits):
        if not kept or ended > kept[-1][1] + TOGETHER_S:
            kept.append((began, ended))
    return kept


class Stalls:
    """Waits and `outages` are pairs of times, and single faults came at the times of `strikes`.
    `loss` is the share of packets lost, each way."""

    def __init__(self, verdict, outages, strikes=(), loss=0):
        self._verdict, self._outages, self._strikes = verdict, outages, strikes
        self._try_fails = 1 - (1 - loss) ** 2

    def judge_records(self, records):
        who = "the audit"
        if not self._try_fails:
            for record in records:
                self._judge(who, self._waits_of(record), where=f" on port {record.port}")
            return
        usual, blind = [], []
        for record in records:
            first_answer = record.exchanges[0].answered_at if record.exchanges else None
            for wait in record.waits:
                is_first = wait[0] < (first_answer or math.inf)
                (blind if is_first and record.timer_s >= BLIND_TIMER_S else usual).append(wait)
        requests = sum(len(record.exchanges) for record in records)
        at_once = max(1, sum(self._meets_outage(wait) for wait in usual + blind))
        self._judge_lossy(who, usual, requests, at_once)
        # One lost try is allowed for, so it takes two to exceed this.
        blind_dials = sum(record.timer_s >= BLIND_TIMER_S for record in records)
        blind = [wait for wait in blind if not self._meets_outage(wait)]
        limit_s, expected = BLIND_TIMER_S + MOST_STALL_S, blind_dials * self._try_fails**2
        self._count(f"{who}, after a repeated SYN,", blind, limit_s, expected)

    def judge_load(self, timeline, result):
        """The load's result has its longest wait, which may be after the timeline's end."""
        with open(timeline) as file:
            rows = [*csv.DictReader(file)]

        def waits(column):
            pairs = ((int(row["unix_ms"]), float(row[column])) for row in rows)
            return [(at_ms / 1000, (at_ms + wait_ms) / 1000) for at_ms, wait_ms in pairs if wait_ms]

        who, longest, dials = "the background load", waits("max_ms"), waits("connect_max_ms")
        self._verdict.check("P3", longest, f"{who} has an empty timeline")
        began = result["longest_stall_unix_ms"] / 1000
        if longest and began >= longest[-1][0] + TIMELINE_ROW_S:
            longest.append((began, began + result["longest_stall_ms"] / 1000))
        self._judge("a dial of the load", dials, first_timer_s=FIRST_SYN_TIMER_S)
        if not self._try_fails:
            self._judge(who, longest, queued=True)
            return
        # Chance delays a few clients at a time. Only the service can delay half of them.
        self._judge("the load's median request", waits("p50_ms"), queued=True)
        requests, at_once = result["answered"], result["connections_opened"]
        self._judge_lossy(who, longest, requests, at_once, distinct)

    def _waits_of(self, record):
        """After a long outage, a client may get some answers at once and then wait over 2 s for its
        own timer to repeat the other requests. That wait is the outage's, though it began later."""
        waits = record.waits
        for start, end in self._outages:
            if FOURTH_TRY_S < end - start < math.inf:
                owed = (each.answered_at or 0 for each in record.exchanges if each.sent_at < end)
                cleared = max(owed, default=0)
                waits = [
                    (start if end <= at < cleared and self._needs_excuse((at, until)) else at, until)
                    for at, until in waits
                ]
        return waits

    def _needs_excuse(self, wait):
        return wait[1] - wait[0] > MOST_STALL_S and not self._meets_outage(wait)

    def _meets_outage(self, wait):
        return any(start < wait[1] and wait[0] < end for start, end in self._outages)

    def _is_timely(self, began, ended, due):
        """A later fault may take a try too. Timers double, so the try before the one that was
        answered came halfway through the wait, or up to half a timer and its slack sooner."""
        if ended <= due:
            return True
        halfway = (began + ended) / 2
        was_struck = any(halfway - MOST_STALL_S <= at <= halfway for at in self._strikes)
        return was_struck and self._is_timely(began, halfway - FIRST_SYN_TIMER_S, due)

    def _overdue(self, waits, due):
        """A request that queued behind a timely one is answered with it."""
        late = [wait for wait in waits if due < wait[1]]
        ends = [ended for began, ended in late if self._is_timely(began, ended, due)]
        return [wait for wait in late if all(abs(wait[1] - end) > TOGETHER_S for end in ends)]

    def _note(self, who, waits):
        longest = self._verdict.longest_stall_s
        for began, ended in waits:
            longest[who] = max(longest[who], ended - began)

    def _judge(self, who, waits, where="", first_timer_s=FIRST_TIMER_S, queued=False):
        """If requests are `queued`, those behind one that an outage delayed count from its end."""
        for start, end in self._outages:
            delayed = [wait for wait in waits if start < wait[1] and wait[0] < end]
            self._note(f"{who} in an outage", delayed)
            overdue = self._overdue(delayed, next_try_by(start, end, first_timer_s))
            for began, ended in delayed:
                stall = f"{who} waited{where} from {began:.3f} until {ended - end:.2f} s after"
                in_time = start - MOST_STALL_S <= began and (began, ended) not in overdue
                self._verdict.check("P3", in_time, f"{stall} an outage of {end - start:.2f} s")
            waits = [wait for wait in waits if wait not in delayed]
            if queued:
                cleared = max([end, *(ended for _, ended in delayed)])
                waits = [(cleared if start < at < cleared else at, until) for at, until in waits]
        self._note(who, waits)
        for began, ended in waits:
            stall = f"{who} waited {ended - began:.2f} s{where} from {began:.3f}"
            self._verdict.check("P3", ended - began <= MOST_STALL_S, stall)

    def _judge_lossy(self, who, waits, requests, connections, separate=list):
        """`connections` were open in an outage, and each comes out of it with a long timer."""
        for start, end in self._outages:
            due = next_try_by(start, end, FIRST_TIMER_S)
            cleared = max([due, *(ended for began, ended in waits if began < end)])
            delayed = [wait for wait in waits if start < wait[1] and wait[0] < cleared]
            self._note(f"{who} in an outage", delayed)
            waits = [wait for wait in waits if wait not in delayed]
            long = [wait for wait in delayed if wait[1] - wait[0] > MOST_STALL_S]
            since_start = [(start, ended) for _, ended in separate(self._overdue(long, due))]
            expected = connections * self._try_fails
            self._count(f"{who}, in an outage,", since_start, due - start, expected)
        self._note(who, waits)
        chance = self._try_fails ** (TRIES_IN_A_STALL - 1)
        expected = requests * chance * (self._try_fails + SHARE_MEETING_A_FAULT)
        long = separate(wait for wait in waits if wait[1] - wait[0] > MOST_STALL_S)
        self._count(who, long, MOST_STALL_S, expected)

    def _count(self, who, waits, limit_s, expected):
        """Chance takes `expected` waits over the limit, and each doubling takes another loss."""
        allowed = None
        while allowed != 0:
            allowed = most_by_chance(expected)
            over = [f"{end - at:.2f} s from {at:.3f}" for at, end in waits if end - at > limit_s]
            stalls = f"{who} waited over {limit_s:.1f} s {len(over)} times"
            complaint = f"{stalls}, and loss explains {allowed}: {', '.join(over)}"
            self._verdict.check("P3", len(over) <= allowed, complaint)
            limit_s, expected = 2 * limit_s, expected * self._try_fails
