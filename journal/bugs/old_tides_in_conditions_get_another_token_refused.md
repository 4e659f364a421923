# Conditions that named an old tide got another token's writes refused

**Found by** an independent test of overload.

**How it showed.** 400 clients of one token wrote with `not_deleted_since` of a read from two minutes before. 9 of another token's 39 writes were refused, and 4 of its 83 reads.

**Cause.** Each condition opened a block of every tide since the read that had its row, under the replica's lock.

**Fix.** The condition is judged by the list of recent deletes, which the fix of its wrong answers brought.

**Test.** The script `old_tides_in_conditions_get_another_token_refused`. No call of the other token failed in five runs.
