# Every 409 was called a race

**How it showed.** A read of an archived blob failed with "another write to the object was in progress".

**Cause.** Any code counted as a race, and was dropped.

**Fix.** Only four known codes do. Any other is named in the error.

**Test.** `a_lasting_409_is_named_and_is_neither_a_race_nor_a_taken_key` in `bucket`.

**Found by** an independent test.
