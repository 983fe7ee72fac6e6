"""Beside a `*`, `s.rowid` of a joined `sqlite_sequence` is named `_ROWID_` or fails, and a column's name shows the rewritten SQL.

Promise: T5. `--control` leaves out the release that adds another counter.
"""

import sys

from harness import Cluster, call, cluster, finish

TABLE = "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, name)"
QUERIES = [
    "SELECT j.*, s.rowid FROM jobs j JOIN sqlite_sequence s ON s.name = j.name",
    "SELECT * FROM (SELECT 1) JOIN (jobs j JOIN sqlite_sequence s USING (name)) ON s.rowid > 0",
    "SELECT rowid, *, (SELECT seq FROM sqlite_sequence WHERE name = 'jobs') FROM jobs",
]


def ask(c: Cluster, path: str, sql: str) -> object:
    body = {"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]}
    result = call("POST", f"{c.url}/db/{path}/v2/pipeline", body, c.token)["results"][0]
    if result["type"] != "ok":
        return result["error"]["message"]
    return [it["name"] for it in result["response"]["result"]["cols"]]


with cluster("--lakes", 1) as c:
    c.publish("shop", 1, TABLE)
    c.create("acme", "shop")
    c.create("plain")
    c.rows("plain", TABLE)
    if "--control" not in sys.argv:
        c.publish("shop", 2, "CREATE TABLE sites(id INTEGER PRIMARY KEY AUTOINCREMENT)")
        c.rows("acme/schema/2", "SELECT count(*) FROM sites")
    for path in ("plain", "acme/schema/1"):
        c.rows(path, "INSERT INTO jobs(name) VALUES ('jobs')")
    answers = [(sql, ask(c, "plain", sql), ask(c, "acme/schema/1", sql)) for sql in QUERIES]

wrong = [
    f"{sql}\n  gives {given}\n  not {right}" for sql, right, given in answers if right != given
]
finish(not wrong, "\n".join(wrong) or "all columns are as in a plain database")
