"""What went wrong with a writer's fragments, and which threads have yet to hear of it."""

from __future__ import annotations

import threading
from collections import Counter

from evbuf._values import Loss, LostError

Failure = Loss | BaseException
"""A fragment that wasn't saved, or what `on_outcome` raised for one."""


class Account:
    """The failures of one thread's fragments, numbered from 0."""

    def __init__(self) -> None:
        # Only the sending thread changes these two.
        self.latest: dict[int, Failure] = {}
        self.count = 0
        self.heard: Counter[Account] = Counter()
        """How many of each account's failures have been raised in this thread."""
        self.raised = 0
        """How many of its own have been raised in any thread."""


class Failures:
    """Raises each failure once in every thread that asks. It takes no lock."""

    def __init__(self, most_kept: int) -> None:
        self._most_kept = most_kept
        self._local = threading.local()
        self._failed: list[Account] = []

    def own_account(self) -> Account:
        try:
            account: Account = self._local.account
        except AttributeError:
            account = self._local.account = Account()
        return account

    def add(self, account: Account, failure: Failure) -> None:
        if not account.count:
            self._failed.append(account)
        account.latest[account.count] = failure
        account.latest.pop(account.count - self._most_kept, None)
        account.count += 1

    def skip_raised(self) -> None:
        """This thread will hear only of those that no thread has heard of."""
        self.own_account().heard = Counter({each: each.raised for each in self._failed.copy()})

    def raise_own(self) -> None:
        self._raise_from([self.own_account()])

    def raise_all(self) -> None:
        self._raise_from(self._failed.copy())

    def _raise_from(self, accounts: list[Account]) -> None:
        heard = self.own_account().heard
        news: list[Failure] = []
        count = 0
        for account in accounts:
            first, end = heard[account], account.count
            if first == end:
                continue
            numbers = range(max(first, end - self._most_kept), end)
            kept = [each for each in map(account.latest.get, numbers) if each is not None]
            news += kept or account.latest.copy().values()  # If newer ones have just ousted all.
            count += end - first
            heard[account] = account.raised = end
        for failure in news:
            if isinstance(failure, BaseException):
                raise failure
        if count:
            raise LostError([each for each in news if isinstance(each, Loss)], count)
