# An `ExactNumber` did not work wherever a float did

**How it showed.** `statistics.mean` raised `TypeError` on registers with 17 digits. In TypeScript, a write of a `structuredClone` failed with no useful reason.

**Cause.** `statistics` converts its result to its arguments' type, whose constructor took only text. `structuredClone` keeps only the rounded value of a `Number` object.

**Fix.** Python's constructor takes any number, and `!=` leaves arrays to compare themselves. TypeScript's refusal names the cause and a way to copy exactly, and `toString` takes a radix.

**Test.** `test_an_exact_number_calculates_as_a_float`, and `clients/typescript/test/values.js`.

**Cost.** None.

**Found by** an independent test of the clients.
