# A write that the network delayed brought back a deleted row

**How it shows.** A proxy holds a request until its row has been deleted. The write then starts a new row.

**Why no fix is possible without a dated key.** Take a second run, in which the same request is sent after the delete, and is not delayed. The replica gets the same bytes at the same moment. There the write must start a new row.
The request has no token and no time, so nothing tells the runs apart.

A session token does not either. It says what its client has seen at least, and a client may have learnt of the delete in another way. A dated key does, and [such a write is now refused](../delayed-writes.md).
Otherwise only the client can say which it means, and `if_exists` and `not_deleted_since` do that.

**Test.** The script `delayed_write_revives_a_row` has a dated key, and a replica that started after the delete. It passes since [the manifest lists deletes](../delayed-writes.md#a-list-of-deletes).

**Found by** the design, which accepted it.
