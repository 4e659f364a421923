# A redirect sent a backup's session token to another server

**How it showed.** After a 307, `export --to` sent the session token and the customer's key for encryption to any server. So did a request for a session of S3 Express. S3's own 307 was followed without a signature, and one 503 for a session ended a backup.

**Cause.** Users' files and sessions had HTTP clients of their own, which went round the pool and its rule for redirects.

**Fix.** One function now makes every client of a store, and all of them use the pool, its signer and the background renewal of credentials. A user's file differs in three things: it may have any type, its errors go to `object_store`, which repeats requests, and each part has a timeout. A failed fetch of credentials is repeated ten times.

**Test.** `testing/known-bugs/fixed/redirect_of_a_backup_shows_the_token_to_a_stranger.py` and `testing/known-bugs/fixed/backup_fails_on_one_refused_session.py`.

**Cost.** Each session takes new connections, once a minute. Wrong credentials for a directory bucket fail a backup after about 5 s, and not at once.

**Found by** an independent comparison of the code with the stores' documents.
