"""Making idempotency keys, and deciding when a write must keep its key. No I/O.

A key is `tidemark:BORN.NAME@HOME`. `BORN` is when the call began, by the replicas' `clock`, and
`HOME` is the log of the replica that gets the first attempt. Both come from `/readyz` or from
earlier writes. A key with no home, or with a wrong one, is just as safe, and its write takes
longer.
"""

import math
import secrets
import time
from dataclasses import dataclass
from typing import Any

# The most answers in a row that must agree on a home before it is used.
MAX_CONFIRMATIONS = 64
# The wall clock gains more seconds on the monotonic one only if the machine sleeps, or it is set.
MAX_DRIFT = 1.0
# This machine's clocks may run fast, so the time is asked for again after so many seconds.
MAX_READING_AGE = 30.0
# A home takes a key by the fast path for 3 s. An attempt that came later would only wait for it.
MAX_AGE_FOR_HOME = 2


@dataclass
class _Home:
    """What is known of the log behind one URL.

    Behind a load balancer it keeps changing, and naming a wrong home costs seconds. So each change
    makes the client wait for more answers that agree.
    """

    log: int | None = None
    confirmations: int = 0
    needed: int = 0

    def observe(self, log: int) -> None:
        if self.log is not None and self.log != log:
            self.needed = min(2 * self.needed + 1, MAX_CONFIRMATIONS)
        self.confirmations = self.confirmations + 1 if self.log == log else 0
        if self.confirmations > MAX_CONFIRMATIONS:
            self.needed = 0
        self.log = log

    def suffix(self) -> str:
        log = self.log
        return f"@{log}" if log is not None and self.confirmations >= self.needed else ""


@dataclass(frozen=True)
class _Reading:
    """What an answer has told of the time. It is one value, so that no thread sees half of it."""

    offset: float
    """A replica's `clock` minus the monotonic one."""
    wall_offset: float
    """This machine's wall clock minus the monotonic one, at that moment."""
    taken: float
    """That moment, by the monotonic clock."""

    def is_current(self) -> bool:
        return time.monotonic() - self.taken < MAX_READING_AGE and not self.slept()

    def slept(self) -> float:
        """How long the machine seems to have slept. The monotonic clock stands still meanwhile."""
        gain = time.time() - time.monotonic() - self.wall_offset
        return gain if gain > MAX_DRIFT else 0.0


class Keys:
    """Makes the keys of all the sessions of one client."""

    def __init__(self, replicas: int) -> None:
        self._homes = [_Home() for _ in range(replicas)]
        self._reading: _Reading | None = None

    @property
    def has_clock(self) -> bool:
        """Whether a replica has told the time lately, and since this machine last slept."""
        return self._reading is not None and self._reading.is_current()

    def now(self) -> float:
        """The replicas' time, or else this machine's."""
        reading = self._reading
        return (
            time.time() if reading is None else time.monotonic() + reading.offset + reading.slept()
        )

    def make(self, began: float, replica: int | None) -> str:
        """A new key for a call that `began` then. Its home is at `replica`, if there is one."""
        born = max(int(began), 0)
        # Drawn each time, since a fork or a copy of the client would repeat a counter.
        name = secrets.token_urlsafe(12)
        is_young = self.now() - born < MAX_AGE_FOR_HOME
        home = self._homes[replica].suffix() if replica is not None and is_young else ""
        return f"tidemark:{born}.{name}{home}"

    def learn(self, replica: int, answer: dict[str, Any], sent: float) -> None:
        """Notes an answer from `replica`. A replica with no log yet may not know the time."""
        if "clock" in answer and "home" in answer:
            # The answer may have waited to be read, so keep a recent offset that it does not
            # contradict.
            lowest, highest = (float(answer["clock"]) - at for at in (time.monotonic(), sent))
            last = self._reading
            known = last.offset if last and sent - last.taken < MAX_READING_AGE else lowest
            offset = min(max(known, lowest), highest)
            self._reading = _Reading(offset, time.time() - time.monotonic(), time.monotonic())
            self._homes[replica].observe(int(answer["home"]))
        elif "clock" in answer:
            # The replica is starting or stopping.
            self.forget_home(replica)

    def forget_home(self, replica: int) -> None:
        """Notes that `replica` has failed, and will probably come back with another log."""
        self._homes[replica].log = None


class Attempts:
    """What is known of the attempts at one write."""

    def __init__(self, keys: Keys, key: str | None) -> None:
        self._keys = keys
        self.key = key or ""
        self._began = time.monotonic()
        # That moment by the replicas' clock, once known. The monotonic clock would miss a sleep.
        self._date = math.inf
        self._was_redated = False
        # If the caller chose the key, another call may have sent it.
        self.may_be_stored = key is not None

    def key_for(self, replica: int | None) -> str:
        """While no attempt may be stored, each gets a new key with its own replica as home.

        All have the date of the call, so that none undoes a delete that came after it began.
        """
        if not self.may_be_stored:
            date = min(self._date, self._keys.now() - (time.monotonic() - self._began))
            if self._keys.has_clock:
                self._date = date
            self.key = self._keys.make(date, replica)
        return self.key

    def failed(self, code: str, refused: bool, has_clock: bool, may_be_repeat: bool) -> bool:
        """Notes why the last attempt failed. Says whether a key with another time may do better."""
        # Every replica rejects such a request, before it looks at the key and adds its clock.
        is_malformed = code in ("invalid", "too_large") and not has_clock
        self.may_be_stored |= may_be_repeat and not is_malformed
        # Until the first answer, keys are dated by this machine's clock, which may be wrong.
        if code in ("key_expired", "invalid") and has_clock and not self.may_be_stored:
            is_first, self._was_redated = not self._was_redated, True
            self._date = math.inf
            return is_first
        self.may_be_stored |= not refused
        return False
