"""A COMMIT that is sent again with a key waits 10 s, and is told that its healthy group has no leader."""

# E2, and apps.md: "the message of an OUTCOME_UNKNOWN says if it was [applied]". The home's final
# answers "has committed" and "this key has run already" (engine/src/side.rs:78, :139) have that code,
# so catalog/src/leader.rs:116 sends a keyed request again until its deadline, and then drops the
# message. So nobody who is forwarded sees the refusal of a key after a recovery either.
# In the control, the second COMMIT has no key.

import json
import sys
import time
from http.client import HTTPConnection
from urllib.parse import urlsplit

from edge_kit import Stream, execute
from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.create("acme")
    s = Stream(c, "acme")
    s.must("CREATE TABLE payments(invoice)")
    s.must("BEGIN", "INSERT INTO payments VALUES (1)")
    body = json.dumps({"baton": s.baton, "requests": [execute("COMMIT"), {"type": "close"}]})
    s.must("COMMIT")  # its reply is lost

    link, began = HTTPConnection(urlsplit(c.url).netloc, timeout=60), time.monotonic()
    headers = {} if "--control" in sys.argv else {"Idempotency-Key": "second-try"}
    link.request("POST", "/db/acme/v2/pipeline", body, headers)
    told = link.getresponse().read().decode()
    finish(
        "has committed" in told, f"after {time.monotonic() - began:.1f} s it was told {told[:220]}"
    )
