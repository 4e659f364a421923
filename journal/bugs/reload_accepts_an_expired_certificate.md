# A reload accepted an expired certificate

**How it showed.** A SIGHUP replaced a good certificate with one that every client rejects.

**Cause.** Only the key was checked.

**Fix.** A reload checks the dates of the server's own certificate. A start does not: it has no better one, and its clock may be wrong.

**Tests.** `a_certificate_is_renewed_once_its_key_is_there_too`.

**Cost.** A certificate cannot be loaded before it is valid.

**Found by** an independent test of the clients.
