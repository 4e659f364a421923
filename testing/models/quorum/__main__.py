"""One database in three places, of which any two are a quorum.

python3 -m quorum                 the design and the quick switches, briefly
python3 -m quorum --all           every case, with 5,000 schedules for each kind of fault
python3 -m quorum --all -v WORD   the cases that contain WORD, with the shortest way to fail
"""

import sys

from .cases import main

sys.exit(main())
