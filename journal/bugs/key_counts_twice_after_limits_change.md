# A keyed write counted twice if its token's limits changed between two attempts

**How it showed.** The first answer was lost, the token got one more table, and the library's second attempt counted again.

**Cause.** The stored key was a hash of the limits and the client's key, so that customers cannot block each other's keys.

**Fix.** Two requests share keys if their limits are equal, or if they have the same token. One row cannot be found in both ways, so a write stores copies of its receipt under *aliases*.
The receipt itself stays where earlier releases put it. A proposal is guarded by all its aliases. The copies are a format feature, since `repair` must rebuild a tide exactly as any gatherer made it.

| Alias: a hash of the key and | Stored by | Read by | A receipt there |
|---|---|---|---|
| the token | Every token, also at a server that asks for none | The same | is the client's own. |
| the write | Limited tokens | Unlimited ones | may be anyone's, so the write gets `key_reused`. |
| the write and the token's name | Limited tokens with a name | The same | Likewise. It covers a rotation together with a change of limits. |
| nothing | Unlimited tokens | Limited ones too | Likewise, if it is of the same write, or from a backup that lacks rows. |

Later fixes made [a replay store copies too](replayed_key_counts_again_after_limits_change.md), and [fewer rows guard a proposal](repair_drops_writes_that_share_a_receipts_copy.md).

**The first fix failed**, and was never released. It stored one receipt, under a hash of the key and the rows. An independent test of the clients showed three bugs:

- Two customers each sent `order-17` to increment a shared row. Both were told "saved", and one counted.
- A replica without a token file never looked under that hash, so a call that failed over to it counted twice.
- The receipts of a partial backup match no write, and were ignored under an alias. So a replay with another token counted twice.

| Other option | Why not |
|---|---|
| Only the token's name | Tokens need none, two customers may have the same, and equal limits must share keys under any names. |
| Only the token | A write could not be sent again with a replacement token. |
| One receipt by rows, with the owner in its checksum | The second customer needs another row, which has the first problem again. |
| Remember earlier limits in memory | A rolling restart, which is when writes are sent again, forgets them. |

**Tests.** `equal_limits_share_a_key_and_other_customers_do_not`, `stored_keys_never_change_and_keep_their_time_and_home`, and the scripts `key_counts_twice_after_limits_change`, `one_customers_key_drops_anothers_write`,
`key_counts_twice_while_tokens_are_introduced` and `replay_with_other_limits_counts_twice_in_a_partial_backup`.

**Cost.** A keyed write with a token stores two receipts, and with a limited token three or four. Their names do not compress. Off the fast path it looks up three to five rows in place of one. Neither was measured. Without a token nothing changes.
A write that is in truth another client's can get `key_reused`. Whoever has the bucket or a backup, and knows a key, can test guesses of a token, so tokens must be random.

**Found by** the design of [access](../access.md), which accepted it, and shown by an independent test of the clients.
