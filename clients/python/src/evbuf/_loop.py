"""A worker loop's side of the gateway, which claims, renews and resends while it hears from it."""

from __future__ import annotations

import math
import os
import sys
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from evbuf._link import Link, checked
from evbuf._log import LOG, BackgroundLog
from evbuf._resp import Command, outcome_of
from evbuf._threads import longest_sleep_s, start_daemon
from evbuf._values import Action, Answer, Claim, Outcome, RefusedError

OnVerdict = Callable[[Action, Outcome], object]

# How long the gateway waits for news.
_NEXT_WAIT_S = 1
_RETRY_S = 0.1
_LATE_HEARTBEATS = 1.5
_HEARTBEATS_PER_STALL = 3
# A stall lengthens the leases for so many times its own length.
_STALLS_REMEMBERED = 12
# No claim has this token. Its outcome is the refusal that has stopped the gateway's loop.
_LOOPS_TOKEN = 0


@dataclass(eq=False)
class _Hold:
    """A claim, from its arrival until `on_outcome` has returned."""

    run: int
    event: int
    token: int
    verdict: Action | None = None
    answered: bool = False
    surplus: bool = False
    """It found no slot, so the program hears nothing of it."""
    since: float = field(default_factory=time.monotonic)
    """Its arrival, and then its handler's end."""

    @property
    def key(self) -> tuple[int, int, int]:
        return self.run, self.event, self.token

    def command(self) -> Command:
        age = ("DECIDED" if self.verdict else "HELD", int((time.monotonic() - self.since) * 1000))
        return ("EV.HOLDS", *self.key, *age)


def log_refusal(verdict: Action, outcome: Outcome) -> None:
    if not outcome.ok:
        LOG.warning("%s got %s: %s", verdict.words, outcome.answer.name, outcome.message)


@dataclass(frozen=True)
class LoopOptions:
    links: tuple[Link, Link]
    words: Command
    claim_of: Callable[[Any], Claim]
    slots: int
    on_outcome: OnVerdict


