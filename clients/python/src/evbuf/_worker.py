"""A worker loop's threads. While it hears from them, the gateway claims, renews and resends."""

from __future__ import annotations

import math
import os
import sys
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from evbuf._link import Link, checked
from evbuf._log import LOG, BackgroundLog
from evbuf._resp import Command, outcome_of
from evbuf._threads import longest_sleep_s, start_daemon
from evbuf._values import Action, Answer, Claim, Outcome, RefusedError

Handler = Callable[[Claim], Action | None]
OnVerdict = Callable[[Action, Outcome], object]
OnError = Callable[[Claim, BaseException], object]

# How long the gateway waits for news.
_NEXT_WAIT_S = 1
_RETRY_S = 0.1
_LATE_HEARTBEATS = 1.5
_HEARTBEATS_PER_STALL = 3
# A stall lengthens the leases for so many times its own length.
_STALLS_REMEMBERED = 12


@dataclass(eq=False)
class _Hold:
    """A claim, from its arrival until `on_outcome` has returned."""

    run: int
    event: int
    token: int
    begun: bool = False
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


def log_error(claim: Claim, error: BaseException) -> None:
    LOG.warning("The handler failed on run %d event %d", claim.run, claim.event, exc_info=error)


class Worker:
    """Runs from its making by `Client.work`. Leaving its scope stops it and waits for the end.

    In a forked child it does nothing: its threads and claims are the parent's.
    """

    def __init__(
        self,
        links: tuple[Link, Link],
        options: Command,
        claim_of: Callable[[Any], Claim],
        handler: Handler | None,
        *,
        slots: int,
        longest_wait_s: float,
        on_outcome: OnVerdict,
        on_error: OnError,
    ) -> None:
        """Without a handler it is a `Source`'s, whose events wait `longest_wait_s` at most."""
        if slots < 1:
            raise ValueError(f"a worker needs a slot or more, not {slots}")
        self._news_link, self._tell_link = links
        self._timeout_s = self._news_link.timeout_s
        # The rest of the timeout is for the gateway's last try.
        patience_ms = int(self._timeout_s * 1000 / 2)
        self._open_command = ("EV.WORK", slots, "AHEAD", *options, "PATIENCE", patience_ms)
        self._claim_of, self._is_source = claim_of, handler is None
        self._on_outcome, self._on_error = on_outcome, on_error
        self._slots = slots
        self._longest_wait_s = longest_wait_s
        self._process = os.getpid()

        self._lock = threading.RLock()
        self._event_came = threading.Condition(self._lock)
        self._outcome_came = threading.Condition(self._lock)
        self._more_to_tell = threading.Condition(self._lock)
        self._told = threading.Condition(self._lock)
        self._holds: dict[int, _Hold] = {}
        self._unstarted: deque[Claim] = deque()
        self._unreported: deque[tuple[int, Action, Outcome]] = deque()
        self._untold: list[Command] = []
        self._done: list[int] = []
        self._undecided = 0
        self._waking = False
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

        tasks: list[Callable[[], None]]
        tasks = [self._keep_receiving, self._keep_telling, self._keep_reporting]
        if handler is not None:
            tasks[:0] = [partial(self._keep_handling, handler)] * slots
        self._threads = [start_daemon("worker", task) for task in tasks]

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, *exception: object) -> None:
        if self._process == os.getpid():
            self.stop()
            self.wait()

    def stop(self) -> None:
        """Claims no more, and gives back what no handler has begun. Any thread may call it."""
        if self._process != os.getpid() or sys.is_finalizing():
            return
        with self._lock:
            if not self._stopping:
                self._stopping = True
                self._give_up_at = time.monotonic() + self._timeout_s
                self._tell(("STOP",))
                self._event_came.notify_all()

    def wait(self) -> None:
        """Returns once it has stopped and every verdict is answered.

        It raises what stopped it, if that was a claim's final refusal or a callback's exception.
        """
        self._refuse_child()
        for thread in [] if sys.is_finalizing() else self._threads:  # They have stopped for good.
            while thread.is_alive():
                thread.join(longest_sleep_s())
        self._raise_failure()

    def _refuse_child(self) -> None:
        if self._process != os.getpid():
            raise RuntimeError("this worker was started before the fork: start one in the child")

    def _raise_failure(self) -> None:
        failure, self._failure = self._failure, None
        if failure is not None:
            raise failure

    def _next(self, deadline: float) -> Claim | None:
        self._refuse_child()
        with self._lock:
            while True:
                self._await_heartbeat()
                self._give_back_untaken()
                if self._unstarted:
                    return self._begin()
                self._raise_failure()
                left_s = deadline - time.monotonic()
                if self._stopping or self._ended or left_s <= 0:
                    return None
                self._await_event(min(left_s, longest_sleep_s()))

    def _give_verdict(self, verdict: Action) -> None:
        self._refuse_child()
        if not isinstance(verdict, Action):
            raise TypeError(f"a verdict is an Action, not {type(verdict).__name__}")
        verb, run, event, token, *_ = verdict.words
        if verb == "EV.RENEW":
            raise ValueError("a renewal is no verdict")
        with self._lock:
            hold = self._holds.get(int(token))
            if not hold or not hold.begun or hold.verdict or (hold.run, hold.event) != (run, event):
                raise ValueError(f"event {event!r} has had its verdict, or isn't from this source")
            self._finish(hold.token, verdict)

    def _close(self) -> None:
        """A source's events that lack a verdict are released, as after a handler's failure."""
        if self._process != os.getpid() or sys.is_finalizing():
            return
        with self._lock:
            self.stop()
            for hold in self._holds.values():
                if hold.begun and not hold.verdict:
                    self._finish(hold.token, Action(("EV.RELEASE", *hold.key)))
        self.wait()

    def _guard(self, step: Callable[..., object], *arguments: object) -> None:
        """Stops the worker with whatever the step raises."""
        try:
            step(*arguments)
        except BaseException as failure:
            with self._lock:
                self._failure = self._failure or failure
            self.stop()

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
            self._give_back_untaken()
            for token in list(self._holds):
                self._give_up(token)
            self._event_came.notify_all()
            self._outcome_came.notify()
            self._more_to_tell.notify()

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
        with self._lock:
            for token, outcome in zip(outcomes[::2], outcomes[1::2], strict=True):
                self._answer(int(token), outcome_of(outcome))
            for claim in claims:
                self._holds[claim.token] = _Hold(claim.run, claim.event, claim.token)
            self._unstarted.extend(claims)
            self._undecided += len(claims)
            if recall:
                self._give_back_surplus()
            self._give_back_untaken()
            self._wake_handler()

    def _give_back_surplus(self) -> None:
        while self._undecided > self._slots:
            self._give_back(self._unstarted.pop())

    def _give_back_untaken(self) -> None:
        """Another worker may have time for a source's events, whose hold must not end here."""
        while self._is_source and self._unstarted:
            waited_s = time.monotonic() - self._holds[self._unstarted[0].token].since
            if not self._stopping and not self._ended and waited_s <= self._longest_wait_s:
                return
            self._give_back(self._unstarted.popleft())

    def _give_back(self, claim: Claim) -> None:
        self._undecided -= 1
        hold = self._holds[claim.token]
        hold.verdict, hold.surplus = Action.give_back(claim), True
        self._tell(hold.verdict.words)

    def _wake_handler(self) -> None:
        """One at a time, as a quick handler takes all the events before the others could run."""
        if self._unstarted and not self._waking:
            self._waking = True
            self._event_came.notify()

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

    def _keep_handling(self, handler: Handler) -> None:
        while self._handle_next(handler):
            pass

    def _handle_next(self, handler: Handler) -> bool:
        with self._lock:
            while not self._unstarted:
                if self._ended:
                    return False
                self._await_event(None)
            claim = self._begin()
            self._await_heartbeat()
        verdict = Action.give_back(claim) if self._stopping else self._decide(handler, claim)
        with self._lock:
            self._finish(claim.token, verdict)
        return True

    def _await_event(self, timeout_s: float | None) -> None:
        self._waking = False  # The last wake-up may have found every handler busy.
        self._event_came.wait(timeout_s)
        self._waking = False

    def _begin(self) -> Claim:
        claim = self._unstarted.popleft()
        self._holds[claim.token].begun = True
        self._wake_handler()
        return claim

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

    def _await_heartbeat(self) -> None:
        """A late one competes with every handler for the interpreter's lock, so no more begin."""
        while self._loop and not self._stopping and (period_s := self._heartbeat_s):
            if self._ended or time.monotonic() - self._told_at < _LATE_HEARTBEATS * period_s:
                return
            self._told.wait(period_s)

    def _decide(self, handler: Handler, claim: Claim) -> Action | None:
        try:
            verdict: object = handler(claim)
            if verdict is None:
                return None
            if not isinstance(verdict, Action):
                kind = type(verdict).__name__
                raise TypeError(f"a handler returns an Action or None, not {kind}")
            if verdict.words[1:4] != (claim.run, claim.event, claim.token):
                raise ValueError("a handler returned an action on another claim than its own")
            return verdict
        except BaseException as error:
            self._guard(self._on_error, claim, error)
            return Action.release(claim)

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
                self._give_back_untaken()
                if (loop := self._loop) is None:
                    continue
                if self._done:
                    self._untold += [("DONE", token) for token in self._done]
                    self._done.clear()
                news, self._untold = self._untold or [("ALIVE",)], []
            self._guard(self._send, loop, news)
            with self._lock:
                self._told_at = time.monotonic()
                self._told.notify_all()
        self._tell_link.close()
        self._log.close()

    def _send(self, loop: int, news: list[Command]) -> None:
        try:
            replies = self._tell_link.call_many([("EV.TELL", loop, *each) for each in news])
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


class Source:
    """A worker loop for a program that asks for its next event. Leaving its scope closes it.

    An event has one of the loop's slots while it waits for `next`, and from then until `done`. Any
    thread may call it. A `for` loop over it takes events until it is stopped.
    """

    def __init__(self, worker: Worker) -> None:
        self._worker = worker

    def __enter__(self) -> Source:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Claim]:
        return iter(self.next, None)

    def next(self, wait_ms: float = math.inf) -> Claim | None:
        """Waits for an event, and gives None once the source is stopped, or after the wait.

        It raises what stopped the source, as `Worker.wait` does.
        """
        return self._worker._next(time.monotonic() + wait_ms / 1000)

    def done(self, verdict: Action) -> None:
        """Gives the verdict on an event from `next`. Its outcome goes to `on_outcome`."""
        self._worker._give_verdict(verdict)

    def stop(self) -> None:
        """Claims no more, and gives back what `next` hasn't given out. Verdicts may follow."""
        self._worker.stop()

    @property
    def stopping(self) -> bool:
        """Whether `next` will give no more."""
        return self._worker._stopping

    def close(self) -> None:
        """Stops, releases the events that lack a verdict, and waits as `Worker.wait` does."""
        self._worker._close()
