"""State that a forked process must not share with its parent: connections and locks."""

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

_fork_depth = 0


def _count_fork() -> None:
    global _fork_depth
    _fork_depth += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def current_process() -> tuple[int, int]:
    """Tells this process from its ancestors.

    The id alone may be that of an ancestor that has ended. The depth alone would miss a fork made
    by C code that does not run Python's hooks.
    """
    return os.getpid(), _fork_depth


class PerProcess(Generic[T]):
    """A value that each process makes for itself.

    A child keeps its parent's value and never uses it. Closing an inherited connection, or letting
    it be collected, could shut it down for the parent too.
    """

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._values = {current_process(): make()}

    def get(self) -> T:
        process = current_process()
        if process not in self._values:
            # Of several threads that get here together, all use the value of the first.
            self._values.setdefault(process, self._make())
        return self._values[process]
