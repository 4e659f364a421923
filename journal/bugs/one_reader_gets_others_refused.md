# One client's flood of reads got other clients' reads refused

**How it showed.** In variants of the script `read_token_stops_writes`, other clients' reads got 429.

**The cause.** All reads waited for the CPU in one queue, and were refused by the age of its oldest. One client could also hold every place for reads.

**The fix.** Tokens take turns, and so do the connections of a token. A read is refused only for a backlog that it would wait behind
([`fair_queue.rs`](../../crates/replica/src/admission/cpu/fair_queue.rs)). The last quarter of the places is kept for connections and tokens that have few
([`read_shares.rs`](../../crates/http/src/read_shares.rs)).

**The tests** are `one_client_cannot_take_all_the_places_for_reads` in `crates/tidemark/tests/api/floods.rs`, and `a_flood_of_reads_is_refused_and_other_clients_are_not`.

**The cost.** A few busy connections get 429 at 4,608 reads in flight, not 6,144.

**What is left.** The memory for answers and the fetches were [shared out later](one_token_takes_shared_memory_and_fetches.md). Over a thousand connections with the client's own token can still fill its places.

**Found by** a test.
