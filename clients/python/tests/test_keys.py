"""The clock that dates idempotency keys."""

import time

import pytest

from tidemark._keys import Keys


def test_a_thread_never_sees_half_of_the_first_reading(monkeypatch: pytest.MonkeyPatch) -> None:
    keys, wall_clock, seen = Keys(1), time.time, []

    def switch_threads() -> float:
        monkeypatch.undo()
        seen.append(keys.now())
        return wall_clock()

    monkeypatch.setattr(time, "time", switch_threads)
    keys.learn(0, {"clock": wall_clock(), "home": 1}, time.monotonic())
    assert seen == [pytest.approx(wall_clock(), abs=60)]
