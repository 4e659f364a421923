"""Kills a command at a chosen one of its changes to the bucket."""

from collections.abc import Callable
from itertools import count

from fleet import Fleet
from proxy import Answer, Proxy, Request


def run_until_change(fleet: Fleet, last: int, *arguments: str) -> tuple[int, str]:
    """Kills the command once change number `last` has taken effect, before it gets the answer.

    Returns its exit status and its stderr.
    """
    changes = count(1)

    def rule(request: Request, forward: Callable[[], Answer]) -> Answer | None:
        number = 0 if request.method in ("GET", "HEAD") else next(changes)
        if number > last:
            # It was sent beside the last change. Its failure must not end the command first.
            process.wait()
            return None
        answer = forward()
        if number == last:
            process.kill()
            return None
        return answer

    with Proxy(fleet, rule) as proxy:
        process = fleet.command(*arguments, env=proxy.env)
        try:
            _, logged = process.communicate(timeout=60)
        finally:
            process.kill()
            proxy.shutdown()
    return process.returncode, logged
