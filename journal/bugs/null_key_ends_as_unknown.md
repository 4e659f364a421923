# TypeScript's null key ended as an unknown write

**How it showed.** `idempotencyKey: null` raised `WriteUnknown`. The same test found that `examples/dispatch/claims.py` died with its replica.

**Cause.** Only `undefined` meant that there is no key. The example gave each client one URL.

**Fix.** `null` means so too. The example lists all three replicas.

**Tests.** `clients/typescript/test/scans.js`. The example is only run without a fault.

**Cost.** None.

**Found by** an independent test of the clients.
