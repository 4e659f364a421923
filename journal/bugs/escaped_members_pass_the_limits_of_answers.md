# Escaped members took answers past their limit

**How it showed.** A page of members with control characters had 540 MiB, where about 128 are allowed. A Node.js program that scanned the table died of an error that it could not catch.

**Cause.** Names and members were measured without their escapes. The client joined the answer's text in a listener.

**Fix.** Pages, batches and their memory count the escapes. The client joins the text in its promise.

**Test.** `testing/known-bugs/fixed/escaped_members_pass_the_limits_of_answers.py`.

**A second case.** An independent test of this fix found the same mistake in pages of `fields`, which took 24 MiB in place of 4. `fixed/escapes_take_a_page_of_fields_past_its_limit.py` tests it.

**Cost.** A read that is not answered from the cache looks at each byte of its names and members. One row's limit still counts no escapes, so that a row which could be read whole still can.

**Found by** an independent test of the clients.
