# The mark of an emptied log shows no loss once its id has been given out again

**How it shows.** In a tester's script, `repair_ignores_mark_of_reused_log_id.py`, the tides from a log's admission on are lost with their copies, and so are all its segments. Only its mark is left.
The fleet is started before `repair` is run, and a new replica gets the same id. 60 saved writes are gone with no alarm, `verify` passes, and `repair` finds nothing. If `repair` is run first, it [names the slots](repair_ignores_mark_of_emptied_log.md).

**Cause.** `find_foreign` in `admin/src/verify/history.rs` takes a mark for part of a lost history only if its log was never admitted. `last_marked_segment` ignores a mark with another owner's nonce.

**What a fix would need.** None was tried. `verify` would have to report a mark whose nonce is not that of the log's owner, and `repair` would have to name its slots and remove it without removing a mark that the new owner has stored meanwhile.
That is not enough: the new owner's mark has the same key and can replace the old one, and the tides keep no nonce of a retired log. So the gatherer would have to look for a mark before it gives out an id, or the key would have to include the nonce. Either changes the protocol or the stored format.

**Fix.** `verify` and `repair` now name a mark with another owner's nonce, and the gatherer raises an alarm before it retires that log. See [positive facts](../positive-facts.md).

**Test.** `the_mark_of_an_emptied_log_is_named_after_its_id_was_given_out_again` in `crates/admin/tests/admin/lost.rs` was expected to fail, and now passes.

**Found by** a tester of the fixes to `repair`.
