# Tokens with limits

**Problem.** Tried as a new user would, any token read every customer's rows, revoking one needed a restart of the fleet, and nothing said who had changed a row.
The options below were weighed on paper, unless a figure is given.

## Where the limits are checked

| Option | Verdict |
|---|---|
| In the engine, as a filter in every read | A scan would walk other customers' rows to fill a page, and its cursor and its time would show them. |
| In the router | It sees paths but no bodies, so writes and batch reads would need a second place. |
| A check at the top of each handler | The next handler forgets it, and every test passes. |
| **A handler gets the replica only by naming its rows** (`Guarded`) | Chosen. A handler that decides nothing does not compile. |

A handler can still name too little. So one test sends allowed and forbidden requests to every call, and fails if `/openapi.json` has a call that it does not know.

A scan that asks for too much gets 403, and is not narrowed silently: its caller would take the part for the whole.

## Idempotency keys

With shared keys, `key_reused` tells one customer that another has used `order-17`, and whoever uses a key first blocks the other's write.

| Option | Verdict |
|---|---|
| Keys of each token, or of each name | A write that is sent again after a rotation or a renaming would count twice. |
| A tag of the limits before the key | Keeps a client's dated keys compressible, but a key of the greatest length no longer fits, and backups would need a new spelling. |
| **A hash of the limits and the key, as the key's name** | Chosen. The engine and the stored format do not change. Time and home are kept, so the fast path is too. |

The hash has 144 bits, in 24 characters that do not compress. Tokens without limits keep their keys as they were.

## Revoking

The first design only swapped the table and ended watches. But a request is checked when its head arrives, and can then wait for its body or its session.
A read that was begun before the revocation then showed rows written after it. So each grant has a withdrawal, which a watch waits for, a read checks before it answers,
and a write checks where it checks for a lost client, just before its stamp.

A grant that keeps all its rights keeps its withdrawal, so an ordinary reload ends no watch.

Tokens were compared one by one in constant time, which grows with a token for each customer. They are now found by their SHA-256 in a hash table. The time of that
depends only on the hash of a guess.

The systemd units passed the files by `LoadCredential`, which copies them at the start. A reload would have reported success and revoked nothing. They now use a group.

## The audit log

| Option | Verdict |
|---|---|
| The token's name in each stored write | Exact, but it changes the format, costs every replica bytes, and compaction drops it within minutes. |
| A line after each saved write | Misses a write whose client disconnects or whose process is killed, and a client can choose to disconnect. |
| **A line before the write, and one after** | Chosen. A write that cannot be logged is refused. |

Both lines name the rows, so that `grep` for a key shows the outcome too. A write of one field takes about 400 bytes. Lines are not synced, since that would put the local disk's latency into every save.
