# The 404s of one lost tide made an age too low

**Found by** random simulations: `loss` 1300001085 at `a5cbff8`, and `loss` 1400000990 and 1400004139 at `19d1b6f`. The first case below was a known issue (promise D7).

**How it showed.** After the newest tide was lost, a far replica called its answers fresh for some tenths of a second too long. After a lost tide was put back, a replica said 221 ms, and was 1.5 s behind.

**Cause.** Several rules each trusted a lost slot's 404s for a while: until the replica had looked for the copy, or until a later tide showed that the slot had been filled.
The send times of later tides then carried such an error forward. A replica that had confirmed nothing yet reported its working age, which counts every 404.

**Fix** (`confirmed.rs` and `copy_probes.rs` in `log/src`). A time counts for the reported age only if the 404s of two different objects each show it: two slots, or a slot and a copy.
That replaces the times for which 404s were trusted. A replica that has confirmed nothing reports the time since its start.

**Tests.** `a_far_replica_tells_its_true_age_after_the_newest_tide_is_lost` fails without the fix. No scenario was found that fails with a tide that is put back, so the unit test
`the_404s_of_one_slot_confirm_no_more_than_another_source_does` states the rule. `nearly_all_answers_of_a_healthy_far_replica_are_fresh…` shows that it does not act on a healthy system whose gatherer is near. [With a far one it does](far_gatherer_makes_healthy_answers_stale.md).
The three runs pass on their own commits with the new rule, and without the new probes, which would shift their schedules.

**Cost.** In the simulator, Sydney's median `age_ms` rose from 410 to 510 ms when idle, and from 590 to 635 ms under load. Its share of `stale` answers under load was 1.3% before and 1.8% after, which is within the spread of the seeds.
By the code, an idle far replica sends about six HEADs of copies a second instead of three, and a near one about three instead of one. Under load it sends up to three, or two for each tide if the gap is over 250 ms, and only while its age is near a second.
A replica that limits its reads sends none, so more of its answers are `stale`.

**What is left.** Two lost objects can still make an age too low. A copy that has been swept counts as one, if its tide was stored, folded and lost within 1.3 s.

## A tide that is lost with its copy

`age_ms` was up to 1,027 ms too low. From the moment of that loss until the next tide, a second later in an idle database, the bucket is exactly that of a gatherer which had nothing to send. No request can tell the two apart.

So an age that is never too low there cannot count any 404, and would be the time since the last tide was cut. In an idle database that passes a second before each tide, so a healthy replica's answers would be `stale` again and again.
Tides at every tick would avoid that, at 20 times the PUTs of an idle database. A third object for each tide would only move the limit to three losses. Neither was built.

**Fix.** The age and `stale` are now two things. `age_ms` is at least the time since the last tide, and `stale` is decided as before. So an idle database's ages run up to a little over a second, with no further request.
The last tide counts from its arrival, so after two losses the age can still be low by the time that this tide took to come. `stale` can then be set up to a second late, for the reason above.

The plan was to delete `confirmed.rs`, `copy_probes.rs` and `quorum_age.rs` too, about 480 lines. They stay. Without them one lost object would let an answer that is not `stale` lack a tide for 2 s, where 1 s is promised, and a strong write needs them to date a delete (W8b).
Nor can the store's date give the age by itself: it is up to 2 s behind, so an idle fleet would be `stale`, and a gateway with a clock of its own would make a replica so for good.

The test is `fixed/lost_tide_and_copy_lower_the_age.py`.

## A report that was not reproduced

With one bucket of a quorum emptied and another down, an independent test saw an answer that was not `stale`, and lacked a write of 4.1 s before.
Five runs of a script and seven such faults under load, all with the released program, showed at most 1.2 s. `no_fresh_answer_lacks_an_old_write_while_one_place_is_emptied_and_another_is_down` holds the case to 3 s.

By reading, 4.3 s is possible while tides still come and the gatherer cannot finish its check of an idle log. It looks in the other places every 1.5 s, reports a lag only from 1.5 s on, and may cut its next tide a second later.
