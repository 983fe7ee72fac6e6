"""A new row gets an archived stranger's history, if a copy of the whole archive passed over it."""

from harness import cluster, finish
from schemas_kit import Workspace

TABLE = "CREATE TABLE t(id INTEGER PRIMARY KEY{}, item, state)"
FRESH = "INSERT INTO t VALUES (1, 'valve', 'open')"
COPY = "INTO t SELECT id, upper(item), state FROM old"
SKIP = """CREATE TRIGGER skip BEFORE INSERT ON t WHEN new.item = 'PUMP'
          BEGIN SELECT raise(IGNORE); END"""
WRITES = {
    "ignored": [TABLE.format(""), FRESH, f"INSERT OR IGNORE {COPY}"],
    "declared": [TABLE.format(" ON CONFLICT IGNORE"), FRESH, f"INSERT {COPY}"],
    "triggered": [TABLE.format(""), SKIP, f"INSERT {COPY}", FRESH],
    "upserted": [
        TABLE.format(""),
        FRESH,
        f"INSERT {COPY} ORDER BY id ON CONFLICT DO UPDATE SET state = 'seen'",
    ],
    "shadowed": [
        TABLE.format(""),
        f"WITH old(id, item, state) AS (VALUES (1, 'a', 'b'), (3, 'c', 'd')) INSERT {COPY}",
    ],
    "whole": [TABLE.format(""), f"INSERT OR IGNORE {COPY}"],
}

with cluster("--lakes", 1) as c:
    got = {}
    for name, writes in WRITES.items():
        w = Workspace(c, None, name)
        w.write(TABLE.format(""), "INSERT INTO t VALUES (1, 'pump', 'open'), (3, 'fan', 'open')")
        w.write("ALTER TABLE t RENAME TO old")
        w.together(*writes)
        w.write("DROP TABLE old")
        changes = c.manage("GET", f"history/{name}/row?to=now&table=t&key=[1]")["changes"]
        got[name] = changes[0]["values"][1] == "pump"
    joined = [name for name in got if got[name]]
    finish(joined == ["whole"], f"expected only the whole copy to be joined, got {joined}")
