# A replica's credentials can destroy the database

No policy can prevent this. A bucket that keeps old versions can undo it.

**How it showed.** Under `replica.json`, a client overwrote or deleted all 25 objects of a database, and `repair` could not bring its row back.

**Why no policy is enough.** A policy sees a request's key and headers, and never its body.

- Every replica must create segments. A valid segment can delete every row. The compactor then removes them with its own rights, once `history` and `keep` have passed.
- A replica that takes over must replace the manifest, and seal other replicas' logs. One that finds damage must replace segments, copies and snapshot files.
- A policy could demand `If-Match` for those. But a replica may read each object, and so knows its ETag.
- Whoever may replace a segment gains nothing from deleting it. Without the right to delete, a replica's seals would stay.
- A signed manifest would need its key on each replica that may take over.

What protects the data is a copy that those credentials cannot write, such as a backup. A forged list of mirrors copies nothing if the compactors' policy names only the operator's buckets.

**What was narrowed.** A replica may no longer write the loss reports of `repair`, or a command's request for a turn.

**The way back.** `deploy/bucket/lifecycle.json` keeps old versions for a day, and the policies deny deleting them. rclone copies the objects as they were at one moment, which is the state after a crash of every process.
`old_versions_undo_all_that_a_replicas_credentials_can_do` shows that on SeaweedFS, for one bucket. The lifecycle rule and the cost of delete markers in listings have not been tried on AWS.

**Tests.** `no_role_can_do_more` covers those two. `testing/known-bugs/security/replicas_credentials_can_destroy_the_database.py` has a store without versions, and is expected to fail.

**Found by** an independent reading of the policies.
