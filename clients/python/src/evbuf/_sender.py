"""A writer's thread, which batches, pipelines and resends."""

from __future__ import annotations

import bisect
import contextlib
import heapq
import itertools
import math
import re
import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import cast

from evbuf._entries import BATCH_BYTES, BATCH_FRAGMENTS, Block, Entry, Held, entries_of
from evbuf._failures import Failures
from evbuf._link import Link
from evbuf._log import BackgroundLog
from evbuf._resp import Pieces, add_fragment, add_rows, encode_batch
from evbuf._values import Answer, Fragment, Loss, Outcome, RefusedError
from evbuf._wakeup import Wakeup

OnOutcome = Callable[[Fragment, Outcome], object]

_BATCHES_IN_FLIGHT = 8
_FIRST_PAUSE_S = 0.02
_LONGEST_PAUSE_S = 1.0
_PROBE_OWNERLESS_S = 0.05
_PROBE_STOPPED_S = 0.25
_LAST_REPORT_S = 1.0
_IDLE_GREETING_S = 1.0  # So a lost connection is replaced before the writer is taken for ended.
_LONGEST_GREETING_S = 5.0
_RESCUERS_CONNECTION = 1 << 30  # So that its news of the writer counts as the latest.
_AWAITED = re.compile(r"(?:OWNERLESS|STOPPED) (\d+(?: OR \d+)?)")
_NUMBER = attrgetter("number")
_SAVED = Outcome(Answer.SAVED)


@dataclass(slots=True)
class _Outage:
    """The fragments that wait for one group's owner, oldest first."""

    latest: Outcome
    entries: list[Entry] = field(default_factory=list)


def _in_doubt(outcome: Outcome) -> Outcome:
    """What it means for a fragment of which another send may have worked."""
    if outcome.answer in (Answer.NO_MAJORITY, Answer.DENIED, Answer.WRONG_CLUSTER):
        return Outcome(Answer.UNKNOWN, f"{outcome.answer.name} {outcome.message}")
    return outcome


