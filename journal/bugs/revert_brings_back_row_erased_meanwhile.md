# A revert brought back a row that was erased while it ran

**How it showed.** A row was deleted and then incremented during `revert --apply`. It got its name and address back.

**The cause.** The deletes were collected once, before a scan that reads ever newer versions.

**The fix.** Each write tests that its row has no delete after the tides that were searched. If it has, the later tides are searched too.

**The test** is `a_paused_revert_brings_back_no_erased_field_and_corrects_no_counter_twice`, in `crates/tidemark/tests/operator/bulk.rs`.

**The cost.** Each such delete makes the command read the newest tides again.

**Found by** an independent test of the operator's tools.
