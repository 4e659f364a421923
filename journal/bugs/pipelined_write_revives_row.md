# A pipelined write undid what was written while it waited on its connection

**How it showed.** In `pipelined_write_revives_row`, two writes are sent together on one HTTP/1.1 connection. The first waits 4 s for its key.
Meanwhile another client deletes the second write's row. The second write then brought the row back. Tidemark's own clients do not pipeline.

**Cause.** A write arrives when its handler starts, and `hyper` starts that only after the answer before it.

**Fix.** The connection adds up the time that it has spent on answers while another request was waiting (`http/pipeline.rs`). Beyond 2 s a write is refused with `not_ready`.
That is the limit for a request that waits in a socket during a pause.

**Test.** `a_write_that_waits_long_behind_another_request_on_its_connection_is_refused`.

**Cost.** A client that keeps a pipeline full for over 2 s has its writes refused until that is empty. Each HTTP/1.1 request costs one more system call. No speed was measured.

**Not changed.** A shorter wait counts as [a delay on the way](../../docs/promises.md#a-write-that-was-delayed). The server does not know when a buffered request came, and an earlier guess would drop saved writes.
To close that too, it would have to refuse every pipelined write.

**Found by** a tester of the core.
