# A metric for the time until a write shows

**Problem.** The main number was known only to the benchmark. A replica cannot work it out from a tide: writes are joined row by row, counters have no timestamps, and most rows are never decoded.

| Option | Verdict, on paper |
|---|---|
| A probe write from each replica | Costs PUTs in an idle fleet, and measures only probes. |
| The age of the tide | Leaves out the way to the bucket, which is half the time and the part that differs by region. |
| The oldest write of each region in each tide | Overstates. It also counts the one large tide after a stall as one sample, which hides the stall. |
| **A histogram for each region, in each tide** | Chosen. |

Bins are 8 ms wide, and wider for writes that are much older than the newest, so an age is off by at most 4 ms or a sixteenth. For 3,000 writes from three regions over 250 ms, that takes under 250 bytes.
It is an extension, so a tide that `repair` makes simply lacks it.

The Prometheus exporter has no way to count many samples at once, so every replica would have handled 30,000 samples a second. The program therefore keeps this one histogram itself.

**Checked** against a watch in Sydney, with 160 writes from each of two regions:

| Mean from | The watch | The metric |
|---|---|---|
| US-East | 494 ms | 498 ms |
| London | 573 ms | 575 ms |