class Sender:
    """Callers and its thread share no lock: each side changes its own public attributes."""

    def __init__(
        self,
        link: Link,
        run: int,
        on_outcome: OnOutcome | None,
        failures: Failures,
        missing_bytes: Callable[[], int],
        log: BackgroundLog,
    ) -> None:
        """`missing_bytes` gives the room that must be made for the puts that wait."""
        self._link, self._run, self._on_outcome = link, run, on_outcome
        self._failures, self._missing_bytes = failures, missing_bytes

        # Callers change these, and then notify `work`.
        self.inbox: deque[Held] = deque()
        self.give_up_at = math.inf
        self.has_rescuer = self._replaced = False
        self.work = Wakeup()

        # The thread changes these, and then notifies `progress`.
        self.settled = 0
        self.settled_bytes = 0
        self.settled_in_order = 0
        """So many of the first fragments all have their outcomes."""
        self.trouble = "the gateway has not answered yet"
        self.has_dialed = self.ended = False
        self.reporting: list[tuple[Entry, Outcome]] = []
        self.progress = Wakeup()

        self._arriving: list[Held] = []
        self._held: dict[int, Held] = {}
        """By their numbers."""
        self._taken = 0
        self._unsent: deque[Held] = deque()
        self._in_flight: deque[list[Held]] = deque()
        self._to_resend: list[Entry] = []
        self._outages: dict[str, _Outage] = {}
        self._resend_at = self._dial_at = self._probe_at = 0.0
        self._pause_s = _FIRST_PAUSE_S
        self._log = log
        self._logged: str | None = None
        self._given_up = self._given_up_in_doubt = 0
        self._writer = secrets.randbelow(2**63 - 1) + 1
        self._connections = 0
        self._greeted = self._counts_as_closed = False
        self._greet_at = 0.0
        self._highest_saved = -1

    def run(self, puts_wait: bool) -> None:
        """A writer whose puts wait for their outcomes needs no close."""
        self._counts_as_closed = puts_wait
        try:
            self._exchange([])
            self.has_dialed = True
            self.progress.notify_all()
            while (batch := self._next_batch()) is not None:
                self._exchange(batch)
        finally:
            self._end()

    def rescue(self, give_up_at: float, patience_s: float) -> None:
        """Sends what has no outcome from the caller's thread, while this one seems held up."""
        self.has_rescuer = True
        # Only this writer's thread may call `on_outcome`.
        reports = self._on_outcome is None
        known = set() if reports else {entry for entry, _ in self.reporting}
        unsaved: list[tuple[Fragment, Outcome]] = []

        def note(fragment: Fragment, outcome: Outcome) -> None:
            if outcome.answer is not Answer.SAVED:
                unsaved.append((fragment, outcome))

        waiting = self._unsettled()
        link = self._link.another(self._link.timeout_s / 3)
        rescuer = Sender(link, self._run, note, self._failures, lambda: 0, self._log)
        rescuer._link.cluster = self._link.cluster
        rescuer._writer, rescuer._connections = self._writer, _RESCUERS_CONNECTION
        rescuer._given_up, self._given_up = self._given_up, 0
        rescuer._given_up_in_doubt, self._given_up_in_doubt = self._given_up_in_doubt, 0
        rescuer.inbox += (replace(each, in_doubt=True) for each in waiting if each not in known)
        rescuer.give_up_at = give_up_at
        rescuer.run(puts_wait=False)
        if reports:
            self._end_in_its_place(unsaved, patience_s)

    def _unsettled(self) -> list[Entry]:
        """Looks in the order of their way, so that none is missed if the thread goes on."""
        inbox, arriving, held = list(self.inbox), list(self._arriving), list(self._held.values())
        return list(dict.fromkeys(entries_of(sorted(held, key=_NUMBER) + arriving + inbox)))

    def _end_in_its_place(self, unsaved: list[tuple[Fragment, Outcome]], patience_s: float) -> None:
        """The thread reports for as long as it goes on, and the rescuer only what that leaves."""
        settled = -1
        while unsaved and self.settled > settled:
            settled = self.settled
            self.progress.wait_for(lambda: self.ended, patience_s)
        accounts = {id(entry.fragment): entry.account for entry in self._unsettled()}
        self._replaced = True
        for fragment, outcome in unsaved:
            if account := accounts.get(id(fragment)):
                self._failures.add(account, Loss(*fragment[:2], outcome))
        self.ended = True

    def _exchange(self, batch: list[Held]) -> None:
        try:
            if batch:
                self._in_flight.append(batch)
                if not self._greeted:
                    self._greet(self.give_up_at)
                self._offer(batch, self.give_up_at)
            elif self._in_flight:
                outcomes = self._link.receive_outcomes(self.give_up_at)
                self._logged = None
                self._settle(self._in_flight.popleft(), outcomes)
            else:
                self._greet(min(self.give_up_at, time.monotonic() + _LONGEST_GREETING_S))
        except RefusedError as refusal:  # Of the password, or of the cluster.
            self._disconnect()
            self._end_flight(Outcome(refusal.answer, refusal.message))
        except Exception as error:
            self._disconnect()
            self._end_flight(Outcome(Answer.UNKNOWN, str(error)))
            self._dial_at = self._resend_at
            if self._held and self._logged != str(error):
                self._logged = str(error)
                self._log.warn(f"the writer of run {self._run} keeps its fragments: {error}")
        self._greet_at = time.monotonic() + _IDLE_GREETING_S

    def _greet(self, latest: float) -> None:
        """If it is refused, each fragment will hear why."""
        self._connections += not self._greeted
        self._greeted = True
        saved = ("AFTER", self._highest_saved) if self._highest_saved >= 0 else ()
        closed = ("CLOSED",) if self._counts_as_closed else ()
        command = ("EV.WRITER", self._run, self._writer, self._connections, *saved, *closed)
        self._link.greet(command, latest)

    def _disconnect(self) -> None:
        self._link.close()
        self._greeted = False

    def _offer(self, batch: list[Held], latest: float) -> None:
        start = ("EV.OFFER", self._run, self._given_up, self._given_up_in_doubt)
        pieces: Pieces = []
        count = 0
        for each in batch:
            count += each.count
            if isinstance(each, Entry):
                add_fragment(pieces, each.fragment, each.type_suffix)
            else:
                add_rows(pieces, each.events, each.type_suffix, each.subdetector, each.rows())
        self._link.send_batch(encode_batch(start, count, pieces), count, latest)
        self._given_up = self._given_up_in_doubt = 0

    def _next_batch(self) -> list[Held] | None:
        """Waits for work: a batch to send, an empty one to receive or greet, or None to end."""
        while True:
            give_up_at = self.give_up_at  # Read first: a put that sees it unset is in the inbox.
            self._empty_inbox()
            self._make_room()
            now = time.monotonic()
            if now >= give_up_at or (give_up_at < math.inf and not self._held):
                return None
            if now >= self._resend_at:
                # Behind the fresh ones, which may complete the events that fill the cluster.
                self._unsent += self._to_resend
                self._to_resend.clear()
            if self._outages and now >= self._probe_at:
                self._probe(now)
            if self._unsent and now >= self._dial_at and len(self._in_flight) < _BATCHES_IN_FLIGHT:
                return self._take_batch()
            if self._in_flight or now >= self._greet_at:
                return []
            self._sleep(now, give_up_at)

    def _sleep(self, now: float, give_up_at: float) -> None:
        wake_at = min(
            give_up_at,
            self._greet_at,
            self._resend_at if self._to_resend else math.inf,
            self._probe_at if self._outages else math.inf,
        )
        self.work.wait_for(
            lambda: self.inbox or self.give_up_at != give_up_at or self._may_make_room(),
            wake_at - now,
        )

    def _empty_inbox(self) -> None:
        with contextlib.suppress(IndexError):  # A put that meets a close takes its entry back.
            # In one step, so that a rescuer finds each entry wherever a finalizer stops this one.
            self._arriving.extend(itertools.islice(iter(self.inbox.popleft, None), len(self.inbox)))
        for each in self._arriving:
            each.number = self._taken
            self._held[each.number] = each
            self._taken += each.count
            if isinstance(each, Block) and not each.fits_a_batch:
                self._unsent += self._split(each)
            else:
                self._unsent.append(each)
        self._arriving = []

    def _split(self, block: Block) -> Sequence[Held]:
        parts, number = block.parts(), block.number
        for part in parts:
            part.number = number
            number += part.count
        # In one step, for a rescuer. The first part takes the block's place.
        self._held.update({part.number: part for part in parts})
        return parts

    def _take_batch(self) -> list[Held]:
        unsent = self._unsent
        batch = [unsent.popleft()]
        room, places = BATCH_BYTES - batch[0].cost, BATCH_FRAGMENTS - batch[0].count
        while unsent and (room := room - unsent[0].cost) >= 0:
            if (places := places - unsent[0].count) < 0:
                break
            batch.append(unsent.popleft())
        return batch

    def _probe(self, now: float) -> None:
        """Sends one fragment of each group that had no owner. Its answer speaks for the rest."""
        stopped = all(outage.latest.stopped for outage in self._outages.values())
        self._probe_at = now + (_PROBE_STOPPED_S if stopped else _PROBE_OWNERLESS_S)
        for group in list(self._outages):
            self._unsent.appendleft(self._take_newest(group))

    def _take_newest(self, group: str) -> Entry:
        entries = self._outages[group].entries
        if len(entries) == 1:
            del self._outages[group]
        return entries.pop()

    def _stopped_groups(self) -> list[str]:
        return [group for group, outage in self._outages.items() if outage.latest.stopped]

    def _may_make_room(self) -> bool:
        missing_bytes = self._missing_bytes() if self._outages else 0
        if not missing_bytes or not self._stopped_groups():
            return False
        # Those whose groups may yet turn out to be stopped too may be newer, and then go first.
        ownerless = [each.entries for each in self._outages.values() if not each.latest.stopped]
        costs = (each.cost for each in itertools.chain(self._unsent, *self._in_flight, *ownerless))
        return all(total <= missing_bytes for total in itertools.accumulate(costs))

    def _make_room(self) -> None:
        """Gives up the newest, as the oldest may be in doubt or belong to begun events."""
        if not self._may_make_room():
            return
        missing_bytes = self._missing_bytes()
        stopped = [reversed(self._outages[group].entries) for group in self._stopped_groups()]
        ended = []
        for entry in heapq.merge(*stopped, key=_NUMBER, reverse=True):
            if missing_bytes <= 0:
                break
            assert entry.group is not None
            message = self._outages[entry.group].latest.message
            self._take_newest(entry.group)
            missing_bytes -= entry.cost
            self._given_up += not entry.in_doubt
            self._given_up_in_doubt += entry.in_doubt
            answer = Answer.UNKNOWN if entry.in_doubt else Answer.NO_MAJORITY
            ended.append((entry, Outcome(answer, message)))
        self._report(ended)

    def _end_flight(self, outcome: Outcome) -> None:
        held = [each for batch in self._in_flight for each in batch]
        self._in_flight.clear()
        self._settle(held, [outcome] * sum(each.count for each in held))

    def _settle_blocks(
        self, batch: list[Held], outcomes: list[Outcome]
    ) -> Iterable[tuple[Entry, Outcome]]:
        """Ends those of which nobody needs to hear, and gives all other fragments one by one."""
        if Block not in map(type, batch):
            return zip(cast(list[Entry], batch), outcomes, strict=True)
        rest: list[tuple[Entry, Outcome]] = []
        left = iter(outcomes)
        for each in batch:
            if not isinstance(each, Block):
                rest.append((each, next(left)))
                continue
            own = list(itertools.islice(left, each.count))
            if self._on_outcome is None and own.count(_SAVED) == each.count:
                self._pause_s = _FIRST_PAUSE_S
                self._highest_saved = max(self._highest_saved, max(each.events))
                del self._held[each.number]
                self.settled += each.count
                self.settled_bytes += each.cost
            else:
                rest += zip(entries_of(self._split(each)), own, strict=True)
        return rest

    def _settle(self, batch: list[Held], outcomes: list[Outcome]) -> None:
        ended = []
        for entry, outcome in self._settle_blocks(batch, outcomes):
            if outcome.answer is Answer.SAVED:
                self._pause_s = _FIRST_PAUSE_S
                if (event := entry.fragment.event) > self._highest_saved:
                    self._highest_saved = event
                ended.append((entry, outcome))
            elif outcome.answer.retryable:
                entry.in_doubt |= outcome.answer is Answer.UNKNOWN
                if awaited := _AWAITED.match(outcome.message):
                    self._await_owner(entry, awaited[1], outcome)
                    continue
                self._resend_later(entry, outcome)
            else:
                ended.append((entry, _in_doubt(outcome) if entry.in_doubt else outcome))
            self._end_wait_of(entry)
        self._report(ended)

    def _end_wait_of(self, entry: Entry) -> None:
        """What it waited for has changed, so the others that wait for the same are sent again."""
        if entry.group is not None and (over := self._outages.pop(entry.group, None)):
            self._unsent += over.entries

    def _await_owner(self, entry: Entry, group: str, outcome: Outcome) -> None:
        if entry.group != group:
            self._end_wait_of(entry)
        entry.group = group
        outage = self._outages.setdefault(group, _Outage(outcome))
        outage.latest = outcome
        bisect.insort(outage.entries, entry, key=_NUMBER)
        self.trouble = f"{outcome.answer.name} {outcome.message}"

    def _resend_later(self, entry: Entry, outcome: Outcome) -> None:
        if not self._to_resend:
            self._resend_at = time.monotonic() + self._pause_s
            self._pause_s = min(2 * self._pause_s, _LONGEST_PAUSE_S)
            self.trouble = f"{outcome.answer.name} {outcome.message}"
        self._to_resend.append(entry)

    def _report(self, ended: list[tuple[Entry, Outcome]]) -> None:
        freed_bytes = 0
        if self.has_rescuer:
            ended = [(entry, _in_doubt(outcome)) for entry, outcome in ended]
        self.reporting = ended
        for entry, outcome in ended:
            if self._on_outcome is not None:
                try:
                    self._on_outcome(entry.fragment, outcome)
                except BaseException as error:
                    self._failures.add(entry.account, error)
            elif outcome.answer is not Answer.SAVED and not self._replaced:
                self._failures.add(entry.account, Loss(*entry.fragment[:2], outcome))
            del self._held[entry.number]
            freed_bytes += entry.cost
            self.settled += 1
        self.reporting = []
        self.settled_bytes += freed_bytes
        later = range(self.settled_in_order, self._taken)
        self.settled_in_order = next(filter(self._held.__contains__, later), self._taken)
        self.progress.notify_all()

    def _sign_off(self) -> None:
        """Tries twice, as the connection may have broken unnoticed."""
        self._counts_as_closed = self._link.only_reports = True
        if self._in_flight:
            self._disconnect()
        latest = time.monotonic() + _LAST_REPORT_S
        for _ in range(2):
            with contextlib.suppress(ConnectionError, RefusedError):
                self._greet(latest)
                if self._given_up or self._given_up_in_doubt:
                    self._offer([], latest)
                    self._link.receive_outcomes(latest)
                return
            self._disconnect()

    def _end(self) -> None:
        try:
            self.give_up_at = 0  # Also if a bug ends the thread, so that no put is taken in vain.
            self._empty_inbox()
            for block in [each for each in self._held.values() if isinstance(each, Block)]:
                self._split(block)
            left = list(entries_of(sorted(self._held.values(), key=_NUMBER)))
            if not self.has_rescuer:  # That counts its own.
                self._given_up_in_doubt += len(left)
            outcome = Outcome(Answer.UNKNOWN, f"the writer was closed first: {self.trouble}")
            self._report([(each, outcome) for each in left])
            self._sign_off()
        finally:
            self._link.close()
            self._log.close()
            self.ended = True
            self.progress.notify_all()
