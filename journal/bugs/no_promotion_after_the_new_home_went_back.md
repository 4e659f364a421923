# No mirror could be promoted after the new home had gone back to a mirror

**How it showed.** `places promote --accept-loss` was refused, and named the former home.

**Cause.** A home that answered as a mirror was taken for one that can be moved.

**Fix.** It counts as gone back in time. An interrupted move looks alike, and is told apart by the old home's last seal. The command then asks to finish that move, which loses nothing.

**Test.** `fixed/no_promotion_after_the_new_home_went_back_to_a_mirror.py`, and `it_is_not_taken_for_a_rollback_of_the_new_home`.

**Cost.** None.

**Found by** an independent test.
