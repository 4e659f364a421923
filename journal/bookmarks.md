# What a bookmark names

**The problem.** A live query's client holds a result, and a bookmark said only how far it had got. Which rows are in the result also depends on two things that the request does not show:
the fields of the replica's index, and the prefix of the token. When either changed, the stream went on from rows that were no longer its query's.
See [the index](bugs/live_query_keeps_old_rows_after_its_index_changes.md) and [the token](bugs/live_query_is_wrong_after_its_token_changes.md).

**The rule.** A live query's bookmark has a hash of the index's definition, the range of entries, and the prefix after it was narrowed to the token's. Its session token already names the database.
Every stream begins in `start_watch`, which answers any other hash with a reset.

| Question | Choice | What was rejected, and why |
|---|---|---|
| A reset or an error? | A reset. Every client reads its rows again after one, also those of the last release. | An error would end a screen that can mend itself. |
| Hash the token's limits? | Only the prefix that the query ends up with | A rotated token, or one that gains a table, would reset for nothing. |
| The time between the query and its watch | The first page has a bookmark, and the watch goes first to the replica that gave it. | `since` is only a number, and the two calls may reach replicas with different indexes. A new parameter would be refused by an older replica. |
| The bookmark's text | The hash follows the partial round, where an older replica ignores it. A complete tide is written as a round of that tide. | A new separator would make a live query fail for good when it moved to an older replica during an upgrade. This way that replica repeats one tide. |
| A bookmark with no hash | Resets a live query | It may be from before a restart that also changed the index. |
| A plain watch | Its bookmark stays a position. | Its request names all its rows, and gets 403 if the token lacks any. Users start several shards from one bookmark. |
| A query's cursor | Its checksum covers the prefix. One without a prefix is good under any, since its earlier pages had all rows. | A new checksum for all would have ended every stored cursor. |

A client that begins with `since`, as those of the last release do, is covered from its first event on, and not before.
