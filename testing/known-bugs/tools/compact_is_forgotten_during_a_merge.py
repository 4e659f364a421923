"""`configure --compact` reports success and erases nothing, if a full merge is already under way.

Two customers ask to be erased, one after the other. For each, the operator does as the manual says:
deletes the row, waits for `snapshot-every`, and runs `configure --compact`. The second request
comes while the merge of the first still runs, as it may for any merge that the compactor has begun
by itself. That merge does not have the second delete, and no other follows. The second row's bytes
stay in the live snapshot, in a busy database for up to 2.2 hours a gigabyte. No fault is needed.
The compactor is far from the bucket only so that a small database's merge takes some seconds.

Promise H16. docs/history.md, "How long a deleted row's bytes stay", and the flag's help: "Have the
compactor rewrite the snapshot now, without the bytes of the rows deleted so far".

Cause: `request_full_compaction` in crates/admin/src/configure.rs only sets `ages.bottom`. The next
epoch goes on with the unfinished merge, and `Tree::install` in crates/lsm/src/lib.rs sets that age
back to zero at each step of it.

CONTROL=1 waits for the first merge to end before the second request. It needs libzstd.
"""

import base64
import ctypes
import json
import os
import random
import threading
import time

from rig import Rig, op, premise, until, verdict

ROWS, WAIT, ZSTD_FRAME = 200_000, 45, b"\x28\xb5\x2f\xfd"
SECRETS = {"S000100": "first-customer-" * 4, "S000200": "second-customer-" * 4}
try:
    zstd = ctypes.CDLL("libzstd.so.1")
except OSError:
    premise(False, "libzstd is installed")
zstd.ZSTD_decompress.restype = zstd.ZSTD_findFrameCompressedSize.restype = ctypes.c_ssize_t
rig = Rig("standard", limit=300)
rig.init("--snapshot-every=1s", "--keep=2s")
with open(rig.folder / "rows", "w") as file:
    for key in (f"S{n:06}" for n in range(ROWS)):
        note = SECRETS.get(key) or base64.b64encode(os.urandom(750)).decode()
        print(json.dumps({"table": "t", "key": key, "registers": {"note": note}}), file=file)
rig.cli("import", rig.folder / "rows", "--memory=512MiB", check=True)
(rig.folder / "rows").unlink()
compactor = rig.compactor("c", "sydney")
replica = rig.replica("a", "us-east", "--hold=hot").ready()
found_in = {}


def secrets_in(data):
    plain, at = ctypes.create_string_buffer(1 << 22), -1
    found = {key for key, secret in SECRETS.items() if secret.encode() in data}
    while (at := data.find(ZSTD_FRAME, at + 1)) >= 0:
        frame = data[at : at + (1 << 18)]
        size = zstd.ZSTD_findFrameCompressedSize(frame, ctypes.c_size_t(len(frame)))
        sizes = ctypes.c_size_t(len(plain)), ctypes.c_size_t(max(size, 0))
        text = plain[: max(zstd.ZSTD_decompress(plain, sizes[0], frame, sizes[1]), 0)]
        found |= {key for key, secret in SECRETS.items() if secret.encode() in text}
    return found


def files():
    listed = rig.listing().items()
    return {key: size for key, size in listed if "snapshots/" in key and "-twin" not in key}


def rows_with_bytes_left():
    names = files()
    for name in names.keys() - found_in.keys():
        found_in[name] = secrets_in(rig.s3("GET", name)[1])
    return set().union(*(found_in[name] for name in names))


def keep_busy():
    while True:
        keys = {f"S{random.randrange(1000, ROWS):06}" for _ in range(50)}
        replica.write(*(op("incr", key, "scans", by=1) for key in keys))
        time.sleep(0.1)


def erase(key):
    premise(replica.write(op("delete", key))[0] == 200, "the delete is saved")
    tide = replica.get(key, "pull=strong")[1]["version"]["tide"]
    premise(until(lambda: rig.status()["snapshot"]["tide"] >= tide, 30), "the delete is folded")
    print(key, rig.cli("configure", "--compact", check=True).stdout.strip())


premise(rows_with_bytes_left() == set(SECRETS), "the rows' bytes are found in the bucket")
imported = set(files())
threading.Thread(target=keep_busy, daemon=True).start()
erase("S000100")
if os.environ.get("CONTROL"):
    premise(until(lambda: not imported & set(files()), 90, 1), "the first merge ends")
else:

    def is_merging():
        return any(size > 1 << 20 for it, size in files().items() if it not in imported)

    premise(until(is_merging, 30), "the first merge begins")
erase("S000200")
until(lambda: not rows_with_bytes_left(), WAIT, 1)
left = rows_with_bytes_left()
premise("S000100" not in left, "the first row is erased")
premise(not left or not imported & set(files()), "the first merge has ended")
verdict(bool(left), f"deleted rows whose bytes are left {WAIT} s after --compact: {len(left)} of 2")
