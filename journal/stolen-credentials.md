# Can a replica's stolen credentials send the data elsewhere?

A replica may swap the manifest, since it takes over and folds when no compactor does. The manifest has the list of places. So whoever has those credentials can add a bucket of their own as a mirror.
They can read all data anyway. But the compactor would go on copying to that bucket after the credentials are revoked.

**What stops it today.** The list has no endpoints, so the bucket must be in a store that the compactor is set up for. The shipped policies allow only the buckets that they name, and on S3 a bucket of another account cannot grant what the caller's own policy does not.
Nothing stops it if the compactor's role is broad, or on a store where the bucket's owner alone grants access, as on Google's.

**This is open.** These designs were weighed, and none was built:

| Design | Why not |
|---|---|
| A flag that lists the allowed buckets | If it is optional, it is no better than the policy. If it is required, `places set` needs a restart of every process, which the manual promises that it does not. |
| A proof in the new bucket | The thief controls that bucket, and can read all that a replica can. |
| `x-amz-expected-bucket-owner` | It is only for S3, a process does not know its account, and mirrors in another account are legitimate. |
| An approval that `places set` stores where only an operator may write, and that a process reads before its first PUT to a place | This would work. It must cover a quorum too, or the thief forges one in place of a mirror. So the approval must be readable while any one place is down, and survive a promotion, a refill and a move. That changes the protocol, and needs a model first. |
