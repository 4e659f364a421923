"""A compactor takes over from a dead gatherer in one to two seconds (L3).

The gatherer's downloads of one write stall for 1.5 s. All is healthy again for 10 s, and then the
gatherer is killed. Its standby waited 2 s longer than usual.

`Downloads::note_speed` called the link slow after that one body, for two minutes unless another
download of 128 KiB was quick. Every tide then announced `link_delay_ms`.

CONTROL=1 lets nothing stall."""

import os
import time

from _faults import CONTROL, settle, start_gatherer
from losing import create, in_background
from proxy import Handler, Proxy
from rig import Rig, op, premise, until, verdict


class Stalling(Handler):
    def setup(self):
        super().setup()
        write = self.wfile.write

        def write_in_two_parts(data):
            if len(data) > 150_000:
                write(data[:-1000])
                time.sleep(0 if CONTROL else 1.5)
                data = data[-1000:]
            write(data)

        self.wfile.write = write_in_two_parts


rig = Rig("none", limit=200)
rig.init()
via = Proxy(rig)
via.RequestHandlerClass = Stalling
gatherer = start_gatherer(rig, env=via.env)
writer = rig.replica("writer").ready(60)
settle(writer)
large = [op("set", "large", f"f{n}", value=os.urandom(25000).hex()) for n in range(8)]
premise(writer.write(*large)[0] == 200, "a write of 200 kB is saved")
in_background(lambda: until(lambda: create(writer, "small") is None, 100, 0.02))
time.sleep(6)
premise(until(gatherer.gathers, 40), "the compactor gathers")
standby = rig.compactor("standby").ready(60)
time.sleep(10)
premise(gatherer.gathers(), "the first compactor still gathers")
gatherer.kill()
killed = time.time()
until(lambda: standby.gathers() or writer.gathers(), 15, 0.05)
took = time.time() - killed
verdict(took > 2, f"the takeover came after {took:.1f} s")
