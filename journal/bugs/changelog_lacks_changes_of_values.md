# The changelog lacked three changes to the libraries' values

**How it showed.** A TypeScript program with `BigInt.prototype.toJSON` had stored "42". After the library's upgrade it sent 42, so its queries missed its rows and its conditions failed.
A `number` beyond 2^53 was read back with another type, and Python's long decimals broke an encoder that takes no subclass of `float`.

**Cause.** Each change came with the fix that makes values survive a round trip, and was not listed as a break.

**Fix.** The changelog has each, with its upgrade step. The behaviour stays: with `toJSON`, a large integer that was read and written back became a string.

**Test.** None, since only the changelog changed. The clients' tests of values hold the behaviour.

**Found by** an independent test of the clients.
