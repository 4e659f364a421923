# A watch named a row that a lower rank had left as it was

**How it showed.** A late report with rank 7 gave an event, although the row had rank 100 before and after.

**The cause.** A watch lists the keys that the tides have writes to.

**The fix.** If the row that it has read has ranks, the watch looks at the row's deltas since its bookmark. If each is only a lower rank than the one shown, it sends nothing. With `rows=false` it uses the row cache.
The first idea looked only at the round that is being delivered. A watch that lags behind rising ranks would then never have named the row.

**The test** is the script of this name.

**The cost.** Nothing for a row without ranks. For one with ranks, a filter's answer for each tide since the bookmark, and usually one decoded delta.

**Found by** an independent test of the tools.

## Open: the replica has neither the tides nor the row

The history's lists have only keys, and a watch with `rows=false` reads no row. Both are promised, so such a watch still names the row. So does any watch after a write that has lost to a concurrent one.
A list could say which ranks a key was given. But the watch would also have to know that the shown rank is in no later pack, which takes a request for each pack and key.
`watch_of_old_tides_names_an_outranked_row` is expected to fail.
