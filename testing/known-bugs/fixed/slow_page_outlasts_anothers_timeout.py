"""One token's slowly read scan of 30 MB must not delay another token's (S7)."""

from _access import read_behind_an_unread_answer
from rig import Rig, verdict

rig = Rig("none", limit=240)
status = read_behind_an_unread_answer(rig, 600, 5000, bytes_per_s=2_500_000, are_scans=True)
verdict(status != 200, f"the other token's read got {status}")
