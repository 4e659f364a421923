# On slow links, gatherers replaced each other for minutes

**Found by** a test. On links of 400 kB/s or less, one large write never showed.

**Causes and fixes.** Each cause appeared once the one before was gone.

| Cause | Fix |
|---|---|
| Every GET that hit a slot downloaded it. | They share one download (`bucket/src/client/shared_body.rs`). A later GET waits for it, and asks with its ETag. |
| An upload timed out while its bytes moved, and one under 1 MiB was sent three times at once. | A moving upload goes on. One that a tiny write overtakes is hedged by its progress, as a large one is. |
| A standby replaced a slow gatherer without knowing that it was faster. | After the allowance, heartbeats are marked slow. Only a standby that uploads 1 MiB quickly ignores them. |
| The gatherer's own uploads, also of SSTs, held up its heartbeats and small tides. | It measures its downloads, and announces a slow link. Compactors then wait 2.5 s. |
| Even at 1.5 MB/s, a large tide delayed its heartbeats until a standby missed them (seed 19 of `…_after_a_slow_download…`). | Standbys wait 0.25 s longer for a tide that was announced as large. Sending the first heartbeat sooner did not help. |

**Tests.** `gatherers_on_equally_slow_links_do_not_replace_each_other`, and `slow_links_of_…` for other sizes and rates.
On real processes behind a proxy with 300 kB/s, a write of 3 MB showed after 39 s with no takeover. Before, it had not shown after 75 s.

**Cost.** One more adaptive rule. For two minutes after a slow download, a dead gatherer is replaced up to 2 s later.
A GET that waits for a shared download needs one more round trip. An upload on one slow connection is no longer begun again while it moves.

**What failed.** Sharing only after a second left six first pieces on the link, and their timeouts caused offers.
Slow heartbeats for every late upload delayed the takeover when all compactors' large PUTs hung. They now need a sign that bytes trickle.
