"""One token's unread batch of 30 MB gets another token's batch of that size refused (S7).

Only one answer at a time may take more than half of the general memory for answers
(replica/src/admission/memory/fair_pool.rs). CONTROL=1 leaves a batch of 10 MB unread."""

from _access import read_behind_an_unread_answer
from _faults import CONTROL
from rig import Rig, verdict

status = read_behind_an_unread_answer(Rig("none", limit=240), 200 if CONTROL else 600, 20000)
verdict(status != 200, f"the other token's read got {status}")
