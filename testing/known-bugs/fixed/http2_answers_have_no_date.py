"""Over HTTP/2, no answer has a `Date` header.

Promise: a replica serves the same API over HTTP/1.1 and HTTP/2 (docs/server-limits.md). A server
with a clock must date each answer of 2xx, 3xx and 4xx:
https://www.rfc-editor.org/rfc/rfc9110#section-6.6.1 docs/stores.md asks the same of a store, "as
HTTP requires". The harm is small, since no client needs it.

Cause: `hyper` adds the header for HTTP/1.1. `Http2Connection::answer` (crates/http/src/http2.rs)
uses `h2` directly, and adds only `Content-Length`.

It needs curl. CONTROL=1 asks over HTTP/1.1.
"""

import os
import shutil
import subprocess

from rig import Rig, premise, verdict

premise(shutil.which("curl"), "curl is installed")
rig = Rig("none", limit=60)
rig.init()
rig.compactor("c")
a = rig.replica("a").ready()
version = "--http1.1" if os.environ.get("CONTROL") else "--http2-prior-knowledge"
undated = []
for path in ("/v1/tables/t/rows/k", "/openapi.json", "/v1/nothing"):
    words = ["curl", "-si", "--noproxy", "*", version, a.url + path]
    head = subprocess.run(words, capture_output=True).stdout.partition(b"\r\n\r\n")[0].lower()
    premise(head.startswith(b"http/"), f"{path} is answered")
    undated += [path] * (b"\r\ndate:" not in head)
verdict(undated, f"without a Date: {undated}")
