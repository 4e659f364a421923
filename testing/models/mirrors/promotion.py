"""`places promote`: moving the home while it answers, and going on without it."""

from dataclasses import replace
from itertools import count

from .servers import compactor, find_home, mirrors_of, standby
from .world import (
    FIRST_HOME,
    MANIFEST,
    NEXT_HOME,
    Manifest,
    Process,
    Request,
    Seal,
    Tide,
    World,
    demand,
)


def promote(world: World) -> Process[None]:
    """Moves the home, and then destroys the old one. Any number of these may run at once."""
    world.may_forget.discard(NEXT_HOME)
    final = yield from freeze_old_home(world)
    for file in sorted(final.files):
        if not (yield Request("get", FIRST_HOME, file)):
            return
        yield Request("swap", NEXT_HOME, file, "rows")
    found = yield Request("get", NEXT_HOME, MANIFEST)
    while not found or found.home != NEXT_HOME:
        found = yield Request("swap", NEXT_HOME, MANIFEST, final, found)

    # An ordinary takeover ends the old home's last term, and an ordinary seal ends its log.
    end = yield from seal_log(world, final.tide.vector[0])
    for polls in () if "leave_early" in world.switches else count(32):
        tide = (yield from find_home(world)).tide
        if tide.terms[-1].home == NEXT_HOME and tide.vector[0] >= end:
            break
        # As with real timeouts, each attempt gets more time than the last.
        if polls.bit_count() == 1:
            world.start(standby(world))
            world.start(compactor(world))
    world.trace("the promotion is complete")
    if "old_home_forgets" in world.switches:
        world.may_forget.add(FIRST_HOME)
    else:
        world.destroyed.add(FIRST_HOME)


def freeze_old_home(world: World) -> Process[Manifest]:
    """Swaps the old home's manifest for a final one, which names the new home."""
    found: Manifest = yield Request("get", FIRST_HOME, MANIFEST)
    while not found or found.home == FIRST_HOME:
        if not found:
            found = yield Request("get", FIRST_HOME, MANIFEST)
            continue
        final = replace(found, home=NEXT_HOME, epoch=next(world.ids))
        if "no_final_manifest" in world.switches:
            return final
        found = yield Request("swap", FIRST_HOME, MANIFEST, final, found)
    return found


def seal_log(world: World, end: int) -> Process[int]:
    """Seals the old home's log, which has at least `end` segments, and returns how many it has."""
    verb = "get" if "unsealed_logs" in world.switches else "swap"
    while (yield Request(verb, FIRST_HOME, ("segment", end + 1), Seal())) == "writes":
        end += 1
    return end


def promote_by_force(world: World) -> Process[None]:
    """Makes a new database from the mirrors. The old home and its servers may be alive."""
    world.may_forget.discard(NEXT_HOME)
    listings = []
    for mirror in mirrors_of(FIRST_HOME):
        listings.append((yield Request("list", mirror)))
    objects = {key: value for listing in listings for key, value in listing.items()}
    manifests = [listing[MANIFEST] for listing in listings if MANIFEST in listing]
    whole = [manifest for manifest in manifests if manifest.files <= objects.keys()]
    if not whole:
        return
    base = max(whole, key=lambda manifest: manifest.generation)
    tide = last_proven(world, base.tide, [it for it in objects.values() if isinstance(it, Tide)])
    demand(world.counts(tide), "a promotion took a tide that does not count")

    database = next(world.ids)
    folder = 0 if "files_in_place" in world.switches else database
    files = frozenset(("file", folder, name) for *_, name in base.files)
    for file in sorted(files):
        yield Request("swap", NEXT_HOME, file, "rows")
    # The swap fails if a healer has published since the listing. The operator then tries again.
    new = Manifest(tide, NEXT_HOME, database, files=files)
    if (yield Request("swap", NEXT_HOME, MANIFEST, new, listings[0].get(MANIFEST))) != new:
        yield from promote_by_force(world)


def last_proven(world: World, last: Tide, tides: list[Tide]) -> Tide:
    """Follows `tides` from `last`, for as long as another of them proves that the next counts."""

    def proves(later: Tide, tide: Tide) -> bool:
        is_acknowledged = later.acknowledged >= tide.number or "take_unproven" in world.switches
        is_of_later_term = later.terms[-1] != tide.terms[-1]
        return later.terms[: tide.number] == tide.terms and (is_acknowledged or is_of_later_term)

    for tide in sorted(tides, key=lambda tide: tide.number):
        if tide.terms[:-1] == last.terms and any(proves(later, tide) for later in tides):
            last = tide
    return last
