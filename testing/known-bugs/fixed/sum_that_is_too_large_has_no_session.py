"""D27, B4: the 413 `too_large` of a sum shows data and has no `session`, so the session then goes
backward.

A sum at one replica fails because of a row. The same session's next sum, at a replica that is cut
off, is answered without that row.

Cause: `answer` in crates/tidemark/src/api/read/query.rs converts the error with `?`, and not with
`problem_in_session`, although `Error::shows_data` lists `SumTooLarge`.

CONTROL=1 gives the row a value whose sum fits.
"""

from _programs import CONTROL, await_indexes, database, indexed
from rig import call, premise, verdict

from tidemark import Client, ReadFailed

rig = database()
a, b = (await_indexes(rig.replica(name, "us-east", *indexed("t.i=v")).ready(60)) for name in "ab")
rig.fault("b", cut="drop")
body = '{"ops":[{"op":"set","table":"t","key":"k","field":"v","value":%s}]}' % (
    "5" if CONTROL else "1e400"
)
premise(call(a.port, "POST", "/v1/write", body)[0] == 200, "the row is saved")


def total(db):
    try:
        return f"{db.sum('t', 'i', fields=['v']).value.count} rows"
    except ReadFailed as error:
        return error.code


first = Client(a.url)
seen = total(first)
premise(seen == ("1 rows" if CONTROL else "too_large"), "the first sum shows the row")
then = total(Client(b.url, retry_for=2).session(first.session_token))
verdict(
    then == "0 rows",
    f"the session got {seen}, with the token {first.session_token}, and then {then}",
)
