# The sessions of S3 Express One Zone

**Problem.** A request to a directory bucket is signed with a session that lasts five minutes. `object_store` asked for those, and an independent test on an imitation found four faults:

- A session that the store had ended was used for up to 240 s more, and no write was saved meanwhile.
- Every request waited while a session was renewed.
- `AWS_S3_EXPRESS` applied to every bucket, so no backup or mirror could be in an ordinary one.
- Sessions were asked for at Amazon's address, whatever `AWS_ENDPOINT_URL` said.

## Options

| Option | Verdict |
|---|---|
| Build a new client after a rejection | It would lose the connections, and renewal would still delay requests. |
| Wrap the library's source of sessions | It is private. |
| **Ask for sessions here, as one more source of credentials** | Chosen. The code that refreshes a role's token already works in the background, and asks a new source after a rejection. |

A source may give only tokens that have four minutes left, so a session is renewed each minute. That is one timer, and one request a minute for each process and bucket.
Requests to directory buckets now also use Tidemark's own signer, which computes its key once a second.

The bucket's name decides, as it does for Amazon's own clients, and the variable is ignored.

## What follows Amazon's documents, and was not tried on the real service

- Requests are signed for the service `s3express`, as Amazon's clients do. The library signs for `s3`.
- A bulk delete has a SHA-256 and no `Content-MD5`, since the documents say that these buckets have no MD5 checksums.

The development store gives sessions for a bucket with such a name, and the benchmark's profile `express` uses such names. So its figures include sessions.
