"""The upgrade of a format-4 quorum keeps a segment that is damaged in one place, has its twin
there, and whose other holder is down (P1). The set-up is that of the script named below."""

import os
import runpy
from pathlib import Path

os.environ |= {"WHEN": "before", "DOWN": "before", "HOW": "damage"}
script = Path(__file__).with_name("upgrade_leaves_old_segments_without_a_second_object.py")
runpy.run_path(str(script))
