# A keyed write counted twice if its token's limits changed between two attempts

**How it showed.** The first answer was lost, the token got one more table, and the library's second attempt counted again.

**Cause.** The stored key was a hash of the limits and the client's key, so that customers cannot block each other's keys.

**Fix.** The stored key of a limited token is a hash of the rows that the write names, which no change of limits alters. An attempt also looks under *aliases*: the key of an unlimited token, or the other way round,
and the key that earlier releases stored. There only a receipt of the very same request counts, so nothing leaks. A proposal is guarded by its aliases too.

The first version of this fix let a write count twice in a rolling upgrade, since the released program never looks under the new key. An independent test of the fix found that.
The new key is now a format feature, which `init` and `tidemark upgrade` switch on.

| Other option | Why not |
|---|---|
| Hash the token's name | Tokens need none, and two customers may have the same. |
| Hash the token | A write could not be sent again with a replacement token. |
| Remember earlier limits in memory | A rolling restart, which is when writes are sent again, forgets them. |
| Store two receipts | It would keep `key_reused` whole, but changes the format of segments. |

**Test.** `a_key_counts_once_whatever_the_limits_and_hinders_no_write_to_other_rows`, and `stored_keys_never_change_and_keep_their_time_and_home`.

**Cost.** A limited token that uses one key for writes to different rows no longer gets `key_reused`: each counts once. With a token file, a keyed write off the fast path looks up two or three rows in place of one.

**Found by** the design of [access](../access.md), which accepted it, and shown by an independent test of the clients.
