#!/usr/bin/env python3
"""Every reachable state of the history's rules, H1 to H4.    python3 history.py [GENERATIONS]

Compactors race for epochs, and an operator creates and drops a snapshot and changes the setting.
A DELETE may land at any time after it is sent, so a file counts as lost from then on. A process
that is paused keeps what it knew. The search is breadth-first, as in `exhaustive.py`.

A snapshot is one file, which each fold replaces. A file is (kind, epoch, author, generation).
"""

import sys
from collections import namedtuple as nt

from exhaustive import put, search

GENERATIONS = int(sys.argv[1]) if sys.argv[1:] else 5
NONE = frozenset()

Pin = nt("Pin", "name tide file snapshot packs")
Manifest = nt("Manifest", "generation epoch tide snapshot on pins packs")  # a pack is (tide, file)
# `held` is what is live beside `known`, and `read` the pins that its sweeper has read.
Compactor = nt("Compactor", "known staged held read")
State = nt("State", "manifest compactors command dropped files deleted")


def automatic(m):
    return [pin for pin in m.pins if not pin.name]


def listed(m):
    return {m.snapshot, *(pin.file for pin in m.pins), *(file for _, file in m.packs)}


def kept_by(m, pin):
    is_oldest = automatic(m)[:1] == [pin]
    return {pin.snapshot, *(file for _, file in pin.packs if not is_oldest)}


def needed(m):
    return listed(m).union(*(kept_by(m, pin) for pin in m.pins))


def broken(s):
    m = s.manifest
    if needed(m) & s.deleted:
        return "a DELETE is out for a file that the history needs"
    if pins := automatic(m):
        packed = {tide for packs in [*(p.packs for p in pins[1:]), m.packs] for tide, _ in packs}
        if not packed >= set(range(pins[0].tide + 1, m.tide + 1)):
            return "a tide within the history is in no pack, and may be swept"
    return None


def fold(sw, known, author, pinning):
    """The manifest after one more tide, and the files that are stored for it."""
    generation, tide, pins, packs = known.generation + 1, known.tide + 1, known.pins, known.packs
    run, pin, pack = ((kind, known.epoch, author, generation) for kind in ("run", "pin", "pack"))
    stored = {run}
    if pinning:
        pins, packs = (*pins, Pin("", known.tide, pin, known.snapshot, packs)), ()
        stored.add(pin)
    if known.on and not (sw == "stand_in_skips_packs" and author == 1):
        packs = (*packs, (tide, pack))
        stored.add(pack)
    new = known._replace(generation=generation, tide=tide, snapshot=run, pins=pins, packs=packs)
    return new, frozenset(stored)


def garbage(sw, s, c):
    keep = listed(c.known) | c.held
    unread = [pin for pin in c.known.pins if pin not in c.read]
    keep = keep.union(*(kept_by(c.known, pin) for pin in c.known.pins if pin in c.read))
    floor = -1 if sw == "sweep_before_reading_pins" else max([-1, *(p.file[1] for p in unread)])
    return {file for file in s.files - keep if floor < file[1] <= c.known.epoch}


def compactor_steps(sw, s, i):
    m, c = s.manifest, s.compactors[i]

    def go(to, **changes):
        return s._replace(compactors=put(s.compactors, i, to), **changes)

    has_room = m.generation < GENERATIONS
    if has_room and (not c or c.known != m):
        claimed = m._replace(generation=m.generation + 1, epoch=m.epoch + 1)
        yield f"C{i} claims", go(Compactor(claimed, None, NONE, NONE), manifest=claimed)
    if not c:
        return
    yield f"C{i} reads the pins", go(c._replace(read=frozenset(c.known.pins)))
    junk = garbage(sw, s, c)
    yield f"C{i} sweeps", s._replace(deleted=s.deleted | junk)
    if not c.staged and has_room:
        choices = [False] if not c.known.on else [True, False] if automatic(c.known) else [True]
        for pinning in choices:
            new, stored = fold(sw, c.known, i, pinning)
            pinned = {c.known.snapshot} if pinning and sw != "pin_holds_nothing" else NONE
            staged = c._replace(staged=new, held=stored | pinned)
            yield f"C{i} stores a fold{' and a pin' * pinning}", go(staged, files=s.files | stored)
    if c.known != m or not has_room:
        return
    following = m.generation + 1
    if c.staged:
        merged = ("merge", m.epoch, i, following)
        new = m._replace(generation=following, snapshot=merged)
        published = go(c._replace(known=new), manifest=new, files=s.files | {merged})
        yield f"C{i} publishes a merge", published
        new = c.staged._replace(generation=following)
        yield f"C{i} publishes", go(Compactor(new, None, NONE, c.read), manifest=new)
    elif len(pins := automatic(m)) > 1:
        old = pins[-1] if sw == "drop_newest_pin" else pins[0]
        new = m._replace(generation=following, pins=tuple(p for p in m.pins if p != old))
        yield f"C{i} drops a pin", go(c._replace(known=new), manifest=new)


def operator_steps(sw, s):
    m = s.manifest
    if m.generation >= GENERATIONS:
        return

    def swap(**changes):
        return m._replace(generation=m.generation + 1, **changes)

    named = [pin for pin in m.pins if pin.name]
    if not s.command and not named:
        file = ("named", m.epoch + (sw != "named_in_same_epoch"), "operator", m.generation)
        command = m, Pin("n", m.tide, file, m.snapshot, ())
        yield "the operator stores a pin", s._replace(command=command, files=s.files | {file})
    if s.command and not named:
        read, pin = s.command
        if read == m or (sw == "pin_older_manifest" and read.epoch == m.epoch):
            new = swap(epoch=m.epoch + 1, pins=(*m.pins, pin))
            yield "the operator lists it", s._replace(manifest=new)
    if named:
        new = swap(pins=tuple(automatic(m)))
        yield "the operator drops it", s._replace(manifest=new, dropped=named[0])
    if sw == "undrop" and s.dropped and not named:
        yield "the operator lists it again", s._replace(manifest=swap(pins=(*m.pins, s.dropped)))
    pins = m.pins if sw == "off_keeps_pins" else tuple(named)
    new = swap(on=False, pins=pins, packs=()) if m.on else swap(on=True)
    yield f"the operator sets history {'off' if m.on else 'on'}", s._replace(manifest=new)


def check(sw):
    first = ("run", 0, "import", 0)
    manifest = Manifest(0, 0, 1, first, True, (), ())
    start = State(manifest, (None, None), None, None, frozenset([first]), NONE)

    def steps(s):
        for i in range(2):
            yield from compactor_steps(sw, s, i)
        yield from operator_steps(sw, s)

    return search(start, steps, broken)


if __name__ == "__main__":
    SWITCHES = (
        "sweep_before_reading_pins pin_holds_nothing pin_older_manifest named_in_same_epoch "
        "undrop drop_newest_pin off_keeps_pins stand_in_skips_packs"
    )
    bad = 0
    for sw in ["design", *SWITCHES.split()]:
        result = check(sw)
        bad += (wrong := result.startswith("FAILS") == (sw == "design"))
        print(f"history {sw}: {result}{'   <-- UNEXPECTED' * wrong}", flush=True)
    sys.exit(bad > 0)
