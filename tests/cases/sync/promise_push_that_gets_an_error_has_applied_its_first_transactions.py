"""A phone's push gets an error that means "not applied", although its first transactions have committed.

Here the buffer has room only for the first transaction. With `--control` both have one version, and so
go to the home together. journal/bugs/push-fails-after-it-has-committed.md has the cause.
"""

import json
import sys
import urllib.request

from clients_kit import store_stalled
from harness import DIRECT, Failure, call, cluster, finish

with cluster("--lakes", 1, "--set", 'edge.buffer = "2 MiB"') as c:
    c.publish("crm", 1, "CREATE TABLE notes(id TEXT PRIMARY KEY, body TEXT)")
    c.publish("crm", 2, "CREATE TABLE tags(id TEXT PRIMARY KEY)")
    c.create("acme", "crm")
    url = f"{c.url}/db/acme/sync"
    lines = [
        json.loads(it)
        for it in DIRECT.open(urllib.request.Request(f"{url}/pull", b"{}")).read().splitlines()
    ]
    [table] = [it for it in lines[0]["schema"]["tables"] if it["name"] == "notes"]
    key, body = (str(it["id"]) for it in table["columns"])

    def transaction(seq: int, version: int, size: int) -> dict[str, object]:
        insert = {"op": "insert", "table": table["id"], "set": {key: f"n{seq}", body: "x" * size}}
        return {"writer": "0b8e" * 8, "seq": seq, "version": version, "ops": [insert]}

    with store_stalled(c):
        c.rows("acme", "INSERT INTO notes VALUES ('filler', hex(randomblob(600000)))")
        both = [
            transaction(1, 2 if "--control" in sys.argv else 1, 10),
            transaction(2, 2, 1_200_000),
        ]
        try:
            reply = call(
                "POST",
                f"{url}/push",
                {"database": lines[-1]["database"], "transactions": both},
                None,
            )
            finish(True, f"the push got {reply}")
        except Failure as failure:
            rows = c.rows("acme", "SELECT id FROM notes WHERE id != 'filler'")
            finish(
                not rows or failure.code == "OUTCOME_UNKNOWN",
                f"the push got {failure.status} {failure.code}, and the database has {rows}",
            )
