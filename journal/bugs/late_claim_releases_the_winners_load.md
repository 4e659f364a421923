# A late Claim on the board cancelled the winner's claim

**How it showed.** Two drivers pressed Claim 0.7 s apart. The second press released the load, and after a third both screens said "is yours".

**The cause.** One button changed from Claim to Release when the row changed, and Release tested the row's driver, not the one who pressed. No message was ever taken back.

**The fix.** Each action has a button in a place of its own. Release shows only to the holder, and its condition has the name of the one who presses. A message goes once the load's holder changes.
A line that has moved takes no press for a second, since the press may be meant for the line that was there. That timer stands for a person's reaction time, which the page cannot observe.

**The tests** are `test_a_late_claim_is_told_who_won_and_only_the_winner_can_release` and `test_a_line_that_has_just_moved_under_the_pointer_takes_no_press`.

**The cost.** One read after each write, and that second.

**Found by** an independent test of the clients, in Chromium.
