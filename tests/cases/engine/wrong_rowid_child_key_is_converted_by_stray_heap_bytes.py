"""With no release at all, a valid insert fails with "FOREIGN KEY constraint failed", as the heap happens to lie."""

# T5, E2. If a child's key column is its INTEGER PRIMARY KEY, SQLite sets aiCol[i] to -1, and crates/sqlite/c/children.patch:7
# passes &aCol[-1] to twConvertChild: a read before the start of a heap block. By those bytes the rowid is cast to
# REAL or TEXT before it is looked for in the parent's index. (The patch's second hunk checks iCol>=0.) The outcome varies,
# so this tries 360 tables. In the control the key is an INT PRIMARY KEY, which is no rowid.

import random
import sys

from edge_kit import attempt
from harness import call, cluster, finish

KEY = "INT" if "--control" in sys.argv else "INTEGER"
TABLES = 30

with cluster("--lakes", 1) as c:
    refused, orphans = [], 0
    for seed in range(12):
        pick, db = random.Random(seed), f"acme-{seed}"
        sql = "CREATE TABLE sites(code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('7'), ('8.0');"
        for n in range(TABLES):
            width = pick.choice([0, 1, 2, 3, 4, 5, 6, 7, 9, 14, 30])
            others = "".join(
                f", {''.join(pick.choices('abcdexyzBCDE', k=pick.randint(1, 40)))}{i}"
                for i in range(width)
            )
            sql += f"CREATE TABLE details{n}(site {KEY} PRIMARY KEY REFERENCES sites{others});"
        c.create(db)
        c.rows(db, "SELECT 1")
        body = {"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]}
        assert (
            call("POST", f"{c.url}/db/{db}/v2/pipeline", body, c.token)["results"][0]["type"]
            == "ok"
        )
        for n in range(TABLES):
            refused += filter(None, [attempt(c, db, f"INSERT INTO details{n}(site) VALUES (7)")])
            attempt(c, db, f"INSERT INTO details{n}(site) VALUES (8)")  # it has no parent
        orphans += c.rows(db, "SELECT count(*) FROM pragma_foreign_key_check")[0][0]
    finish(
        not refused and not orphans,
        f"{len(refused)} valid inserts were refused {refused[:1]}, and {orphans} orphans were committed",
    )