class Loop(ABC):
    """What a worker and a source share: the claims in hand, and the threads that talk of them."""

    def __init__(self, options: LoopOptions) -> None:
        slots = options.slots
        if slots < 1:
            raise ValueError(f"a worker needs a slot or more, not {slots}")
        self._news_link, self._tell_link = options.links
        self._timeout_s = self._news_link.timeout_s
        # The rest of the timeout is for the gateway's last try.
        patience_ms = int(self._timeout_s * 1000 / 2)
        self._open_command = ("EV.WORK", slots, "AHEAD", *options.words, "PATIENCE", patience_ms)
        self._claim_of, self._on_outcome = options.claim_of, options.on_outcome
        self._slots = slots
        self._process = os.getpid()

        self._lock = threading.RLock()
        self._outcome_came = threading.Condition(self._lock)
        self._more_to_tell = threading.Condition(self._lock)
        self._holds: dict[int, _Hold] = {}
        self._unstarted: deque[Claim] = deque()
        self._unreported: deque[tuple[int, Action, Outcome]] = deque()
        self._untold: list[Command] = []
        self._done: list[int] = []
        self._undecided = 0
        self._loop: int | None = None
        self._heartbeat_s: float | None = None
        self._awake_at = self._told_at = time.monotonic()
        self._stall_s = self._stalled_at = 0.0
        self._stopping = False
        self._give_up_at = math.inf
        self._ended = False
        self._trouble = ""
        self._log = BackgroundLog()
        self._failure: BaseException | None = None
        self._failure_raised = False

    def _start(self, own_tasks: list[Callable[[], None]]) -> None:
        tasks = [*own_tasks, self._keep_receiving, self._keep_telling, self._keep_reporting]
        self._threads = [start_daemon("worker", task) for task in tasks]

    @abstractmethod
    def _on_change(self) -> None:
        """Events have come, or the loop has stopped, ended or caught up. The lock is held."""

    def _leading_news(self) -> list[Command]:
        """What each batch of news begins with. It isn't resent."""
        return []

    def _stop(self) -> None:
        """A second call completes one that an interrupt cut short."""
        with self._lock:
            if not self._stopping:
                self._give_up_at = time.monotonic() + self._timeout_s
                self._stopping = True
            self._tell(("STOP",))
            self._on_change()

    def _wait(self) -> None:
        self._refuse_child()
        if threading.current_thread() in self._threads:
            raise RuntimeError("a worker's own threads can't wait for its end")
        for thread in [] if sys.is_finalizing() else self._threads:  # They have stopped for good.
            while thread.is_alive():
                thread.join(longest_sleep_s())
        if not self._failure_raised:
            self._raise_failure()

    def _has_threads(self) -> bool:
        return self._process == os.getpid() and not sys.is_finalizing()

    def _refuse_child(self) -> None:
        if self._process != os.getpid():
            raise RuntimeError("this worker was started before the fork: start one in the child")

    def _raise_failure(self) -> None:
        if self._failure is not None:
            self._failure_raised = True
            raise self._failure

    def _fail(self, failure: BaseException) -> None:
        with self._lock:
            self._failure = self._failure or failure
            self._stop()

    def _guard(self, step: Callable[..., object], *arguments: object) -> None:
        """Stops the worker with whatever the step raises."""
        try:
            step(*arguments)
        except BaseException as failure:
            self._fail(failure)

    def _warn(self, trouble: str) -> None:
        """Once for as long as it lasts."""
        if trouble and trouble != self._trouble:
            self._log.warn(f"The worker is held up: {trouble}")
        self._trouble = trouble

    def _keep_receiving(self) -> None:
        self._guard(self._receive_all)
        self._news_link.close()
        with self._lock:
            self._ended = True
            self._stop()
            for token in list(self._holds):
                self._give_up(token)
            self._outcome_came.notify()

    def _receive_all(self) -> None:
        while not self._is_over():
            try:
                if self._loop is None:
                    self._open()
                news = self._news_link.call("EV.NEXT", wait_s=_NEXT_WAIT_S)
            except (ConnectionError, RefusedError) as error:
                if isinstance(error, RefusedError) and not error.answer.retryable:
                    raise
                self._loop = None
                self._warn(str(error))
                time.sleep(_RETRY_S)
                continue
            if news is None:
                return
            self._take(*news)

    def _is_over(self) -> bool:
        """Whether it is stopping, and has nothing more to hope for from the gateway."""
        if not self._stopping:
            return False
        with self._lock:
            unanswered = [hold for hold in self._holds.values() if not hold.answered]
            if self._loop is None and not unanswered:
                return True
            return time.monotonic() > self._give_up_at and all(h.verdict for h in unanswered)

    def _open(self) -> None:
        """Has the gateway take over all that is held, which an earlier loop may have claimed."""
        with self._lock:
            held = [hold.command() for hold in self._holds.values()]
            self._note_stall()
            recent = time.monotonic() - self._stalled_at < _STALLS_REMEMBERED * self._stall_s
            self._untold = [("STALLED", int(self._stall_s * 1000))] if recent else []
            # One that was refused must never act, and the program may have heard so already.
            unanswered = [hold for hold in self._holds.values() if not hold.answered]
            self._untold += [hold.verdict.words for hold in unanswered if hold.verdict]
            self._untold.append(("STOP",) if self._stopping else ("ALIVE",))
            self._done.clear()
            self._give_back_surplus()
        replies = self._news_link.call_many([self._open_command, *held])
        (loop, heartbeat_ms), *_ = [checked(reply) for reply in replies]
        # Claims may be under way on it. From now on the other link finds out if the loop is gone.
        self._news_link.outlast_silence()
        with self._lock:
            self._awake_at = self._told_at = time.monotonic()
            self._loop, self._heartbeat_s = loop, heartbeat_ms / 1000
            self._more_to_tell.notify()

    def _note_stall(self) -> None:
        """For the next loop, as a long stall also times out the one that saw it."""
        now = time.monotonic()
        silence_s, self._awake_at = now - self._awake_at, now
        if self._holds and silence_s > _HEARTBEATS_PER_STALL * (self._heartbeat_s or math.inf):
            self._stall_s, self._stalled_at = silence_s, now

    def _take(self, trouble: bytes, outcomes: list[Any], *rest: Any) -> None:
        *recall, replies = rest
        self._warn(trouble.decode())
        claims = [self._claim_of(reply) for reply in replies]
        answers = dict(zip(map(int, outcomes[::2]), map(outcome_of, outcomes[1::2]), strict=True))
        with self._lock:
            for token, outcome in answers.items():
                self._answer(token, outcome)
            for claim in claims:
                self._holds[claim.token] = _Hold(claim.run, claim.event, claim.token)
            self._unstarted.extend(claims)
            self._undecided += len(claims)
            if recall:
                self._give_back_surplus()
            self._on_change()
        if (refusal := answers.get(_LOOPS_TOKEN)) is not None:
            if refusal.answer.retryable:
                raise RefusedError(*refusal)
            self._fail(RefusedError(*refusal))

    def _give_back_surplus(self) -> None:
        """Only events that wait are surplus, as no more begin than there are slots."""
        while self._undecided > self._slots:
            self._give_back(self._unstarted.pop())

    def _give_back(self, claim: Claim) -> None:
        self._undecided -= 1
        hold = self._holds[claim.token]
        hold.verdict, hold.surplus = Action.give_back(claim), True
        self._tell(hold.verdict.words)
        if self._ended:
            self._give_up(claim.token)

    def _answer(self, token: int, outcome: Outcome) -> None:
        hold = self._holds.get(token)
        if hold and hold.surplus:
            self._forget(token)
        elif hold and hold.verdict and not hold.answered:
            hold.answered = True
            self._unreported.append((token, hold.verdict, outcome))
            self._outcome_came.notify()

    def _give_up(self, token: int) -> None:
        self._answer(token, Outcome(Answer.UNKNOWN, self._trouble or "the gateway didn't answer"))

    def _tell(self, news: Command) -> None:
        self._untold.append(news)
        self._more_to_tell.notify()

    def _forget(self, token: int) -> None:
        del self._holds[token]
        self._done.append(token)
        # With every slot taken the room is not urgent, so this waits for a verdict.
        if self._undecided < self._slots:
            self._more_to_tell.notify()
        if self._ended:
            self._outcome_came.notify()

    def _finish(self, token: int, verdict: Action | None) -> None:
        self._undecided -= 1
        if verdict is None:
            self._forget(token)
            return
        hold = self._holds[token]
        hold.verdict, hold.since = verdict, time.monotonic()
        self._give_up_at = time.monotonic() + self._timeout_s
        self._tell(verdict.words)
        if self._ended:
            self._give_up(token)

    def _heartbeat_is_late(self) -> bool:
        """It then competes with every handler for the interpreter's lock, so no more begin."""
        late_at = self._told_at + _LATE_HEARTBEATS * (self._heartbeat_s or math.inf)
        return bool(self._loop) and not self._stopping and time.monotonic() >= late_at

    def _keep_reporting(self) -> None:
        while True:
            with self._lock:
                self._outcome_came.wait_for(
                    lambda: self._unreported or (self._ended and not self._holds)
                )
                if not self._unreported:
                    return
                token, verdict, outcome = self._unreported.popleft()
            self._guard(self._on_outcome, verdict, outcome)
            with self._lock:
                self._forget(token)

    def _keep_telling(self) -> None:
        while True:
            with self._lock:
                self._more_to_tell.wait_for(
                    lambda: self._ended or (self._loop and (self._untold or self._done)),
                    self._heartbeat_s,
                )
                if self._ended:
                    break
                self._note_stall()
                if (loop := self._loop) is None:
                    continue
                if self._done:
                    self._untold += [("DONE", token) for token in self._done]
                    self._done.clear()
                news, self._untold = self._untold or [("ALIVE",)], []
                leading = self._leading_news()
            self._guard(self._send, loop, leading, news)
            with self._lock:
                was_late = self._heartbeat_is_late()
                self._told_at = time.monotonic()
                if was_late:
                    self._on_change()
        self._tell_link.close()
        self._log.close()

    def _send(self, loop: int, leading: list[Command], news: list[Command]) -> None:
        try:
            commands = [("EV.TELL", loop, *each) for each in leading + news]
            replies = self._tell_link.call_many(commands)[len(leading) :]
            outcomes = [outcome_of(reply) for reply in replies]
            # The loop is gone. If the gateway's machine was reset, the wait for news never hears.
            if any(each.answer is Answer.UNKNOWN for each in outcomes) and self._loop == loop:
                self._news_link.interrupt()
        except (ConnectionError, RefusedError) as error:
            outcomes = [Outcome(Answer.UNKNOWN, str(error))] * len(news)
        again = []
        for each, outcome in zip(news, outcomes, strict=True):
            if outcome.ok:
                continue
            if outcome.answer.retryable:
                self._warn(outcome.message)
                again.append(each)
            elif len(each) > 3 and isinstance(token := each[3], int):
                with self._lock:
                    self._answer(token, outcome)
        if again:
            time.sleep(_RETRY_S)
            with self._lock:
                # A newer loop has been told everything anew.
                if self._loop == loop:
                    self._untold[:0] = again
                    # What the gateway refuses is no sign of life, and renewals need one.
                    if ("ALIVE",) not in self._untold:
                        self._untold.append(("ALIVE",))
