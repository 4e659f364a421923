"""Connections from a token holder's own address close none of its HTTP/1.1 requests (S4).

This is the case of `security/whole_flood_closes_sent_requests.py` that is fixed."""

import os
import runpy

os.environ["CLIENT"] = "http1"
runpy.run_module("security.whole_flood_closes_sent_requests")
