# Forked copies of a Rust client made the same keys

**How it showed.** Four workers were forked after `Client::new`. All of their 100 increments were reported as saved, and 25 counted.

**Cause.** A key was a nonce and a counter, and a fork copies both. Only Python's client had been fixed. TypeScript's had the same mistake, for a snapshot of a process.

**Fix.** Each key has 96 new random bits. Rust takes them from the system, and TypeScript from `crypto`.

**Test.** `copies_of_one_state_make_different_keys`. TypeScript has none, since Node cannot fork.

**Cost.** One system call for each write in Rust. A receipt's key is about ten bytes longer, and compresses less.

**Found by** an independent test of the clients.
