"""A quorum sees a rollback of one bucket while another is destroyed (rule Q27c). It then stops.

`repair --accept-loss` must end that, and keep the writes that the third bucket has."""

import time

from _faults import save, strong_rows
from _quorum import Quorum, say
from rig import premise, until, verdict

q = Quorum("--retire-after=20s", latency="none")
compactor = q.start("compactor", "c", "us-east")
premise(until(compactor.gathers, 60), "the compactor gathers")
writer = q.start("replica", "w", "us-east").ready(60)
save(writer, "before")
q.stores["sydney"].kill()
time.sleep(8)
q.store_call("london", "POST", "backup")
save(writer, "during")
time.sleep(12)
writer.kill()
compactor.kill()
q.store_call("london", "POST", "rollback")

done = q.cli("repair", "--accept-loss")
say("repair exits with", done.returncode, done.stdout, done.stderr)
q.start("compactor", "c2", "us-east")
reader = q.start("replica", "r", "london").ready(60)
save(reader, "after")
rows = strong_rows(reader)
is_whole = done.returncode == 0 and rows == {"before", "during", "after"}
verdict(not is_whole, f"a strong read finds {rows}")
