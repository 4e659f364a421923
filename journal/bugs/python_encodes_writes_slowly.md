# Python encoded writes about six times slower than the release

**How it showed.** A measurement of the encoder.

**Cause.** To keep exact numbers, all values were encoded in Python.

**Fix.** The C encoder's text is used if the value has only built-in types and string keys.

**Test.** `test_the_fast_encoder_takes_plain_values_and_gives_the_same_text`.

**Cost.** That check remains. On a busy machine one operation took 4.1 µs (release 2.4, in Python 9.6), and 100 took 164 µs (140, 456).

**Found by** an independent test of the clients.
