"""One token's unread batch of 30 MB must not delay another token's past its default timeout (S7).

CONTROL=1 leaves a batch of 10 MB unread."""

from _access import read_behind_an_unread_answer
from _faults import CONTROL
from rig import Rig, verdict

status = read_behind_an_unread_answer(Rig("none", limit=240), 200 if CONTROL else 600, 5000)
verdict(status != 200, f"the other token's read got {status}")
