# With an endpoint that ended in a slash, backups lacked saved writes

**How it showed.** With virtual-hosted requests, every listing was empty. `verify` passed, and `export` succeeded with 5 of 8 writes.

**Cause.** The objects were stored under names that began with a slash, and nothing checked that a listing shows what is stored.

**Fix.** That endpoint is refused. To trim the slash was rejected: a database that was made with it would seem not to exist, and a script might create an empty one.

For the whole kind, `init` lists an object that it has stored. And until a client has seen any listing with an object, it checks each empty one: if the manifest exists before and after a listing of the top folder that lacks it, the listing fails. A check that fails itself proves nothing. A LIST at every start was rejected, since a start must not wait for one.

**Test.** `testing/known-bugs/fixed/endpoint_with_a_last_slash_loses_writes_from_backups.py` and `testing/known-bugs/fixed/empty_listings_lose_writes_from_backups.py`.

**Cost.** One GET and one LIST for a client whose first listing is empty.

**Found by** an independent comparison of the code with the stores' documents.
