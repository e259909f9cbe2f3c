"""A worker loop that runs a handler, on a thread for each slot."""

from __future__ import annotations

import threading
from collections.abc import Callable

from evbuf._log import LOG
from evbuf._loop import Loop, LoopOptions
from evbuf._values import Action, Claim

Handler = Callable[[Claim], Action | None]
OnError = Callable[[Claim, BaseException], object]


def log_error(claim: Claim, error: BaseException) -> None:
    LOG.warning("The handler failed on run %d event %d", claim.run, claim.event, exc_info=error)


class Worker(Loop):
    """Runs from its making by `Client.work`. Leaving its scope stops it and waits for the end.

    In a forked child it does nothing: its threads and claims are the parent's.
    """

    def __init__(self, options: LoopOptions, handler: Handler, on_error: OnError) -> None:
        super().__init__(options)
        self._handler, self._on_error = handler, on_error
        self._event_came = threading.Condition(self._lock)
        self._told = threading.Condition(self._lock)
        self._waking = False
        self._start([self._keep_handling] * self._slots)

    def __enter__(self) -> Worker:
        return self

    def __exit__(self, *exception: object) -> None:
        if self._has_threads():
            self.stop()
            self.wait()

    def stop(self) -> None:
        """Claims no more, and gives back what no handler has begun. Any thread may call it."""
        if self._has_threads():
            self._stop()

    def wait(self) -> None:
        """Returns once it has stopped and every verdict is answered.

        It raises what stopped it, if that was a claim's final refusal or a callback's exception.
        """
        self._wait()

    def _on_change(self) -> None:
        self._told.notify_all()
        if self._ended:
            self._event_came.notify_all()
        self._wake_handler()

    def _wake_handler(self) -> None:
        """One at a time, as a quick handler takes all the events before the others could run."""
        if self._unstarted and not self._waking:
            self._waking = True
            self._event_came.notify()

    def _keep_handling(self) -> None:
        while self._handle_next():
            pass

    def _handle_next(self) -> bool:
        with self._lock:
            while not self._unstarted:
                if self._ended:
                    return False
                self._waking = False  # The last wake-up may have found every handler busy.
                self._event_came.wait()
                self._waking = False
            claim = self._unstarted.popleft()
            self._wake_handler()
            while self._heartbeat_is_late():
                self._told.wait(self._heartbeat_s)
        verdict = Action.give_back(claim) if self._stopping else self._decide(claim)
        with self._lock:
            self._finish(claim.token, verdict)
        return True

    def _decide(self, claim: Claim) -> Action | None:
        try:
            verdict: object = self._handler(claim)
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
