# The libraries changed values on their way in and out

**How it showed.** A condition on a value that had just been read never held, for `33.3333333333333333`. `examples/replicate` rounded such numbers, and died at every start on an integer of 5,000 digits or a value nested 1,200 deep.

**Cause.** Python and TypeScript made a float of every decimal, and Python's encoder has limits that a replica lacks. TypeScript also wrote -0 as 0, 2^60 as another integer, and an invalid `Date` as null. Python turned keys into strings, and Rust turned NaN into null.

**Fix.** A number that a float would round is read as an `ExactNumber`, which calculates as a float and is written with its digits. A `Decimal` in its place would have broken programs that add a float to it. The other values are written exactly or refused. The example uses the encoder of the library.

**Test.** `clients/tests/test_values.py`, `clients/python/tests/test_json.py`, `test_the_copy_has_every_value_unchanged` and `a_float_that_would_become_null_is_refused`.

**Cost.** Python encodes its requests in Python, and checks each decimal that it reads. Neither was measured.

**Found by** an independent test of the clients.
