"""On one clock, a commit is dated after its reply or before its request (CT2)."""

import time
from datetime import datetime

from harness import cluster, finish

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.create("acme", "field")
    spans = []
    for n in range(300):
        sent = time.time()
        c.rows("acme", f"INSERT INTO jobs VALUES ({n})")
        spans.append((sent - 0.002, time.time()))
    rows = c.lake("field", "SELECT _time FROM jobs ORDER BY id")
    times = [datetime.fromisoformat(text).timestamp() for (text,) in rows]
    wrong = [t for t, (sent, got) in zip(times, spans, strict=True) if not sent <= t <= got]
    finish(not wrong, f"{len(wrong)} of 300 commits are dated outside their requests")
