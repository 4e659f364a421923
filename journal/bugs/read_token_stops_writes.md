# A token that may only read stopped all writes

**How it showed.** In the script `read_token_stops_writes`, heads of reads with no bodies got every write 429, and made the replica take 1.6 GB.

**The cause.** All roles shared each limit. A body was charged in full when its head announced it. No limit counted decoded headers.

**The fix.** Writes keep a quarter of the requests, of the bytes and of the HTTP/2 streams. Tokens that may write keep an eighth of the connections. A body is charged as
it arrives, and a head beyond 8 KiB. HTTP/2 takes 100 headers, as HTTP/1.1 does. A body that no call reads is discarded as it arrives, and long trailers cancel their stream.

**The tests** are `a_read_token_cannot_take_what_writes_need` in `crates/tidemark/tests/api/floods.rs`, and `watches_leave_streams_for_writes` and
`too_many_headers_fail_only_their_own_request` in `http2.rs` beside it.

**The cost.** Reads get 429 at 6,144 requests instead of 8,192, and read tokens at 7,168 connections. A large body can now get 429 after part of it has been sent.
Of 60 writes of 3.6 MB sent at once, as many were saved as before.

**What is left.** Requests with a valid token that are cancelled, or fail before they queue for the CPU, wait for no turn. Beside 500 to 2,000 connections that sent only those, writes took up to 2.5 s.
`h2` also keeps memory for the streams that it has refused: 500 connections that asked without pause made a replica take 700 to 900 MiB.
