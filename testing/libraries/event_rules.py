"""The promises about one event. Each rule yields a promise's name and what broke it."""

import math
from collections import namedtuple
from itertools import pairwise

from record import (
    BLOCK_SIZE,
    CLAIM_AFTER_NS,
    LEASE_S,
    PARTIAL_STREAMS,
    SPAN_STREAMS,
    STAGES,
    SUBDETECTORS,
)

# `streams` are a filter's, without a span's.
State = namedtuple("State", "stage result streams")
NEW = State("a", "", frozenset())
FINISHING = ("delete", "keep", "pass")
ORDERS = ("span", "hold", "resume", "close_block", "take_back", "discard", "ended")


def needed_by(streams):
    return set().union(*(PARTIAL_STREAMS.get(each, SUBDETECTORS) for each in streams))


def own(streams):
    return frozenset(streams) - SPAN_STREAMS - {"", "_default"}


def may_be_gone(states):
    return any(state.stage in ("deleted", "archived") for state in states)


class EventRules:
    def __init__(self, number, event, orders, outages):
        self.number, self.event, self.orders, self.outages = number, event, orders, outages
        self.saved = event.saved()
        self.span = next((s for s in orders["span"] if s.first <= number <= s.last), None)

    def check(self):
        yield from self._puts()
        yield from self._path()
        yield from self._span()
        for earlier, later in pairwise(self.event.claims):
            repeated = earlier.stage == later.stage and earlier.attempt >= later.attempt
            if repeated or earlier.token == later.token or later.time < earlier.sent:
                yield "ONE_CLAIM", f"{later.token} doesn't follow {earlier.token}"
            verdict = self.event.verdicts.get(earlier.token)
            if verdict and verdict.time > later.time and "OK" in self._answers(earlier):
                yield "FENCING", f"{earlier.token} worked after {later.token} was granted"
        for claim in self.event.claims:
            yield from self._contents(claim)
            yield from self._timing(claim)
            yield from self._outcomes(claim)
        for row in self.event.rows:
            most = self.saved.keys() & needed_by([row.stream])
            if not most & self._spared() <= row.sizes.keys() <= most:
                yield "PARTIAL", f"the file of {row.stream} has {row.sizes}"
            if not row.sizes.items() <= self.saved.items():
                yield "DURABLE", f"the file of {row.stream} has other bytes"

    def _puts(self):
        closes = [c for c in self.orders["close_block"] if c.first >= self.number // BLOCK_SIZE]
        for subdetector, put in self.event.puts.items():
            match self.event.put_answers[subdetector]:
                case [(_, "SAVED")]:
                    if any(close.time < put.time for close in closes):
                        yield "BLOCK", f"fragment {subdetector} got into a closed block"
                case [(time, "EVENT_CLOSED")]:
                    if not any(close.sent < time for close in closes):
                        yield "CLOSED", f"fragment {subdetector} was refused before any close"
                case answers:
                    yield "OUTCOME", f"fragment {subdetector} ended in {answers}"

    def _path(self):
        """Follows the states that the event may be in, from claim to claim and into the files."""
        states = {NEW}
        for claim in self.event.claims:
            seen = State(claim.stage, claim.result, own(claim.streams))
            if not self._explains(states, seen, claim.streams, claim.time):
                yield "STAGES", f"claim {claim.token} found {seen}, not one of {states}"
            states = self._after(claim, seen)
        streams = {row.stream for row in self.event.rows}
        for result in {row.result for row in self.event.rows}:
            seen = State("archive", result, own(streams))
            if not self._explains(states, seen, streams, math.inf):
                yield "KEPT", f"the files have {seen}, not one of {states}"
        discarded = self.orders["discard"] and any(s.stage != "archive" for s in states)
        if self.saved and not (streams or may_be_gone(states) or discarded):
            yield "PROGRESS", f"it vanished from {states}"

    def _explains(self, states, seen, streams, time):
        if not (spanned := streams & SPAN_STREAMS):
            return seen in states
        if not (self.span and self.span.sent < time and spanned == {self.span.name}):
            return False
        unkept = [state for state in states if state.stage not in ("archive", "archived")]
        return seen in states or any(
            seen == State("archive", result, frozenset())
            for state in unkept
            for result in ("", state.result)
        )

    def _after(self, claim, state):
        verdict, answers = self.event.verdicts.get(claim.token), self._answers(claim)
        if not verdict or verdict.kind not in FINISHING:
            return {state}
        if verdict.kind == "delete":
            then = state._replace(stage="archived" if claim.stage == "archive" else "deleted")
        elif verdict.kind == "keep":
            then = State("archive", verdict.result, own(verdict.where.split(",")))
        else:
            stage = verdict.where or STAGES[STAGES.index(claim.stage) + 1]
            then = State(stage, verdict.result, frozenset())
        if "OK" in answers:
            return {then}
        return {state} if "STALE_TOKEN" in answers else {state, then}

    def _span(self):
        """A real archiver's delete isn't seen, so the last thing that is seen stands for it."""
        if not self.span or not self.saved:
            return
        event, last = self.event, self.event.claims[-1] if self.event.claims else None
        streams = {row.stream for row in event.rows} | (last.streams if last else set())
        states = self._after(last, State(last.stage, "", frozenset())) if last else {NEW}
        may_have_left = may_be_gone(states) or event.rows
        times = [event.puts[subdetector].time for subdetector in self.saved]
        if last and last.token in event.verdicts:
            times.append(event.verdicts[last.token].time)
        if self.span.name not in streams and (max(times) > self.span.time or not may_have_left):
            yield "SPAN", f"it never reached {self.span.name}"

    def _spared(self):
        """The subdetectors that no keep may have freed."""
        filters = [claim for claim in self.event.claims if claim.stage != "archive"]
        keep = self.event.verdicts.get(filters[-1].token) if filters else None
        by_span = needed_by([self.span.name]) if self.span else SUBDETECTORS
        if not keep or keep.kind != "keep" or "STALE_TOKEN" in self._answers(filters[-1]):
            return by_span
        spared = needed_by(keep.where.split(","))
        if self.span and self.span.time < keep.time:
            spared |= by_span
        return spared if "OK" in self._answers(filters[-1]) else spared & by_span

    def _contents(self, claim):
        missing = SUBDETECTORS - self.saved.keys()
        if claim.missing != missing or bool(missing) != bool(claim.incomplete):
            yield "COMPLETE", f"claim {claim.token} misses {claim.missing}, not {missing}"
        least = most = set()
        if claim.stage == "archive":
            most = self.saved.keys() - self._spared()
            least = set() if self.span else most
        if not least <= claim.freed <= most:
            yield "PARTIAL", f"claim {claim.token} has freed {claim.freed}"
        held = {s: size for s, size in self.saved.items() if s not in claim.freed}
        if claim.sizes not in (None, held):
            yield "DURABLE", f"claim {claim.token} has {claim.sizes}, not {held}"

    def _timing(self, claim):
        built = max((self.event.puts[subdetector].time for subdetector in self.saved), default=0)
        granted_after = max(built, claim.sent, self._entered(claim.stage))
        filters = claim.stage != "archive"
        if filters and claim.time < built + CLAIM_AFTER_NS:
            yield "HELD", f"claim {claim.token} came within the run's delay"
        names = (claim.stage, "") if filters else (claim.stage,)
        for hold in self.orders["hold"]:
            if hold.time < granted_after and hold.name in names:
                resumes = self.orders["resume"]
                if not any(hold.time < resume.sent < claim.time for resume in resumes):
                    yield "HELD", f"claim {claim.token} came during {hold}"
        if filters and self.span and self.span.time < granted_after:
            yield "SPAN", f"filter's claim {claim.token} came after the span"
        for ended in self.orders["ended"]:
            if ended.time < granted_after and (filters or ended.name):
                yield "ENDED", f"claim {claim.token} came after the end"

    def _entered(self, stage):
        before = [c for c in self.event.claims if STAGES.index(c.stage) < STAGES.index(stage)]
        verdict = self.event.verdicts.get(before[-1].token) if before else None
        return verdict.time if verdict and not self.span else 0

    def _outcomes(self, claim):
        verdict, outcomes = self.event.verdicts.get(claim.token), self.event.outcomes[claim.token]
        answers = self._answers(claim)
        if set(answers) - {"OK", "STALE_TOKEN", "UNKNOWN", "NO_MAJORITY", "FULL"}:
            yield "RETRY", f"{claim.token} got {answers}"
        excused = not answers and self._disturbed([claim.worker], claim.time, math.inf)
        if not claim.sent and len(answers) != 1 and not excused:
            yield "VERDICT", f"{claim.token} had the outcomes {answers}"
        if "STALE_TOKEN" not in answers or verdict.kind not in FINISHING:
            return
        stale = outcomes[answers.index("STALE_TOKEN")].time
        ends = [call for call in self.orders["take_back"] if call.first == self.number]
        ends += self.orders["discard"]
        ends += [self.span] if self.span and claim.stage == "archive" else []
        if "OK" in answers:
            yield "RETRY", f"{claim.token} got {answers}"
        elif any(call.sent < stale for call in ends):
            return
        elif claim.sent and stale < claim.sent + LEASE_S * 10**9:
            yield "LEASE", f"{claim.token} was stale within its lease"
        elif not claim.sent:
            # A claim may have waited in a socket, for a process that was frozen.
            since = claim.time - LEASE_S * 10**9
            if not self._disturbed([claim.worker, "worker-gateway"], since, stale):
                yield "RENEWED", f"{claim.token} ran out in a healthy loop"

    def _disturbed(self, names, start, end):
        return any(o.name in names and o.began < end and start < o.ended for o in self.outages)

    def _answers(self, claim):
        return [answer.name for answer in self.event.outcomes[claim.token]]
