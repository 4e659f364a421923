"""One token's unread page of 30 MB must not delay another token's past its default timeout (S7).

CONTROL=1 leaves a page of 10 MB unread."""

from _access import read_behind_an_unread_page
from _faults import CONTROL
from rig import Rig, verdict

status = read_behind_an_unread_page(Rig("none", limit=240), 200 if CONTROL else 600, 5000)
verdict(status != 200, f"the other token's read got {status}")
