# After a shortage, 1% of random 503s kept the fleet slowed

**Found by** [the model of throttling](../throttling.md#known-limits), and then shown on real processes.

**How it showed.** The gaps stayed stretched, and 81% of cold reads were refused (L9).

**Cause.** While the tides had the flag, any 503 renewed a replica's report, and the reports renewed the flag. A busy process prolonged its own limit even without the flag.

**An attempt, which was not kept.** Only an *excess* of 503s prolongs a shortage. That is a bounded cumulative sum of the process's own 503s beyond 2.5% of its requests, and their share must be 2% too.
The flag is no evidence by itself. It only halves the excess that a process with under 35 requests a second needs, because one replica of 300 sees few 503s even in a real shortage.
A gatherer needs the whole excess to keep the flag set by itself.

The constants come from about 50 runs of the model. A tolerance of 3% or more let over 3% of a real shortage's requests be throttled, which the older tests forbid. One of 2% or less made recovery take up to twice as long.
Without the share, one process with 3,000 reads a second stayed limited for 55 s. The older bounds are tight: with 30, 40 or 45 in place of 35, one of the tests fails, and with 50 or 60 none does.

**Why it failed.** The model then recovered within 25 s, but real processes did not. In three runs on a very busy machine, the gaps were still stretched after 30 s, and 12 to 26% of the cold reads were refused.
The cause was not found. The model has no writes and no gatherer's requests.

**Fix.** 503s count only for a while after *proof*, which is two more of them than 3.5% of the requests served lately. The first tide with the flag is proof too, and later ones are not.
When proof has run out, the limit rises, and a real shortage proves itself again. Proof lasts 9 s, or 200 ms for each replica of a throttled fleet, up to 60 s.

It needs a timer because no share separates the two cases: 300 replicas that have adapted to a real shortage get 1.2 to 2.5% of 503s. Only more load does.

| In the model | 503s in a real shortage, 300 replicas (3% allowed) | Seconds until three replicas recover with 1%, median and worst of 100 |
|---|--:|--:|
| Before | 2.5% | Never |
| Only a share of 10% is proof, for 9 s | 10.6% | 17, in one run |
| A share of 3% and two more, for 9 s | 4.7% | 17, in one run |
| A share of 3% and one more, for 27 s after a relapse | 2.7% | 20, over 80 |
| A share of 4% and two more, for longer in a large fleet | 3.0% | 17, 19 |

The last was taken, with 3.5%, which meets every older bound.

**Test.** `fixed/rare_503s_keep_a_fleet_slowed.py`, the scenario `a_few_random_503s_do_not_keep_backpressure_alive_after_a_shortage`, and the model's `a_few_random_503s_do_not_keep_a_fleet_slowed_after_a_shortage`.

**Cost.** A lasting shortage has more 503s: in the last row, 4.6% in place of 2.4% with 30 replicas.

## 3% of them still did

**Cause.** 3% of random 503s exceed 3.5% by chance every few seconds, which was proof. And the last 503 under a proof set a limit for 9 s more.

**Fix.** Proof is now a share of 10%, which also starts an episode, or a dense *run* of 503s. A store that is out of capacity refuses several requests in a row, and chance rarely does. The limit runs out when its proof does.

| Seconds to recover, in the model | With 1%, before and after | With 3% |
|---|--:|--:|
| 3 replicas | 14, 8 | Never, 14 |
| 30 replicas | 12, 8 | Never, 10 |
| 300 replicas | 60, 54 | 106, 60 |

A share of 10% alone recovered as quickly, but one busy replica then had 4.7% of 503s in a real shortage, where 3% are allowed.
The older bounds of the model are so tight that most of about 250 sets of values missed one by a little. The decrease and the growth went from 0.4 and 1.25 to 0.41 and 1.2 to meet them all, which is a fit and no insight.
No set met the bounds that the model's tests first had (3% for one busy replica with stretching gaps, where the best had 4.2%), and none with a timeout of 8 s met the present ones.

**Test.** `random_503s_do_not_delay_the_recovery_from_a_shortage` and `a_fleet_recovers_from_a_shortage_although_three_percent_of_its_requests_fail`.

**Still open.** A fleet of over 45 replicas recovers only when its longer proof ends, after up to a minute. With 5% of random 503s a small fleet needs one to three minutes, and one of 300 does not recover (`random_503s_never_delay…`).
