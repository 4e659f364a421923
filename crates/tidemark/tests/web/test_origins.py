"""`--allow-origin`, as a real browser applies it."""

import threading
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer

import pytest
from fixtures import LIMITED_TOKEN, launch_chromium, op, running_cluster
from playwright.sync_api import Error, sync_playwright

WRITE = """async ([url, token, op]) => {
    const headers = {
        "Authorization": `Bearer ${token}`,
        "Content-Type": "application/json",
        "Idempotency-Key": op.key,
        "Tidemark-Session": "",
    };
    const body = JSON.stringify({ ops: [op] });
    return (await fetch(url, { method: "POST", headers, body })).json();
}"""


def test_only_a_page_of_an_allowed_origin_can_write(tmp_path):
    files = partial(SimpleHTTPRequestHandler, directory=tmp_path)
    site = ThreadingHTTPServer(("127.0.0.1", 0), files)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    allowed, other = (f"http://{host}:{site.server_port}" for host in ("localhost", "127.0.0.1"))
    with (
        running_cluster(tmp_path, 1, tokens=True, flags=["--allow-origin", allowed]) as cluster,
        sync_playwright() as playwright,
    ):
        page = launch_chromium(playwright).new_page()

        def write_from(origin, key):
            page.goto(origin)
            url = f"{cluster.urls[0]}/v1/write?timeout_ms=60000"
            return page.evaluate(WRITE, [url, LIMITED_TOKEN, op("incr", key, "n", by=1)])

        with pytest.raises(Error, match="Failed to fetch"):
            write_from(other, "acme/1")
        assert write_from(allowed, "acme/1").keys() & {"saved", "replayed"} == {"saved"}
        assert write_from(allowed, "other/1")["code"] == "forbidden"
    site.shutdown()
