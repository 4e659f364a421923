# A restored write's resend got `key_reused`

**How it showed.** After `repair --restore-log`, a client sent its write with `if_exists` again, and was told that the key belonged to another write.

**Cause.** A segment has a write's operations, but not its request. The restore sent those operations, so its receipt had another checksum. So did that of a write with `expire`.

**Fix.** The restore keeps the checksum of the receipt in the segment.

**Test.** `fixed/restored_write_calls_its_resend_reused.py`.
