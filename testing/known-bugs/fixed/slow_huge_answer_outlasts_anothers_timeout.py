"""One token's slowly read batch of 30 MB must not delay another token's past its timeout (S7).

CONTROL=1 reads a batch of 10 MB slowly."""

from _access import read_behind_an_unread_answer
from _faults import CONTROL
from rig import Rig, verdict

rows = 200 if CONTROL else 600
status = read_behind_an_unread_answer(Rig("none", limit=240), rows, 5000, bytes_per_s=2_500_000)
verdict(status != 200, f"the other token's read got {status}")
