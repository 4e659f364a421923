# A limited token could tell which keys another had used, and block its writes

**How it showed.** In two ways.

- After the import of a partial backup, a customer's new write got `key_in_doubt` under every key that an unlimited token had used, and was not stored.
- A customer could make up a write to its own rows with the hash of any other write. If it went first, the other got `key_in_doubt`. If it went second, it learned that the other had been made.
  A search of 118,000 values gave two such writes.

**Cause.** The import replaced each checksum with one that stood for every write. And "the very same write" meant the same XXH3, which is not made to resist that.

**Fix.** An imported receipt keeps its checksum, and its answer says that it is in doubt. The checksum is a SHA-256 of the XXH3 and of the rows that the request names, and the shared aliases are named by all of that digest.
So a token can match only writes to the same rows, which it could have sent itself.

| Other option | Why not |
|---|---|
| SHA-256 of the whole request | It would have to skip the order of members and the spelling of numbers too, at far more cost for large values. It gains nothing between tokens that may both write those rows. |
| Compare both hashes with every receipt | A client computes the new checksum of the write that it suspects, and forges that value with the old hash. So a receipt must say which hash it has. |
| Keep the aliases' names, and change only the checksum | A forged notice would replace the real one, and a resent write could then count twice. |
| Let limited tokens ignore the receipts of unlimited ones | A client that gets its first token, and replays its queue, would count twice. |

**Tests.** `a_forged_hash_neither_blocks_nor_shows_a_write_to_other_rows`, `a_receipt_from_a_partial_backup_leaves_only_its_own_write_in_doubt` and `both_checksums_of_format_4_match_and_neither_matches_a_new_receipt`.

**Cost.** One SHA-256 of the rows' keys for each keyed write, two with a token, and one byte in a receipt. Off the fast path, an unlimited or a named token looks up one more row: the notice of format 4.
The receipts that format 4 wrote keep both flaws until they expire. A limited token that can try 2^64 hashes could still test one guess of an unlimited token's write.

**Found by** an independent test of backups together with tokens, and by reading.
