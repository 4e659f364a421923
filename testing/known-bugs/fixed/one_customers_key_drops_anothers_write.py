"""Two customers with different limits each use the key `order-17` for one increment of a row that
both may write. Both are told "saved", and only one counts.

Breaks B2 and U4. The previous release promised that tokens share keys only if their limits are
equal (S12), and docs/access.md still says "two customers can both use `order-17`". The changelog
names only the harmless direction, that a write to other rows now counts.

Cause: `Scope::stored_key` in crates/access/src/scope.rs names a limited token's receipt by the key
and the rows alone, so nothing tells two customers apart. If their amounts differ, the second gets
`key_reused`, so one can also block the other's write.

CONTROL=1 gives them different keys. AMOUNT=2 shows the `key_reused`."""

import os

from rig import Rig, verdict

from tidemark import Client, RowId, WriteRefused

TOKENS = {"acme": "1" * 32, "bolt": "2" * 32}
rig = Rig("none", limit=90)
rig.init()
rig.compactor("c")
file = rig.folder / "tokens"
file.write_text("".join(f"write {it} name={who} table={who},stock\n" for who, it in TOKENS.items()))
replica = rig.replica("r", "us-east", f"--token-file={file}").ready()
stock, amounts = RowId("stock", "pallets"), [1, int(os.environ.get("AMOUNT", "1"))]
for (who, token), amount in zip(TOKENS.items(), amounts, strict=True):
    db = Client(replica.url, token=token)
    key = f"{who}/order-17" if os.environ.get("CONTROL") else "order-17"
    try:
        print(who, db.write([stock.incr("reserved", amount)], idempotency_key=key))
    except WriteRefused as error:
        print(who, error)
reserved = db.get(stock, pull="strong").value.counters["reserved"]
verdict(reserved != sum(amounts), f"{reserved} of {sum(amounts)} pallets are reserved")
