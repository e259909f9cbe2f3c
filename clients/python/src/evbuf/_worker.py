"""A worker loop: it claims in batches, runs a handler, renews leases and sends the verdicts."""

from __future__ import annotations

import logging
import math
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from evbuf._link import Link
from evbuf._resp import outcome_of
from evbuf._values import Action, Answer, Claim, Outcome, RefusedError

Handler = Callable[[Claim], Action | None]
OnVerdict = Callable[[Action, Outcome], object]
OnError = Callable[[Claim, BaseException], object]

# Short, since a waiting claim notices neither a stop nor slots that fall free.
CLAIM_WAIT_MS = 500
_MAX_CLAIM = 256
# It claims once one slot in this many is free, or a slot has been free for the linger.
_REFILL_FRACTION = 4
_LINGER_S = 0.1
_RETRY_S = 0.1
_RENEWALS_PER_LEASE = 3
# A shorter lease leaves no time to gather its actions.
_GATHER_FROM_LEASE_S = 3

_LOG = logging.getLogger("evbuf")


@dataclass(eq=False)
class _Hold:
    """A claim, from its arrival until its verdict is answered."""

    renewal: Action
    renew_at: float
    renew_until: float
    verdict: Action | None = None
    give_up_at: float = math.inf


def log_refusal(verdict: Action, outcome: Outcome) -> None:
    if not outcome.ok:
        _LOG.warning("%s got %s: %s", verdict.words, outcome.answer.name, outcome.message)


def log_error(claim: Claim, error: BaseException) -> None:
    _LOG.warning("The handler failed on run %d event %d", claim.run, claim.event, exc_info=error)


