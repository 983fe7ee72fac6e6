"""A running query breaks off at its first replaced file, if a database of another app has been erased since it began.

The query reads no table of that app. It takes an `erase_seconds` of under twice the query's time.

Promise: "A query that finds a file gone carries on from the files that replaced it" (lake.md, H15). A query
that would not read an erased database gets "the same answer as before" (erasing.md, ER2).

With --control, the other database is only deleted.
"""

import time
from http.client import IncompleteRead

from erasure_kit import CONTROL, erase, quickly
from harness import cluster, finish
from nodes import find, send

FILL = (
    "WITH RECURSIVE n(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM n WHERE x < 30000) "
    "INSERT INTO jobs SELECT x, hex(randomblob(30)) FROM n"
)
settings = ["lake.shards = 2", "lake.grace_seconds = 1", 'lake.cache = "4 MiB"']
flags = [word for setting in settings for word in ("--set", setting)]
with cluster(*flags, *quickly(6), "--lakes", 1, "--edge-threads", 2) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note TEXT)")
    c.publish("other", 1, "CREATE TABLE notes(id INTEGER PRIMARY KEY)")
    c.create("bolt", "other")
    c.rows("bolt", "INSERT INTO notes VALUES (1)")
    for n in range(12):
        c.create(f"db-{n}", "field")
        c.rows(f"db-{n}", FILL)
    c.lake("field", "SELECT 1")

    query = {"app": "field", "sql": "SELECT _db, id, note FROM jobs", "format": "csv"}
    response = send(find(c, "lake")[0], "/v1/lake/query", query).getresponse()
    start = response.read(1000)
    if CONTROL:
        c.manage("DELETE", "databases/bolt")
    else:
        erase(c, "bolt")
    c.manage("POST", "lake/compact", {})
    time.sleep(12)
    try:
        rows = (start + response.read()).count(b"\n") - 1
    except IncompleteRead as broken:
        rows = (start + broken.partial).count(b"\n") - 1
        finish(False, f"expected 360000 rows, but the reply broke off after {rows}")
    finish(rows == 360000, f"expected 360000 rows, got {rows}")
