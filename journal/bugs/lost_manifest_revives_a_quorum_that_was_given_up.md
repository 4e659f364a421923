# One lost manifest undid a forced promotion

**How it showed.** A quorum's last place was promoted by force, and then lost its manifest. `repair` stored the old quorum's there, said that nothing was lost, and all later rows were gone. A compactor of the old quorum did the same.

**Cause.** The old database's votes and copies stay in the prefix. `repair` followed any vote that it found, and a quorum published into any of its places that had no manifest.

**Fix.** `Remains` decides once, from what every database in the prefix has left: a home's copy wins unless another has a later version of the places, and a vote is followed only if no other database is there. A quorum does not replace a missing or damaged manifest beside another database's copy whose version of the places is at least its own.

Every other object has the database's id in its name. The other callers that look across ids (`init`, a mirror's claim, a promotion, a former home's last copy) already refuse if they find a copy, or several.

**Test.** [`lost_manifest_revives_a_quorum_that_was_given_up.py`](../../testing/known-bugs/fixed/lost_manifest_revives_a_quorum_that_was_given_up.py) and [`old_quorum_takes_back_a_promoted_place.py`](../../testing/known-bugs/fixed/old_quorum_takes_back_a_promoted_place.py).

**Cost.** Five LISTs before a lost manifest is published again, and one GET before a mirror's is replaced. If the last database of such a prefix is a quorum, `repair` needs its other places as `--bucket`.

**Found by** an independent test of the operator's tools.