class Worker:
    """Runs from its making by `Client.work`. Leaving its scope stops it and waits for the end."""

    def __init__(
        self,
        links: tuple[Link, Link],
        claim: Callable[[Link, int], list[Claim]],
        handler: Handler,
        *,
        slots: int,
        lease_ms: int,
        longest_hold_ms: int,
        on_outcome: OnVerdict,
        on_error: OnError,
    ) -> None:
        if slots < 1:
            raise ValueError(f"a worker needs a slot or more, not {slots}")
        self._claim_link, self._action_link = links
        self._claim, self._handler = claim, handler
        self._on_outcome, self._on_error = on_outcome, on_error
        self._slots = self._free = slots
        self._lease_s, self._longest_hold_s = lease_ms / 1000, longest_hold_ms / 1000

        self._lock = threading.RLock()
        self._slot_freed = threading.Condition(self._lock)
        self._event_came = threading.Condition(self._lock)
        self._action_due = threading.Condition(self._lock)
        self._unstarted: deque[tuple[Claim, _Hold]] = deque()
        self._holds: list[_Hold] = []
        self._stopping = False
        self._claiming = True
        self._failure: BaseException | None = None

        tasks = [self._keep_claiming, self._keep_sending] + [self._keep_handling] * slots
        self._threads = [
            threading.Thread(target=task, name="evbuf-worker", daemon=True) for task in tasks
        ]
        for thread in self._threads:
            thread.start()

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()
        self.wait()

    def stop(self) -> None:
        """Claims no more, and gives back what no handler has begun. Any thread may call it."""
        with self._lock:
            self._stopping = True
            self._slot_freed.notify()

    def wait(self) -> None:
        """Returns once it has stopped and every verdict is answered.

        It raises what stopped it, if that was a claim's final refusal or a callback's exception.
        """
        for thread in self._threads:
            thread.join()
        failure, self._failure = self._failure, None
        if failure is not None:
            raise failure

    def _fail(self, failure: BaseException) -> None:
        with self._lock:
            self._failure = self._failure or failure
        self.stop()

    def _keep_claiming(self) -> None:
        try:
            while count := self._await_room():
                self._take(self._try_claim(count))
        except Exception as failure:
            self._fail(failure)
        self._claim_link.close()
        with self._lock:
            self._claiming = False
            self._event_came.notify_all()
            self._action_due.notify()

    def _await_room(self) -> int:
        """How many events to claim, or 0 once it is stopping."""
        enough = min(_MAX_CLAIM, self._slots // _REFILL_FRACTION)
        with self._lock:
            self._slot_freed.wait_for(lambda: self._stopping or self._free > 0)
            self._slot_freed.wait_for(lambda: self._stopping or self._free >= enough, _LINGER_S)
            return 0 if self._stopping else min(self._free, _MAX_CLAIM)

    def _try_claim(self, count: int) -> list[Claim]:
        try:
            return self._claim(self._claim_link, count)
        except (ConnectionError, RefusedError) as error:
            if isinstance(error, RefusedError) and not error.answer.retryable:
                raise
            _LOG.warning("Can't claim: %s", error)
            with self._lock:
                self._slot_freed.wait_for(lambda: self._stopping, CLAIM_WAIT_MS / 1000)
            return []

    def _take(self, claims: list[Claim]) -> None:
        now = time.monotonic()
        with self._lock:
            for claim in claims:
                hold = _Hold(Action.renew(claim), math.inf, now + self._longest_hold_s)
                self._plan_renewal(hold, now)
                self._holds.append(hold)
                self._unstarted.append((claim, hold))
            self._free -= len(claims)
            self._event_came.notify(len(claims))
            self._action_due.notify()

    def _plan_renewal(self, hold: _Hold, renewed: float) -> None:
        due = renewed + self._lease_s / _RENEWALS_PER_LEASE
        hold.renew_at = due if due < hold.renew_until else math.inf

    def _keep_handling(self) -> None:
        while self._handle_next():
            pass

    def _handle_next(self) -> bool:
        with self._lock:
            self._event_came.wait_for(lambda: self._unstarted or not self._claiming)
            if not self._unstarted:
                return False
            claim, hold = self._unstarted.popleft()
        verdict = Action.give_back(claim) if self._stopping else self._decide(claim)
        with self._lock:
            hold.verdict = verdict
            hold.give_up_at = time.monotonic() + self._action_link.timeout_s
            if verdict is None:
                self._holds.remove(hold)
            self._free += 1
            self._slot_freed.notify()
            self._action_due.notify()
        return True

    def _decide(self, claim: Claim) -> Action | None:
        try:
            verdict: object = self._handler(claim)
            if verdict is None or isinstance(verdict, Action):
                return verdict
            raise TypeError(f"a handler returns an Action or None, not {type(verdict).__name__}")
        except BaseException as error:
            self._tell(self._on_error, claim, error)
            return Action.release(claim)

    def _tell(self, callback: Callable[..., object], *news: object) -> None:
        try:
            callback(*news)
        except BaseException as failure:
            self._fail(failure)

    def _keep_sending(self) -> None:
        while due := self._await_actions():
            sent = time.monotonic()
            outcomes = self._send([action for _, action in due])
            again = False
            for (hold, action), outcome in zip(due, outcomes, strict=True):
                if outcome.answer.retryable and time.monotonic() < hold.give_up_at:
                    again = True
                elif action is hold.renewal:
                    hold.renew_until = hold.renew_until if outcome.ok else 0
                    self._plan_renewal(hold, sent)
                else:
                    with self._lock:
                        self._holds.remove(hold)
                    self._tell(self._on_outcome, action, outcome)
            if again:
                time.sleep(_RETRY_S)
        self._action_link.close()

    def _await_actions(self) -> list[tuple[_Hold, Action]]:
        """The renewals that are due and the verdicts, or none once all is over."""
        with self._lock:
            while self._holds or self._claiming:
                now = time.monotonic()
                # Kind by kind, as the gateway runs only neighbours of one kind at once.
                due = [(h, h.renewal) for h in self._holds if not h.verdict and h.renew_at <= now]
                due += [(hold, hold.verdict) for hold in self._holds if hold.verdict]
                if due:
                    return due
                first = min((hold.renew_at for hold in self._holds), default=math.inf)
                self._action_due.wait(None if first == math.inf else first - now)
            return []

    def _send(self, actions: list[Action]) -> list[Outcome]:
        gathered = self._lease_s >= _GATHER_FROM_LEASE_S and not self._stopping
        prefix = ("EV.GATHER",) if gathered else ()
        try:
            replies = self._action_link.call_many([prefix + action.words for action in actions])
            return [outcome_of(reply) for reply in replies]
        except ConnectionError as error:
            return [Outcome(Answer.UNKNOWN, str(error))] * len(actions)
        except RefusedError as refusal:
            return [Outcome(refusal.answer, refusal.message)] * len(actions)
        except Exception as failure:
            self._fail(failure)
            return [Outcome(Answer.INVALID, str(failure))] * len(actions)
