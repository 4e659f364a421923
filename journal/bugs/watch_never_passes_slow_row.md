# A watch never got past a row that took over 5 s to read

**How it showed.** In the script `watch_never_passes_slow_row`, a row of 40 MB changed behind a link of 4 MB/s. The watch gave no further event, and the client no error.

**Cause.** Each heartbeat cancelled the read, and the next read began from nothing. The stream ended as stalled, and the client resumed before the same row.

**Fix.** Once a watch has waited 4 s for a row, it reads that row only if it needs at most 1 MiB of memory. Otherwise it sends `too_large`, and goes on.
For a minute afterwards it names such rows at once. Without that, a second tester found that a watch fell ever further behind a row that kept changing (`watch_falls_behind_busy_slow_row`).

**Test.** `a_watch_names_a_large_row_that_it_cannot_fetch_in_time_and_goes_on`.

**Cost.** A listener may get `too_large` for a row under 64 MiB, and must read it by itself. That also happens if the row waited 4 s for memory.

**Found by** a tester of the clients and connectors.
