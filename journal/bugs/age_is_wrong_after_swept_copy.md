# A replica called old answers fresh at a lost tide whose copy was swept

**How it showed.** In the run `loss` 800002344.

**The cause.** The search behind an overdue 404 stopped if the slot had no copy. But a copy is swept as soon as a snapshot covers its tide.

**The fix.** The search also reads the manifest, and the 404 does not count if the snapshot covers the slot.

**The test** is `a_lost_tide_whose_copy_is_swept_does_not_make_old_answers_fresh`.

**The cost.** One conditional GET beside each search's HEAD, while a tide is overdue.

**Found by** a random simulation.
